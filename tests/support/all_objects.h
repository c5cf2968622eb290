// The objects of a store, including the packed dormant ones that get_elements omits.
#pragma once

#include "objects/dormant_group.h"
#include "objects/object_store.h"

namespace nimbara {

// Like get_elements, the result has an object with id 0 for each unused element.
[[nodiscard]] inline std::vector<Object> collect_all_objects(const ObjectStore& store) {
  std::vector<Object> objects(store.get_elements().begin(), store.get_elements().end());
  for (const auto group : store.get_dormant_table().get_packed_groups().collect_groups()) {
    std::ranges::move(unpack_group(group), std::back_inserter(objects));
  }
  store.get_dormant_table().get_records().visit_records(ObjectId{}, [&](Object record) {
    objects.push_back(std::move(record));
    return true;
  });
  return objects;
}

}  // namespace nimbara
