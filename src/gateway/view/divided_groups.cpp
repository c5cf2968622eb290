#include "gateway/view/divided_groups.h"

#include <set>

namespace nimbara::gateway {
namespace {

bool is_link_divided(const WorldProxy& world, const Object& member, const Object& linked_root) {
  return world.get_origins().get_origin_key(world.get_store().get_index(linked_root)) !=
             world.get_origins().get_origin_key(world.get_store().get_index(member)) &&
         !is_former_link(member, linked_root);
}

}  // namespace

MemberWait find_member_wait(const WorldProxy& world, const LinkProxy& links,
                            const Object& character) {
  const OriginTable& merged = world.get_origins();
  const ObjectTable& store = world.get_store();
  const GroupTable::GroupNumber number =
      world.get_groups().find_group_number(store.get_index(character));
  if (number == GroupTable::no_group ||
      links.get_feed(world.get_topics().get_holder_shard(character.id)).is_stalled) {
    return MemberWait::none;
  }
  MemberWait wait = MemberWait::none;
  for (const ObjectIndex index : world.get_groups().get_group(number).indexes) {
    if (merged.may_have_several_origins() &&
        merged.get_origin_key(index) != merged.get_origin_key(store.get_index(character)))
      continue;
    const Object& member = store.get_element(index);
    for (const std::uint64_t link : member.data->links()) {
      const Object* other = store.find(ObjectId{link});
      if (other == nullptr && !world.get_topics().is_topic_ready({.holder = ObjectId{link}}) &&
          merged.get_source(index))
        return MemberWait::holder_topic;
      if (other == nullptr || !merged.may_have_several_origins() ||
          !is_link_divided(world, member, *other))
        continue;
      if (merged.get_source(index) || merged.get_source(store.get_index(*other)))
        return MemberWait::holder_topic;
      wait = MemberWait::transit;
    }
  }
  return wait;
}

WithheldObjects select_withheld_objects(const WorldProxy& world, std::span<const DividedLink> links,
                                        ObjectIndex viewer,
                                        const std::function<bool(ObjectIndex)>& may_show_root) {
  const OriginTable& merged = world.get_origins();
  const ObjectTable& store = world.get_store();
  const GroupTable& groups = world.get_groups();
  std::set<ObjectId> frozen_ids;
  std::set<ObjectId> removed_ids;
  for (const auto [member, linked_root, is_former] : links) {
    if (is_former) continue;
    const GroupTable::GroupNumber number = groups.find_group_number(member);
    const bool is_own_group = number == groups.find_group_number(viewer);
    if (!is_own_group && !may_show_root(linked_root)) continue;
    const std::uint64_t origin = merged.get_origin_key(member);
    if (is_own_group && origin == merged.get_origin_key(viewer) &&
        !store.get_element(viewer).data->links().empty()) {
      removed_ids.insert(store.get_element(linked_root).id);
      continue;
    }
    // A root without links doesn't wait with its origin: a part that is sent may still link to it.
    for (const ObjectIndex index : groups.get_group(number).indexes) {
      const Object& object = store.get_element(index);
      if (index != viewer && !object.data->links().empty() &&
          merged.get_origin_key(index) == origin) {
        frozen_ids.insert(object.id);
      }
    }
  }
  // Until a late feed reports the end of a link, the viewer's group has the former members too.
  if (const auto number = groups.find_group_number(viewer); number != GroupTable::no_group) {
    for (const ObjectIndex index : groups.get_group(number).indexes) {
      const Object& member = store.get_element(index);
      if (member.pose.instance != store.get_element(viewer).pose.instance)
        removed_ids.insert(member.id);
    }
  }
  for (const ObjectId id : removed_ids) frozen_ids.erase(id);
  return {{frozen_ids.begin(), frozen_ids.end()}, {removed_ids.begin(), removed_ids.end()}};
}

}  // namespace nimbara::gateway
