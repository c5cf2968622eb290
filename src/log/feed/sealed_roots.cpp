#include "log/feed/sealed_roots.h"

#include <algorithm>

namespace nimbara::shard {

std::vector<SealedRoot> decode_sealed_roots(const proto::SealedGroup& group) {
  std::vector<SealedRoot> roots;
  for (const proto::Object& object : group.objects()) {
    if (object.holder() != 0) continue;
    SealedRoot& root = roots.emplace_back(from_proto(object));
    root.object.epoch = Epoch{object.epoch() - 1};  // The sealed epoch belongs to the destination.
    root.departure.set_object(object.id());
    root.departure.set_epoch(object.epoch());
    root.departure.set_destination_shard(group.destination_shard());
    root.departure.set_sequence(group.sequence());
  }
  return roots;
}

std::vector<const SealedRoot*> SealedRootCache::collect_roots(const Authority& authority,
                                                              const TopicSet& topics) {
  const auto is_included = [&](const Topic& topic) { return topics.contains(topic); };
  std::vector<const SealedRoot*> roots;
  auto previous_groups = std::exchange(groups_, {});
  for (const auto& [key, group] : authority.get_metadata().transfers.sealed_groups) {
    auto node = previous_groups.extract(key);
    const auto entry = node ? groups_.insert(groups_.end(), std::move(node))
                            : groups_.emplace_hint(groups_.end(), key, decode_sealed_roots(*group));
    for (const SealedRoot& root : entry->second) {
      if (std::ranges::none_of(collect_cell_topics(get_placement(root.object)), is_included))
        continue;
      const ObjectLocation location = authority.locate_object(root.object.id);
      if (location.shard == key.destination && location.epoch == Epoch{root.departure.epoch()})
        roots.push_back(&root);
    }
  }
  return roots;
}

}  // namespace nimbara::shard
