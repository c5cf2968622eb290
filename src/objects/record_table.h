// Dormant records in packed pages. An entry's key is the big-endian id, and its value the
// serialized proto::Object without the id. Unlike a dormant group, a record has no entry in any
// other table, so loading a page unpacks nothing.
#pragma once

#include "objects/object.h"
#include "objects/paged_map.h"

namespace nimbara {

// `root` is dormant and holds nothing.
[[nodiscard]] bool fits_record_table(const Object& root);

// Methods that return a record throw Rejection if its page is malformed.
class RecordTable {
 public:
  [[nodiscard]] bool contains(ObjectId id) const {
    return pages_.get_entry_count() != 0 && id != ObjectId{} && pages_.contains(make_key(id));
  }
  // The table contains `id`.
  [[nodiscard]] Object get_record(ObjectId id) const;
  // Visits the records from `first_id` on in ascending order, while `visitor` returns true.
  void visit_records(ObjectId first_id, const std::function<bool(Object)>& visitor) const;

  void put_record(const Object& record);
  void erase_record(ObjectId id) { pages_.erase_entry(make_key(id)); }

  [[nodiscard]] const PagedMap& get_pages() const { return pages_; }
  [[nodiscard]] PagedMap& get_pages() { return pages_; }

 private:
  // journal/records-and-indexes.md compares the sizes.
  static constexpr std::size_t max_page_byte_count = 8'192;

  [[nodiscard]] static std::string make_key(ObjectId id);

  PagedMap pages_{max_page_byte_count};
};

}  // namespace nimbara
