#include "log/feed/sealed_roots.h"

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

SealedRootList SealedRootCache::collect_roots(const Authority& authority) {
  SealedRootList roots;
  auto previous_groups = std::exchange(groups_, {});
  for (const auto& [key, group] : authority.get_metadata().transfers.sealed_groups) {
    groups_.insert(groups_.end(), previous_groups.extract(key));
    const auto [entry, is_new] = groups_.try_emplace(key);
    if (is_new) {
      for (SealedRoot& root : decode_sealed_roots(*group)) {
        entry->second.push_back(std::make_shared<const SealedRoot>(std::move(root)));
      }
    }
    for (const auto& root : entry->second) {
      const ObjectLocation location = authority.locate_object(root->object.id);
      if (location.shard == key.destination && location.epoch == Epoch{root->departure.epoch()})
        roots.push_back(root);
    }
  }
  return roots;
}

}  // namespace nimbara::shard
