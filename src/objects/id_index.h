// A map from object ids to array indexes.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/containers.h"
#include "core/ids.h"

namespace nimbara {

// The position of an object in a dense array. It is stable until the object is erased and reused
// afterwards, so callers can keep parallel arrays.
using ObjectIndex = std::uint32_t;
inline constexpr ObjectIndex absent_object_index = ~ObjectIndex{0};

// Ids come from counters, so they cluster. One hash entry per page of consecutive ids keeps the
// index at about 4 bytes per object, small enough to stay in the cache during a tick.
class IdIndex {
 public:
  [[nodiscard]] ObjectIndex find(ObjectId id) const { return read_entry(locate_entry(id)); }
  // The two halves of find. A loop of read_entry alone keeps many cache misses in flight.
  [[nodiscard]] std::uint32_t locate_entry(ObjectId id) const {
    const auto entry = page_table_.find(to_number(id) / page_id_count);
    if (entry == page_table_.end()) return absent_position;
    return entry->second.page_index * page_id_count + to_number(id) % page_id_count;
  }
  [[nodiscard]] ObjectIndex read_entry(std::uint32_t position) const {
    if (position == absent_position) return absent_object_index;
    return pages_[position / page_id_count][position % page_id_count];
  }
  // `id` must be absent for insert, and present for erase.
  void insert(ObjectId id, ObjectIndex index);
  void erase(ObjectId id);
  // In no particular order.
  [[nodiscard]] std::vector<ObjectId> collect_ids() const;

 private:
  static constexpr std::size_t page_id_count = 64;
  static constexpr std::uint32_t absent_position = ~std::uint32_t{0};
  struct PageEntry {
    std::uint32_t page_index = 0;
    std::uint32_t id_count = 0;
  };

  HashMap<std::uint64_t, PageEntry> page_table_;
  std::vector<std::array<ObjectIndex, page_id_count>> pages_;
  std::vector<std::uint32_t> unused_page_indexes_;
};

}  // namespace nimbara
