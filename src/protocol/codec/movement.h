// MovementSlice.rows, the form of a slice that needs no previous step. All integers are LEB128
// varints; signed ones are zigzag.
//
//   row_count
//   ids:     row_count differences from the previous id (the first from 0); ids ascend
//   epochs:  runs that cover row_count rows; each is (epoch << 1 | has_length), followed by the run
//            length if has_length, else one row long
//   flags:   2 rows per byte, low nibble first
//   values:  per row, for each flag in this order:
//              1: signed change of velocity.x, then of velocity.y
//              2: signed change of velocity.z
//              4: heading
//              8: increase of last_move_sequence
//
// A row adds the change to the velocity and then the velocity to the position, so uniform motion
// needs no values. The row count, ids and epochs are the slice's *keys*, and the rest its
// *changes*.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/geometry.h"
#include "protocol/codec/posture.h"

namespace nimbara {

struct MovementRow {
  ObjectId id{};
  Epoch epoch{};
  Vector3 velocity_change;
  std::optional<std::uint16_t> heading;
  std::uint64_t move_sequence_increase = 0;
  std::optional<Posture> posture;  // Only Batch.movement and the feed can hold it.
  bool operator==(const MovementRow&) const = default;
};

struct RowKey {
  ObjectId id{};
  Epoch epoch{};
  bool operator==(const RowKey&) const = default;
};

// `rows` must have strictly ascending ids.
[[nodiscard]] std::string encode_movement(std::span<const MovementRow> rows);

// Appends the decoded rows to `rows`, a buffer that callers reuse. Returns false if `bytes` is
// malformed; the appended rows are then unspecified.
[[nodiscard]] bool decode_movement(std::string_view bytes, std::vector<MovementRow>& rows);

// `keys` must have strictly ascending ids.
void append_row_keys(std::span<const RowKey> keys, std::string& bytes);
// Both return false if their input is malformed. `rows` has one blank element per row.
[[nodiscard]] bool read_row_keys(VarintReader& reader, std::vector<RowKey>& keys);
[[nodiscard]] bool decode_row_changes(std::string_view bytes, std::span<MovementRow> rows);

}  // namespace nimbara
