// Movement, actions, lookups and clocks across the borders of districts.
#include "protocol/codec/conversions.h"
#include "tests/unit/authority/authority_fixture.h"
#include "tests/unit/districts/district_city.h"

namespace nimbara {
namespace {

using testing::IsEmpty;

class BorderTest : public testing::Test, protected DistrictCity {
 protected:
  ~BorderTest() override { EXPECT_THAT(rejections, IsEmpty()); }

  Instant get_time() { return cluster.get_scheduler().get_time(); }

  std::int64_t get_balance(ObjectId id) {
    wait_until([&] { return are_outboxes_empty(); });
    return find_object(id)->data->balance();
  }

  proto::FromReplica ask_shard(std::uint32_t shard, const std::string& text) {
    get_driver().replies.clear();
    for (int attempt = 0; attempt < 100 && get_driver().replies.empty(); ++attempt) {
      get_driver().send_request(shard, parse_text<proto::ToReplica>(text));
      cluster.run_for(100ms);
    }
    return get_driver().replies.empty() ? proto::FromReplica{} : get_driver().replies.front();
  }

  double get_leader_metric(std::uint32_t shard, const std::string& name) {
    const HealthReport report =
        find_leader(shard)->host->get_process<ReplicaProcess>()->report_health();
    const auto metric = std::ranges::find(report.metrics, name, &Metric::name);
    return metric == report.metrics.end() ? -1 : metric->value;
  }

