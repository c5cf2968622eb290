// Object.motion_state in memory, and the column Batch.motion_states.
#pragma once

#include <optional>
#include <vector>

#include "core/ids.h"
#include "protocol/object.pb.h"

namespace nimbara {

struct MotionState {
  std::uint64_t counters = 0;
  std::uint64_t offset = 0;
  bool operator==(const MotionState&) const = default;
};

[[nodiscard]] inline MotionState from_proto(const proto::MotionState& message) {
  return {message.counters(), message.offset()};
}

[[nodiscard]] inline proto::MotionState to_proto(MotionState state) {
  proto::MotionState message;
  message.set_counters(state.counters);
  message.set_offset(state.offset);
  return message;
}

struct MotionStateRow {
  ObjectId id{};
  Epoch epoch{};
  MotionState state;
};

using MotionStateColumn = google::protobuf::RepeatedField<std::uint64_t>;

[[nodiscard]] MotionStateColumn encode_motion_states(const std::vector<MotionStateRow>& rows);
// Returns nothing if the last row is incomplete.
[[nodiscard]] std::optional<std::vector<MotionStateRow>> decode_motion_states(
    const MotionStateColumn& column);

}  // namespace nimbara
