#include "objects/map_page.h"

#include <algorithm>

#include "core/prefetch.h"
#include "objects/rejection.h"
#include "objects/zstd_frame.h"
#include "protocol/codec/varint.h"

namespace nimbara {
namespace {

constexpr std::size_t max_value_section_byte_count = 16U << 20U;

std::size_t count_shared_bytes(std::string_view first, std::string_view second) {
  return std::ranges::mismatch(first, second).in1 - first.begin();
}

void append_entry(std::string_view key, std::size_t shared_byte_count, std::size_t value_byte_count,
                  std::string& keys) {
  append_varint(shared_byte_count, keys);
  append_varint(key.size() - shared_byte_count, keys);
  append_varint(value_byte_count, keys);
  keys += key.substr(shared_byte_count);
}

// The result has no spare capacity.
std::string concatenate(std::string_view first, std::string_view second, std::string_view third) {
  std::string bytes;
  bytes.reserve(first.size() + second.size() + third.size());
  bytes.append(first).append(second).append(third);
  return bytes;
}

}  // namespace

MapPage::Cursor::Cursor(const MapPage& page, std::string_view key, Boundary boundary)
    : keys_(page.keys_),
      key_(key.substr(0, boundary.matched_byte_count)),
      next_entry_offset_(boundary.entry_offset),
      value_offset_(boundary.value_offset) {
  advance();
}

void MapPage::Cursor::advance() {
  entry_offset_ = next_entry_offset_;
  value_offset_ += std::exchange(value_byte_count_, 0);
  if (!is_valid()) return;
  VarintReader reader(keys_.substr(entry_offset_));
  const std::uint64_t shared_byte_count = reader.read_varint();
  const std::uint64_t suffix_byte_count = reader.read_varint();
  value_byte_count_ = reader.read_varint();
  const std::string_view suffix = reader.read_bytes(suffix_byte_count);
  if (reader.has_failed() || shared_byte_count > key_.size() ||
      value_byte_count_ > max_value_section_byte_count - value_offset_) {
    throw_rejection(proto::VERDICT_MALFORMED, "a page has a malformed entry at offset {}",
                    entry_offset_);
  }
  key_.erase(shared_byte_count);
  key_ += suffix;
  next_entry_offset_ = keys_.size() - reader.get_remaining_byte_count();
}

MapPage MapPage::decode_page(std::string_view bytes) {
  VarintReader reader(bytes);
  MapPage page;
  page.keys_ = std::string(reader.read_bytes(reader.read_varint()));
  page.values_ = std::string(reader.read_bytes(reader.get_remaining_byte_count()));
  page.is_compressed_ = !page.values_.empty();
  std::string previous_key;
  Cursor cursor(page);
  for (; cursor.is_valid() && previous_key < cursor.get_key(); cursor.advance()) {
    previous_key = cursor.get_key();
    ++page.entry_count_;
  }
  page.value_byte_count_ = cursor.value_offset_;
  if (page.entry_count_ == 0 || cursor.is_valid() ||
      page.is_compressed_ != (page.value_byte_count_ != 0)) {
    throw_rejection(proto::VERDICT_MALFORMED,
                    "a page of {} bytes is empty, is out of order, or lacks its values",
                    bytes.size());
  }
  return page;
}

std::string MapPage::encode_page() const {
  if (needs_compression()) return compress_page().encode_page();
  std::string header;
  append_varint(keys_.size(), header);
  return concatenate(header, keys_, values_);
}

// It rebuilds no key that it skips. An entry that shares more with its predecessor than `key` does
// is below `key`, and one that shares less is above it.
MapPage::Boundary MapPage::find_boundary(std::string_view key, std::string_view lower_key,
                                         Boundary start) const {
  auto [entry_offset, value_offset, matched_byte_count] = start;
  matched_byte_count = std::min(matched_byte_count, count_shared_bytes(lower_key, key));
  const std::string_view later_keys = std::string_view(keys_).substr(entry_offset);
  prefetch_range(later_keys);
  for (VarintReader reader(later_keys); entry_offset < keys_.size();) {
    const std::size_t shared_byte_count = reader.read_varint();
    if (shared_byte_count < matched_byte_count) break;
    const std::size_t suffix_byte_count = reader.read_varint();
    const std::size_t value_byte_count = reader.read_varint();
    const std::string_view suffix = reader.read_bytes(suffix_byte_count);
    if (shared_byte_count == matched_byte_count) {
      const std::string_view rest = key.substr(matched_byte_count);
      const std::size_t count = count_shared_bytes(suffix, rest);
      if (count == rest.size() ||
          (count < suffix.size() && std::char_traits<char>::lt(rest[count], suffix[count])))
        break;
      matched_byte_count += count;
    }
    entry_offset = keys_.size() - reader.get_remaining_byte_count();
    value_offset += value_byte_count;
  }
  return {entry_offset, value_offset, matched_byte_count};
}

std::string MapPage::read_values() const {
  if (!is_compressed_) return values_;
  std::string values = decompress_frame(values_, value_byte_count_, "a page's value section");
  if (values.size() != value_byte_count_) {
    throw_rejection(proto::VERDICT_MALFORMED, "a page has {} bytes of values; expected {}",
                    values.size(), value_byte_count_);
  }
  return values;
}

MapPage MapPage::replace_entry(std::string_view values, std::string_view key, Boundary boundary,
                               std::optional<std::string_view> value) const {
  Cursor cursor = seek_key(key, boundary);
  // No later key shares more than this part with the previous entry.
  std::string_view previous_key = key.substr(0, boundary.matched_byte_count);
  const std::string_view keys = keys_;
  const std::string_view earlier_keys = keys.substr(0, cursor.entry_offset_);
  const std::string_view earlier_values = values.substr(0, cursor.value_offset_);

  MapPage page;
  page.entry_count_ = entry_count_;
  if (cursor.is_valid() && cursor.get_key() == key) {
    cursor.advance();
    --page.entry_count_;
  }
  std::string new_keys;
  if (value) {
    append_entry(key, count_shared_bytes(previous_key, key), value->size(), new_keys);
    previous_key = key;
    ++page.entry_count_;
  }
  if (cursor.is_valid()) {
    append_entry(cursor.get_key(), count_shared_bytes(previous_key, cursor.get_key()),
                 cursor.value_byte_count_, new_keys);
  }
  page.keys_ = concatenate(earlier_keys, new_keys, keys.substr(cursor.next_entry_offset_));
  page.values_ =
      concatenate(earlier_values, value.value_or(""), values.substr(cursor.value_offset_));
  page.value_byte_count_ = page.values_.size();
  return page;
}

std::pair<MapPage, MapPage> MapPage::split_page() const {
  MapPage first;
  Cursor cursor(*this);
  do {
    cursor.advance();
  } while (++first.entry_count_ + 1 < entry_count_ &&
           cursor.entry_offset_ + cursor.value_offset_ < get_uncompressed_byte_count() / 2);
  first.keys_ = keys_.substr(0, cursor.entry_offset_);
  first.values_ = values_.substr(0, cursor.value_offset_);
  first.value_byte_count_ = first.values_.size();

  MapPage second;
  std::string first_entry;
  append_entry(cursor.get_key(), /*shared_byte_count=*/0, cursor.value_byte_count_, first_entry);
  second.keys_ =
      concatenate(first_entry, std::string_view(keys_).substr(cursor.next_entry_offset_), {});
  second.values_ = values_.substr(cursor.value_offset_);
  second.value_byte_count_ = second.values_.size();
  second.entry_count_ = entry_count_ - first.entry_count_;
  return {std::move(first), std::move(second)};
}

MapPage MapPage::compress_page() const {
  MapPage page;
  page.keys_ = keys_;
  page.values_ = compress_frame(values_);
  page.entry_count_ = entry_count_;
  page.value_byte_count_ = value_byte_count_;
  page.is_compressed_ = true;
  return page;
}

}  // namespace nimbara
