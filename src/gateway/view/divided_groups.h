// Coupled groups whose members have copies from different feeds. A group is in one shard, so one of
// those copies is outdated, and no frame may show them together.
#pragma once

#include <functional>
#include <vector>

#include "gateway/proxy/world_proxy.h"

namespace nimbara::gateway {

enum class MemberWait : std::uint8_t {
  none,
  holder_topic,  // A running shard is about to bring the member.
  transit,  // Neither of the conflicting copies has a source, so an import may have to come first.
};

// Returns what the group of `character` waits for, if a member is missing or has a copy from
// another feed. Each member must have a holder topic.
[[nodiscard]] MemberWait find_member_wait(const WorldProxy& world, const LinkProxy& links,
                                          const Object& character);

// The objects of which a frame must show no state. They get no row and no record, and tile updates
// leave them without a base, so that no viewpoint can make one enter. Both lists are ascending.
struct WithheldObjects {
  [[nodiscard]] bool is_empty() const { return frozen_ids.empty() && removed_ids.empty(); }
  [[nodiscard]] bool is_frozen(ObjectId id) const {
    return std::ranges::binary_search(frozen_ids, id);
  }
  [[nodiscard]] bool contains(ObjectId id) const {
    return is_frozen(id) || std::ranges::binary_search(removed_ids, id);
  }
  void freeze_object(ObjectId id) {
    if (!contains(id)) frozen_ids.insert(std::ranges::lower_bound(frozen_ids, id), id);
  }

  std::vector<ObjectId> frozen_ids;   // They keep the state that the client has, if it has any.
  std::vector<ObjectId> removed_ids;  // They leave the view.
};

// A part of a group is frozen while it has a divided link to a root that `may_show_root` accepts.
// The part of `viewer` gets a frame in that state only if its shard can't report the other root,
// which is then removed. So is a member of the viewer's group whose copy is in another instance.
[[nodiscard]] WithheldObjects select_withheld_objects(
    const WorldProxy& world, std::span<const DividedLink> links, ObjectIndex viewer,
    const std::function<bool(ObjectIndex)>& may_show_root);

}  // namespace nimbara::gateway
