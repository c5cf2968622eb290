// Four shards with production replicas and nodes on the simulated network. The districts meet at
// (1000 m, 1000 m): shard 0 is south-west, 1 south-east, 2 north-west and 3 north-east.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "game/transaction/objects.h"
#include "log/replica/replica_process.h"
#include "protocol/content.pb.h"
#include "simulator/memory_file_system.h"
#include "simulator/simulated_cluster.h"
#include "tests/support/city_inventory.h"
#include "tests/unit/districts/input_driver.h"

namespace nimbara {

[[nodiscard]] Pose make_pose(double x_m, double y_m);

class DistrictCity {
 public:
  static constexpr std::uint32_t shard_count = 4;

  struct Replica {
    std::uint32_t shard = 0;
    std::unique_ptr<storage::MemoryFileSystem> disk = std::make_unique<storage::MemoryFileSystem>();
    ReplicaOptions options;
    SimulatedHost* host = nullptr;
  };

  explicit DistrictCity(std::uint64_t seed = 1);

  // Before start_shards. `make_object` gets an id of `shard`.
  ObjectId add_object(std::uint32_t shard,
                      const std::function<proto::Object(ObjectId)>& make_object);
  // A character with a balance of 100.
  ObjectId add_character(std::uint32_t shard, const Pose& pose);
  ObjectId add_item(ObjectId holder);
  void set_content(const proto::Content& content) {
    definition_.set_content(content.SerializeAsString());
  }
  // Replaces the districts by columns of 500 m, with shard 0 in the west.
  void arrange_districts_in_columns();

  // Shard N starts N times `start_interval` later.
  void start_shards(Duration start_interval = {});
  SimulatedHost& add_node(std::uint32_t dialled_shard, std::optional<ShardId> pinned_shard);
  // Starts the shards with pinned nodes, and logs every character in.
  void start_city(int node_count_per_shard = 1, Duration start_interval = {});

  // Adds a replica with a new address, and then removes and stops the oldest one.
  void replace_replica(std::uint32_t shard);
  void stop_shard(std::uint32_t shard);
  void restart_shard(std::uint32_t shard);
  // Forces a recovery of `shard` from a survivor that lacks the records of `run_workload`.
  void lose_records(std::uint32_t shard, const std::function<void()>& run_workload);
  // Restarts every process, with new logs that continue `states`, and logs the characters in.
  void restore_shards(std::vector<proto::ShardState> states);
  // Blocks the connections that the replicas of `source` dial to those of `destination`.
  void block_shard_dials(std::uint32_t source, std::uint32_t destination);
  [[nodiscard]] std::vector<std::string> get_addresses(std::uint32_t shard) const;
  // Returns null while no replica leads.
  [[nodiscard]] Replica* find_leader(std::uint32_t shard);
  // The state of the running replica that has applied most; null if none runs.
  [[nodiscard]] const Authority* find_authority(std::uint32_t shard) const;
  // Both return nothing while the object is in transit.
  [[nodiscard]] std::optional<std::uint32_t> find_shard(ObjectId id) const;
  [[nodiscard]] const Object* find_object(ObjectId id) const;
  [[nodiscard]] std::size_t count_open_sessions(std::uint32_t shard) const;
  [[nodiscard]] bool are_outboxes_empty() const;
  [[nodiscard]] CityInventory count_inventory() const;

  // Fails the test at the timeout.
  void wait_until(const std::function<bool()>& condition, Duration timeout = 20s);
  [[nodiscard]] InputDriver& get_driver() { return *driver_host_->get_process<InputDriver>(); }
  // Returns the result code, once it is saved.
  std::uint32_t run_action(ObjectId character, ObjectId target, const std::string& action_text);

  std::deque<Replica> replicas;
  std::vector<SimulatedHost*> nodes;
  std::vector<std::string> rejections;
  // Called for each accepted record, once per shard.
  std::function<void(const Authority&, const proto::Record&, const ApplyResult&)> observe_record;

 private:
  void add_replica(std::uint32_t shard);
  static void start_replica(Replica& replica);
  void handle_entry(const Replica& replica, const raft::Entry& entry, const ApplyResult& result);

  proto::WorldDefinition definition_;
  std::array<proto::CreateWorld, shard_count> worlds_;
  std::array<LogIndex, shard_count> observed_indexes_{};
  std::vector<ObjectId> characters_;
  SimulatedHost* driver_host_ = nullptr;

 public:
  SimulatedCluster cluster;  // Last, so that the processes end before their disks.
};

}  // namespace nimbara
