// Prefetching of Object::data, which is a separate allocation.
#pragma once

#include "core/prefetch.h"
#include "objects/object_store.h"

namespace nimbara {

// Starts loading the reference count that a copy of `object` increments. std::make_shared puts it
// directly before the data.
[[gnu::always_inline]] inline void prefetch_data_copy(const Object& object) {
  if (object.data) __builtin_prefetch(reinterpret_cast<const char*>(object.data.get()) - 8, 1);
}

// Starts loading the fields of the data, but not the contents of its strings.
[[gnu::always_inline]] inline void prefetch_data(const Object& object) {
  if (object.data) prefetch_range(std::span(object.data.get(), 1));
}

// Starts loading the objects, their data and the headers of their state sections.
inline void prefetch_with_data(const ObjectStore& store, std::span<const ObjectId> ids) {
  std::vector<ObjectIndex> indexes = store.prefetch_objects(ids);
  std::erase(indexes, absent_object_index);
  for (const ObjectIndex index : indexes) prefetch_data(store.get_stale_element(index));
  for (const ObjectIndex index : indexes) {
    const proto::ObjectData& data = *store.get_stale_element(index).data;
    __builtin_prefetch(&data.public_state());
    __builtin_prefetch(&data.server_state());
  }
}

enum class PrefetchDepth : std::uint8_t { object, data };

// Calls `visit` with each of `ids`, whose cache misses overlap. It may change the store.
template <typename Visitor>
void visit_prefetched(const ObjectStore& store, std::span<const ObjectId> ids, PrefetchDepth depth,
                      Visitor visit) {
  constexpr std::size_t max_part_id_count = 256;
  while (!ids.empty()) {
    const std::span part = ids.first(std::min(ids.size(), max_part_id_count));
    ids = ids.subspan(part.size());
    if (depth == PrefetchDepth::data) {
      prefetch_with_data(store, part);
    } else {
      store.prefetch_objects(part);
    }
    for (const ObjectId id : part) visit(id);
  }
}

}  // namespace nimbara
