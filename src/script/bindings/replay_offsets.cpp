#include "script/bindings/replay_offsets.h"

namespace nimbara::script {

void ReplayOffsets::record_read(std::span<const ObjectId> group, Vector3 offset) {
  for (const ObjectId member : group) {
    if (offset == Vector3{}) {
      read_offsets_.erase(member);
    } else {
      read_offsets_[member] = offset;
    }
  }
}

void ReplayOffsets::record_placement(std::span<const ObjectId> group) {
  erase_placement(group);
  for (const ObjectId member : group) {
    read_offsets_.erase(member);
    for (auto& [root, offsets] : placements_) offsets.erase(member);
  }
  if (read_offsets_.empty()) return;
  for (const ObjectId member : group) placements_[member] = read_offsets_;
}

Vector3 ReplayOffsets::find_offset(ObjectId root, std::span<const ObjectId> other_group) const {
  const auto placement = placements_.find(root);
  if (placement == placements_.end()) return {};
  for (const ObjectId member : other_group) {
    if (const auto offset = placement->second.find(member); offset != placement->second.end())
      return offset->second;
  }
  return {};
}

void ReplayOffsets::erase_placement(std::span<const ObjectId> group) {
  for (const ObjectId member : group) placements_.erase(member);
}

}  // namespace nimbara::script
