// Measures how soon each voter would commit and feed, and detects a slow or starved leader.
#pragma once

#include "core/backoff.h"
#include "core/slowness_detector.h"
#include "core/starvation_detector.h"
#include "log/failover/distance_meter.h"
#include "log/failover/leader_selector.h"
#include "log/failover/link_prober.h"
#include "log/failover/rotation_detector.h"
#include "raft/raft.h"

namespace nimbara {

// A voter's delay is its round trip to the nearest majority, plus its lateness, plus how much
// farther it is from the gateways and nodes than the nearest voter. Every voter compares all of
// them, so a new leader continues where its predecessor stopped.
class VoterMonitor {
 public:
  // `get_stage_lateness` returns how long the leader's other threads wait for a CPU.
  // `measure_distance` is that of DistanceMeter.
  VoterMonitor(Environment& environment, raft::Node& node, std::string address,
               LinkProber::SendProbe send_probe,
               std::function<Duration(Instant)> get_stage_lateness,
               std::function<shard::PeerDistance(Instant)> measure_distance);

  void handle_probe(const std::string& address, const proto::LinkProbe& probe);
  // For each busy notice. It starts an election if the leader is too starved to start a transfer.
  void handle_cpu_wait(const std::string& address, Duration cpu_wait, Instant now);
  // Call it first in each Process::poll.
  [[nodiscard]] Instant poll(LogIndex applied_index);
  // Returns the comparison that the latest poll has made, if any.
  [[nodiscard]] std::optional<shard::VoterComparison> take_comparison() {
    return std::exchange(comparison_, std::nullopt);
  }
  // Call it when this slow leader has started a transfer.
  void announce_transfer(const std::string& successor_address);
  // Call it when this replica gives up the leadership for another reason than its speed.
  void suspend_candidacy();
  void describe_slow_machines(proto::Status& status) const;

 private:
  struct Voter {
    proto::LinkProbe report;  // The latest.
    Instant report_time;
    // The reference of compare_voters already includes the noise.
    SlownessDetector detector{{.ratio = 1.4, .margin = 2ms}};
    std::optional<proto::SlowMachine> description;  // While it is slow.
    Instant min_description_end_time;
    StarvationDetector starvation;
    Instant late_report_time;  // The time of the latest report above max_successor_lateness.
    Instant first_wait_time;   // The start of the waits that `starvation` still counts.
    Duration excess_distance{};
    Instant near_time;  // When no voter was last clearly nearer.
  };
  using Rating = shard::VoterRating;

  void update_voters();
  void update_report(const raft::Status& status, LogIndex applied_index, Instant now);
  // Returns whether another voter has gateways or nodes that `voter` lacks.
  [[nodiscard]] bool lacks_peers(const Voter& voter, Instant now) const;
  void compare_distances(Instant now);
  // Returns the voters with a current delay, fastest first.
  [[nodiscard]] std::vector<Rating> rank_voters(Instant now) const;
  [[nodiscard]] bool has_unstarved_candidate(Instant now, Duration starvation_duration) const;
  // Returns whether the voters other than the leader are too few for an election.
  [[nodiscard]] bool needs_leader_vote(Instant now) const;
  [[nodiscard]] bool is_unstarved(const Voter& voter, Instant now, Duration max_lateness) const;
  void compare_voters(const std::vector<Rating>& ratings, Instant now);
  void adopt_transfer(const proto::SlowLeaderTransfer& transfer, Instant now);

  Environment& environment_;
  raft::Node& node_;
  std::string address_;
  LinkProber prober_;
  std::function<Duration(Instant)> get_stage_lateness_;
  std::function<shard::PeerDistance(Instant)> measure_distance_;
  std::map<std::string, Voter> voters_;  // Empty unless this replica is one of at least three.
  proto::LinkProbe report_;
  std::optional<shard::VoterComparison> comparison_;
  Instant comparison_time_;
  Instant late_comparison_time_;  // The time of the latest that was a whole interval late.
  raft::Status compared_status_;  // At the previous comparison.
  // The mean of the fastest voter's delay, smoothed.
  std::optional<Duration> best_delay_mean_;
  Duration best_delay_deviation_{};
  Term transfer_term_{};
  Instant announcement_end_time_;
  Backoff transfer_backoff_{2s, 10min, 20s};
  Backoff candidacy_backoff_{1min, 1h, 10min};
  Backoff starvation_backoff_ = make_starvation_backoff();
  RotationDetector rotation_;
  // The term of the latest leader that this replica has suspected for starvation.
  Term starved_term_{};
};

}  // namespace nimbara
