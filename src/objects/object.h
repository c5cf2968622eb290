// The in-memory form of proto::Object, shared by the log, simulation nodes and feed mirrors.
#pragma once

#include <memory>

#include "core/geometry.h"
#include "protocol/codec/motion_state.h"
#include "protocol/codec/movement.h"
#include "protocol/object.pb.h"

namespace nimbara {

// Movement touches only the inline fields. `data` is immutable and shared, so a copy of an Object
// for an undo log or a checkpoint is cheap.
struct Object {
  ObjectId id{};
  Epoch epoch{};
  Tick tick{};
  SessionId session{};
  PartitionId partition{};
  Pose pose;  // Meaningful only if has_pose.
  bool has_pose = false;
  std::uint8_t layers = 0;  // Bits of proto::Layer.
  Posture posture;
  std::uint64_t last_move_sequence = 0;
  ObjectId holder{};
  LogIndex grant_index{};
  std::shared_ptr<const proto::ObjectData> data;  // Never null.
  MotionState motion_state;

  [[nodiscard]] bool is_root() const { return holder == ObjectId{}; }
  [[nodiscard]] bool is_lent() const { return data->borrower() != 0; }
};

[[nodiscard]] Object from_proto(const proto::Object& message);
// Uses `data` in place of a copy of message.data.
[[nodiscard]] Object from_proto(const proto::Object& message,
                                std::shared_ptr<const proto::ObjectData> data);
[[nodiscard]] proto::Object to_proto(const Object& object);

// Returns an object's size for the limits on groups and shards: its state sections, and an
// allowance for its other fields.
[[nodiscard]] inline std::size_t estimate_byte_count(const proto::ObjectData& data) {
  constexpr std::size_t overhead_byte_count = 128;
  return overhead_byte_count + data.public_state().size() + data.controller_state().size() +
         data.server_state().size();
}

inline void apply_movement(const MovementRow& row, Tick tick, Object& object) {
  object.pose.velocity = object.pose.velocity + row.velocity_change;
  object.pose.position = object.pose.position + object.pose.velocity;
  if (row.heading) object.pose.heading = *row.heading;
  if (row.move_sequence_increase != 0) object.last_move_sequence += row.move_sequence_increase;
  if (row.posture) object.posture = *row.posture;
  object.tick = tick;
}

// Returns whether `first` precedes `second` as an anchor: higher anchor_rank, then lower id.
[[nodiscard]] bool is_preferred_anchor(const Object& first, const Object& second);

}  // namespace nimbara
