// Prefetching of Object::data, which is a separate allocation.
#pragma once

#include "core/prefetch.h"
#include "objects/object.h"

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

}  // namespace nimbara
