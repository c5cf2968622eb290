// Handoffs, splits and overload: P5, P6, P9, P10, P11 and P21.
#include <gmock/gmock.h>

#include "protocol/codec/conversions.h"
#include "protocol/codec/movement.h"
#include "tests/system/process/test_city.h"
#include "tools/checker/evidence/step_expander.h"

namespace nimbara {
namespace {

using Dump = std::vector<proto::DumpEntry>;

void teleport_character(TestCity& city, ObjectId character, const Pose& pose) {
  proto::Action action;
  *action.mutable_teleport() = to_proto(pose);
  ASSERT_EQ(city.players.run_action(character, action), proto::RESULT_OK);
}

std::vector<proto::DumpEntry::Grant> collect_grants(const Dump& dump, ObjectId object) {
  std::vector<proto::DumpEntry::Grant> grants;
  for (const proto::DumpEntry& entry : dump) {
    std::ranges::copy_if(entry.grants(), std::back_inserter(grants),
                         [&](const auto& grant) { return grant.object() == to_number(object); });
  }
  return grants;
}

TEST(PromiseTest, P5EpochsIncreaseWhenOwnershipGoesFromAToBToA) {
  const TestWorld world;
  TestCity city(world);
  city.start_under_load();
  const ObjectId traveller = world.characters[0];
  const auto travel_to = [&](ObjectId landmark, const Pose& pose) {
    teleport_character(city, traveller, pose);
    wait_until("the landmark's node, and only it, owns the traveller", [&] {
      return city.find_owner(traveller) == city.find_owner(landmark) &&
             city.find_owner(world.door) != city.find_owner(world.far_container);
    });
  };
  const auto make_round_trip = [&] {
    travel_to(world.far_container, make_pose(940, 940));
    travel_to(world.door, make_pose(100, 100));
  };

  make_round_trip();
  city.get_cluster().restart_process(city.find_owner(traveller));
  city.get_cluster().restart_process(city.find_leader());
  make_round_trip();

  const auto grants = collect_grants(city.finish_and_check().dump, traveller);
  int return_count = 0;
  for (std::size_t index = 1; index < grants.size(); ++index) {
    EXPECT_GT(grants[index].epoch(), grants[index - 1].epoch());
    if (index >= 2 && grants[index].session() == grants[index - 2].session() &&
        grants[index].session() != grants[index - 1].session()) {
      ++return_count;
    }
  }
  EXPECT_GE(return_count, 1);
}

TEST(PromiseTest, P6OnlyConnectionsToACrashedGatewayClose) {
  const TestWorld world;
  TestCity city(world);
  city.start_under_load();
  LocalCluster& cluster = city.get_cluster();

  cluster.add_process(Role::simulation);
  city.wait_for_owners(3);
  cluster.kill_process(city.find_owner(world.characters[0]));
  city.players.wait_for_progress();
  cluster.restart_process(city.find_leader());
  city.players.wait_for_progress();
  const auto get_active_address = [&] {
    return city.players.read_client(world.characters[0], std::mem_fn(&Client::get_active_address));
  };
  const std::string crashed_address = get_active_address();
  const ProcessId gateway{Role::gateway,
                          crashed_address == cluster.get_address({Role::gateway, 0}) ? 0U : 1U};
  const Instant crash_time = Instant::clock::now();
  cluster.kill_process(gateway);
  city.players.wait_for_progress();

  EXPECT_NE(get_active_address(), crashed_address);
  for (const bench::ClientHistory& client : city.finish_and_check().clients) {
    for (const bench::ConnectionEvent& event : client.connection_events) {
      if (event.type != bench::ConnectionEventType::connection_lost) continue;
      EXPECT_TRUE(event.gateway_index == gateway.index && event.time >= crash_time)
          << "gateway " << event.gateway_index << ": " << event.detail;
    }
  }
}

// Returns the slots between consecutive saved steps of `object`, for the steps after `first_index`
// and up to `last_index`.
std::vector<std::uint64_t> collect_step_gaps(const Dump& dump, ObjectId object,
                                             std::uint64_t first_index, std::uint64_t last_index) {
  std::vector<std::uint64_t> gaps;
  std::optional<std::uint64_t> previous_slot;
  bench::StepExpander expander;
  for (proto::DumpEntry entry : dump) {
    if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
    expander.expand_entry(entry);
    if (entry.index() <= first_index || entry.index() > last_index) continue;
    const proto::Batch& batch = entry.record().session_record().batch();
    std::vector<MovementRow> rows;
    for (const auto& slice : batch.slices()) EXPECT_TRUE(decode_movement(slice.rows(), rows));
    if (std::ranges::count(rows, object, &MovementRow::id) == 0) continue;
    if (previous_slot) gaps.push_back(batch.header().slot() - *previous_slot);
    previous_slot = batch.header().slot();
  }
  return gaps;
}

std::uint64_t get_median(std::vector<std::uint64_t> values) {
  std::ranges::sort(values);
  return values.at(values.size() / 2);
}

TEST(PromiseTest, P9P10OverloadedPartitionSlowsToTheFloorKeepsItsPlayersAndRecovers) {
  const TestWorld world;
  TestCity city(world);
  city.start_under_load();
  const ObjectId overloaded = world.characters[0];
  const ObjectId distant = world.characters[5];
  const auto get_clock_rate = [&] {
    return city.players.read_client(overloaded, std::mem_fn(&Client::get_clock_rate));
  };
  const auto get_pose = [&] {
    return city.players.read_client(
        overloaded, [](const Client& client) { return client.get_private_state().pose; });
  };
  const auto set_script_cost = [&](std::uint32_t cost_us) {
    proto::Action action;
    action.mutable_set_script_cost()->set_cost_us(cost_us);
    ASSERT_EQ(city.players.run_action(overloaded, action), proto::RESULT_OK);
  };

  set_script_cost(1'000'000);  // 20 slots per step: twice the cost at the floor.
  wait_until("the clock rate is at most 0.125", [&] { return get_clock_rate() <= 0.125; });
  const std::uint64_t first_index = city.fetch_status().applied_index();
  const Vector3 start_position = get_pose().position;
  wait_until("the overloaded character has walked 0.5 m",
             [&] { return get_distance(start_position, get_pose().position) >= to_quanta(0.5); });
  // A step still covers 50 ms, so the displacement slows with the steps.
  EXPECT_NEAR(to_meters(get_pose().velocity.x), load_speed_mm_per_s / 1000.0 * 0.05, 0.001);
  city.players.wait_for_progress();
  const std::uint64_t last_index = city.fetch_status().applied_index();
  set_script_cost(0);
  wait_until("the clock rate is 1", [&] { return get_clock_rate() == 1; });

  // Medians, because a starved machine lengthens single steps.
  const Dump dump = city.finish_and_check().dump;
  const auto gaps = collect_step_gaps(dump, overloaded, first_index, last_index);
  EXPECT_THAT(get_median(gaps), testing::AllOf(testing::Ge(8U), testing::Le(10U)));
  EXPECT_LT(std::ranges::max(gaps), 100U) << "no saved event for 5 s";
  EXPECT_EQ(get_median(collect_step_gaps(dump, distant, first_index, last_index)), 1U);
}

// Returns the owner of each member, and the owners of the areas in which the members are.
std::pair<std::set<std::uint32_t>, std::set<std::uint32_t>> collect_sessions(
    const proto::Status& status, const std::set<ObjectId>& members) {
  std::set<std::uint32_t> owners;
  std::set<std::uint32_t> area_owners;
  const proto::Status::Objects& objects = status.objects();
  for (int index = 0; index < objects.ids_size(); ++index) {
    if (!members.contains(ObjectId{objects.ids(index)})) continue;
    owners.insert(objects.sessions(index));
    for (const auto& entry : status.partitions()) {
      if (from_proto(entry.partition().area()).contains({objects.x(index), objects.y(index)})) {
        area_owners.insert(entry.partition().session());
      }
    }
  }
  return {owners, area_owners};
}

TEST(PromiseTest, P11CoupledGroupKeepsOneOwnerWhenASplitCutsThroughIt) {
  TestWorld world;
  std::vector<ObjectId> vehicles;  // One at each character, along the city's diagonal.
  for (const ObjectId character : world.characters) {
    const proto::Object object =
        world.builder.get_world().objects(get_object_counter(character) - 1);
    vehicles.push_back(
        world.builder.add_root(proto::KIND_PLAYER_VEHICLE, from_proto(object.pose())));
  }
  TestCity city(world, {.simulation_node_count = 1});
  city.start_servers();
  city.players.log_in(world.characters);
  std::set<ObjectId> members;
  for (std::size_t index = 0; index < vehicles.size(); ++index) {
    members.insert({vehicles[index], world.characters[index]});
    proto::Action action;
    action.set_target(to_number(vehicles[index]));
    action.mutable_mount();
    ASSERT_EQ(city.players.run_action(world.characters[index], action), proto::RESULT_OK);
    if (index == 0) continue;
    action.mutable_attach_object()->set_parent(to_number(vehicles[index - 1]));
    ASSERT_EQ(city.players.run_action(world.characters[index], action), proto::RESULT_OK);
  }
  city.players.start_load();
  const auto wait_for_cut = [&] {
    wait_until("the group lies in the areas of two nodes", [&] {
      const auto [owners, area_owners] = collect_sessions(city.fetch_status(true), members);
      EXPECT_EQ(owners.size(), 1U);
      return area_owners.size() >= 2;
    });
  };

  city.get_cluster().add_process(Role::simulation);
  wait_for_cut();
  city.wait_for_owners(2);
  // The drain hands the group off, and the crash causes a takeover of it.
  const ProcessId drained = city.find_owner(vehicles[0]);
  city.get_cluster().send_signal(drained, SIGTERM);
  ASSERT_TRUE(city.get_cluster().wait_for_exit(drained, wait_timeout));
  city.get_cluster().start_process(drained);
  wait_for_cut();
  city.get_cluster().kill_process(city.find_owner(vehicles[0]));
  city.players.wait_for_progress();

  int group_grant_count = 0;
  bool is_coupled = false;
  for (const proto::DumpEntry& entry : city.finish_and_check().dump) {
    for (const auto& transaction : entry.record().session_record().batch().transactions()) {
      is_coupled |= transaction.action() == "remote_pay";  // The load starts after the coupling.
    }
    std::multiset<std::uint32_t> sessions;
    for (const proto::DumpEntry::Grant& grant : entry.grants()) {
      if (members.contains(ObjectId{grant.object()})) sessions.insert(grant.session());
    }
    if (!is_coupled || sessions.empty()) continue;
    ++group_grant_count;
    EXPECT_EQ(sessions.count(*sessions.begin()), members.size()) << "index " << entry.index();
  }
  EXPECT_GE(group_grant_count, 2);
}

// Returns the most objects that handoffs grant within one second of the log's world time.
std::size_t get_peak_handoff_count(const Dump& dump) {
  std::vector<std::int64_t> times_us;
  std::size_t peak_count = 0;
  for (const proto::DumpEntry& entry : dump) {
    if (!entry.record().session_record().has_handoff()) continue;
    const std::int64_t time_us = entry.record().world_time_us();
    times_us.insert(times_us.end(), entry.grants_size(), time_us);
    const auto window_start = std::ranges::upper_bound(times_us, time_us - to_microseconds(1s));
    peak_count = std::max<std::size_t>(peak_count, times_us.end() - window_start);
  }
  return peak_count;
}

TEST(PromiseTest, P21SplitHandsOff2000ObjectsInOneSecond) {
  TestWorld world;
  for (int row = 0; row < 80; ++row) {
    for (int column = 0; column < 80; ++column) {
      world.builder.add_root(proto::KIND_CONTAINER, make_pose(20 + 12 * column, 20 + 12 * row));
    }
  }
  TestCity city(world, {.simulation_node_count = 1});
  city.replica_arguments.clear();  // This world's checkpoint exceeds the tests' small interval.
  city.start_under_load();
  const std::uint64_t first_index = city.fetch_status().applied_index();

  city.get_cluster().add_process(Role::simulation);
  wait_until("two nodes own over 2,500 objects each", [&] {
    return std::ranges::count_if(city.fetch_status().nodes(), [](const auto& node) {
             return !node.is_closed() && node.object_count() > 2'500;
           }) == 2;
  });
  city.players.wait_for_progress();
  const std::uint64_t last_index = city.fetch_status().applied_index();

  Dump dump = city.finish_and_check().dump;
  std::erase_if(dump, [&](const auto& entry) {
    return entry.index() <= first_index || entry.index() > last_index;
  });
  EXPECT_GE(get_peak_handoff_count(dump), 2'000U);
}

}  // namespace
}  // namespace nimbara
