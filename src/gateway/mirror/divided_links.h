// Links between copies from different feeds. A group is in one shard, so one copy is outdated.
#pragma once

#include "gateway/mirror/group_table.h"
#include "log_client/origin_table.h"

namespace nimbara::gateway {

struct DividedLink {
  ObjectIndex member = 0;
  ObjectIndex linked_root = 0;
  bool is_former = false;  // As is_former_link.
};

// Returns whether `linked_root` has left the group, and so has every common step. Both may be
// shown.
[[nodiscard]] inline bool is_former_link(const Object& member, const Object& linked_root) {
  return linked_root.data->links().empty() && linked_root.tick >= member.tick;
}

[[nodiscard]] std::vector<DividedLink> collect_divided_links(const ObjectStore& store,
                                                             const OriginTable& origins,
                                                             const GroupTable& groups);

}  // namespace nimbara::gateway
