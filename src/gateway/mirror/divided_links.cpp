#include "gateway/mirror/divided_links.h"

namespace nimbara::gateway {
namespace {

// Reads no object.
bool may_be_divided(const MirroredGroup& group, const OriginTable& origins) {
  return group.ids.size() != group.indexes.size() ||
         std::ranges::any_of(group.indexes, [&](ObjectIndex index) {
           return origins.get_origin_key(index) != origins.get_origin_key(group.indexes.front());
         });
}

}  // namespace

std::vector<DividedLink> collect_divided_links(const ObjectStore& store, const OriginTable& origins,
                                               const GroupTable& groups) {
  std::vector<DividedLink> links;
  if (!origins.may_have_several_origins()) return links;
  for (GroupTable::GroupNumber number = 0; number < groups.get_number_limit(); ++number) {
    if (!may_be_divided(groups.get_group(number), origins)) continue;
    for (const ObjectIndex index : groups.get_group(number).indexes) {
      const Object& member = store.get_element(index);
      for (const std::uint64_t link : member.data->links()) {
        const Object* other = store.find(ObjectId{link});
        if (other == nullptr) continue;
        const ObjectIndex other_index = store.get_index(*other);
        if (origins.get_origin_key(other_index) != origins.get_origin_key(index))
          links.push_back({index, other_index, is_former_link(member, *other)});
      }
    }
  }
  return links;
}

}  // namespace nimbara::gateway
