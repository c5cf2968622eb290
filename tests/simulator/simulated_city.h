// A whole deployment of production processes on the simulated clock, network and disks.
#pragma once

#include <deque>

#include "auth/token.h"
#include "simulator/memory_file_system.h"
#include "simulator/simulated_cluster.h"
#include "tests/simulator/log_observer.h"
#include "tests/simulator/private_state_audit.h"
#include "tests/simulator/simulated_player.h"
#include "tests/simulator/view_audit.h"

namespace nimbara {

struct CityOptions {
  std::size_t replica_count = 3;  // Applies to each shard.
  std::size_t node_count = 3;
  std::size_t gateway_count = 2;
  CoordinatorOptions coordinator;
  bool are_nodes_pinned = false;  // To the shards in turn; otherwise the node pool places them.
  bool are_gateways_advertised = false;
  std::optional<std::uint32_t> max_session_id_count;  // As in SimulationNodeOptions.
  bool are_views_audited = false;  // Costs a scan of the shard's objects per entry.
  std::size_t gateway_worker_count = 1;
  int notice_batch_count = 0;  // As in SimulationNodeOptions.
};

class SimulatedCity {
 public:
  struct Replica {
    ShardId shard{};
    std::unique_ptr<storage::MemoryFileSystem> disk = std::make_unique<storage::MemoryFileSystem>();
    ReplicaOptions options;
    SimulatedHost* host = nullptr;

    // Returns null while the replica is down.
    [[nodiscard]] ReplicaProcess* find_process() const {
      return host->get_process<ReplicaProcess>();
    }
  };
  struct Player {
    ObjectId character{};
    SimulatedHost* host = nullptr;

    [[nodiscard]] SimulatedPlayer& get_process() const {
      return *host->get_process<SimulatedPlayer>();
    }
  };

  // Starts every server. The districts of `world`, if any, have passed assign_first_shards.
  SimulatedCity(std::uint64_t seed, const proto::CreateWorld& world, const CityOptions& options);

  // Starts a replica with an empty disk, which joins the shard.
  Replica& add_replica(ShardId shard);
  SimulatedHost& add_node();
  // Starts the login of a character of WorldBuilder.
  Player& add_player(ObjectId character, bool is_privileged = true);
  // Returns every gateway's address, and a token.
  [[nodiscard]] ClientOptions make_client_options(ObjectId character, bool is_privileged = true,
                                                  bool is_service = false) const;
  // Without an expiry_time the token lasts for a day.
  [[nodiscard]] ClientOptions make_client_options(TokenClaims claims) const;

  [[nodiscard]] Replica* find_leader(ShardId shard = {});
  // Returns whether every member of `shard` runs, is a verified voter, and has applied `index`.
  [[nodiscard]] bool are_replicas_healthy(ShardId shard, LogIndex index = {});
  // Returns null for a dormant object, and while no replica leads.
  [[nodiscard]] SimulatedHost* find_owner(ObjectId object);
  [[nodiscard]] const LogObserver& get_log(ShardId shard = {}) const {
    return logs_[to_number(shard)];
  }
  [[nodiscard]] std::vector<ShardId> list_shards() const;
  // The leader's state; requires a leader.
  [[nodiscard]] const Authority& get_leader_state(ShardId shard);

  // Waits until the system is quiet, then checks the log and the players' histories. Every process
  // must be able to run and communicate. Returns the violations; call it once.
  // `describe_imbalance` runs while every shard has a leader, and must come to return "".
  [[nodiscard]] std::vector<std::string> drain_and_check(
      const std::function<std::string()>& describe_imbalance = {});
  // Returns what the log observers have found so far.
  [[nodiscard]] std::vector<std::string> list_log_violations() const;

 private:
  Replica& prepare_replica(ShardId shard);
  void start_replica(Replica& replica);
  // Returns an empty string if all work is done and every replica is past its shard's earlier
  // index.
  [[nodiscard]] std::string describe_missing_progress(const std::vector<LogIndex>& earlier_indexes);
  [[nodiscard]] std::string describe_pending_work(ShardId shard);

  proto::CreateWorld world_;
  CityOptions options_;
  std::vector<LogObserver> logs_;                            // By shard.
  std::vector<std::vector<std::string>> replica_addresses_;  // By shard.
  std::vector<std::string> gateway_addresses_;

 public:
  std::deque<Replica> replicas;
  std::vector<SimulatedHost*> nodes;
  std::vector<SimulatedHost*> gateways;
  std::deque<Player> players;
  // Without it, the last change must reach each client within 500 ms of the drain.
  std::optional<PrivateStateAudit> private_state_audit;
  std::function<void(const bench::History&)> observe_history;  // drain_and_check calls it.
  ViewAudit view_audit{world_.definition().view(), logs_};
  SimulatedCluster cluster;  // Last, so that the processes end before their disks.
};

}  // namespace nimbara
