// Runs a worker's rounds: passes over its established sessions that send each at most one frame.
#pragma once

#include "gateway/view/round.h"
#include "gateway/worker/connection_table.h"
#include "protocol/codec/stage_timers.h"

namespace nimbara::gateway {

// A round is suspended when players' inputs must be read to meet their step. Until it has ended,
// the caller must install no publication, and must not start, stop or remove a session.
class RoundPublisher {
 public:
  RoundPublisher(GatewayContext& context, ConnectionTable& connections)
      : context_(context), connections_(connections) {}

  [[nodiscard]] bool is_suspended() const { return !remaining_connections_.empty(); }
  [[nodiscard]] bool is_early_round() const { return round_ && round_->type == Round::Type::early; }
  // Returns when a round without a Round is due, which sends only first frames.
  [[nodiscard]] Instant get_join_round_time() const;

  // Both return when the round has ended or is suspended. With `holds_frames`, another round
  // follows at once, and each connection gets the frames of both in one write.
  void start_round(std::optional<Round> round, bool holds_frames);
  void resume_round();
  // Ends a suspended round.
  void abort_round();

  // Returns whether a round for all sessions has ended since the previous call.
  [[nodiscard]] bool take_finished_round() { return std::exchange(has_finished_round_, false); }
  // Returns that of the shorter of the two latest rounds with a new slot, since a single long one
  // was probably preempted.
  [[nodiscard]] Duration get_round_duration() const { return std::ranges::min(round_durations_); }
  // Returns the durations of the rounds since the previous call.
  [[nodiscard]] proto::StageReport take_stage_report() { return stage_timers_.take_report(); }

 private:
  struct RemainingConnection {
    PlayerConnection* connection = nullptr;
    std::size_t priority = 0;  // Proportional to its near objects per cost of its frame.
    bool has_tile_updates = false;
  };

  void prepare_round();
  void prefetch_next_sessions() const;
  void finish_round();

  GatewayContext& context_;
  ConnectionTable& connections_;
  FrameScratch scratch_{context_.feeds.world};
  std::optional<Round> round_;
  bool holds_frames_ = false;
  Instant start_time_;
  std::array<Duration, 2> round_durations_{};
  std::vector<RemainingConnection> remaining_connections_;  // The last one is next.
  Instant join_round_time_;
  bool has_finished_round_ = false;
  StageTimers stage_timers_;
};

}  // namespace nimbara::gateway
