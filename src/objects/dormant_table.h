// The dormant groups of an ObjectStore, each packed with its contents (dormant_group.h), and
// its dormant records (record_table.h).
#pragma once

#include <array>
#include <map>
#include <span>

#include "objects/dormant_group.h"
#include "objects/id_index.h"
#include "objects/object.h"
#include "objects/record_table.h"

namespace nimbara {

// A list of packed groups. Copies share the pages, and each clones a page before its first change
// of it, so another thread may read a copy.
class PackedGroupList {
 public:
  PackedGroupList() = default;
  PackedGroupList(const PackedGroupList& other) : pages_(other.pages_) {
    other.private_page_ = nullptr;
  }
  PackedGroupList(PackedGroupList&&) noexcept = default;
  PackedGroupList& operator=(const PackedGroupList& other) {
    return *this = PackedGroupList(other);
  }
  PackedGroupList& operator=(PackedGroupList&&) noexcept = default;
  ~PackedGroupList() = default;

  [[nodiscard]] const std::string& get_group(ObjectIndex index) const {
    return *(*pages_[index / page_group_count])[index % page_group_count];
  }
  // A null `group` leaves the index unused.
  void set_group(ObjectIndex index, std::shared_ptr<const std::string> group);
  [[nodiscard]] std::vector<std::string_view> collect_groups() const;

 private:
  static constexpr std::size_t page_group_count = 64;
  using Page = std::array<std::shared_ptr<const std::string>, page_group_count>;

  std::vector<std::shared_ptr<const Page>> pages_;
  mutable std::shared_ptr<Page> private_page_;  // The last changed one, unless a copy has seen it.
};

// A lookup unpacks the whole group into a cache, so concurrent calls are safe only while the table
// is empty. Pointers into the cache are valid until clear_cache.
class DormantTable {
 public:
  [[nodiscard]] bool contains(ObjectId id) const {
    return is_in_group(id) || records_.contains(id);
  }
  [[nodiscard]] bool has_root(ObjectId id) const;
  [[nodiscard]] const Object* find(ObjectId id) const;
  // The caller may change the result, so collect_writable_ids then names its group.
  [[nodiscard]] Object* find_writable(ObjectId id);
  [[nodiscard]] std::span<const ObjectId> get_held_ids(ObjectId holder) const;
  [[nodiscard]] std::size_t get_object_count() const {
    return object_count_ + records_.get_pages().get_entry_count();
  }
  [[nodiscard]] std::size_t get_byte_count() const {
    return byte_count_ + records_.get_pages().get_byte_count();
  }
  [[nodiscard]] const RecordTable& get_records() const { return records_; }
  // Only for additions, of records that are not in the table.
  [[nodiscard]] RecordTable& get_records() { return records_; }
  [[nodiscard]] const PackedGroupList& get_packed_groups() const { return groups_; }

  // `summary` is that of `packed_group`, none of whose objects is in the table.
  void insert_group(std::shared_ptr<const std::string> packed_group,
                    std::span<const SummaryEntry> summary);
  // Removes the group that contains `id`, and returns its objects with any changes.
  [[nodiscard]] std::vector<Object> extract_group(ObjectId id);
  // Returns one object of each group that may have changed. Extract those before clear_cache.
  [[nodiscard]] std::vector<ObjectId> collect_writable_ids() const;
  void clear_cache();

 private:
  struct UnpackedGroup {
    std::vector<Object> objects;  // Ascending by id.
    HashMap<ObjectId, std::vector<ObjectId>> held_ids;
    bool is_writable = false;
  };

  // The index of a group and 0, or absent_object_index and the id of a record.
  using CacheKey = std::pair<ObjectIndex, ObjectId>;

  [[nodiscard]] bool is_in_group(ObjectId id) const {
    return object_count_ != 0 && group_indexes_.find(id) != absent_object_index;
  }
  // For both, the table contains `id`.
  [[nodiscard]] CacheKey get_cache_key(ObjectId id) const;
  [[nodiscard]] UnpackedGroup& get_unpacked_group(ObjectId id) const;

  PackedGroupList groups_;
  RecordTable records_;
  IdIndex group_indexes_;  // The group of every packed object; a held object has held_object_flag.
  std::vector<ObjectIndex> unused_indexes_;
  ObjectIndex next_index_ = 0;
  std::size_t object_count_ = 0;
  std::size_t byte_count_ = 0;
  mutable std::map<CacheKey, UnpackedGroup> cache_;
  std::vector<UnpackedGroup> extracted_groups_;  // They keep earlier pointers valid.
};

}  // namespace nimbara
