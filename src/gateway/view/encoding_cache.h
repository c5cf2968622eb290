// Byte strings that one worker encodes once per round, however many frames have them.
#pragma once

#include <string>
#include <string_view>

#include "core/containers.h"

namespace nimbara::gateway {

template <typename Key>
class EncodingCache {
 public:
  // For a new `key`, calls `append_bytes` with the string to append to. The result is valid until
  // the next call.
  template <typename Encoder>
  [[nodiscard]] std::string_view get_bytes(const Key& key, Encoder append_bytes) {
    const auto [entry, is_new] = extents_.try_emplace(key, Extent{bytes_.size()});
    Extent& extent = entry->second;
    if (is_new) {
      append_bytes(bytes_);
      extent.size = bytes_.size() - extent.offset;
    }
    return {bytes_.data() + extent.offset, extent.size};
  }

  // A new table, because clearing one takes time in proportion to the largest size that it has had.
  void clear_entries() {
    extents_ = decltype(extents_)(extents_.size());
    bytes_.clear();
  }

 private:
  struct Extent {
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  HashMap<Key, Extent> extents_;
  std::string bytes_;
};

}  // namespace nimbara::gateway
