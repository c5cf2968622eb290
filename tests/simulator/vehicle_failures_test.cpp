// Faults that split, lose or duplicate vehicles in other persistent worlds.
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

using Player = SimulatedCity::Player;
using proto::RESULT_OK;

std::vector<ObjectId> add_characters(WorldBuilder& builder, std::size_t count) {
  std::vector<ObjectId> characters(count);
  for (ObjectId& character : characters) character = builder.add_character(make_pose(10, 10), 0);
  return characters;
}

void expect_riders(ScriptedCity& city, ObjectId vehicle,
                   const std::vector<std::uint64_t>& expected_riders) {
  city.cluster.run_for(500ms);
  for (const Player& player : city.players) {
    const ViewObject* object = player.get_process().get_client().find_object(vehicle);
    ASSERT_NE(object, nullptr);
    EXPECT_THAT(object->details->public_state.riders(), testing::ElementsAreArray(expected_riders));
  }
}

TEST(VehicleFailuresTest, ClientsAgreeOnTheSeatsWhenTheDriverLeavesDuringASplit) {
  std::set<bool> was_handed_off_before_dismount;
  sweep_delays(2, [&](std::uint64_t seed, Duration delay) {
    WorldBuilder builder = make_uniform_world();
    const ObjectId vehicle = builder.add_root(proto::KIND_PLAYER_VEHICLE, make_pose(500, 500));
    const std::vector<ObjectId> characters = add_characters(builder, 3);
    ScriptedCity city(seed, builder.get_world(), characters);
    city.place_object(characters[0], -3, 200);
    city.place_object(characters[1], 3, 200);
    city.place_object(vehicle, 2, 200);
    ASSERT_EQ(
        city.run_action(city.players[2], make_teleport_action({}, city.make_border_pose(20, 200))),
        RESULT_OK);
    ASSERT_NE(city.find_owner(characters[0]), city.find_owner(characters[1]));
    for (const std::size_t index : {0, 1}) {
      city.send_action(city.players[index], make_action(vehicle, "mount {}"));
    }
    for (const std::size_t index : {0, 1}) {
      ASSERT_EQ(city.wait_for_result(city.players[index], 1), RESULT_OK);
    }
    const bool is_first_driving =
        game::get_public_state(*city.get_object(vehicle).data).riders(0) ==
        to_number(characters[0]);
    const Player& driver = city.players[is_first_driving ? 0 : 1];
    const Player& passenger = city.players[is_first_driving ? 1 : 0];

    const SimulatedHost& new_node = city.add_node();
    city.wait_until("the split",
                    [&] { return city.get_authority().get_metadata().map.partitions_size() == 3; });
    city.cluster.run_for(delay);
    was_handed_off_before_dismount.insert(city.find_owner(vehicle) == &new_node);
    EXPECT_EQ(city.run_action(driver, make_action({}, "dismount {}")), RESULT_OK);
    expect_riders(city, vehicle, {to_number(passenger.character)});
    EXPECT_EQ(city.find_owner(vehicle), &new_node) << "the split did not move the vehicle";
    EXPECT_EQ(city.run_action(passenger, make_action({}, "dismount {}")), RESULT_OK);
    expect_riders(city, vehicle, {});
    city.expect_no_violations();
  });
  EXPECT_THAT(was_handed_off_before_dismount, testing::ElementsAre(false, true));
}

// Drives a vehicle, and checks it after every event of the simulator.
class CheckedDrive {
 public:
  CheckedDrive(ScriptedCity& city, ObjectId vehicle) : city_(city), vehicle_(vehicle) {}

  // Drives in the direction at the speed limit, and turns `delay` after the next handoff to the
  // partition that lies in that direction from the corner.
  void drive_to_quadrant(int east_sign, int north_sign, Duration delay) {
    const Vector3 destination = city_.make_border_pose(east_sign * 30, north_sign * 30).position;
    const PartitionId partition{
        find_partition(city_.get_authority().get_metadata().map, {.position = destination})->id()};
    const Vector3 offset = destination - city_.get_object(vehicle_).pose.position;
    city_.run_command(city_.players.front(), [&](SimulatedPlayer& driver) {
      driver.send_move(offset);  // Above the speed limit, to which the server clamps it.
    });
    city_.wait_until("a handoff of the vehicle", [&] { return check_vehicle() == partition; });
    std::ignore = city_.cluster.run_until([&] { return check_vehicle() == PartitionId{}; }, delay);
  }

  std::set<PartitionId> partitions;
  double top_speed_mps = 0;

 private:
  PartitionId check_vehicle() {
    const Object& vehicle = city_.get_object(vehicle_);
    EXPECT_GE(vehicle.tick, std::exchange(tick_, vehicle.tick));
    for (const std::uint64_t rider : vehicle.data->links()) {
      EXPECT_EQ(city_.get_object(ObjectId{rider}).partition, vehicle.partition);
    }
    for (const Player& player : city_.players) {
      EXPECT_NE(player.get_process().get_client().find_object(vehicle_), nullptr);
    }
    partitions.insert(vehicle.partition);
    top_speed_mps =
        std::max(top_speed_mps, to_meters(get_distance(vehicle.pose.velocity, {})) * 20);
    return vehicle.partition;
  }

