// The checker's own decoder of movement slices, written from the format's description.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "core/geometry.h"

namespace nimbara::bench {

struct DecodedRow {
  ObjectId id{};
  Epoch epoch{};
  Vector3 velocity_change;
  std::optional<std::uint16_t> heading;
  std::uint64_t move_sequence_increase = 0;
};

// Returns the row count in the header, or 0 if that is malformed.
[[nodiscard]] std::size_t count_slice_rows(std::string_view bytes);
// Returns the bytes of the row count, the ids and the epochs; none if they are malformed.
[[nodiscard]] std::string_view get_slice_keys(std::string_view bytes);
// Returns false, and appends nothing, if `bytes` is malformed.
bool append_slice_rows(std::string_view bytes, std::vector<DecodedRow>& rows);

}  // namespace nimbara::bench
