#include <random>

#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

class ViewTest : public GatewayFixture {
 protected:
  ViewTest() { add_gateway(); }

  void set_pose(ObjectId id, const Pose& pose) {
    get_log().edit_object(id, [=](Object& object, proto::ObjectData&) { object.pose = pose; });
  }

  void set_name(ObjectId id, const std::string& name) {
    proto::PublicState state;
    state.set_name(name);
    get_log().edit_object(id, [=](Object&, proto::ObjectData& data) {
      data.set_public_state(state.SerializeAsString());
    });
  }

  // Rows alone are too small to load a connection. Each object's update takes 300 bytes more,
  // because every byte of its name changes.
  void rename_objects(std::uint64_t object_count, Tick tick) {
    for (std::uint64_t id = 1; id <= object_count; ++id) {
      set_name(ObjectId{id}, std::string(294, static_cast<char>('!' + to_number(tick) % 89)));
    }
  }

  void count_action(ObjectId id) {
    get_log().edit_object(id, [](Object&, proto::ObjectData& data) {
      data.mutable_input()->set_last_action_sequence(data.input().last_action_sequence() + 1);
    });
  }
};

using Snapshot = std::map<ObjectId, Object>;

// Returns for each object that the contract requires the number of ticks that its update may lag.
std::map<ObjectId, std::uint64_t> compute_allowed_lags(const Snapshot& objects, ObjectId viewer) {
  std::map<ObjectId, std::uint64_t> lags;
  std::vector<std::pair<double, ObjectId>> near_objects;
  for (const auto& [id, object] : objects) {
    const double distance_m =
        to_meters(get_distance(object.pose.position, objects.at(viewer).pose.position));
    if (distance_m <= 300 && (object.layers & proto::LAYER_COARSE) != 0) lags[id] = 9;
    if (distance_m <= 100) lags[id] = 3;
    if (distance_m <= 30 && id != viewer) near_objects.emplace_back(distance_m, id);
  }
  std::ranges::sort(near_objects);
  near_objects.resize(std::min<std::size_t>(near_objects.size(), 64));
  for (const auto& [distance_m, id] : near_objects) lags[id] = 0;
  lags[viewer] = 0;
  return lags;
}

// The parameter is the size of a dense crowd of players, which the viewer enters and leaves.
class ViewContractTest : public ViewTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Crowds, ViewContractTest, testing::Values(0, 300));

TEST_P(ViewContractTest, MeetsContractInMovingCrowd) {
  std::mt19937 random(7);
  const auto draw = [&](double limit) {
    return std::uniform_real_distribution(-limit, limit)(random);
  };
  for (int index = 0; index < 400; ++index) {
    get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(draw(40), draw(40), 1, draw(2)));
    get_log().add_object(proto::KIND_NPC_VEHICLE, make_pose(draw(200), draw(200), draw(9), 3));
    get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(draw(500), draw(500), 4, draw(9)));
  }
  for (int index = 0; index < GetParam(); ++index) {
    get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(draw(12), draw(20), 0.5, draw(1)));
  }
  Player& player = log_in("ada", make_pose(-20, -3));
  const ObjectId viewer = player.get_client().get_character();
  player.post_command([](Client& client) { client.send_move({7'000, 1'000, 0}, 0); });
  cluster_.run_for(100ms);
  std::map<Tick, Snapshot> history;
  get_log().on_step = [&](Tick tick) { history[tick] = get_log().get_objects(); };
  cluster_.run_for(6s);
  get_log().on_step = nullptr;
  cluster_.run_for(10ms);

  for (const auto& [tick, objects] : history) {
    for (const auto& [id, allowed_lag] : compute_allowed_lags(objects, viewer)) {
      const std::vector<ObjectUpdate>& updates = player.updates[id];
      const auto next = std::ranges::upper_bound(updates, tick, {}, &ObjectUpdate::tick);
      ASSERT_NE(next, updates.begin()) << "object " << to_number(id) << " is missing";
      const ObjectUpdate& update = *std::prev(next);
      ASSERT_LE(to_number(tick) - to_number(update.tick), allowed_lag) << to_number(id);
      if (update.tick != tick) continue;
      ASSERT_LE(to_meters(get_distance(update.position, objects.at(id).pose.position)), 0.03);
    }
  }
  for (const ViewObject& object : player.get_client().get_view()) {
    const double distance_m = to_meters(get_distance(get_log().get_object(object.id).pose.position,
                                                     get_log().get_object(viewer).pose.position));
    EXPECT_LT(distance_m, object.kind == proto::KIND_PLAYER_VEHICLE ? 315 : 115);
  }
}

