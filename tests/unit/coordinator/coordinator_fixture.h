// Runs a Coordinator against the real state machine, with model nodes and a virtual clock.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <random>

#include "coordinator/coordinator.h"

namespace nimbara::coordinator {

struct ModelNode {
  bool is_heartbeating = true;
  bool is_saving = true;
  bool is_draining = false;
  Duration round_trip = 200us;
  Duration lateness{};
};

// The city is 4,000 m square. Call add_objects before start_world.
class CoordinatorTest : public testing::Test {
 protected:
  enum class ObjectType : std::uint8_t { npc, player };
  struct Square {
    double x_m = 2'000;
    double y_m = 2'000;
    double half_side_m = 2'000;
    std::uint32_t instance = 0;
  };

  // Before start_world. The neighbour's district starts at x = 4,000 m.
  void add_eastern_district();
  std::vector<ObjectId> add_objects(ObjectType type, int count, Square square);
  void link_in_chain(const std::vector<ObjectId>& ids);
  // Creates the world, joins `node_count` nodes and runs until they own it.
  std::vector<SessionId> start_world(int node_count);
  SessionId join_node();
  void disconnect_node(SessionId session);
  void change_leader() { coordinator = std::make_unique<Coordinator>(authority, options, now); }
  void scatter_objects(const std::vector<ObjectId>& ids, Square square);
  void run_for(Duration duration);
  // Returns the time until the session is closed, or `timeout`.
  Duration run_until_closed(SessionId session, Duration timeout);

  [[nodiscard]] const proto::PartitionMap& get_map() const { return authority.get_metadata().map; }
  [[nodiscard]] const Object& get_object(ObjectId id) const {
    return authority.get_store().get(id);
  }
  [[nodiscard]] std::size_t count_roots(SessionId session) const;
  [[nodiscard]] std::size_t get_max_player_count() const;
  [[nodiscard]] std::size_t count_partitions(SessionId session) const;

  CoordinatorOptions options;
  Authority authority;
  std::unique_ptr<Coordinator> coordinator;
  std::map<SessionId, ModelNode> nodes;
  std::map<ObjectId, Duration> script_costs;
  std::vector<proto::Takeover> takeovers;
  Instant now{1h};

 private:
  ApplyResult apply_record(const proto::Record& record);
  void apply_session_record(SessionId session, proto::SessionRecord session_record);
  void send_heartbeat(SessionId session, const ModelNode& node);
  void hand_off_groups();
  void check_map() const;
  proto::Pose draw_pose(Square square);

  proto::CreateWorld world_;
  std::mt19937_64 random_{7};
  std::uint64_t tick_ = 0;
  std::uint64_t interval_count_ = 0;
  bool may_need_handoffs_ = false;
};

}  // namespace nimbara::coordinator
