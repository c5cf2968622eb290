// The rows that `nimbara import` has reserved or created. An entry outlives its object, so no
// repetition of an import creates that object again.
#pragma once

#include <optional>
#include <string_view>

#include "objects/paged_map.h"

namespace nimbara {

inline constexpr std::size_t row_key_byte_count = 12;

// A copy shares the pages. A page has only keys: the row key, the counter as 4 little-endian bytes,
// and a byte that is 1 for a created row.
class RowTable {
 public:
  struct Entry {
    std::uint32_t counter = 0;  // The counter of the root's id; 0 for the items of a row.
    bool is_created = false;
  };

  [[nodiscard]] std::optional<Entry> find_entry(std::string_view row_key) const;
  // `row_key` has row_key_byte_count bytes.
  void put_entry(std::string_view row_key, Entry entry);

  [[nodiscard]] PagedMap& get_pages() { return pages_; }
  [[nodiscard]] const PagedMap& get_pages() const { return pages_; }

 private:
  static constexpr std::size_t max_page_byte_count = 1'024;

  PagedMap pages_{max_page_byte_count};
};

}  // namespace nimbara
