// Compares an authority's index of live objects with a scan of its store.
#pragma once

#include <gtest/gtest.h>

#include "authority/apply/authority.h"

namespace nimbara {

inline void expect_exact_live_objects(const Authority& authority) {
  // Larger worlds would make their tests quadratic.
  constexpr std::size_t max_object_count = 200;
  if (authority.get_store().get_object_count() + authority.get_store().get_messages().size() >
      max_object_count)
    return;
  // A scan of the original would write back its motion blocks, and hide a missing write-back.
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization)
  const ObjectStore store = authority.get_store();
  const LiveObjectIndex& live_objects = authority.get_live_objects();
  std::map<SessionId, LiveObjectIndex::SessionTotals> sessions;
  std::map<PartitionId, LiveObjectIndex::PartitionTotals> partitions;
  for (const auto& partition : authority.get_metadata().map.partitions()) {
    sessions[SessionId{partition.session()}] = {};
    partitions[PartitionId{partition.id()}] = {};
  }
  HashSet<ObjectId> players;
  std::size_t byte_count = 0;
  for (const Object& object : store.get_elements()) {
    if (object.id == ObjectId{}) continue;
    EXPECT_EQ(live_objects.find_owner(object.id), object.session);
    byte_count += estimate_byte_count(*object.data);
    ++sessions[store.get_root(object).session].object_count;
    if (!object.is_root()) continue;
    ++sessions[object.session].root_count;
    ++partitions[object.partition].root_count;
    if (!is_online_player(object)) continue;
    ++partitions[object.partition].player_count;
    players.insert(object.id);
  }
  EXPECT_EQ(live_objects.get_byte_count(), byte_count);
  EXPECT_EQ(live_objects.get_online_players(), players);
  for (const auto& [id, expected] : sessions) {
    EXPECT_EQ(live_objects.get_totals(id).object_count, expected.object_count);
    EXPECT_EQ(live_objects.get_totals(id).root_count, expected.root_count);
  }
  for (const auto& [id, expected] : partitions) {
    EXPECT_EQ(live_objects.get_totals(id).root_count, expected.root_count);
    EXPECT_EQ(live_objects.get_totals(id).player_count, expected.player_count);
  }
}

}  // namespace nimbara