  ScriptedCity& city_;
  ObjectId vehicle_;
  Tick tick_{};
};

TEST(VehicleFailuresTest, FullVehicleCrossesACornerOfFourPartitionsAndReturns) {
  sweep_delays(2, [&](std::uint64_t seed, Duration delay) {
    WorldBuilder builder = make_uniform_world();
    const ObjectId vehicle = builder.add_root(proto::KIND_PLAYER_VEHICLE, make_pose(500, 500));
    const std::vector<ObjectId> characters = add_characters(builder, game::default_seat_count + 1);
    ScriptedCity city(seed, builder.get_world(), characters, /*node_count=*/4);
    city.place_object(vehicle, -30, -30);
    for (std::size_t index = 0; index < game::default_seat_count; ++index) {
      city.place_object(characters[index], -31, -31);
      ASSERT_EQ(city.run_action(city.players[index], make_action(vehicle, "mount {}")), RESULT_OK);
    }
    city.cluster.run_for(500ms);

    CheckedDrive drive(city, vehicle);
    for (const auto& [east_sign, north_sign] :
         {std::pair{1, 1}, {-1, -1}, {1, -1}, {-1, 1}, {1, -1}, {-1, -1}}) {
      drive.drive_to_quadrant(east_sign, north_sign, delay);
    }
    city.run_command(city.players.front(), [](SimulatedPlayer& driver) { driver.send_move({}); });
    EXPECT_EQ(drive.partitions.size(), 4);
    EXPECT_GT(drive.top_speed_mps, 59);
    city.expect_no_violations();
    EXPECT_EQ(city.get_object(vehicle).data->links_size(), game::default_seat_count);
  });
}

constexpr std::uint32_t floor_rate_permille = 112;  // One step per 9 slots.

std::size_t count_deletions_at_floor(const ScriptedCity& city) {
  std::size_t deletion_count = 0;
  for (const proto::DumpEntry& entry : city.get_log().get_dump()) {
    const proto::Batch& batch = entry.record().session_record().batch();
    if (batch.header().clock_rate_permille() > floor_rate_permille) continue;
    deletion_count +=
        std::ranges::count(batch.transactions(), "delete_object", &proto::Transaction::action);
  }
  return deletion_count;
}

TEST(VehicleFailuresTest, LoadedVehiclesEnteringAnOverloadedPartitionAreIntactOrDestroyed) {
  constexpr std::size_t vehicle_count = 400;
  constexpr std::size_t cargo_count = 3;
  constexpr std::size_t deletion_interval = 4;
  const Pose destination = make_pose(450, 450);
  sweep_delays(1, [&](std::uint64_t seed, Duration delay) {
    WorldBuilder builder = make_uniform_world();
    const ObjectId destroyer = builder.add_character(destination, 0);
    const ObjectId teleporter = builder.add_character(make_pose(40, 40), 0);
    const ObjectId scripted_shop = builder.add_shop(destination, 0);
    std::vector<ObjectId> vehicles(vehicle_count);
    for (ObjectId& vehicle : vehicles) {
      vehicle = builder.add_root(proto::KIND_PLAYER_VEHICLE, make_pose(40, 40));
      for (std::size_t count = 0; count < cargo_count; ++count) builder.add_item(vehicle, 1);
    }
    ScriptedCity city(seed, builder.get_world(), {destroyer, teleporter});
    const std::size_t object_count = city.get_store().get_object_count();
    const Player& player = city.players.front();
    ASSERT_EQ(
        city.run_action(player, make_action(scripted_shop, "set_script_cost { cost_us: 1000000 }")),
        RESULT_OK);
    city.cluster.run_for(5s);
    ASSERT_NE(city.find_owner(vehicles.front()), city.find_owner(scripted_shop));

    for (const ObjectId vehicle : vehicles) {
      city.send_action(city.players.back(), make_teleport_action(vehicle, destination));
    }
    city.wait_until("the first arrival", [&] {
      return city.get_object(vehicles.front()).partition ==
             city.get_object(scripted_shop).partition;
    });
    city.cluster.run_for(6 * delay);  // A step at the floor takes 450 ms.
    for (std::size_t index = 0; index < vehicle_count; index += deletion_interval) {
      city.send_action(player, make_action(vehicles[index], "delete_object {}"));
    }
    city.expect_no_violations();

    EXPECT_GT(count_deletions_at_floor(city), 0);
    for (std::size_t index = 0; index < vehicle_count; ++index) {
      const Object* vehicle = city.get_store().find(vehicles[index]);
      ASSERT_EQ(vehicle == nullptr, index % deletion_interval == 0);
      if (vehicle == nullptr) continue;
      EXPECT_EQ(vehicle->partition, city.get_object(scripted_shop).partition);
      EXPECT_EQ(city.get_store().get_held_ids(vehicle->id).size(), cargo_count);
    }
    EXPECT_EQ(object_count - city.get_store().get_object_count(),
              vehicle_count / deletion_interval * (1 + cargo_count));
  });
}

}  // namespace
}  // namespace nimbara
