// Chooses the borders of districts from the positions of a city's objects.
#pragma once

#include <vector>

#include "objects/object_store.h"

namespace nimbara {

// Returns `district_count` areas that tile the whole coordinate range. They have similar loads,
// unless that needs a border through a crowd.
[[nodiscard]] std::vector<Rectangle> plan_districts(const ObjectStore& store,
                                                    const Rectangle& bounds,
                                                    std::size_t district_count);

}  // namespace nimbara
