// A SimulatedCity for tests that script each action and fault. Waits throw on a timeout.
#pragma once

#include <gmock/gmock.h>

#include "tests/simulator/simulated_city.h"
#include "tests/simulator/world_builder.h"

namespace nimbara {

// A city of 512 m with evenly spread containers, so that the nodes divide it near its center.
[[nodiscard]] WorldBuilder make_uniform_world();

// `text` is an Action in Protobuf text format, without its target.
[[nodiscard]] proto::Action make_action(ObjectId target, const std::string& text);
// `name` is an action whose argument is an Action.Item.
[[nodiscard]] proto::Action make_item_action(ObjectId target, const std::string& name,
                                             ObjectId item);
[[nodiscard]] proto::Action make_teleport_action(ObjectId target, const Pose& pose);

// Calls `run` with each of several delays, which span the lifetime of an action from its input to
// its frame, and with `seed_count` distinct seeds for each.
void sweep_delays(std::uint64_t seed_count,
                  const std::function<void(std::uint64_t seed, Duration delay)>& run);

class ScriptedCity : public SimulatedCity {
 public:
  // Waits until each node has an area, and until the `characters` are logged in as `players`.
  ScriptedCity(std::uint64_t seed, const proto::CreateWorld& world,
               const std::vector<ObjectId>& characters, std::size_t node_count = 2)
      : ScriptedCity(seed, world, characters, CityOptions{.node_count = node_count}) {}
  ScriptedCity(std::uint64_t seed, const proto::CreateWorld& world,
               const std::vector<ObjectId>& characters, const CityOptions& options);

  void wait_until(const std::string& description, const std::function<bool()>& condition,
                  Duration timeout = 10s);
  // Runs `command` on the player's thread, before it returns.
  void run_command(const Player& player, const std::function<void(SimulatedPlayer&)>& command);
  std::uint64_t send_action(const Player& player, const proto::Action& action);
  proto::ResultCode wait_for_result(const Player& player, std::uint64_t sequence);
  proto::ResultCode run_action(const Player& player, const proto::Action& action);

  // Returns a pose relative to the north-east corner of the south-west partition at the start.
  [[nodiscard]] Pose make_border_pose(double east_m, double north_m) const;
  // Teleports `object` to make_border_pose, owned by the partition there. Also moves the last
  // player, who performs the teleports.
  void place_object(ObjectId object, double east_m, double north_m);

  // The leader's state; waits for a leader.
  [[nodiscard]] const Authority& get_authority();
  [[nodiscard]] const Object& get_object(ObjectId id) { return get_store().get(id); }
  [[nodiscard]] const ObjectStore& get_store() { return get_authority().get_store(); }
  // Returns how often the log has saved a move of `item` between two holders.
  [[nodiscard]] std::size_t count_item_moves(ObjectId item) const;
  void expect_no_violations() { EXPECT_THAT(drain_and_check(), testing::IsEmpty()); }

 private:
  void teleport_object(ObjectId object, const Pose& pose);

  Vector3 corner_;
};

}  // namespace nimbara
