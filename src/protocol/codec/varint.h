// LEB128 and zigzag integers, for the packed columns that Protobuf would encode too slowly.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace nimbara {

inline constexpr std::size_t max_varint_byte_count = 10;

[[nodiscard]] constexpr std::uint32_t encode_zigzag(std::int32_t value) {
  return (static_cast<std::uint32_t>(value) << 1U) ^ static_cast<std::uint32_t>(value >> 31);
}

[[nodiscard]] constexpr std::int32_t decode_zigzag(std::uint32_t value) {
  return static_cast<std::int32_t>((value >> 1U) ^ (0U - (value & 1U)));
}

// Both write at `output`, which has room for max_varint_byte_count, and return the end.
inline char* write_varint(std::uint64_t value, char* output) {
  for (; value >= 0x80; value >>= 7U) *output++ = static_cast<char>(value | 0x80U);
  *output++ = static_cast<char>(value);
  return output;
}

inline char* write_signed_varint(std::int32_t value, char* output) {
  return write_varint(encode_zigzag(value), output);
}

inline void append_varint(std::uint64_t value, std::string& bytes) {
  for (; value >= 0x80; value >>= 7U) bytes.push_back(static_cast<char>(value | 0x80U));
  bytes.push_back(static_cast<char>(value));
}

// After a read past the end or an overlong varint, reads return 0 and has_failed is true.
class VarintReader {
 public:
  explicit VarintReader(std::string_view bytes)
      : position_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  [[nodiscard]] std::uint64_t read_varint() {
    std::uint32_t word = 0;
    if (get_remaining_byte_count() < sizeof word) [[unlikely]]
      return read_bytewise();
    static_assert(std::endian::native == std::endian::little);
    std::memcpy(&word, position_, sizeof word);
    if ((word & 0x80U) == 0) {
      ++position_;
      return word & 0x7FU;
    }
    // Ids and headings have 2 or 3 bytes at random, so a branch per byte would be mispredicted.
    const std::uint32_t end_bits = ~word & 0x8080'8080U;
    if (end_bits == 0) [[unlikely]]
      return read_bytewise();
    position_ += static_cast<unsigned>(std::countr_zero(end_bits)) / 8 + 1;
    word &= end_bits ^ (end_bits - 1);
    return (word & 0x7FU) | (word >> 1U & 0x3F80U) | (word >> 2U & 0x1F'C000U) |
           (word >> 3U & 0xFE0'0000U);
  }

  [[nodiscard]] std::int32_t read_signed_varint() {
    return decode_zigzag(static_cast<std::uint32_t>(read_varint()));
  }

  // Returns an empty view if fewer than `count` bytes remain.
  [[nodiscard]] std::string_view read_bytes(std::size_t count) {
    if (count > get_remaining_byte_count()) {
      mark_failed();
      return {};
    }
    position_ += count;
    return {position_ - count, count};
  }

  [[nodiscard]] std::size_t get_remaining_byte_count() const {
    return static_cast<std::size_t>(end_ - position_);
  }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  [[nodiscard]] std::uint64_t read_bytewise() {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && position_ != end_; shift += 7) {
      const auto byte = static_cast<std::uint8_t>(*position_++);
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
    mark_failed();
    return 0;
  }

  void mark_failed() {
    has_failed_ = true;
    position_ = end_;
  }

  const char* position_;
  const char* end_;
  bool has_failed_ = false;
};

}  // namespace nimbara
