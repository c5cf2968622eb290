// What the bots of one run share: the scenario, its world, time 0 and each other's positions.
#pragma once

#include <atomic>
#include <limits>
#include <mutex>

#include "tools/bots/target_index.h"
#include "tools/history/history.h"
#include "tools/scenario/zones.h"
#include "tools/world/door_map.h"
#include "tools/world/world_generator.h"

namespace nimbara::bench {

// The scenario time of an event that does not happen.
inline constexpr double never_s = std::numeric_limits<double>::infinity();

// The participants and targets of one entry of `bursts`.
struct BurstPlan {
  const Burst* burst = nullptr;
  std::uint32_t first_burst_number = 0;  // ActionInput::burst_number of the first repetition.
  int repetition_count = 0;              // Those that start before the load ends.
  std::vector<std::size_t> player_indexes;
  // The players from this index on are the contested objects of a race; they only stand still.
  std::size_t sender_count = 0;
  std::vector<ObjectId> targets;  // Empty if the participants target each other.
};

// Returns the kind of object that `action` targets; KIND_UNKNOWN for consume.
[[nodiscard]] proto::Kind get_target_kind(ActionKind action);

enum class PlayerStatus : std::uint8_t { offline, uncoupled, coupled };

// Thread-safe. A forked child shares time 0, the targets, and the players' positions and statuses.
class Workload {
 public:
  // Generates the scenario's world.
  explicit Workload(Scenario scenario);

  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const GeneratedWorld& get_world() const { return world_; }
  [[nodiscard]] const ZoneMap& get_zones() const { return zones_; }
  [[nodiscard]] const DoorMap& get_doors() const { return doors_; }
  [[nodiscard]] TargetIndex& get_targets() { return targets_; }
  [[nodiscard]] const std::vector<BurstPlan>& get_burst_plans() const { return burst_plans_; }
  // Returns the initial objects of `kind` in ascending order.
  [[nodiscard]] const std::vector<ObjectId>& get_objects(proto::Kind kind) const;
  [[nodiscard]] Point get_initial_position(ObjectId id) const;
  // Returns whether a group or a burst needs the object, so that no background action may mount,
  // grapple, stock or empty it.
  [[nodiscard]] bool is_reserved(ObjectId id) const { return reserved_objects_.contains(id); }
  // Returns whether the character belongs to a cohort.
  [[nodiscard]] bool is_player(ObjectId id) const { return player_characters_.contains(id); }

  // Sets time 0, which should be at least 100 ms ahead so that every bot notices it in time.
  void start_load(Instant start_time) { start_time_[0] = start_time; }
  // Returns the scenario time in seconds: -infinity until start_load.
  [[nodiscard]] double to_scenario_time(Instant time) const;
  // Returns Instant::max() for never_s and until start_load.
  [[nodiscard]] Instant to_instant(double time_s) const;

  // Limits centroids to the players whose bots run on this machine. Call it before they start,
  // with ascending `indexes`.
  void set_local_players(std::vector<std::size_t> indexes) { local_players_ = std::move(indexes); }
  [[nodiscard]] const std::vector<std::size_t>& get_local_players() const { return local_players_; }
  void publish_position(std::size_t player_index, Point position);
  [[nodiscard]] Point get_position(std::size_t player_index) const;
  void publish_instance(std::size_t player_index, InstanceId instance);
  [[nodiscard]] InstanceId get_instance(std::size_t player_index) const {
    return instances_[player_index];
  }
  [[nodiscard]] Point get_centroid(const std::string& cohort) const;
  void publish_status(std::size_t player_index, PlayerStatus status);
  // A player of another share is offline until a PositionExchange publishes it.
  [[nodiscard]] PlayerStatus get_status(std::size_t player_index) const {
    return statuses_[player_index];
  }
  // `vehicle` is the one that the player rides, or 0. The targets count its riders.
  void publish_vehicle(std::size_t player_index, ObjectId vehicle);
  [[nodiscard]] ObjectId get_vehicle(std::size_t player_index) const {
    return vehicles_[player_index];
  }
  [[nodiscard]] std::vector<Target> list_online_players(InstanceId instance, Point center,
                                                        double radius_m) const;

  // Returns whether a phase that needs the positions of its NPCs starts in `window_s`.
  [[nodiscard]] bool needs_npc_positions(Range window_s) const;
  void publish_npc_positions(const proto::Status::Objects& objects);
  // Both use the initial positions until the harness publishes later ones.
  [[nodiscard]] Point get_npc_position(ObjectId id) const;
  [[nodiscard]] Point get_npc_centroid(const std::string& placement) const;

  // The ownership that oscillate_at_boundary needs; empty until the harness publishes it.
  void publish_partitions(const proto::PartitionMap& map);
  [[nodiscard]] proto::PartitionMap get_partitions() const;

  // Returns the fields of the record that follow from the scenario. Requires start_load.
  [[nodiscard]] HarnessRecord make_harness_record() const;
  // Sets the same fields of `record`, except initial_world.
  void describe_load(HarnessRecord& record) const;

 private:
  void plan_burst(const Burst& burst);
  void add_burst_players(BurstPlan& plan, std::size_t total_count, bool requires_cohort) const;
  void add_contested_players(BurstPlan& plan) const;
  void update_npc_centroids();

  Scenario scenario_;
  GeneratedWorld world_;
  ZoneMap zones_;
  DoorMap doors_;
  TargetIndex targets_;
  std::vector<std::vector<ObjectId>> objects_by_kind_;
  HashSet<ObjectId> reserved_objects_;
  HashSet<ObjectId> player_characters_;
  std::vector<BurstPlan> burst_plans_;
  std::vector<std::size_t> local_players_;

  SharedArray<std::atomic<Instant>> start_time_{1};
  SharedArray<AtomicPoint> positions_;
  SharedArray<std::atomic<InstanceId>> instances_;
  SharedArray<std::atomic<PlayerStatus>> statuses_;
  SharedArray<std::atomic<ObjectId>> vehicles_;
  mutable std::mutex status_mutex_;  // Guards the members below.
  HashMap<ObjectId, Point> npc_positions_;
  std::map<std::string, Point> npc_centroids_;  // By directed placement.
  proto::PartitionMap partitions_;
};

// Returns the vehicles, the container and the riders of `group`.
[[nodiscard]] std::vector<ObjectId> list_members(const GeneratedWorld& world,
                                                 const GeneratedGroup& group);

}  // namespace nimbara::bench
