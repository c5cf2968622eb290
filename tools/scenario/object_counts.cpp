#include "tools/scenario/object_counts.h"

#include <cmath>

namespace nimbara::bench {

int get_object_count(const Scenario& scenario, proto::Kind kind) {
  const auto entry = scenario.objects.find(kind);
  return entry == scenario.objects.end() ? 0 : entry->second;
}

std::int64_t count_reserved_objects(const Scenario& scenario, proto::Kind kind) {
  std::int64_t count = 0;
  for (const Placement& placement : scenario.placements) {
    if (placement.kind == kind) count += placement.count;
    if (kind == proto::KIND_ITEM) {
      count += std::int64_t{placement.count} * placement.item_count.value_or(0);
    }
  }
  for (const Cohort& cohort : scenario.cohorts) {
    if (kind == proto::KIND_PLAYER_CHARACTER) count += cohort.player_count;
  }
  for (const CoupledGroups& groups : scenario.coupled_groups) {
    if (kind == proto::KIND_PLAYER_VEHICLE) {
      count += std::int64_t{groups.group_count} * groups.vehicle_count;
    }
    if (kind == proto::KIND_CONTAINER && groups.pattern == GroupPattern::vehicle_with_container) {
      count += groups.group_count;
    }
  }
  return count;
}

std::map<proto::Kind, std::int64_t> divide_items(const Scenario& scenario) {
  const Inventory& inventory = scenario.inventory;
  const std::int64_t item_count = get_object_count(scenario, proto::KIND_ITEM) -
                                  count_reserved_objects(scenario, proto::KIND_ITEM);
  const double total =
      inventory.shop_fraction + inventory.container_fraction + inventory.player_fraction;
  const auto get_share = [&](double fraction) {
    return total > 0 ? std::llround(static_cast<double>(item_count) * fraction / total) : 0;
  };
  const std::int64_t shop_count = get_share(inventory.shop_fraction);
  const std::int64_t stored_count =
      get_share(inventory.shop_fraction + inventory.container_fraction);
  return {{proto::KIND_SHOP, shop_count},
          {proto::KIND_CONTAINER, stored_count - shop_count},
          {proto::KIND_PLAYER_CHARACTER, item_count - stored_count}};
}

std::int64_t count_stocked_holders(const Scenario& scenario, proto::Kind kind) {
  std::int64_t count = get_object_count(scenario, kind);
  for (const Placement& placement : scenario.placements) {
    if (placement.kind == kind && placement.item_count) count -= placement.count;
  }
  return count;
}

std::int64_t count_riders(const Scenario& scenario, const std::string& cohort) {
  std::int64_t count = 0;
  for (const CoupledGroups& groups : scenario.coupled_groups) {
    if (groups.cohort != cohort) continue;
    count += std::int64_t{groups.group_count} * groups.vehicle_count * groups.riders_per_vehicle;
  }
  return count;
}

bool is_directed_placement(const Scenario& scenario, const std::string& name) {
  const Placement* placement = find_by_name(scenario.placements, name);
  return placement != nullptr &&
         (placement->kind == proto::KIND_NPC_PEDESTRIAN ||
          placement->kind == proto::KIND_NPC_VEHICLE) &&
         std::ranges::any_of(scenario.movement_phases, [&](const MovementPhase& phase) {
           return has_name(phase.cohorts, name);
         });
}

}  // namespace nimbara::bench
