// The numeric fields of an object in a client's view, and their changes for up to 64 objects,
// packed by column. docs/reference/protocol.md has the format.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/geometry.h"
#include "protocol/codec/byte_buffer.h"

namespace nimbara {

static_assert(std::endian::native == std::endian::little, "rows are copied as native words");

inline constexpr std::uint32_t client_protocol_version = 3;

// A block is 64 consecutive elements of a tile.
using ElementMask = std::uint64_t;
inline constexpr std::uint32_t block_element_count = 64;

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

inline constexpr int velocity_unit_shift = 5;  // A velocity unit is 1/128 m per step.

// Both wrap, so that no value causes undefined behaviour.
[[nodiscard]] constexpr std::int32_t to_velocity_units(std::int32_t quanta) {
  constexpr std::uint32_t half_unit = 1U << (velocity_unit_shift - 1);
  return static_cast<std::int32_t>(quanta + half_unit) >> velocity_unit_shift;
}

[[nodiscard]] constexpr std::int32_t from_velocity_units(std::int32_t units) {
  return static_cast<std::int32_t>(static_cast<std::uint32_t>(units) << velocity_unit_shift);
}

// A walker changes only the first seven, so its mask of fields is a varint of one byte.
enum RowField : std::uint8_t {
  tick_field,
  x_field,
  y_field,
  heading_field,
  move_sequence_field,
  x_velocity_field,
  y_velocity_field,
  z_field,
  z_velocity_field,
  action_sequence_field,
  row_field_count,
};

// An object's fields, or their changes, modulo 2^32. Positions are in view units. No row has the
// padding to a multiple of 4; with it the compiler vectorizes the loops over all fields.
using RowFields = std::array<std::uint32_t, 12>;

[[nodiscard]] inline bool is_zero(const RowFields& change) {
  std::uint32_t bits = 0;
  for (const std::uint32_t value : change) bits |= value;
  return bits == 0;
}

// The change of the heading is the shorter turn.
[[nodiscard]] inline RowFields subtract_fields(const RowFields& after, const RowFields& before) {
  static constexpr RowFields half_ranges{0, 0, 0, 128};  // 0 for a field that wraps at 2^32.
  static_assert(half_ranges[heading_field] != 0);
  static constexpr RowFields masks = [] {
    RowFields result{};
    for (std::size_t field = 0; field < row_field_count; ++field)
      result[field] = 2 * half_ranges[field] - 1;
    return result;
  }();
  RowFields change{};
  for (std::size_t field = 0; field < change.size(); ++field) {
    const std::uint32_t half_range = half_ranges[field];
    change[field] = ((after[field] - before[field] + half_range) & masks[field]) - half_range;
  }
  return change;
}

// `changes` has one element for each bit of `elements`, which may be 0.
void append_row_block(ElementMask elements, std::span<const RowFields> changes, ByteBuffer& output);

// Appends the change of each element that has a row, and returns those elements. Returns nothing if
// the block is malformed.
[[nodiscard]] std::optional<ElementMask> read_row_block(VarintReader& reader,
                                                        std::vector<RowFields>& changes);

}  // namespace nimbara
