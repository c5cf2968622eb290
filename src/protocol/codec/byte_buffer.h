// An output buffer for encoders that write many short values. Unlike std::string, it reserves room
// without clearing it.
#pragma once

#include <cstring>
#include <string_view>
#include <vector>

#include "protocol/codec/varint.h"

namespace nimbara {

// Unlike a pointer, it stays valid while its buffer grows.
struct ByteRange {
  std::size_t offset = 0;
  std::size_t size = 0;
};

class ByteBuffer {
 public:
  // Returns the end, with room for `count` bytes. Pass the new end to commit_bytes.
  [[nodiscard]] char* reserve_bytes(std::size_t count) {
    if (size_ + count + short_byte_count > storage_.size()) [[unlikely]]
      storage_.resize(2 * (size_ + count + short_byte_count));
    return storage_.data() + size_;
  }
  void commit_bytes(const char* end) { size_ = end - storage_.data(); }
  void truncate_bytes(std::size_t size) { size_ = size; }

  void append_varint(std::uint64_t value) {
    commit_bytes(write_varint(value, reserve_bytes(max_varint_byte_count)));
  }
  void append_signed_varint(std::int32_t value) {
    commit_bytes(write_signed_varint(value, reserve_bytes(max_varint_byte_count)));
  }
  void append_bytes(std::string_view bytes) {
    size_ += bytes.copy(reserve_bytes(bytes.size()), bytes.size());
  }
  // `source` is another buffer.
  void append_range(const ByteBuffer& source, ByteRange range) {
    if (range.size > short_byte_count) return append_bytes(source.get_bytes(range));
    std::memcpy(reserve_bytes(range.size), &source.storage_[range.offset], short_byte_count);
    size_ += range.size;
  }

  // The bytes between these two calls get their size as a varint prefix. `start` is the result of
  // the first.
  [[nodiscard]] std::size_t begin_sized_part() {
    append_varint(0);
    return size_;
  }
  void end_sized_part(std::size_t start) {
    const std::size_t part_size = size_ - start;
    if (const std::size_t shift = (std::bit_width(part_size | 1U) - 1) / 7; shift > 0) {
      commit_bytes(reserve_bytes(shift) + shift);
      std::memmove(&storage_[start + shift], &storage_[start], part_size);
    }
    write_varint(part_size, &storage_[start - 1]);
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] ByteRange get_range_from(std::size_t offset) const {
    return {offset, size_ - offset};
  }
  [[nodiscard]] std::string_view get_bytes() const { return {storage_.data(), size_}; }
  [[nodiscard]] std::string_view get_bytes(ByteRange range) const {
    return {&storage_[range.offset], range.size};
  }

 private:
  // A copy of this fixed size needs no call. storage_ always has so many bytes after the end.
  static constexpr std::size_t short_byte_count = 16;

  std::vector<char> storage_ = std::vector<char>(short_byte_count);
  std::size_t size_ = 0;
};

}  // namespace nimbara
