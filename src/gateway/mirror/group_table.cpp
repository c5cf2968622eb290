#include "gateway/mirror/group_table.h"

namespace nimbara::gateway {

void GroupTable::invalidate_object(const ObjectStore& store, ObjectIndex index) {
  dissolve_group(index);
  const auto& links = store.get_elements()[index].data->links();
  if (!links.empty()) invalid_indexes_.push_back(index);
  for (const std::uint64_t link : links) {
    if (const Object* object = store.find(ObjectId{link})) {
      dissolve_group(store.get_index(*object));
    }
  }
}

bool GroupTable::rebuild_groups(const ObjectStore& store) {
  if (invalid_indexes_.empty()) return false;
  for (const ObjectIndex index : invalid_indexes_) {
    const Object& object = store.get_elements()[index];
    if (!numbers_.contains(index) && object.id != ObjectId{} && !object.data->links().empty()) {
      collect_group(store, index);
    }
  }
  invalid_indexes_.clear();
  return true;
}

void GroupTable::dissolve_group(ObjectIndex member) {
  const GroupNumber number = find_group_number(member);
  if (number == no_group) return;
  for (const ObjectIndex index : std::exchange(groups_[number], {}).indexes) {
    numbers_.erase(index);
    invalid_indexes_.push_back(index);
  }
  unused_numbers_.push_back(number);
}

void GroupTable::collect_group(const ObjectStore& store, ObjectIndex member) {
  if (unused_numbers_.empty()) {
    unused_numbers_.push_back(static_cast<GroupNumber>(groups_.size()));
    groups_.emplace_back();
  }
  const GroupNumber number = unused_numbers_.back();
  unused_numbers_.pop_back();
  MirroredGroup& group = groups_[number];
  group.ids.push_back(store.get_elements()[member].id);
  HashSet<ObjectId> visited_ids{group.ids.front()};
  for (std::size_t next = 0; next < group.ids.size(); ++next) {
    const Object* object = store.find(group.ids[next]);
    // A linked object has another group only if the feed sent a link in one direction.
    if (object == nullptr || numbers_.contains(store.get_index(*object))) continue;
    numbers_[group.indexes.emplace_back(store.get_index(*object))] = number;
    for (const std::uint64_t link : object->data->links()) {
      if (visited_ids.insert(ObjectId{link}).second) group.ids.push_back(ObjectId{link});
    }
  }
  std::ranges::sort(group.ids);
}

}  // namespace nimbara::gateway
