// Distant transactions borrow a group's state, while its roots stay in their district.
#include "game/actions/loans.h"

#include "protocol/codec/conversions.h"
#include "tests/unit/authority/authority_fixture.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* source = R"(
  nimbara.define_action('collect', function(actor, others)
    for _, other in ipairs(others) do
      nimbara.transfer_money(other, actor, 1)
      if other.items[1] then nimbara.transfer_item(other.items[1], other, actor) end
    end
  end)
  nimbara.define_action('count', function(actor, others)
    for _, other in ipairs(others) do other.name = other.name .. 'x' end
  end)
  nimbara.define_action('join', function(actor, others) nimbara.couple(others[1], others[2]) end)
  nimbara.define_action('push', function(actor, others)
    local position = others[1].position
    position.y = position.y + 1
    nimbara.teleport(others[1], position)
  end)
  nimbara.define_action('turn', function(actor, others)
    local position = others[1].position
    position.heading = 90
    nimbara.teleport(others[1], position)
  end)
  nimbara.define_action('summon', function(actor, others)
    nimbara.teleport(others[1], actor)
    nimbara.couple(others[1], actor)
  end))";

class LoansTest : public testing::Test, protected DistrictCity {
 protected:
  LoansTest() { set_content(script::make_content(source)); }
  void TearDown() override { EXPECT_THAT(rejections, IsEmpty()); }

