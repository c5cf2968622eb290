// The rows of a client frame: the changes of each object's numeric fields since the client's
// previous state of it, packed by column. docs/protocol.md has the format.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/geometry.h"

namespace nimbara {

static_assert(std::endian::native == std::endian::little, "rows are copied as native words");

inline constexpr std::uint32_t client_protocol_version = 2;

// A handle names an object in a client's view: block number * block_element_count + element.
using ViewHandle = std::uint32_t;
using ElementMask = std::uint64_t;  // One bit per element of a block.
inline constexpr std::uint32_t block_element_count = 64;
inline constexpr std::uint32_t max_view_block_count = 16'384;
inline constexpr std::int32_t no_destination_handle = -1;

// Calls `visit` with each element of `mask`, in ascending order.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_elements(ElementMask mask, Visitor visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<std::uint32_t>(std::countr_zero(mask)));
}

inline constexpr int view_unit_shift = 7;  // A view unit is 2^7 quanta: 1/32 m.
inline constexpr double view_units_per_meter = quanta_per_meter >> view_unit_shift;

// Rounds to the nearest view unit whose value in quanta fits 32 bits.
[[nodiscard]] constexpr std::int32_t to_view_units(std::int32_t quanta) {
  constexpr std::int32_t half_unit = 1 << (view_unit_shift - 1);
  return (std::min(quanta, INT32_MAX - half_unit) + half_unit) >> view_unit_shift;
}

[[nodiscard]] constexpr Vector3 to_view_units(Vector3 quanta) {
  return {to_view_units(quanta.x), to_view_units(quanta.y), to_view_units(quanta.z)};
}

[[nodiscard]] constexpr std::int32_t from_view_units(std::int32_t units) {
  return static_cast<std::int32_t>(static_cast<std::uint32_t>(units) << view_unit_shift);
}

enum RowField : std::uint8_t {
  tick_field,
  x_field,
  y_field,
  z_field,
  heading_field,
  move_sequence_field,
  action_sequence_field,
  row_field_count,
};

// An object's fields, or their changes, modulo 2^32. Positions are in view units. The last element
// is padding, with which the compiler vectorizes the loops over all fields.
using RowFields = std::array<std::uint32_t, row_field_count + 1>;

// The change of the heading is the shorter turn.
[[nodiscard]] inline RowFields subtract_fields(const RowFields& after, const RowFields& before) {
  static constexpr RowFields half_ranges{0, 0, 0, 0, 128};  // 0 for a field that wraps at 2^32.
  static_assert(half_ranges[heading_field] != 0);
  RowFields change{};
  for (std::size_t field = 0; field < change.size(); ++field) {
    const std::uint32_t half_range = half_ranges[field];
    change[field] =
        ((after[field] - before[field] + half_range) & (2 * half_range - 1)) - half_range;
  }
  return change;
}

// A group of rows is one or more selectors, followed by the columns. `elements` is not 0.
void append_row_selector(std::uint32_t block_number, ElementMask elements, bool is_last,
                         std::string& bytes);
// `changes` has one element for each selected handle, and so is not empty.
void append_row_columns(std::span<const RowFields> changes, std::string& bytes);

// Parallel lists.
struct DecodedRows {
  std::vector<ViewHandle> handles;
  std::vector<RowFields> changes;
};

// Replaces `rows` with those of all groups in `bytes`. Returns false if `bytes` is malformed.
[[nodiscard]] bool decode_rows(std::string_view bytes, DecodedRows& rows);
// Like decode_rows, but skips each row whose handle is not in `elements_by_block`.
[[nodiscard]] bool decode_selected_rows(std::string_view bytes,
                                        std::span<const ElementMask> elements_by_block,
                                        DecodedRows& rows);

}  // namespace nimbara
