#include "gateway/mirror/version_pool.h"

#include <gtest/gtest.h>

#include <random>

namespace nimbara::gateway {
namespace {

// Random changes of a store, whose versions are held for random times.
TEST(VersionPoolTest, HeldVersionsKeepTheirStateAndReleasedBuffersAreReused) {
  constexpr std::uint64_t id_count = 40;
  constexpr std::size_t max_held_count = 5;
  std::mt19937_64 random(1);
  ObjectStore store;
  std::vector<RecordPointer> records;
  VersionPool pool;
  const auto data = std::make_shared<proto::ObjectData>();
  const auto read_ticks = [](const auto& objects) {
    std::map<ObjectId, Tick> ticks;
    for (std::uint64_t id = 1; id <= id_count; ++id) {
      if (const Object* object = objects.find(ObjectId{id})) ticks[object->id] = object->tick;
    }
    return ticks;
  };
  std::vector<std::pair<std::shared_ptr<const WorldVersion>, std::map<ObjectId, Tick>>> held;
  for (std::uint64_t round = 1; round <= 2'000; ++round) {
    WorldChanges changes;
    for (int count = 0; count < 6; ++count) {
      const ObjectId id{1 + random() % id_count};
      if (!store.contains(id)) {
        changes.changed_objects.insert_index(
            store.get_index(store.put({.id = id, .tick = Tick{round}, .data = data})));
      } else if (random() % 2 == 0) {
        changes.changed_objects.insert_index(store.find_index(id));
        store.erase(id);
      } else {
        store.get(id).tick = Tick{round};
        changes.moved_objects.insert_index(store.find_index(id));
      }
    }
    records.resize(store.get_element_count());
    changes.changed_objects.visit_indexes([&](ObjectIndex index) {
      records[index] = new ObjectRecord(store.get_element(index), index);
    });
    const std::vector<PartitionId> partitions(records.size());
    held.emplace_back(
        pool.make_version(
            changes,
            [&](const WorldChanges& missing, WorldVersion& version) {
              version.store.copy_changes({records, store.get_elements(), partitions}, missing);
            }),
        read_ticks(store));
    for (const auto& [version, ticks] : held) ASSERT_EQ(read_ticks(version->store), ticks) << round;
    while (held.size() > random() % (max_held_count + 1))
      held.erase(held.begin() + static_cast<std::ptrdiff_t>(random() % held.size()));
    ASSERT_LE(pool.get_buffer_count(), max_held_count + 1);
  }
}

}  // namespace
}  // namespace nimbara::gateway
