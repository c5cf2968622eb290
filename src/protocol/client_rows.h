// The packed movement rows of a client frame. docs/protocol.md has the framing. A row is a
// little-endian 40-bit word:
//
//   bits 0-4  tick, modulo 32                  bits 10-20  x, modulo 2,048
//   bits 5-9  last_move_sequence, modulo 32    bits 21-31  y, modulo 2,048
//                                              bits 32-39  heading
//
// The receiver restores the high bits from its previous state of the object. A row is the same for
// every receiver, so a gateway encodes each change once.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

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

// A row is valid if x and y each differ from the receiver's by less than row_coordinate_range, and
// the two counters by less than row_counter_range.
inline constexpr std::uint64_t row_coordinate_range = 1'024;
inline constexpr std::uint64_t row_counter_range = 32;
inline constexpr std::size_t row_byte_count = 5;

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

class ViewRow {
 public:
  // `position` is in view units.
  constexpr ViewRow(Tick tick, std::uint64_t move_sequence, Vector3 position, std::uint16_t heading)
      : low_bits_((to_number(tick) & 0x1FU) | (move_sequence & 0x1FU) << 5U |
                  (static_cast<std::uint32_t>(position.x) & 0x7FFU) << 10U |
                  static_cast<std::uint32_t>(position.y) << 21U),
        heading_(heading >> 8U) {}

  // Both access row_byte_count bytes.
  explicit ViewRow(const char* bytes) : heading_(bytes[sizeof low_bits_]) {
    std::memcpy(&low_bits_, bytes, sizeof low_bits_);
  }
  void write_bytes(char* bytes) const {
    std::memcpy(bytes, &low_bits_, sizeof low_bits_);
    bytes[sizeof low_bits_] = static_cast<char>(heading_);
  }

  [[nodiscard]] constexpr std::uint16_t get_heading() const {
    return static_cast<std::uint16_t>(heading_ << 8U);
  }
  [[nodiscard]] constexpr Tick restore_tick(Tick previous) const {
    return Tick{restore_counter(to_number(previous), low_bits_)};
  }
  [[nodiscard]] constexpr std::uint64_t restore_move_sequence(std::uint64_t previous) const {
    return restore_counter(previous, low_bits_ >> 5U);
  }
  // `previous` and the result are in quanta.
  [[nodiscard]] constexpr Vector3 restore_position(Vector3 previous) const {
    return {restore_coordinate(previous.x, low_bits_ >> 10U),
            restore_coordinate(previous.y, low_bits_ >> 21U), previous.z};
  }

 private:
  static constexpr std::uint64_t restore_counter(std::uint64_t previous, std::uint64_t low_bits) {
    return previous + ((low_bits - previous) % row_counter_range);
  }
  static constexpr std::int32_t restore_coordinate(std::int32_t previous, std::uint64_t low_bits) {
    const std::int32_t units = previous >> view_unit_shift;
    const std::uint64_t biased_change =
        (low_bits - static_cast<std::uint64_t>(units) + row_coordinate_range) %
        (2 * row_coordinate_range);
    return from_view_units(units + static_cast<std::int32_t>(biased_change - row_coordinate_range));
  }

  std::uint32_t low_bits_ = 0;
  std::uint8_t heading_ = 0;
};

}  // namespace nimbara
