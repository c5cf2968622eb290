// How a scenario divides its objects among placements, cohorts and coupled groups.
#pragma once

#include <cstdint>

#include "tools/scenario/scenario.h"

namespace nimbara::bench {

[[nodiscard]] int get_object_count(const Scenario& scenario, proto::Kind kind);

// Returns the objects of `kind` that placements, their item_count, cohorts and groups draw.
[[nodiscard]] std::int64_t count_reserved_objects(const Scenario& scenario, proto::Kind kind);

// Returns how many of the items that no item_count draws go to each holder kind.
[[nodiscard]] std::map<proto::Kind, std::int64_t> divide_items(const Scenario& scenario);

// Returns the objects of `kind` that share those items: all that have no item_count.
[[nodiscard]] std::int64_t count_stocked_holders(const Scenario& scenario, proto::Kind kind);

// Returns the players of `cohort` that coupled groups draw.
[[nodiscard]] std::int64_t count_riders(const Scenario& scenario, const std::string& cohort);

// Returns whether `name` is a placement of NPCs that a movement phase lists as a cohort.
[[nodiscard]] bool is_directed_placement(const Scenario& scenario, const std::string& name);

}  // namespace nimbara::bench
