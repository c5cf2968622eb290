// Replicas on a simulated clock, network and disk. Every step passes through SafetyChecker.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>

#include "raft/codec.h"
#include "raft/raft.h"
#include "tests/unit/raft/safety_checker.h"

namespace nimbara::raft {

struct ClusterOptions {
  int voter_count = 3;
  int spare_count = 0;  // Stopped replicas with empty disks.
  std::uint64_t seed = 1;
  Options node;
  std::size_t snapshot_byte_count = 1'000;
  Duration snapshot_latency = 10ms;
  Duration sync_latency = 1ms;  // Each sync takes 1 to 2 times as long.
  Duration max_poll_delay{};    // Lets several events precede one take_effects.
};

struct NetworkConditions {
  Duration latency = 500us;
  Duration jitter = 200us;
  double bytes_per_second = 1e9;  // Per direction of a link.
  bool is_reordering = false;
  double loss_probability = 0;
  double duplication_probability = 0;
  // The probability of a further delay of up to 3 s, which outlasts restarts.
  double delay_probability = 0;
};

// Returns whether to deliver the message.
using MessageFilter = std::function<bool(int source, int destination, const Message& message)>;

struct Replica {
  std::string address;
  std::unique_ptr<Node> node;  // Null while stopped.
  std::uint64_t process_number = 0;
  Disk disk;
  Disk written;  // With the unsynced writes.
  std::deque<Write> unsynced_writes;
  Duration sync_latency{};
  bool is_syncing = false;
  LogIndex applied_index{};
  std::optional<LogIndex> unverified_commit_index;  // The commit index when the process started.
  Instant poll_time;
  bool is_paused = false;
  bool is_recovery_forced = false;  // Applies at each start, as does has_seeds.
  bool has_seeds = true;
  std::vector<std::function<void()>> deferred_events;
  int restored_snapshot_count = 0;
  std::size_t received_message_count = 0;
  std::size_t received_byte_count = 0;
};

class Cluster {
 public:
  explicit Cluster(const ClusterOptions& options);

  void run_for(Duration duration);
  // Returns false if `condition` does not hold within `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 10s);
  void schedule_event(Duration delay, std::function<void()> event);
  // Runs `call` on a replica's Node as one of its events.
  void call_node(int replica_index, const std::function<void(Node&)>& call);

  void start_replica(int replica_index);
  // Keeps a random prefix of the unsynced writes. A power loss resets no connection.
  void crash_replica(int replica_index, bool resets_connections = true);
  void restart_replica(int replica_index, std::optional<Disk> disk = std::nullopt);
  [[nodiscard]] Disk make_empty_disk();
  // Starts an empty replica at the address of replica_index. The former process keeps running, at
  // get_replaced_index, where it ends the previous one. It still sends to every replica.
  void replace_running_replica(int replica_index);
  // The messages of `sources` to that address reach the replaced process instead of its successor.
  void route_to_replaced_process(std::set<int> sources) { replaced_sources_ = std::move(sources); }
  [[nodiscard]] int get_replaced_index() const { return get_replica_count(); }
  void pause_replica(int replica_index);
  void resume_replica(int replica_index);  // Polls before it reads any message.
  void save_checkpoint(int replica_index);

  void block_link(int source, int destination) { blocked_links_.insert({source, destination}); }
  void isolate_replica(int replica_index);
  // Blocks exactly the links between `side` and the other replicas, the replaced process included.
  void partition_network(const std::set<int>& side);
  void unblock_links() { blocked_links_.clear(); }
  void set_filter(MessageFilter filter) { filter_ = std::move(filter); }

  // Returns the running replica of the highest term that can propose, or -1.
  [[nodiscard]] int find_leader() const;
  // Returns false if there is no leader.
  bool propose_command(std::string command);
  // Every member runs, votes, is verified and has applied the leader's whole log.
  [[nodiscard]] bool is_converged() const;

  [[nodiscard]] int get_replica_count() const { return static_cast<int>(replicas_.size()) - 1; }
  [[nodiscard]] Replica& get_replica(int replica_index) { return replicas_.at(replica_index); }
  [[nodiscard]] Status get_status(int replica_index) const;
  [[nodiscard]] const SafetyChecker& get_checker() const { return checker_; }
  [[nodiscard]] Instant get_time() const { return now_; }
  [[nodiscard]] std::uint64_t draw_number(std::uint64_t bound) { return random_() % bound; }
  [[nodiscard]] bool draw_boolean(double probability);
  [[nodiscard]] Duration draw_duration(Duration max_duration);

  NetworkConditions network;

 private:
  struct Link {
    Instant idle_time;
    Instant delivery_time;
  };

  // The event is dropped if the replica's current process has ended by then.
  void schedule_process_event(int replica_index, Duration delay, std::function<void(Node&)> event);
  void request_poll(int replica_index, Instant time);
  void poll_replica(int replica_index);
  void check_status(Replica& replica, const Membership& former_membership);
  void apply_effects(int replica_index, const Effects& effects);
  [[nodiscard]] Snapshot capture_snapshot(const Replica& replica) const;
  void start_sync(int replica_index);
  void transmit_message(int source, const OutgoingMessage& message);

  ClusterOptions options_;
  std::mt19937_64 random_;
  Instant now_;
  std::multimap<Instant, std::function<void()>> events_;
  std::vector<Replica> replicas_;
  std::uint64_t process_count_ = 0;
  SafetyChecker checker_{{}};
  std::map<std::pair<int, int>, Link> links_;
  std::set<std::pair<int, int>> blocked_links_;
  std::set<int> replaced_sources_;
  MessageFilter filter_;
};

}  // namespace nimbara::raft
