// An immutable run of ascending keys with their values; a leaf of a PagedMap.
//
// Its encoding is the varint size of the key section, the key section, and the value section. For
// each entry the key section has three varints and a suffix: the size of the longest prefix shared
// with the previous key, the size of the suffix, and the size of the value. The value section is
// one Zstandard frame of the concatenated values, or nothing if they are all empty. A lookup of a
// key therefore decompresses nothing.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace nimbara {

class MapPage {
 public:
  // The end of the entries that are below a key. It stays valid when that key's entry changes.
  struct Boundary {
    std::size_t entry_offset = 0;
    std::size_t value_offset = 0;
    // The size of the prefix that the key shares with the last of those entries.
    std::size_t matched_byte_count = 0;
  };

  // Starts at the first entry. The page must outlive it.
  class Cursor {
   public:
    explicit Cursor(const MapPage& page) : keys_(page.keys_) { advance(); }

    [[nodiscard]] bool is_valid() const { return entry_offset_ < keys_.size(); }
    // Throws Rejection if the next entry is malformed.
    void advance();
    [[nodiscard]] const std::string& get_key() const { return key_; }
    // `values` is the result of read_values.
    [[nodiscard]] std::string_view get_value(std::string_view values) const {
      return values.substr(value_offset_, value_byte_count_);
    }

   private:
    friend class MapPage;

    Cursor(const MapPage& page, std::string_view key, Boundary boundary);

    std::string_view keys_;
    std::string key_;
    std::size_t entry_offset_ = 0;
    std::size_t next_entry_offset_ = 0;
    std::size_t value_offset_ = 0;
    std::size_t value_byte_count_ = 0;
  };

  // Throws Rejection unless `bytes` has at least one entry and ascending keys.
  [[nodiscard]] static MapPage decode_page(std::string_view bytes);
  [[nodiscard]] std::string encode_page() const;

  [[nodiscard]] std::size_t get_entry_count() const { return entry_count_; }
  [[nodiscard]] std::size_t get_stored_byte_count() const { return keys_.size() + values_.size(); }
  [[nodiscard]] std::size_t get_uncompressed_byte_count() const {
    return keys_.size() + value_byte_count_;
  }
  [[nodiscard]] bool needs_compression() const { return !is_compressed_ && !values_.empty(); }
  // `start` is the boundary of `lower_key`, which is at most `key`.
  [[nodiscard]] Boundary find_boundary(std::string_view key, std::string_view lower_key,
                                       Boundary start) const;
  // Both return the cursor at the first entry from `key` on. `boundary` is that of `key`.
  [[nodiscard]] Cursor seek_key(std::string_view key) const {
    return seek_key(key, find_boundary(key, {}, {}));
  }
  [[nodiscard]] Cursor seek_key(std::string_view key, Boundary boundary) const {
    return {*this, key, boundary};
  }
  // Returns the concatenated values. Throws Rejection if the value section is malformed.
  [[nodiscard]] std::string read_values() const;
  // Returns the same without a copy, unless the page is compressed.
  [[nodiscard]] std::optional<std::string_view> find_uncompressed_values() const {
    return is_compressed_ ? std::nullopt : std::optional<std::string_view>(values_);
  }

  // Returns an uncompressed copy with this entry, or without `key` if `value` is absent. `values`
  // is the result of read_values, and `boundary` is that of `key`.
  [[nodiscard]] MapPage replace_entry(std::string_view values, std::string_view key,
                                      Boundary boundary,
                                      std::optional<std::string_view> value) const;
  // The page is uncompressed, and has at least two entries.
  [[nodiscard]] std::pair<MapPage, MapPage> split_page() const;
  [[nodiscard]] MapPage compress_page() const;

 private:
  std::string keys_;
  std::string values_;
  std::uint32_t entry_count_ = 0;
  std::uint32_t value_byte_count_ = 0;  // Before compression.
  bool is_compressed_ = false;
};

}  // namespace nimbara
