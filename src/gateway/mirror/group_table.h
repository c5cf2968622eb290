// The coupled groups of a mirror, as far as its links reach.
#pragma once

#include <vector>

#include "objects/object_store.h"

namespace nimbara::gateway {

struct MirroredGroup {
  std::vector<ObjectId> ids;  // Ascending; includes linked objects that the mirror lacks.
  std::vector<ObjectIndex> indexes;
};

class GroupTable {
 public:
  using GroupNumber = std::uint32_t;
  static constexpr GroupNumber no_group = UINT32_MAX;

  // Call it when the object is new, has other links, or is about to be removed. Its group and those
  // of its linked objects are absent until rebuild_groups.
  void invalidate_object(const ObjectStore& store, ObjectIndex index);
  // Returns whether any group has changed since the previous call.
  bool rebuild_groups(const ObjectStore& store);

  [[nodiscard]] GroupNumber find_group_number(ObjectIndex index) const {
    const auto entry = numbers_.find(index);
    return entry == numbers_.end() ? no_group : entry->second;
  }
  [[nodiscard]] const MirroredGroup& get_group(GroupNumber number) const { return groups_[number]; }
  // Exceeds every group number.
  [[nodiscard]] std::size_t get_number_limit() const { return groups_.size(); }

 private:
  void dissolve_group(ObjectIndex member);
  void collect_group(const ObjectStore& store, ObjectIndex member);

  std::vector<MirroredGroup> groups_;
  std::vector<GroupNumber> unused_numbers_;
  HashMap<ObjectIndex, GroupNumber> numbers_;  // Only members, since each version copies it.
  std::vector<ObjectIndex> invalid_indexes_;
};

}  // namespace nimbara::gateway