TEST_F(ViewTest, SendsUnchangedObjectOnceAndFinalStateOfStoppedObject) {
  const ObjectId door = get_log().add_object(proto::KIND_DOOR, make_pose(60, 0));
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(200, 0, 5));
  Player& player = log_in("ada");
  cluster_.run_for(1s);
  set_pose(vehicle, make_pose(207, 0));
  cluster_.run_for(1s);
  EXPECT_EQ(player.updates[door].size(), 1U);
  EXPECT_EQ(player.updates[vehicle].back().tick, get_log().get_object(vehicle).tick);
  EXPECT_EQ(player.updates[vehicle].back().position, make_pose(207, 0).position);
}

TEST_F(ViewTest, KeepsObjectThatOscillatesAcrossMidRadius) {
  const ObjectId npc = get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(99, 0));
  Player& player = log_in("ada");
  for (int index = 0; index < 10; ++index) {
    set_pose(npc, make_pose(index % 2 == 0 ? 108 : 99, 0));
    cluster_.run_for(400ms);
  }
  EXPECT_EQ(player.removal_counts[npc], 0);
  set_pose(npc, make_pose(111, 0));
  cluster_.run_for(400ms);
  EXPECT_EQ(player.removal_counts[npc], 1);
}

TEST_F(ViewTest, SendsPublicStateOfNearObjectWithItsTick) {
  const ObjectId door = get_log().add_object(proto::KIND_DOOR, make_pose(5, 0));
  const Player& player = log_in("ada");
  proto::PublicState state;
  state.set_is_open(true);
  get_log().edit_object(door, [&](Object&, proto::ObjectData& data) {
    data.set_public_state(state.SerializeAsString());
  });
  cluster_.run_for(fake_slot_duration + 2ms);
  const ViewObject& seen = *player.get_client().find_object(door);
  EXPECT_TRUE(seen.details->public_state.is_open());
  EXPECT_EQ(seen.tick, get_log().get_object(door).tick);
}

TEST_F(ViewTest, ReplacesDeletedObjectWhoseIndexIsReused) {
  const ObjectId deleted = get_log().add_object(proto::KIND_DOOR, make_pose(60, 0));
  const Player& player = log_in("ada");
  get_log().delete_object(deleted);
  cluster_.run_for(fake_slot_duration);
  const ObjectId created = get_log().add_object(proto::KIND_SHOP, make_pose(61, 0));
  cluster_.run_for(300ms);
  EXPECT_EQ(player.get_client().find_object(deleted), nullptr);
  ASSERT_NE(player.get_client().find_object(created), nullptr);
  EXPECT_EQ(player.get_client().find_object(created)->kind, proto::KIND_SHOP);
}

TEST_F(ViewTest, ObjectDoesNotFlickerAfterATeleportBackDuringTheUnsubscription) {
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(1, 0));
  Player& player = log_in("ada");
  const Client& client = player.get_client();
  log_host_.network_delay = {200ms, 200ms};
  cluster_.run_for(1s);

  set_pose(client.get_character(), make_pose(2'000, -900));
  cluster_.run_for(150ms);
  set_pose(client.get_character(), make_pose(0, 0));
  cluster_.run_for(2s);

  EXPECT_NE(client.find_object(prop), nullptr);
  EXPECT_EQ(player.removal_counts[prop], 1);
}

TEST_F(ViewTest, ObjectDoesNotFlickerIfItEntersAnUnansweredCellAfterATeleport) {
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(120, 0));
  Player& player = log_in("ada");
  log_host_.network_delay = {250ms, 250ms};
  cluster_.run_for(1s);
  ASSERT_EQ(player.get_client().find_object(prop), nullptr);

  set_pose(player.get_client().get_character(), make_pose(200, 0));
  cluster_.run_for(350ms);
  set_pose(prop, make_pose(270, 0));
  cluster_.run_for(2s);

  EXPECT_NE(player.get_client().find_object(prop), nullptr);
  EXPECT_EQ(player.removal_counts[prop], 0);
}

