// The results of steps, for subscribers that don't get the objects' movement slices. Rows are
// independent, so any concatenation of them is valid. Each consists of these LEB128 varints:
//
//   id, position (3, zigzag), velocity (3, zigzag), heading << 1 | has_posture,
//   last_move_sequence, and the posture of protocol/codec/posture.h unless it is zero
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/geometry.h"
#include "protocol/codec/posture.h"

namespace nimbara {

struct PoseRow {
  ObjectId id{};
  Vector3 position;
  Vector3 velocity;
  std::uint16_t heading = 0;
  std::uint64_t last_move_sequence = 0;
  Posture posture;
  bool operator==(const PoseRow&) const = default;
};

void append_pose_row(const PoseRow& row, std::string& bytes);

// Appends to `rows`. Returns false if `bytes` is malformed; the appended rows are then unspecified.
[[nodiscard]] bool decode_pose_rows(std::string_view bytes, std::vector<PoseRow>& rows);

}  // namespace nimbara
