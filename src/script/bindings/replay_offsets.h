// A rerun sees the poses of an earlier run, so it may place an object beside a former position of
// another one. This records how far that one has moved since, so that `couple` can close the gap.
#pragma once

#include <map>
#include <span>

#include "core/geometry.h"
#include "core/ids.h"

namespace nimbara::script {

class ReplayOffsets {
 public:
  // `offset` is a member's present position, less the one that the script has read.
  void record_read(std::span<const ObjectId> group, Vector3 offset);
  // The handler has created or teleported the roots of `group`.
  void record_placement(std::span<const ObjectId> group);
  // Returns the offset that a member of `other_group` had at the placement of `root`, if any.
  [[nodiscard]] Vector3 find_offset(ObjectId root, std::span<const ObjectId> other_group) const;
  void erase_placement(std::span<const ObjectId> group);

 private:
  using Offsets = std::map<ObjectId, Vector3>;  // None is zero.

  Offsets read_offsets_;
  std::map<ObjectId, Offsets> placements_;  // The read_offsets_ at each root's latest placement.
};

}  // namespace nimbara::script