TEST_F(ViewTest, FollowsTeleportToOtherInstance) {
  Pose destination = make_pose(2'000, -900);
  destination.instance = InstanceId{3};
  const ObjectId outside = get_log().add_object(proto::KIND_DOOR, make_pose(1, 0));
  const ObjectId other_instance = get_log().add_object(proto::KIND_DOOR, make_pose(2'000, -900));
  const ObjectId inside = get_log().add_object(proto::KIND_DOOR, destination);
  Player& player = log_in("ada");
  const Client& client = player.get_client();
  set_pose(client.get_character(), destination);
  cluster_.run_for(400ms);
  EXPECT_EQ(client.find_object(outside), nullptr);
  EXPECT_EQ(client.find_object(other_instance), nullptr);
  EXPECT_NE(client.find_object(inside), nullptr);
  EXPECT_EQ(client.find_object(client.get_character())->position, destination.position);
  EXPECT_EQ(player.removal_counts[client.get_character()], 0);
}

TEST_F(ViewTest, SendsEveryStepOfOwnGroupBeyondFarRadius) {
  Player& player = log_in("ada");
  ObjectId last_member = player.get_client().get_character();
  for (int index = 1; index <= 10; ++index) {
    const ObjectId member =
        get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(150 * index, 0, 0, 10));
    get_log().link_objects(std::exchange(last_member, member), member);
  }
  cluster_.run_for(1s);
  player.updates.clear();
  const std::vector<ObjectUpdate>& updates = player.updates[last_member];
  ASSERT_TRUE(cluster_.run_until([&] { return updates.size() == 20; }, 21 * fake_slot_duration));
  EXPECT_EQ(to_number(updates.back().tick) - to_number(updates.front().tick), 19U);
  EXPECT_EQ(player.removal_counts[last_member], 0);
}

TEST_F(ViewTest, ShowsMembersOfOtherGroupAtOneTick) {
  const ObjectId near = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(10, 0, 0, 1));
  const ObjectId far = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(150, 0, 0, 1));
  get_log().link_objects(near, far);
  const Client& client = log_in("ada").get_client();
  for (int index = 0; index < 20; ++index) {
    cluster_.run_for(fake_slot_duration);
    EXPECT_EQ(client.find_object(near)->tick, client.find_object(far)->tick);
  }
}

