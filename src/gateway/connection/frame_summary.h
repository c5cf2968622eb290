// What the frames of a session have told its client, for the thread that continues the session.
#pragma once

#include "core/ids.h"
#include "protocol/codec/resume_point.h"

namespace nimbara::gateway {

class FrameSummary {
 public:
  explicit FrameSummary(const proto::ToGateway::Activate& activation = {})
      : resume_point_(activation), character_tick_(Tick{activation.character_tick()}) {}

  // Sets the tick of the own character that the next frames show.
  void set_round_tick(Tick tick) { round_tick_ = tick; }
  void record_frame(const proto::Frame& frame) {
    resume_point_.record_frame(frame);
    if (frame.has_own_pose()) character_tick_ = round_tick_;
    is_view_stalled_ = frame.is_view_stalled();
    if (frame.has_inspection_change()) has_inspection_ = frame.inspection_change().is_accessible();
  }
  void record_inspection_request() { has_inspection_.reset(); }

  // Returns what the client would send to another gateway after it has read every frame.
  [[nodiscard]] proto::ToGateway::Activate make_activation(ShardId shard) const {
    proto::ToGateway::Activate activation;
    resume_point_.write_positions(activation);
    activation.set_shard(to_number(shard));
    activation.set_character_tick(to_number(character_tick_));
    return activation;
  }
  [[nodiscard]] LogIndex get_shown_index(ShardId shard) const {
    return LogIndex{resume_point_.get_index(to_number(shard))};
  }
  [[nodiscard]] bool is_view_stalled() const { return is_view_stalled_; }
  [[nodiscard]] bool has_inspection_ended() const { return has_inspection_ == false; }

 private:
  ResumePoint resume_point_;
  Tick character_tick_;
  Tick round_tick_{};
  bool is_view_stalled_ = false;
  std::optional<bool> has_inspection_;  // Absent until a frame answers the latest request.
};

}  // namespace nimbara::gateway
