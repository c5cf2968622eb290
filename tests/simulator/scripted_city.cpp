#include "tests/simulator/scripted_city.h"

#include <google/protobuf/text_format.h>

#include "core/check.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"

namespace nimbara {
namespace {

constexpr int side_m = 512;
constexpr int container_spacing_m = 32;
constexpr double interior_distance_m =
    40;  // Beyond the margin within which an owner keeps a group.

}  // namespace

WorldBuilder make_uniform_world() {
  WorldBuilder builder(side_m);
  for (int x_m = container_spacing_m / 2; x_m < side_m; x_m += container_spacing_m) {
    for (int y_m = container_spacing_m / 2; y_m < side_m; y_m += container_spacing_m) {
      builder.add_root(proto::KIND_CONTAINER, make_pose(x_m, y_m));
    }
  }
  return builder;
}

proto::Action make_action(ObjectId target, const std::string& text) {
  proto::Action action;
  NIMBARA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &action),
                "'{}' is not an Action", text);
  action.set_target(to_number(target));
  return action;
}

proto::Action make_item_action(ObjectId target, const std::string& name, ObjectId item) {
  return make_action(target, fmt::format("{} {{ item: {} }}", name, to_number(item)));
}

proto::Action make_teleport_action(ObjectId target, const Pose& pose) {
  proto::Action action = make_action(target, "");
  *action.mutable_teleport() = to_proto(pose);
  return action;
}

void sweep_delays(std::uint64_t seed_count,
                  const std::function<void(std::uint64_t seed, Duration delay)>& run) {
  std::uint64_t seed = 0;
  for (const int delay_us : {0, 500, 1'500, 3'000, 5'000, 8'000, 15'000, 35'000, 80'000}) {
    for (std::uint64_t count = 0; count < seed_count; ++count) {
      SCOPED_TRACE(fmt::format("seed {}, delay {} us", ++seed, delay_us));
      ASSERT_NO_THROW(run(seed, std::chrono::microseconds(delay_us)));
      if (testing::Test::HasFailure()) return;
    }
  }
}

ScriptedCity::ScriptedCity(std::uint64_t seed, const proto::CreateWorld& world,
                           const std::vector<ObjectId>& characters, const CityOptions& options)
    : SimulatedCity(seed, world, options) {
  wait_until("an area for each node", [&] {
    return get_authority().get_metadata().map.partitions_size() ==
           static_cast<int>(options.node_count / list_shards().size());
  });
  const proto::Rectangle& area = find_partition(get_authority().get_metadata().map, Pose{})->area();
  const auto bound_coordinate = [](std::int32_t value) {
    return value < to_quanta(side_m) ? value : to_quanta(side_m / 2.0);
  };
  corner_ = {bound_coordinate(area.max_x()), bound_coordinate(area.max_y()), 0};
  for (const ObjectId character : characters) add_player(character);
  wait_until("the logins", [&] {
    return std::ranges::all_of(
        players, [](const Player& player) { return player.get_process().is_active(); });
  });
}

void ScriptedCity::wait_until(const std::string& description,
                              const std::function<bool()>& condition, Duration timeout) {
  if (!cluster.run_until(condition, timeout)) {
    throw std::runtime_error("timeout while waiting for " + description);
  }
}

void ScriptedCity::run_command(const Player& player,
                               const std::function<void(SimulatedPlayer&)>& command) {
  bool has_run = false;
  player.host->post([&] {
    command(player.get_process());
    has_run = true;
  });
  wait_until("a player's command", [&] { return has_run; });
}

std::uint64_t ScriptedCity::send_action(const Player& player, const proto::Action& action) {
  std::uint64_t sequence = 0;
  run_command(player, [&](SimulatedPlayer& process) { sequence = process.send_action(action); });
  return sequence;
}

proto::ResultCode ScriptedCity::wait_for_result(const Player& player, std::uint64_t sequence) {
  std::optional<proto::ResultCode> result;
  wait_until(fmt::format("result {} of player {}", sequence, to_number(player.character)),
             [&] { return (result = player.get_process().find_result(sequence)).has_value(); });
  return result.value_or(proto::RESULT_MALFORMED);
}

proto::ResultCode ScriptedCity::run_action(const Player& player, const proto::Action& action) {
  return wait_for_result(player, send_action(player, action));
}

Pose ScriptedCity::make_border_pose(double east_m, double north_m) const {
  return {.position = corner_ + make_pose(east_m, north_m).position};
}

void ScriptedCity::place_object(ObjectId object, double east_m, double north_m) {
  const Pose interior = make_border_pose(std::copysign(interior_distance_m, east_m),
                                         std::copysign(interior_distance_m, north_m));
  teleport_object(object, interior);
  teleport_object(players.back().character, interior);
  wait_until("the handoffs after a teleport", [&] {
    const PartitionId partition{find_partition(get_authority().get_metadata().map, interior)->id()};
    return get_object(object).partition == partition &&
           get_object(players.back().character).partition == partition;
  });
  teleport_object(object, make_border_pose(east_m, north_m));
}

const Authority& ScriptedCity::get_authority() {
  const Replica* leader = nullptr;
  wait_until("a leader", [&] { return (leader = find_leader()) != nullptr; });
  return leader->find_process()->get_authority();
}

std::size_t ScriptedCity::count_item_moves(ObjectId item) const {
  std::size_t move_count = 0;
  for (const proto::DumpEntry& entry : get_log().get_dump()) {
    if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
    for (const auto& transaction : entry.record().session_record().batch().transactions()) {
      move_count += std::ranges::count(transaction.operations(), item, [](const auto& operation) {
        return ObjectId{operation.move_item().item()};
      });
    }
  }
  return move_count;
}

void ScriptedCity::teleport_object(ObjectId object, const Pose& pose) {
  const Player& player = players.back();
  const ObjectId target = object == player.character ? ObjectId{} : object;
  EXPECT_EQ(run_action(player, make_teleport_action(target, pose)), proto::RESULT_OK);
}

}  // namespace nimbara
