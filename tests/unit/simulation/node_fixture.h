// Two simulation nodes and a fake leader. The west node owns x < 500 m and the east node the rest.
#pragma once

#include <gtest/gtest.h>

#include "level/geometry.h"
#include "simulator/simulated_cluster.h"
#include "tests/unit/game/action_builders.h"
#include "tests/unit/simulation/fake_leader.h"

namespace nimbara::simulation {

using game::make_action;
using game::make_item_action;
using game::make_pose;

inline constexpr PartitionId west_partition{1};
inline constexpr PartitionId east_partition{2};

class NodeFixture : public testing::Test {
 protected:
  struct Area {
    PartitionId partition{};
    SessionId session{};
    double max_x_m = 0;  // Ignored for the last area of a map.
  };

  explicit NodeFixture(std::uint64_t seed = 1) : cluster_(seed) {}
  void TearDown() override;

  // Before start_cluster. Each replaces the object's id with the next one, and returns that.
  ObjectId add_object(proto::Object object);
  ObjectId add_character(double x_m, double y_m);
  void add_level(const std::vector<level::Triangle>& triangles);
  // Starts the processes, installs the map and logs in every character.
  void start_cluster();
  static void start_node(SimulatedHost& host);

  [[nodiscard]] FakeLeader& get_leader() const { return *leader_host_.get_process<FakeLeader>(); }
  [[nodiscard]] const ObjectStore& get_store() const;
  // The saved state.
  [[nodiscard]] Object get_object(ObjectId id) const { return get_store().get(id); }
  [[nodiscard]] double get_x_m(ObjectId id) const;
  [[nodiscard]] std::uint64_t get_last_action_sequence(ObjectId id) const;
  [[nodiscard]] SessionId get_session(const std::string& node_name) const;
  [[nodiscard]] std::size_t count_batches(PartitionId partition, proto::BatchType type) const;

  void run_on_leader(const std::function<void(FakeLeader&)>& action);
  // `areas` ascend along x. A nonzero `closed_session` is taken over.
  void install_map(const std::vector<Area>& areas, SessionId closed_session = {},
                   proto::Takeover::Reason reason = {});
  void log_in(ObjectId character);
  // Has the character's saved login epoch.
  [[nodiscard]] proto::Input make_input(ObjectId character) const;
  [[nodiscard]] proto::Input make_action_input(ObjectId actor, std::uint64_t sequence,
                                               const proto::Action& action) const;
  void send_input(const proto::Input& input);
  void send_move(ObjectId character, Vector3 velocity_mm_per_s, bool is_jump = false);
  void report_pose(ObjectId character, const Pose& pose);
  // Sends the actor's next action once, and waits for its saved result.
  proto::ResultCode run_action(ObjectId actor, const proto::Action& action);

  proto::WorldDefinition definition_ = game::make_definition();
  SimulatedCluster cluster_;
  SimulatedHost& leader_host_ = cluster_.add_host("leader:1", Role::replica);
  SimulatedHost& west_host_ = cluster_.add_host("west", Role::simulation);
  SimulatedHost& east_host_ = cluster_.add_host("east", Role::simulation);
  std::uint64_t last_move_sequence_ = 0;

 private:
  [[nodiscard]] proto::Input make_move_input(ObjectId character);

  proto::CreateWorld world_;
};

}  // namespace nimbara::simulation