TEST_F(ViewTest, CoalescesPositionsAndKeepsResultsForSlowClient) {
  for (int index = 0; index < 1'000; ++index) {
    get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(index * 0.04, -30, 0, 4));
  }
  Player& player = log_in("ada");
  const Client& client = player.get_client();
  get_log().on_step = [this](Tick tick) { rename_objects(16, tick); };
  SimulatedHost& gateway = get_active_gateway(player);
  const std::uint64_t initial_byte_count = client.get_received_byte_count();
  cluster_.get_network().block(gateway, *player.host);
  cluster_.run_for(4s);
  player.post_command([](Client& sender) { sender.send_action({}); });
  cluster_.run_for(4s);
  cluster_.get_network().heal();
  ASSERT_TRUE(cluster_.run_until([&] { return !player.result_sequences.empty(); }, 1s));
  EXPECT_LT(client.get_received_byte_count() - initial_byte_count, 80'000U);

  cluster_.run_for(300ms);
  EXPECT_EQ(client.get_view().size(), 1'001U);
  for (const ViewObject& object : client.get_view()) {
    EXPECT_LT(
        to_meters(get_distance(object.position, get_log().get_object(object.id).pose.position)), 1);
  }
}

TEST_F(ViewTest, LimitsDownlinkWithoutStarvingAnyObject) {
  for (int index = 0; index < 8'000; ++index) {
    get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(60, index * 0.005, 0.1));
  }
  get_log().on_step = [this](Tick tick) { rename_objects(200, tick); };
  const Client& client = log_in("ada").get_client();
  cluster_.run_for(1s);
  const std::uint64_t initial_byte_count = client.get_received_byte_count();
  cluster_.run_for(5s);
  EXPECT_LE(client.get_received_byte_count() - initial_byte_count, 5 * 250'000U);
  EXPECT_GE(client.get_received_byte_count() - initial_byte_count, 5 * 180'000U);
  for (const ViewObject& object : client.get_view()) {
    ASSERT_LE(to_number(get_log().get_object(object.id).tick) - to_number(object.tick), 10U);
  }
}

TEST_F(ViewTest, KeepsObjectsInViewWhileTheyChangeCells) {
  std::vector<ObjectId> ids;
  for (int index = 0; index < 150; ++index) {
    const proto::Kind kind = index % 2 == 0 ? proto::KIND_NPC_VEHICLE : proto::KIND_PLAYER_VEHICLE;
    ids.push_back(get_log().add_object(kind, make_pose(-10 - index * 0.1, -20, 10, 10)));
  }
  Player& player = log_in("ada");
  cluster_.run_for(4s);
  for (const ObjectId id : ids) {
    ASSERT_GT(get_log().get_object(id).pose.position.x, 0);
    EXPECT_EQ(player.removal_counts[id], 0);
    EXPECT_EQ(std::ranges::count(player.updates[id], true, &ObjectUpdate::is_entry), 1);
  }
}

// The client misses many frames, while the objects move beyond the range of a row and change cells.
TEST_F(ViewTest, ShowsExactStatesAfterCongestion) {
  for (int index = 0; index < 1'000; ++index) {
    get_log().add_object(proto::KIND_NPC_VEHICLE, make_pose(-40, index * 0.02, index * 0.012));
  }
  Player& player = log_in("ada");
  std::map<Tick, Snapshot> history;
  get_log().on_step = [&](Tick tick) {
    history[tick] = get_log().get_objects();
    rename_objects(16, tick);
  };
  player.updates.clear();
  cluster_.get_network().block(*player.host, get_active_gateway(player));
  cluster_.run_for(8s);
  cluster_.get_network().heal();
  cluster_.run_for(1s);
  get_log().on_step = nullptr;
  ASSERT_GT(player.longest_frame_gap, 4s);
  EXPECT_TRUE(player.removal_counts.empty());
  for (const auto& [id, updates] : player.updates) {
    for (const ObjectUpdate& update : updates) {
      ASSERT_TRUE(history.contains(update.tick));
      const Vector3 saved_position = history.at(update.tick).at(id).pose.position;
      ASSERT_LE(to_meters(get_distance(update.position, saved_position)), 0.03);
    }
  }
}

// The iterations vary the slot in which the congestion starts.
TEST_F(ViewTest, FirstFrameAfterCongestionHasTheObjectsThatEnteredDuringIt) {
  constexpr std::uint64_t near_object_count = 16;
  for (std::uint64_t index = 0; index < near_object_count; ++index)
    get_log().add_object(proto::KIND_NPC_VEHICLE, make_pose(5, 5));
  Player& player = log_in("ada");
  Tick latest_tick{};
  get_log().on_step = [&](Tick tick) {
    latest_tick = tick;
    rename_objects(near_object_count, tick);
  };
  for (int iteration = 0; iteration < 8; ++iteration) {
    cluster_.run_for(2s + iteration * fake_slot_duration);
    cluster_.get_network().block(*player.host, get_active_gateway(player));
    cluster_.run_for(3s);
    const ObjectId id = get_log().add_object(proto::KIND_NPC_VEHICLE, make_pose(0, 90));
    cluster_.run_for(1s);
    ASSERT_FALSE(player.updates.contains(id));
    const Tick congested_tick = latest_tick;

    cluster_.get_network().heal();

    ASSERT_TRUE(cluster_.run_until(
        [&] { return player.updates.at(ObjectId{1}).back().tick > congested_tick; }, 2s));
    EXPECT_TRUE(player.updates.contains(id)) << "iteration " << iteration;
  }
  get_log().on_step = nullptr;
}

// The crowd passes through one point, so its tiles are split and merged again.
TEST_F(ViewTest, ShowsExactStatesOfCrowdThatGathersAndDisperses) {
  std::mt19937 random(3);
  std::uniform_real_distribution<double> coordinate_m(-100, 100);
  std::vector<ObjectId> ids;
  for (int index = 0; index < 600; ++index) {
    const double x_m = coordinate_m(random);
    const double y_m = coordinate_m(random);
    ids.push_back(get_log().add_object(proto::KIND_PLAYER_VEHICLE,
                                       make_pose(20 + x_m, 20 + y_m, -x_m / 2, -y_m / 2)));
    if (index % 10 == 1) get_log().link_objects(ids[index - 1], ids[index]);
  }
  std::map<Tick, Snapshot> history;
  get_log().on_step = [&](Tick tick) {
    history[tick] = get_log().get_objects();
    for (int count = 0; count < 5; ++count) {
      count_action(ids[random() % ids.size()]);
      set_name(ids[random() % ids.size()], std::to_string(to_number(tick)));
      get_log().edit_object(ids[random() % ids.size()], [&](Object& object, proto::ObjectData&) {
        object.pose.position.z = to_quanta(coordinate_m(random) / 10);
        object.pose.heading = random();
        object.last_move_sequence += 2 * random();
      });
    }
  };
  cluster_.run_for(fake_slot_duration);
  for (int index = 0; index < 6; ++index) log_in(std::to_string(index), make_pose(20 * index, 0));
  for (int step = 0; step < 70; ++step) {
    cluster_.run_for(fake_slot_duration);
    for (const Player& player : players_) {
      ASSERT_GT(player.get_client().get_view().size(), ids.size());
      ASSERT_TRUE(player.removal_counts.empty());
      for (const ViewObject& object : player.get_client().get_view()) {
        const Object& saved = history.at(object.tick).at(object.id);
        ASSERT_LE(to_meters(get_distance(object.position, saved.pose.position)), 0.03);
        ASSERT_EQ(object.heading, saved.pose.heading & 0xFF00U);
        ASSERT_EQ(object.last_move_sequence, saved.last_move_sequence);
        ASSERT_EQ(object.last_action_sequence, saved.data->input().last_action_sequence());
        ASSERT_EQ(object.details->serialized_public_state, saved.data->public_state());
        for (const ObjectId link : object.details->links) {
          ASSERT_EQ(player.get_client().find_object(link)->tick, object.tick);
        }
      }
    }
  }
}

// An object keeps its tile up to 2 m outside it, and must get the nearer half when that is split.
TEST_F(ViewTest, KeepsObjectBesideTileThatIsSplit) {
  const auto add_doors = [&](int count, double x_m) {
    for (int index = 0; index < count; ++index) {
      get_log().add_object(proto::KIND_DOOR, make_pose(x_m, 3 * index));
    }
  };
  add_doors(40, 10);
  add_doors(40, 100);
  const ObjectId npc = get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(63, 1));
  Player& player = log_in("ada", make_pose(64, -80));
  set_pose(npc, make_pose(65, 1));
  cluster_.run_for(200ms);
  add_doors(40, 20);
  cluster_.run_for(400ms);
  EXPECT_NE(player.get_client().find_object(npc), nullptr);
  EXPECT_EQ(player.removal_counts[npc], 0);
}

TEST_F(ViewTest, SendsChangedFieldsWithoutRecords) {
  std::vector<ObjectId> ids(500);
  for (int index = 0; ObjectId & id : ids) {
    id = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(60, index++ * 0.1));
  }
  const Client& client = log_in("ada").get_client();
  const std::uint64_t initial_byte_count = client.get_received_byte_count();
  for (const ObjectId id : ids) {
    count_action(id);
    // As after a long stall.
    get_log().edit_object(
        id, [](Object& object, proto::ObjectData&) { object.last_move_sequence = 200; });
  }
  cluster_.run_for(300ms);
  for (const ObjectId id : ids) {
    ASSERT_EQ(client.find_object(id)->last_action_sequence, 1U);
    ASSERT_EQ(client.find_object(id)->last_move_sequence, 200U);
  }
  EXPECT_LT(client.get_received_byte_count() - initial_byte_count, 2 * ids.size());
}

}  // namespace
}  // namespace nimbara
