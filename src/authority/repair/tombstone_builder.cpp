#include "authority/repair/tombstone_builder.h"

#include "protocol/codec/districts.h"

namespace nimbara {

void rebuild_tombstones(std::vector<proto::ShardState>& states) {
  for (proto::ShardState& state : states) state.clear_tombstones();
  for (std::uint32_t shard = 0; shard < states.size(); ++shard) {
    for (const proto::Object& root : states[shard].objects()) {
      const std::uint32_t home =
          to_number(get_home_shard(states[shard].definition(), ObjectId{root.id()}));
      if (root.holder() != 0 || home == shard) continue;
      proto::Tombstone tombstone;
      tombstone.set_object(root.id());
      tombstone.set_epoch(root.epoch());
      tombstone.set_is_removable(true);
      (*states.at(home).add_tombstones() = tombstone).set_destination_shard(shard);
      (*states[shard].add_tombstones() = tombstone).add_source_shards(home);
    }
  }
}

}  // namespace nimbara
