// Runs the rounds: passes over the established sessions that send each at most one frame.
#pragma once

#include "gateway/balancing/thread_planner.h"
#include "gateway/server/connection_table.h"
#include "protocol/codec/stage_timers.h"

namespace nimbara::gateway {

// A round is suspended when players' inputs must be read to meet their step. Until it has ended,
// the caller must not change the mirror, and must not start, stop or remove a session.
class RoundPublisher {
 public:
  RoundPublisher(GatewayContext& context, ConnectionTable& connections)
      : context_(context), connections_(connections) {}

  [[nodiscard]] bool is_suspended() const { return !remaining_connections_.empty(); }
  [[nodiscard]] Instant get_deadline() const;

  // Each of the next three returns when the round has ended or is suspended.
  // Sends the unsent step that a batch with `header` would overwrite, if there is one.
  void start_round_before(ShardId shard, const proto::BatchHeader& header, Instant now);
  void start_round_if_due(Instant now);
  void resume_round();
  // Ends a suspended early round, so that the steps that have arrived don't wait for it.
  void abort_early_round();
  // Returns whether a round for all sessions has ended since the previous call.
  [[nodiscard]] bool take_finished_round() { return std::exchange(has_finished_round_, false); }

  // Describes the rounds since the previous call, without `cpu_share`.
  [[nodiscard]] ThreadLoad take_load();
  // Sends the durations of the rounds since the previous call to the shards' leaders.
  void report_stages();

 private:
  struct RoundTotals {
    Duration duration{};
    Duration cpu_time{};
    int slot_count = 0;
  };

  struct RemainingConnection {
    PlayerConnection* connection = nullptr;
    std::size_t priority = 0;  // Proportional to its near objects per cost of its frame.
  };

  [[nodiscard]] bool is_early_round() const { return round_ && round_->type == Round::Type::early; }
  [[nodiscard]] Instant get_notice_time() const;
  [[nodiscard]] Instant get_join_round_time() const;
  void start_round(Instant now);
  // Without `round` it sends only first frames.
  void prepare_round(std::optional<Round> round, Instant now);
  void send_frames(Instant now);
  void finish_round();

  GatewayContext& context_;
  ConnectionTable& connections_;
  FrameScratch scratch_{context_.feeds.world};
  std::optional<Round> round_;
  Instant start_time_;
  Duration start_cpu_time_{};
  RoundTotals totals_;
  std::vector<RemainingConnection> remaining_connections_;  // The last one is next.
  Instant join_round_time_;
  bool has_finished_round_ = false;
  StageTimers stage_timers_;
};

}  // namespace nimbara::gateway
