// The tables that describe the city and its objects.
#include <cmath>

#include "core/limits.h"
#include "game/transaction/constants.h"
#include "tools/scenario/object_counts.h"
#include "tools/scenario/sections.h"
#include "tools/scenario/zones.h"

namespace nimbara::bench {
namespace {

constexpr Bounds object_count_bounds{0, 10'000'000};
constexpr Bounds length_bounds{0.01, 500'000};

void read_city(const TableReader& root, City& city) {
  const TableReader table = root.get_table(
      "city", {"width_m", "height_m", "tick_hz", "interaction_radius_m", "level_triangle_count"});
  table.require_keys({"width_m", "height_m"});
  table.read("width_m", city.width_m, {10, length_bounds.max});
  table.read("height_m", city.height_m, {10, length_bounds.max});
  table.read("tick_hz", city.tick_hz, {1, 240});
  table.read("interaction_radius_m", city.interaction_radius_m, length_bounds);
  table.read("level_triangle_count", city.level_triangle_count, {0, 1'000'000});
}

void read_districts(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.get_tables("districts", {"min_m", "max_m"})) {
    table.require_keys({"min_m", "max_m"});
    DistrictArea& area = scenario.districts.emplace_back();
    table.read("min_m", area.min_m);
    table.read("max_m", area.max_m);
  }
}

void read_view(const TableReader& root, ViewSettings& view) {
  const TableReader table =
      root.get_table("view", {"near_radius_m", "near_object_count", "mid_radius_m",
                              "mid_interval_ticks", "far_radius_m", "far_interval_ticks"});
  table.read("near_radius_m", view.near_radius_m, length_bounds);
  table.read("near_object_count", view.near_object_count);
  table.read("mid_radius_m", view.mid_radius_m, length_bounds);
  table.read("mid_interval_ticks", view.mid_interval_ticks, {1, 1'000});
  table.read("far_radius_m", view.far_radius_m, length_bounds);
  table.read("far_interval_ticks", view.far_interval_ticks, {1, 1'000});
  if (view.near_radius_m > view.mid_radius_m || view.mid_radius_m > view.far_radius_m) {
    root.fail("view", "expected near_radius_m <= mid_radius_m <= far_radius_m");
  }
}

void read_objects(const TableReader& root, Scenario& scenario) {
  const TableReader table =
      root.get_table("objects", {"player_character", "npc_pedestrian", "npc_vehicle",
                                 "player_vehicle", "door", "shop", "container", "item"});
  for (int number = proto::KIND_PLAYER_CHARACTER; number <= proto::KIND_ITEM; ++number) {
    const auto kind = static_cast<proto::Kind>(number);
    table.read(get_name(kind), scenario.objects[kind], object_count_bounds);
  }
}

void read_offline_characters(const TableReader& root, OfflineCharacters& offline) {
  constexpr double max_object_count = 20'000'000;
  const TableReader table =
      root.get_table("offline", {"character_count", "items_per_character", "record_count"});
  table.read("record_count", offline.record_count, {0, max_object_count});
  table.read("character_count", offline.character_count, {0, 1'000'000});
  table.read("items_per_character", offline.items_per_character, {0, max_held_object_count});
  if (offline.character_count * (offline.items_per_character + 1.0) > max_object_count) {
    root.fail("offline",
              fmt::format("the characters and items exceed {} objects", max_object_count));
  }
}

// Divides the items evenly among the holder kinds that exist.
void set_default_fractions(Scenario& scenario) {
  const auto get_weight = [&](proto::Kind kind) {
    return get_object_count(scenario, kind) > 0 ? 1.0 : 0.0;
  };
  const double total =
      std::max(1.0, get_weight(proto::KIND_SHOP) + get_weight(proto::KIND_PLAYER_CHARACTER) +
                        get_weight(proto::KIND_CONTAINER));
  scenario.inventory.shop_fraction = get_weight(proto::KIND_SHOP) / total;
  scenario.inventory.player_fraction = get_weight(proto::KIND_PLAYER_CHARACTER) / total;
  scenario.inventory.container_fraction = get_weight(proto::KIND_CONTAINER) / total;
}

void read_inventory(const TableReader& root, Scenario& scenario) {
  const TableReader table = root.get_table(
      "inventory", {"shop_fraction", "player_fraction", "container_fraction",
                    "holder_zipf_exponent", "initial_cash", "price_range", "attack_interval_ms"});
  Inventory& inventory = scenario.inventory;
  constexpr Bounds cash_bounds{0, game::max_cash_amount};
  table.read("holder_zipf_exponent", inventory.holder_zipf_exponent, exponent_bounds);
  table.read("initial_cash", inventory.initial_cash, cash_bounds);
  table.read("price_range", inventory.price_range, cash_bounds);
  table.read("attack_interval_ms", inventory.attack_interval_ms, {1, 60'000});
  if (!table.has_key("shop_fraction") && !table.has_key("player_fraction") &&
      !table.has_key("container_fraction")) {
    set_default_fractions(scenario);
    return;
  }
  table.read("shop_fraction", inventory.shop_fraction, fraction_bounds);
  table.read("player_fraction", inventory.player_fraction, fraction_bounds);
  table.read("container_fraction", inventory.container_fraction, fraction_bounds);
  const double total =
      inventory.shop_fraction + inventory.player_fraction + inventory.container_fraction;
  if (std::abs(total - 1) > 0.011) {
    root.fail("inventory", fmt::format("the three fractions add up to {:.3f}, not 1", total));
  }
}

// Checks that each holder kind can hold its share of the items that placements don't draw.
void check_item_holders(const TableReader& root, const Scenario& scenario) {
  const std::int64_t item_count = get_object_count(scenario, proto::KIND_ITEM) -
                                  count_reserved_objects(scenario, proto::KIND_ITEM);
  for (const auto& [kind, share_count] : divide_items(scenario)) {
    const std::int64_t holder_count = count_stocked_holders(scenario, kind);
    if (share_count > holder_count * static_cast<std::int64_t>(max_held_object_count)) {
      root.fail(root.has_key("inventory") ? "inventory" : "objects",
                fmt::format("{} of {} items go to kind {}, which has {} objects without an "
                            "item_count that hold at most {} each",
                            share_count, item_count, get_name(kind), holder_count,
                            max_held_object_count));
    }
  }
}

void check_inside_city(const TableReader& table, std::string_view key, Point point,
                       const City& city) {
  if (point.x > city.width_m || point.y > city.height_m) {
    table.fail(key, fmt::format("[{}, {}] is outside the city of {} by {} m", point.x, point.y,
                                city.width_m, city.height_m));
  }
}

void read_zones(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.get_tables(
           "zones", {"name", "center_m", "radius_m", "excludes_players", "generated_count",
                     "radius_range_m", "zipf_exponent", "rerank_at_s"})) {
    Zone zone{.name = read_unique_name(table, scenario.zones)};
    if (zone.name == city_zone_name) table.fail("name", "\"city\" is the implicit zone");
    if (table.has_key("generated_count")) {
      table.require_keys({"radius_range_m"});
      if (table.has_key("center_m")) table.fail("center_m", "conflicts with generated_count");
    } else {
      table.require_keys({"center_m", "radius_m"});
    }
    table.read("center_m", zone.center_m);
    check_inside_city(table, "center_m", zone.center_m, scenario.city);
    table.read("radius_m", zone.radius_m, length_bounds);
    table.read("excludes_players", zone.excludes_players);
    table.read("generated_count", zone.generated_count, {1, 10'000});
    table.read("radius_range_m", zone.radius_range_m, length_bounds);
    table.read("zipf_exponent", zone.zipf_exponent, exponent_bounds);
    table.read("rerank_at_s", zone.rerank_at_s);
    if (std::ssize(make_circles(zone, scenario)) < zone.generated_count) {
      table.fail("generated_count",
                 fmt::format("{} disjoint circles do not fit into the city", zone.generated_count));
    }
    scenario.zones.push_back(zone);
  }
}

void read_paths(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.get_tables("paths", {"name", "points_m", "loop"})) {
    Path path{.name = read_unique_name(table, scenario.paths)};
    table.read("points_m", path.points_m);
    if (path.points_m.size() < 2) table.fail("points_m", "expected at least 2 points");
    for (const Point point : path.points_m) {
      check_inside_city(table, "points_m", point, scenario.city);
    }
    table.read("loop", path.loop);
    scenario.paths.push_back(path);
  }
}

void read_placements(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.get_tables(
           "placements", {"kind", "zone", "count", "name", "item_count", "seat_count"})) {
    table.require_keys({"kind", "zone", "count"});
    Placement placement;
    if (table.has_key("name")) placement.name = read_unique_name(table, scenario.placements);
    table.read("kind", placement.kind);
    if (placement.kind == proto::KIND_ITEM) {
      table.fail("kind", "an item has no position; use item_count on its holder");
    }
    read_zone_reference(table, "zone", placement.zone, scenario);
    table.read("count", placement.count, {1, object_count_bounds.max});
    table.read("item_count", placement.item_count, {0, max_held_object_count});
    table.read("seat_count", placement.seat_count, {1, game::max_seat_count});
    if (placement.seat_count && placement.kind != proto::KIND_PLAYER_VEHICLE) {
      table.fail("seat_count", "requires kind = \"player_vehicle\"");
    }
    scenario.placements.push_back(placement);
    check_object_counts(table, "count", scenario);
  }
}

}  // namespace

void read_world_sections(const TableReader& root, Scenario& scenario) {
  read_city(root, scenario.city);
  read_districts(root, scenario);
  read_view(root, scenario.view);
  read_objects(root, scenario);
  read_inventory(root, scenario);
  read_offline_characters(root, scenario.offline);
  if (scenario.offline.record_count > 0 && scenario.deployment.shard_count > 1)
    root.fail("offline", "record_count needs a deployment of one shard");
  read_zones(root, scenario);
  read_paths(root, scenario);
  read_placements(root, scenario);
  check_item_holders(root, scenario);
}

}  // namespace nimbara::bench