  ObjectId add_root(proto::Kind kind, const Pose& pose) {
    return add_object(3, [&](ObjectId id) { return game::make_root(kind, id, pose); });
  }
  Object get_object(ObjectId id) {
    wait_until([&] { return find_object(id) != nullptr; });
    return *find_object(id);
  }
  void queue_action(ObjectId actor, ObjectId target, const std::string& text) {
    auto action = parse_text<proto::Action>(text);
    action.set_target(to_number(target));
    get_driver().queue_action(actor, action);
  }
  void queue_script(ObjectId actor, const std::string& name, const std::vector<ObjectId>& parties) {
    proto::Action action = script::make_script_action(name);
    auto& list = *action.mutable_script()->mutable_arguments()->mutable_list();
    for (const ObjectId party : parties) list.add_elements()->set_object(to_number(party));
    get_driver().queue_action(actor, action);
  }
  // The loan then waits in the lender's outbox until restart_shard(borrower_shard).
  void stop_borrower_at_lend(ObjectId lender, std::uint32_t borrower_shard = 1) {
    observe_record = [&, lender, borrower_shard](const Authority& authority, const auto&,
                                                 const auto&) {
      const Object* root = authority.get_store().find(lender);
      if (root == nullptr || !root->is_lent() || std::exchange(is_borrower_stopped_, true)) return;
      stop_shard(borrower_shard);
    };
    wait_until([&] { return is_borrower_stopped_; });
  }
  void wait_until_settled() {
    wait_until([&] { return get_driver().is_idle(); });
    cluster.run_for(1s);
    EXPECT_TRUE(are_outboxes_empty());
  }
  // A loan then lasts several steps.
  void delay_nodes() {
    for (SimulatedHost* node : nodes) node->network_delay = {40ms, 50ms};
    cluster.run_for(2s);
  }
  // From here on, no record may move `id` toward a lower x.
  void expect_no_backward_movement(ObjectId id) {
    observe_record = [&, id](const Authority& authority, const auto&, const auto&) {
      const Object* root = authority.get_store().find(id);
      if (root == nullptr) return;
      EXPECT_GE(root->pose.position.x, std::exchange(previous_x_, root->pose.position.x));
    };
  }
  void start_walking_over_slow_links(ObjectId id) {
    delay_nodes();
    get_driver().set_velocity(id, {5'000, 0, 0});
    cluster.run_for(500ms);
    expect_no_backward_movement(id);
  }

  const ObjectId borrower_ = add_character(1, make_pose(1500, 500));
  const ObjectId lender_ = add_character(3, make_pose(1020, 1500));
  const ObjectId item_ = add_item(lender_);
  bool is_borrower_stopped_ = false;
  std::int32_t previous_x_ = 0;
};

TEST_F(LoansTest, TransactionTakesStateWhileRootKeepsOwnerAndSteps) {
  start_city();
  get_driver().set_velocity(lender_, {5'000, 0, 0});
  cluster.run_for(1s);
  const Object before = get_object(lender_);

  for (int round = 0; round < 40; ++round) queue_script(borrower_, "collect", {lender_});
  cluster.run_for(4s);

  EXPECT_THAT(get_driver().get_results(borrower_), testing::AllOf(testing::SizeIs(40), Each(0)));
  EXPECT_EQ(get_object(lender_).data->balance(), 60);
  EXPECT_EQ(get_object(item_).holder, borrower_);
  EXPECT_EQ(get_object(lender_).epoch, before.epoch);
  EXPECT_NEAR(to_meters(get_object(lender_).pose.position.x - before.pose.position.x), 20, 0.3);
}

TEST_F(LoansTest, LentRootCrossesBorderAndSurvivesTakeoverWhileItsActionsAndMessagesWait) {
  const ObjectId payer = add_character(3, make_pose(1500, 1500));
  start_city(/*node_count_per_shard=*/2);
  queue_script(borrower_, "collect", {lender_});
  stop_borrower_at_lend(lender_);

  get_driver().set_velocity(lender_, {-8'000, 0, 0});
  queue_action(lender_, {}, fmt::format("consume {{ item: {} }}", to_number(item_)));
  queue_action(payer, lender_, "remote_pay { amount: 10 }");
  wait_until([&] { return find_shard(lender_) == 2U; });
  for (SimulatedHost* node : nodes) {
    node->kill();
    node->restart();
  }
  cluster.run_for(1s);
  EXPECT_TRUE(get_object(lender_).is_lent());
  EXPECT_THAT(get_driver().get_results(payer), ElementsAre(proto::RESULT_OK));
  EXPECT_THAT(get_driver().get_results(lender_), IsEmpty());
  restart_shard(1);
  wait_until_settled();

  EXPECT_EQ(get_object(lender_).data->balance(), 109);
  EXPECT_EQ(get_object(borrower_).data->balance(), 101);
  // The borrower's new owner may have returned the first loan unused.
  EXPECT_THAT(
      get_driver().get_results(lender_),
      ElementsAre(find_object(item_) == nullptr ? proto::RESULT_OK : proto::RESULT_ITEM_NOT_HELD));
}

TEST_F(LoansTest, LentNpcFollowsItsRoute) {
  proto::Route route;
  route.set_speed_mm_per_s(20'000);
  for (const double offset_m : {40, 80, 120, 160, 200, 400}) {
    *route.add_waypoints() = to_proto(make_pose(1500 + offset_m, 1500).position);
  }
  const auto add_npc = [&] {
    return add_object(3, [&](ObjectId id) {
      return game::make_npc(proto::KIND_NPC_VEHICLE, id, make_pose(1500, 1500), route);
    });
  };
  const ObjectId lent_npc = add_npc();
  const ObjectId free_npc = add_npc();
  start_city();
  queue_action(borrower_, lent_npc, "set_script_cost { cost_us: 7 }");
  stop_borrower_at_lend(lent_npc);
  cluster.run_for(5s);
  restart_shard(1);
  wait_until_settled();

  EXPECT_EQ(get_object(lent_npc).pose, get_object(free_npc).pose);
  EXPECT_EQ(game::get_server_state(*get_object(lent_npc).data).script_cost_us(), 7U);
}

TEST_F(LoansTest, CrossingBorrowersAllFinishOverSlowLinks) {
  const std::vector characters{borrower_, lender_, add_character(0, make_pose(500, 500)),
                               add_character(2, make_pose(500, 1500))};
  start_city();
  for (SimulatedHost* node : nodes) node->network_delay = {40ms, 50ms};
  cluster.run_for(2s);

  for (std::size_t index = 0; index < characters.size(); ++index) {
    const auto get_other = [&](std::size_t offset) { return characters[(index + offset) % 4]; };
    queue_action(characters[index], get_other(2), "set_script_cost { cost_us: 1 }");
    queue_script(characters[index], "collect", {get_other(1), get_other(2), get_other(3)});
  }
  wait_until_settled();

  for (const ObjectId id : characters) {
    EXPECT_THAT(get_driver().get_results(id), ElementsAre(proto::RESULT_OK, proto::RESULT_OK));
    EXPECT_EQ(get_object(id).data->balance(), 100);
  }
}

TEST_F(LoansTest, ContendedLenderServesEveryBorrowerAndRunsItsOwnActions) {
  const std::vector borrowers{borrower_, add_character(0, make_pose(500, 500)),
                              add_character(0, make_pose(501, 500))};
  start_city();
  for (SimulatedHost* node : nodes) node->network_delay = {10ms, 20ms};

  for (int round = 0; round < 500; ++round) {
    for (const ObjectId id : borrowers) queue_action(id, lender_, "set_script_cost { cost_us: 1 }");
    queue_action(lender_, {}, "set_script_cost { cost_us: 2 }");
  }
  cluster.run_for(5s);

  for (const ObjectId id : borrowers) EXPECT_GE(get_driver().get_results(id).size(), 10U);
  EXPECT_GE(get_driver().get_results(lender_).size(), 10U);
}

// Release 0.2.0 fetched groups into any shard, and may have stopped during such a visit.
TEST_F(LoansTest, GroupThatStartsInDistantShardMovesToItsDistrict) {
  const ObjectId container = add_root(proto::KIND_CONTAINER, make_pose(100, 100));
  const ObjectId content = add_item(container);
  start_city();
  wait_until_settled();

  EXPECT_EQ(find_shard(container), 0U);
  EXPECT_EQ(get_object(content).holder, container);
}

TEST_F(LoansTest, OlderRequestRecallsLoanBeforeItsPinExpires) {
  const ObjectId rival = add_character(0, make_pose(500, 500));
  const ObjectId first = add_root(proto::KIND_PROP, make_pose(1500, 1500));
  const ObjectId second = add_root(proto::KIND_PROP, make_pose(1600, 1500));
  start_city();

  queue_script(borrower_, "count", {first, second});
  queue_script(rival, "count", {second, first});

  wait_until([&] { return get_driver().is_idle(); }, 500ms);
}

TEST_F(LoansTest, HandlerThatWaitsForStoppedShardReturnsItsLoansAndChangesNothing) {
  const ObjectId unreachable = add_character(2, make_pose(500, 1500));
  start_city();
  stop_shard(2);

  queue_script(borrower_, "collect", {lender_, unreachable});
  wait_until([&] { return get_object(lender_).is_lent(); });
  cluster.run_for(1500ms);
  EXPECT_FALSE(cluster.run_until([&] { return find_object(lender_)->is_lent(); }, 20s));

  EXPECT_THAT(get_driver().get_results(borrower_), ElementsAre(proto::RESULT_UNAVAILABLE));
  EXPECT_EQ(get_object(lender_).data->balance(), 100);
  EXPECT_EQ(get_object(item_).holder, lender_);
}

TEST_F(LoansTest, ActionAfterDistantTeleportSeesNewPosition) {
  start_city();
  const Pose destination = make_pose(1501, 500);

  queue_action(borrower_, lender_, "teleport {" + to_proto(destination).ShortDebugString() + "}");
  queue_action(borrower_, lender_, "grapple {}");
  wait_until_settled();

  EXPECT_THAT(get_driver().get_results(borrower_), ElementsAre(proto::RESULT_OK, proto::RESULT_OK));
  EXPECT_EQ(get_object(lender_).pose, destination);
  EXPECT_EQ(get_object(item_).holder, lender_);
}

TEST_F(LoansTest, DistantLinksAndDeletionsGiveSameResultsAsLocalOnes) {
  const ObjectId truck = add_root(proto::KIND_PLAYER_VEHICLE, make_pose(1030, 1600));
  const ObjectId trailer =
      add_object(2, [](ObjectId id) { return game::make_container(id, make_pose(970, 1600)); });
  start_city();
  const std::string attach = fmt::format("attach_object {{ parent: {} }}", to_number(truck));
  const std::string teleport =
      "teleport {" + to_proto(make_pose(560, 500)).ShortDebugString() + "}";

  for (const auto& [target, text] :
       std::vector<std::pair<ObjectId, std::string>>{{trailer, attach},
                                                     {trailer, attach},
                                                     {truck, teleport},
                                                     {trailer, "detach_object {}"},
                                                     {trailer, attach},
                                                     {truck, "delete_object {}"},
                                                     {truck, "remote_pay { amount: 1 }"},
                                                     {trailer, "detach_object {}"}}) {
    queue_action(borrower_, target, text);
  }
  wait_until_settled();

  EXPECT_THAT(get_driver().get_results(borrower_),
              ElementsAre(proto::RESULT_OK, proto::RESULT_ALREADY_COUPLED, proto::RESULT_OK,
                          proto::RESULT_OK, proto::RESULT_OK, proto::RESULT_OK,
                          proto::RESULT_UNKNOWN_TARGET, proto::RESULT_NOT_COUPLED));
  EXPECT_EQ(get_object(trailer).pose.position, make_pose(500, 500).position);
  EXPECT_EQ(find_object(truck), nullptr);
}

TEST_F(LoansTest, ScriptCouplesDistantRootToMovingActor) {
  start_city();
  get_driver().set_velocity(borrower_, {5'000, 0, 0});
  cluster.run_for(1s);

  queue_script(borrower_, "summon", {lender_});
  wait_until_settled();

  EXPECT_THAT(get_object(borrower_).data->links(), ElementsAre(to_number(lender_)));
  EXPECT_FALSE(game::has_pending_links(*get_object(borrower_).data));
  EXPECT_EQ(get_object(lender_).pose, get_object(borrower_).pose);
  EXPECT_NE(get_object(borrower_).pose.velocity, Vector3{});
}

TEST_F(LoansTest, ScriptCouplesMovingBorrowedRootWithoutDisplacingIt) {
  const ObjectId child = add_character(2, make_pose(980, 1500));
  start_city();
  start_walking_over_slow_links(lender_);

  queue_script(borrower_, "join", {child, lender_});
  wait_until_settled();

  EXPECT_THAT(get_driver().get_results(borrower_), ElementsAre(proto::RESULT_OK));
  EXPECT_THAT(get_object(lender_).data->links(), ElementsAre(to_number(child)));
  EXPECT_GT(get_object(child).pose.velocity.x, 0);
}

TEST_F(LoansTest, ActionAttachesToMovingBorrowedRootWithoutDisplacingIt) {
  proto::Route route;
  route.set_speed_mm_per_s(10'000);
  *route.add_waypoints() = to_proto(make_pose(1900, 1500).position);
  const ObjectId truck = add_object(3, [&](ObjectId id) {
    return game::make_npc(proto::KIND_NPC_VEHICLE, id, make_pose(1500, 1500), route);
  });
  const ObjectId trailer = add_root(proto::KIND_CONTAINER, make_pose(1550, 1510));
  start_city();
  delay_nodes();
  expect_no_backward_movement(truck);

  queue_action(borrower_, trailer, fmt::format("attach_object {{ parent: {} }}", to_number(truck)));
  wait_until_settled();

  EXPECT_THAT(get_driver().get_results(borrower_), ElementsAre(proto::RESULT_OK));
  EXPECT_THAT(get_object(truck).data->links(), ElementsAre(to_number(trailer)));
  EXPECT_GT(get_object(trailer).pose.velocity.x, 0);
}

TEST_F(LoansTest, ContendedRelativeTeleportsStartFromCurrentPosition) {
  const ObjectId distant_rival = add_character(0, make_pose(500, 500));
  const ObjectId local_rival = add_character(1, make_pose(1501, 500));
  start_city();
  start_walking_over_slow_links(lender_);

  for (int round = 0; round < 3; ++round) {
    queue_script(borrower_, "turn", {lender_});
    queue_script(borrower_, "push", {lender_});
    queue_script(distant_rival, "push", {lender_});
    queue_script(local_rival, "count", {lender_, distant_rival});
  }
  wait_until_settled();

  for (const ObjectId id : {borrower_, distant_rival, local_rival}) {
    EXPECT_THAT(get_driver().get_results(id), Each(proto::RESULT_OK));
  }
  EXPECT_EQ(get_object(lender_).pose.position.y, make_pose(0, 1506).position.y);
  EXPECT_GT(get_object(lender_).pose.velocity.x, 0);
}

TEST_F(LoansTest, MoveIsAcknowledgedDuringStoppedLoanToStoppedShard) {
  start_city();
  start_walking_over_slow_links(lender_);
  queue_script(borrower_, "push", {lender_});
  wait_until([&] { return game::is_stopped_by_loan(*get_object(lender_).data); });
  stop_shard(1);
  const Object before = get_object(lender_);

  get_driver().set_velocity(lender_, {0, 5'000, 0});
  cluster.run_for(500ms);

  EXPECT_EQ(get_object(lender_).last_move_sequence, before.last_move_sequence + 1);
  EXPECT_EQ(get_object(lender_).pose.position, before.pose.position);
}

TEST_F(LoansTest, StoppedLoanSurvivesTakeover) {
  start_city();
  start_walking_over_slow_links(lender_);
  queue_script(borrower_, "push", {lender_});
  wait_until([&] { return game::is_stopped_by_loan(*get_object(lender_).data); });
  stop_shard(1);
  const Vector3 position = get_object(lender_).pose.position;

  nodes[3]->kill();
  nodes[3]->restart();
  cluster.run_for(3s);
  EXPECT_EQ(get_object(lender_).pose.position, position);
  restart_shard(1);
  wait_until_settled();

  EXPECT_EQ(get_object(lender_).pose.position.y, make_pose(0, 1501).position.y);
  EXPECT_GT(get_object(lender_).pose.position.x, position.x);
}

// The summoner is too far from shard 1 to move there, so the summoned root must leave that shard.
TEST_F(LoansTest, HandlerOfLockedRootPinsNothing) {
  const ObjectId summoner = add_character(3, make_pose(1500, 1200));
  const ObjectId unreachable = add_character(2, make_pose(500, 1500));
  start_city();
  for (const int index : {1, 3}) nodes[index]->network_delay = {20ms, 20ms};
  cluster.run_for(2s);
  stop_shard(2);

  // The first request has the older priority, and arrives after the second handler has started.
  queue_script(summoner, "summon", {borrower_});
  cluster.run_for(10ms);
  queue_script(borrower_, "collect", {unreachable});

  wait_until([&] { return !get_object(summoner).data->links().empty(); }, 900ms);
}

// The summoner is 200 m from shard 1, between visit_margin and eviction_margin. So the link needs a
// departure of borrower_, for which actions in two partitions of shard 1 wait.
class ContendedPendingLinkTest : public LoansTest {
 protected:
  void queue_contending_actions() {
    for (const ObjectId actor : {first_, second_}) queue_script(actor, "count", {borrower_});
  }
  void expect_link_within(Duration timeout) {
    wait_until([&] { return !get_object(summoner_).data->links().empty(); }, timeout);
    wait_until_settled();
    for (const ObjectId actor : {summoner_, first_, second_})
      EXPECT_THAT(get_driver().get_results(actor), ElementsAre(proto::RESULT_OK));
  }

  const ObjectId summoner_ = add_character(3, make_pose(1500, 1200));
  const ObjectId first_ = add_character(1, make_pose(1100, 100));
  const ObjectId second_ = add_character(1, make_pose(1900, 900));
};

TEST_F(ContendedPendingLinkTest, WaitingActionsDoNotPostponeDeparture) {
  start_city();
  nodes[3]->network_delay = {40ms, 50ms};
  cluster.run_for(2s);
  queue_script(summoner_, "summon", {borrower_});
  wait_until([&] { return get_object(borrower_).is_lent(); });

  queue_contending_actions();

  expect_link_within(900ms);
}

TEST_F(ContendedPendingLinkTest, WaitingActionsDoNotMoveGroupBetweenPartitions) {
  start_city(/*node_count_per_shard=*/2);
  wait_until([&] { return get_object(first_).partition != get_object(second_).partition; });
  queue_script(summoner_, "summon", {borrower_});
  stop_borrower_at_lend(borrower_, /*borrower_shard=*/3);
  queue_contending_actions();
  cluster.run_for(2s);  // Their pins expire.

  restart_shard(3);

  expect_link_within(10s);
}

TEST_F(LoansTest, LoginDuringDistantVisitSealsCharacterInSameRecord) {
  const ObjectId visitor =
      add_object(3, [](ObjectId id) { return game::make_character(id, make_pose(1900, 1900), 5); });
  start_city();
  std::size_t sealing_batch_count = 0;
  observe_record = [&](const auto&, const proto::Record& record, const auto&) {
    sealing_batch_count += record.session_record().batch().seals_size();
  };
  queue_script(borrower_, "collect", {visitor});
  wait_until([&] { return find_shard(visitor) == 1U; });

  get_driver().log_in(visitor);
  wait_until_settled();

  EXPECT_EQ(sealing_batch_count, 1U);
  EXPECT_EQ(find_shard(visitor), 3U);
  EXPECT_EQ(get_object(visitor).data->balance(), 4);
}

}  // namespace
}  // namespace nimbara
