// ReplicaProcess objects on a simulated network and in-memory disks, with a small workload.
#pragma once

#include <map>

#include "log/replica/replica_process.h"
#include "log_store/dump.h"
#include "simulator/memory_file_system.h"
#include "simulator/simulated_cluster.h"

namespace nimbara {

// Fails the test if two replicas ever apply different entries at one index.
class ReplicaCluster {
 public:
  struct Replica {
    // Before `host`, whose process uses it.
    std::unique_ptr<storage::MemoryFileSystem> disk = std::make_unique<storage::MemoryFileSystem>();
    ReplicaOptions options;
    SimulatedHost* host = nullptr;

    [[nodiscard]] ReplicaProcess& get_process() const;
    [[nodiscard]] std::vector<proto::DumpEntry> read_entries() const;
  };

  // Bootstraps and starts the voters.
  explicit ReplicaCluster(std::uint64_t seed, std::size_t voter_count = 3);

  // Returns a replica with an empty disk, which is not running yet.
  Replica& add_replica();
  void start_replica(Replica& replica);
  // Returns null if no running replica accepts proposals within 10 s.
  Replica* wait_for_leader();
  Replica& get_follower();
  // Registers `count` more accounts, one record each, and waits until a leader has applied each.
  [[nodiscard]] bool save_accounts(std::size_t count);
  // Waits until every running replica is a verified voter with the same state, which has every
  // saved account.
  [[nodiscard]] bool wait_for_agreement();

  std::deque<Replica> replicas;
  SimulatedCluster simulation;

 private:
  [[nodiscard]] Replica* find_leader();
  [[nodiscard]] bool save_account(const std::string& key);
  [[nodiscard]] bool has_caught_up(const Replica& replica, const Replica& leader) const;

  std::vector<std::string> saved_keys_;
  std::map<LogIndex, std::pair<Term, std::string>> applied_entries_;
};

}  // namespace nimbara
