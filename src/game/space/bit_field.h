// A range of bits in a word of Object.motion_state.
#pragma once

#include <algorithm>
#include <cstdint>

namespace nimbara::game {

// A value saturates. Signed ones are zigzag.
struct BitField {
  unsigned shift = 0;
  unsigned width = 0;

  [[nodiscard]] constexpr std::uint32_t get_max_value() const { return (1U << width) - 1; }
  [[nodiscard]] constexpr std::uint32_t read_value(std::uint64_t word) const {
    return static_cast<std::uint32_t>(word >> shift) & get_max_value();
  }
  [[nodiscard]] constexpr std::uint64_t pack_value(std::uint32_t value) const {
    return std::uint64_t{std::min(value, get_max_value())} << shift;
  }
  [[nodiscard]] constexpr std::int32_t read_signed_value(std::uint64_t word) const {
    const std::uint32_t value = read_value(word);
    return static_cast<std::int32_t>(value % 2 == 0 ? value / 2 : ~(value / 2));
  }
  [[nodiscard]] constexpr std::uint64_t pack_signed_value(std::int32_t value) const {
    const std::uint32_t doubled = 2 * static_cast<std::uint32_t>(value);
    return pack_value(value < 0 ? ~doubled : doubled);
  }
};

}  // namespace nimbara::game