  // A vehicle that drives a square around the corner of the four districts.
  ObjectId add_circling_vehicle() {
    proto::Route route;
    route.set_speed_mm_per_s(30'000);
    for (int lap = 0; lap < 3; ++lap) {
      for (const auto& [x, y] : {std::pair{1040, 960}, {1040, 1040}, {960, 1040}, {960, 960}}) {
        *route.add_waypoints() = to_proto(make_pose(x, y).position);
      }
    }
    return add_object(0, [&](ObjectId id) {
      return game::make_npc(proto::KIND_NPC_VEHICLE, id, make_pose(960, 960), route);
    });
  }
};

TEST_F(BorderTest, AVehicleTakesExactlyOneStepInEachSlotAcrossBorders) {
  const ObjectId vehicle = add_circling_vehicle();
  start_city(/*node_count_per_shard=*/2, /*start_interval=*/1234ms);
  cluster.run_for(1s);
  std::vector<std::uint64_t> slots;
  int seal_count = 0;
  observe_record = [&](const Authority&, const proto::Record& record, const ApplyResult& result) {
    const proto::Batch& batch = record.session_record().batch();
    if (!batch.movement().empty()) slots.push_back(batch.header().slot());
    seal_count += static_cast<int>(result.departures.size());
  };

  cluster.run_for(22s);

  EXPECT_GE(seal_count, 8);
  ASSERT_GE(slots.size(), 439U);
  for (std::size_t index = 1; index < slots.size(); ++index) {
    ASSERT_EQ(slots[index], slots[index - 1] + 1) << "step " << index;
  }
  EXPECT_EQ(count_inventory().copy_counts.at(to_number(vehicle)), 1);
}

TEST_F(BorderTest, AShardThatWasDownStallsOnlyArrivalsAndRegainsTheClockPhase) {
  const ObjectId vehicle = add_circling_vehicle();
  const ObjectId giver = add_character(2, make_pose(997, 1500));
  const ObjectId receiver = add_character(3, make_pose(1003, 1500));
  const ObjectId item = add_item(giver);
  start_city();
  stop_shard(1);
  cluster.run_for(8s);
  EXPECT_EQ(find_shard(vehicle), std::nullopt);
  EXPECT_EQ(run_action(giver, receiver, fmt::format("give {{ item: {} }}", to_number(item))),
            proto::RESULT_OK);

  restart_shard(1);
  wait_until([&] { return find_shard(vehicle) == 3U; });

  std::map<std::uint32_t, Duration> origins;  // The simulated time at which the world time was 0.
  observe_record = [&](const Authority& authority, const proto::Record& record,
                       const ApplyResult&) {
    const Duration origin =
        get_time().time_since_epoch() - std::chrono::microseconds{record.world_time_us()};
    Duration& lowest =
        origins.try_emplace(authority.get_metadata().definition->shard(), origin).first->second;
    lowest = std::min(lowest, origin);
  };
  cluster.run_for(1s);
  ASSERT_EQ(origins.size(), shard_count);
  for (const auto& [shard, origin] : origins) EXPECT_LT(abs(origin - origins[0]), 3ms) << shard;
}

TEST_F(BorderTest, ActionsOnTargetsInADownShardGetTheirTrueResultsOnceItReturns) {
  const ObjectId actor = add_character(3, make_pose(1500, 1005));
  const ObjectId payee = add_character(0, make_pose(500, 500));
  const ObjectId shop =
      add_object(0, [](ObjectId id) { return game::make_shop(id, make_pose(500, 500), 0); });
  const ObjectId missing = make_object_id(ShardId{0}, {}, 99);
  start_city();

  for (const auto& [target, text, expected_result] :
       {std::tuple{payee, "remote_pay { amount: 10 }", proto::RESULT_OK},
        {shop, "remote_pay { amount: 10 }", proto::RESULT_WRONG_KIND},
        {missing, "grapple {}", proto::RESULT_UNKNOWN_TARGET},
        {payee, "grapple {}", proto::RESULT_OUT_OF_RANGE}}) {
    stop_shard(0);
    cluster.get_scheduler().schedule(get_time() + 2s, [&] { restart_shard(0); });
    EXPECT_EQ(run_action(actor, target, text), expected_result) << text;
  }

  EXPECT_EQ(get_balance(actor), 90);
  EXPECT_EQ(get_balance(payee), 110);
}

TEST_F(BorderTest, APayeeIsFoundWhileTheShardInItsIdIsDown) {
  const ObjectId payer = add_character(1, make_pose(1500, 500));
  const ObjectId payee = add_character(0, make_pose(500, 1500));
  start_city();
  stop_shard(0);
  const Instant start_time = get_time();

  EXPECT_EQ(run_action(payer, payee, "remote_pay { amount: 10 }"), proto::RESULT_OK);

  EXPECT_LT(get_time() - start_time, 700ms);
  cluster.run_for(500ms);
  EXPECT_EQ(find_object(payee)->data->balance(), 110);
}

TEST_F(BorderTest, APaymentThatWaitsForThePayeesShardIsReported) {
  const ObjectId payer = add_character(1, make_pose(1500, 500));
  const ObjectId payee = add_character(0, make_pose(500, 500));
  start_city();
  bool is_stopped = false;
  observe_record = [&](const Authority& authority, const auto&, const auto&) {
    if (!authority.get_store().get_messages().empty() && !std::exchange(is_stopped, true))
      stop_shard(0);
  };
  ASSERT_EQ(run_action(payer, payee, "remote_pay { amount: 10 }"), proto::RESULT_OK);

  cluster.run_for(2s);
  EXPECT_EQ(get_leader_metric(1, "log_outbox_entries"), 1);
  EXPECT_GE(get_leader_metric(1, "log_outbox_wait_seconds"), 2);
  restart_shard(0);
  cluster.run_for(3s);
  EXPECT_EQ(get_balance(payee), 110);
  EXPECT_EQ(get_leader_metric(1, "log_outbox_wait_seconds"), 0);
}

// The query has the actor's pose of a second before the target's.
TEST_F(BorderTest, ADelayedQueryDoesNotRefuseATargetThatWalksBesideTheActor) {
  const ObjectId actor = add_character(3, make_pose(1500, 1001));
  const ObjectId target = add_character(1, make_pose(1500, 999));
  start_city();
  for (const ObjectId id : {actor, target}) get_driver().set_velocity(id, {8'000, 0, 0});
  cluster.run_for(1s);
  cluster.get_network().block(*find_leader(3)->host, *find_leader(1)->host);
  cluster.get_scheduler().schedule(get_time() + 900ms, [&] { cluster.get_network().heal(); });

  EXPECT_EQ(run_action(actor, target, "grapple {}"), proto::RESULT_OK);
}

TEST_F(BorderTest, AnActionOnANeighbourInADownShardWaitsForALimitedTime) {
  const ObjectId actor = add_character(3, make_pose(1500, 1002));
  const ObjectId target = add_character(1, make_pose(1500, 998));
  start_city();
  stop_shard(1);
  auto action = parse_text<proto::Action>("grapple {}");
  action.set_target(to_number(target));

  get_driver().queue_action(actor, action);

  cluster.run_for(19s);
  EXPECT_THAT(get_driver().get_results(actor), IsEmpty());
  cluster.run_for(2s);
  EXPECT_THAT(get_driver().get_results(actor), testing::ElementsAre(proto::RESULT_UNAVAILABLE));
}

TEST_F(BorderTest, EveryPairOnACornerTradesAtOnceWithoutLivelock) {
  std::vector<ObjectId> characters;
  characters.reserve(8);
  for (std::uint32_t index = 0; index < 8; ++index) {
    characters.push_back(add_character(
        index % 4, make_pose(index % 2 == 0 ? 998 : 1002, index % 4 < 2 ? 998 : 1002)));
  }
  start_city(/*node_count_per_shard=*/2);
  const Instant start_time = get_time();

  for (std::size_t index = 0; index < 8; ++index) {
    for (std::size_t offset = 1; offset < 8; ++offset) {
      get_driver().queue_action(
          characters[index],
          parse_text<proto::Action>(fmt::format("target: {} offer_trade {{ offered_cash: 1 }}",
                                                to_number(characters[(index + offset) % 8]))));
    }
  }
  wait_until([&] { return get_driver().is_idle(); });

  EXPECT_LT(get_time() - start_time, 1s);
  for (const ObjectId id : characters) {
    EXPECT_THAT(get_driver().get_results(id), testing::Each(proto::RESULT_OK));
  }
}

TEST_F(BorderTest, ARiderMountsAndDrivesAcrossBordersWithoutShard0) {
  const ObjectId rider = add_character(0, make_pose(997, 1500));
  const ObjectId vehicle = add_object(
      0, [](ObjectId id) { return game::make_player_vehicle(id, make_pose(1003, 1500)); });
  start_city();
  wait_until([&] { return find_shard(rider) == 2U && find_shard(vehicle) == 3U; });
  stop_shard(0);
  const Instant start_time = get_time();

  ASSERT_EQ(run_action(rider, vehicle, "mount {}"), proto::RESULT_OK);

  EXPECT_LT(get_time() - start_time, 100ms);
  get_driver().set_velocity(rider, {0, -40'000, 0});
  wait_until([&] { return find_shard(vehicle) == 1U; });
  EXPECT_EQ(find_shard(rider), 1U);
  EXPECT_EQ(find_object(rider)->pose.position, find_object(vehicle)->pose.position);
}

TEST_F(BorderTest, ARiderMountsTheEndOfAGroupOfTheMaximumWidth) {
  const auto add_vehicle = [&](double x_m) {
    return add_object(
        0, [&](ObjectId id) { return game::make_player_vehicle(id, make_pose(x_m, 500)); });
  };
  const ObjectId head = add_vehicle(500);
  const ObjectId tail = add_vehicle(660);
  const ObjectId rider = add_character(0, make_pose(662, 500));
  start_city();

  EXPECT_EQ(run_action(rider, tail, fmt::format("attach_object {{ parent: {} }}", to_number(head))),
            proto::RESULT_OK);
  EXPECT_EQ(run_action(rider, tail, "mount {}"), proto::RESULT_OK);
}

TEST_F(BorderTest, ALeaderWithoutAMajorityRefusesNoRemoteTarget) {
  const ObjectId actor = add_character(1, make_pose(1500, 500));
  const ObjectId target = add_character(0, make_pose(500, 500));
  start_city();
  ASSERT_EQ(run_action(actor, target, "grapple {}"), proto::RESULT_OUT_OF_RANGE);
  const Replica& isolated = *find_leader(0);
  const auto get_term = [](const Replica& replica) {
    return replica.host->get_process<ReplicaProcess>()->get_raft_status().term;
  };
  const Term isolated_term = get_term(isolated);
  for (const Replica& follower : replicas) {
    if (follower.shard != 0 || &follower == &isolated) continue;
    cluster.get_network().block(*isolated.host, *follower.host);
    cluster.get_network().block(*follower.host, *isolated.host);
  }

  EXPECT_EQ(run_action(actor, target, "grapple {}"), proto::RESULT_OUT_OF_RANGE);

  ASSERT_NE(find_leader(0), nullptr);
  EXPECT_GT(get_term(*find_leader(0)), isolated_term) << "the isolated leader has answered";
}

TEST_F(BorderTest, ARemoteTargetIsFoundOutOfRangeOrMissing) {
  const ObjectId payer = add_character(1, make_pose(1500, 500));
  const ObjectId payee = add_character(0, make_pose(500, 1500));
  const ObjectId chest =
      add_object(0, [](ObjectId id) { return game::make_container(id, make_pose(1500, 1500)); });
  start_city();

  EXPECT_EQ(run_action(payer, payee, "remote_pay { amount: 30 }"), proto::RESULT_OK);
  EXPECT_EQ(get_balance(payee), 130);
  EXPECT_EQ(run_action(payer, payee, "grapple {}"), proto::RESULT_OUT_OF_RANGE);
  EXPECT_EQ(run_action(payer, make_object_id(ShardId{2}, {}, 99), "remote_pay { amount: 1 }"),
            proto::RESULT_UNKNOWN_TARGET);
  EXPECT_EQ(run_action(payer, chest, "delete_object {}"), proto::RESULT_OK);
  EXPECT_EQ(run_action(payee, chest, "take { item: 1 }"), proto::RESULT_UNKNOWN_TARGET);
  wait_until([&] { return find_shard(payer) == 1U; });
}

TEST_F(BorderTest, AClosedDoorOfTheNeighbourBlocksACharacter) {
  const ObjectId walker = add_character(0, make_pose(995, 500));
  const ObjectId door =
      add_object(1, [](ObjectId id) { return game::make_door(id, make_pose(1005, 500)); });
  start_city();

  get_driver().set_velocity(walker, {5'000, 0, 0});
  cluster.run_for(5s);

  EXPECT_EQ(find_shard(walker), 0U);
  EXPECT_NEAR(to_meters(find_object(walker)->pose.position.x), 1003.5, 1.5);
  ASSERT_EQ(run_action(walker, door, "toggle_door {}"), proto::RESULT_OK);
  cluster.run_for(3s);
  EXPECT_GT(to_meters(find_object(walker)->pose.position.x), 1010);
}

TEST_F(BorderTest, ANewAccountLogsInAtItsSpawnPointsShard) {
  start_city();
  const ObjectId character{
      ask_shard(0, "account_request { account: 'ada' }").account_reply().character()};

  get_driver().log_in(character);
  wait_until([&] { return get_driver().is_idle(); });

  const std::string request = fmt::format("locate_request {{ object: {} }}", to_number(character));
  EXPECT_EQ(ask_shard(1, request).locate_reply().shard(), 0U);
  EXPECT_EQ(ask_shard(0, request).locate_reply().shard(), 3U);
  EXPECT_EQ(ask_shard(3, request).locate_reply().epoch(), 2U);
  EXPECT_EQ(ask_shard(0, "account_request { account: 'ada' }").account_reply().character(),
            to_number(character));
}

TEST_F(BorderTest, NewLeadersAndNodesFindAShardWhoseReplicasWereAllReplaced) {
  const ObjectId payer = add_character(2, make_pose(500, 1500));
  const ObjectId payee = add_character(1, make_pose(1500, 500));
  start_city();
  for (const std::uint32_t shard : {1, 1, 1, 0, 0, 0}) replace_replica(shard);
  cluster.run_for(3s);

  stop_shard(2);
  restart_shard(2);
  add_node(2, ShardId{1});

  EXPECT_EQ(run_action(payer, payee, "remote_pay { amount: 30 }"), proto::RESULT_OK);
  EXPECT_EQ(get_balance(payee), 130);
  wait_until([&] { return count_open_sessions(1) == 2; });
  EXPECT_EQ(find_authority(3)->get_metadata().definition->districts(0).DebugString(),
            find_authority(0)->get_metadata().definition->districts(0).DebugString());
}

}  // namespace
}  // namespace nimbara
