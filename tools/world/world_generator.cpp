#include "tools/world/world_generator.h"

#include <fmt/format.h>

#include <numbers>

#include "core/limits.h"
#include "game/transaction/objects.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/conversions.h"
#include "tools/scenario/object_counts.h"
#include "tools/world/door_map.h"
#include "tools/world/generated_level.h"
#include "tools/world/npc_routes.h"
#include "tools/world/offline_characters.h"
#include "world/world.h"

namespace nimbara::bench {
namespace {

constexpr int spawn_point_count = 16;
constexpr int max_spawn_draw_count = 20;
constexpr double default_vehicle_spacing_m = 4;
// One character's actions run in sequence, so the work of operators is spread over several.
constexpr double npcs_per_operator = 50;
constexpr double churn_rate_per_operator_hz = 8;
constexpr double max_operator_count = 512;

int count_operators(const Scenario& scenario) {
  double npc_count = 0;
  for (const Placement& placement : scenario.placements) {
    if (is_directed_placement(scenario, placement.name)) npc_count += placement.count;
  }
  double churn_rate_hz = 0;
  for (const ObjectChurn& churn : scenario.object_churn) {
    churn_rate_hz += churn.create_rate_hz + churn.delete_rate_hz;
  }
  const double count = npc_count / npcs_per_operator + churn_rate_hz / churn_rate_per_operator_hz;
  return static_cast<int>(std::min(std::ceil(count), max_operator_count));
}

// Makes every item a weapon that deals 1. No run incapacitates a character, whose bot would stop.
void add_weapons(int attack_interval_ms, proto::CreateWorld& world) {
  proto::Content content;
  content.ParseFromString(world.definition().content());
  proto::TypeDefinition& type = *content.add_types();
  type.set_name("bot_weapon");
  type.set_kind(proto::KIND_ITEM);
  type.mutable_public_state()->set_weapon_damage(1);
  type.mutable_public_state()->set_attack_interval_ms(attack_interval_ms);
  world.mutable_definition()->set_content(content.SerializeAsString());
  for (proto::Object& object : *world.mutable_objects()) {
    proto::PublicState state = game::get_public_state(object.data());
    if (object.data().kind() == proto::KIND_ITEM) state.MergeFrom(type.public_state());
    if (object.data().kind() == proto::KIND_PLAYER_CHARACTER) state.set_max_health(1'000'000);
    object.mutable_data()->set_public_state(state.SerializeAsString());
  }
}

// The multiples of the golden ratio divide any run of consecutive players in proportion.
std::string choose_network_profile(const Scenario& scenario, const Cohort& cohort, int index) {
  if (!cohort.network_profile.empty() || cohort.name.empty()) return cohort.network_profile;
  double percent = 100 * std::fmod(index * std::numbers::phi, 1.0);
  for (const NetworkProfile& profile : scenario.network_profiles) {
    if (percent < profile.player_percent) return profile.name;
    percent -= profile.player_percent;
  }
  return {};
}

void define_interiors(const Scenario& scenario, proto::Content& content) {
  int interior_count = 0;
  for (const Cohort& cohort : scenario.cohorts) {
    interior_count = std::max(interior_count, cohort.interior_count);
  }
  if (interior_count > 0) content.clear_instances();
  for (int id = 1; id <= interior_count; ++id) {
    proto::Content::Instance& instance = *content.add_instances();
    instance.set_id(id);
    instance.set_name(fmt::format("interior{}", id));
  }
}

class WorldGenerator {
 public:
  explicit WorldGenerator(const Scenario& scenario)
      : scenario_(scenario),
        zones_(scenario),
        random_(scenario.world_seed.value_or(scenario.seed), "world") {}

  GeneratedWorld generate() && {
    for (const Placement& placement : scenario_.placements) add_placement(placement);
    for (int number = proto::KIND_PLAYER_CHARACTER; number < proto::KIND_ITEM; ++number) {
      const auto kind = static_cast<proto::Kind>(number);
      const auto count =
          get_object_count(scenario_, kind) - count_reserved_objects(scenario_, kind);
      add_placement({.kind = kind, .zone = city_zone_name, .count = static_cast<int>(count)});
    }
    for (const Cohort& cohort : scenario_.cohorts) add_cohort(cohort);
    for (const auto& [kind, item_count] : divide_items(scenario_)) stock_holders(kind, item_count);
    for (int index = count_operators(scenario_); index > 0; --index) {
      add_player({}, index - 1, zones_.draw_point(std::nullopt, random_));
    }
    define_world(*result_.world.mutable_definition());
    if (std::ranges::any_of(scenario_.actions, [](const ActionPhase& phase) {
          return phase.mix.contains(ActionKind::attack);
        }))
      add_weapons(scenario_.inventory.attack_interval_ms, result_.world);
    if (const int count = scenario_.city.level_triangle_count; count > 0)
      add_generated_level(count, result_.world);
    divide_city();
    add_offline_characters(scenario_, result_.world);
    return std::move(result_);
  }

 private:
  [[nodiscard]] ObjectId get_next_id() const {
    return make_object_id(ShardId{}, SessionId{}, result_.world.objects_size() + 1);
  }

  ObjectId add_object(proto::Object object) {
    const ObjectId id{object.id()};
    *result_.world.add_objects() = std::move(object);
    return id;
  }

  void add_item(ObjectId holder) {
    const Range prices = scenario_.inventory.price_range;
    const double price = std::floor(random_.draw_uniform({prices.min, prices.max + 1}));
    add_object(game::make_item(get_next_id(), holder, std::llround(price)));
  }

  proto::Object make_placed_object(const Placement& placement) {
    const ObjectId id = get_next_id();
    const bool is_npc =
        placement.kind == proto::KIND_NPC_PEDESTRIAN || placement.kind == proto::KIND_NPC_VEHICLE;
    // The run that derives reference counts omits the NPCs, and needs all else in the same place.
    RandomStream& random = is_npc && scenario_.world_seed ? npc_random_ : random_;
    const Area area = zones_.draw_area(placement.zone, 0, random);
    const Pose pose{.position = to_position(zones_.draw_point(area, random))};
    switch (placement.kind) {
      case proto::KIND_NPC_PEDESTRIAN:
      case proto::KIND_NPC_VEHICLE: {
        proto::Route route =
            make_wandering_route(area, get_default_speed_mps(placement.kind), random);
        route.set_weave_degrees(scenario_.weave_degrees);
        return game::make_npc(placement.kind, id, pose, route);
      }
      case proto::KIND_PLAYER_VEHICLE:
        return game::make_player_vehicle(id, pose,
                                         placement.seat_count.value_or(game::default_seat_count));
      case proto::KIND_PLAYER_CHARACTER:
        return game::make_character(id, pose, scenario_.inventory.initial_cash);
      case proto::KIND_SHOP:
        return game::make_shop(id, pose, scenario_.inventory.initial_cash);
      case proto::KIND_DOOR:
        doors_.add_door(to_point(pose.position));
        return game::make_door(id, pose);
      default:
        return game::make_container(id, pose);
    }
  }

  void add_placement(const Placement& placement) {
    for (int index = 0; index < placement.count; ++index) {
      const ObjectId id = add_object(make_placed_object(placement));
      if (!placement.name.empty()) result_.named_placements[placement.name].push_back(id);
      if (!placement.item_count) stocked_holders_[placement.kind].push_back(id);
      for (int count = placement.item_count.value_or(0); count > 0; --count) add_item(id);
    }
  }

  Point draw_spawn_candidate(const Cohort& cohort) {
    if (cohort.spawn_path.empty()) {
      return zones_.draw_player_point(zones_.draw_area(cohort.spawn_zone, 0, random_), std::nullopt,
                                      random_);
    }
    const std::vector<Point>& points = find_by_name(scenario_.paths, cohort.spawn_path)->points_m;
    std::vector<double> lengths;
    for (std::size_t index = 1; index < points.size(); ++index) {
      lengths.push_back(std::max(get_length(points[index] - points[index - 1]), 1e-9));
    }
    const std::size_t index = random_.draw_weighted_index(lengths);
    return zones_.clamp_to_city(points[index] +
                                (points[index + 1] - points[index]) * random_.draw_uniform({0, 1}));
  }

  Point draw_spawn_position(const Cohort& cohort) {
    Point position = draw_spawn_candidate(cohort);
    for (int count = 1; count < max_spawn_draw_count && doors_.is_near_door(position); ++count) {
      position = draw_spawn_candidate(cohort);
    }
    return position;
  }

  void add_player(const Cohort& cohort, int index, Point position) {
    // "COHORT-INDEX" always has a hyphen, so an operator's account differs from all of them.
    const std::string account = cohort.name.empty() ? fmt::format("operator{}", index)
                                                    : fmt::format("{}-{}", cohort.name, index);
    const auto instance =
        static_cast<InstanceId>(cohort.interior_count == 0 ? 0 : 1 + index % cohort.interior_count);
    proto::Object character = game::make_character(
        get_next_id(), {.instance = instance, .position = to_position(position)},
        scenario_.inventory.initial_cash);
    character.mutable_data()->set_unique_key("account:" + account);
    if (cohort.channel_size > 0) {
      proto::ControllerState state = game::get_controller_state(character.data());
      state.add_channels(fmt::format("{}-{}", cohort.name, index / cohort.channel_size));
      character.mutable_data()->set_controller_state(state.SerializeAsString());
    }
    const ObjectId id = add_object(std::move(character));
    stocked_holders_[proto::KIND_PLAYER_CHARACTER].push_back(id);
    result_.players.push_back({account, id, cohort.name, index, position, instance,
                               choose_network_profile(scenario_, cohort, index)});
  }

  // Lays the vehicles out on a line, toward the wider side of the city, with their riders on them.
  void add_group(const CoupledGroups& groups, const Cohort& cohort, int& next_player_index) {
    GeneratedGroup group{.name = groups.name};
    const Point origin = draw_spawn_position(cohort);
    const double spacing_m = groups.extent_m > 0 && groups.vehicle_count > 1
                                 ? groups.extent_m / (groups.vehicle_count - 1)
                                 : default_vehicle_spacing_m;
    const Point step{origin.x < scenario_.city.width_m / 2 ? spacing_m : -spacing_m, 0};
    const auto seat_count =
        std::max<std::uint32_t>(groups.riders_per_vehicle, game::default_seat_count);
    for (int index = 0; index < groups.vehicle_count; ++index) {
      const Point position = zones_.clamp_to_city(origin + step * index);
      GeneratedGroup::Vehicle vehicle{
          .id = add_object(game::make_player_vehicle(
              get_next_id(), {.position = to_position(position)}, seat_count))};
      if (index > 0) {
        const bool is_chain = groups.pattern == GroupPattern::vehicle_chain;
        vehicle.parent = (is_chain ? group.vehicles.back() : group.vehicles.front()).id;
      }
      for (int seat = 0; seat < groups.riders_per_vehicle; ++seat) {
        vehicle.rider_indexes.push_back(result_.players.size());
        add_player(cohort, next_player_index++, position);
      }
      group.vehicles.push_back(vehicle);
    }
    if (groups.pattern == GroupPattern::vehicle_with_container) {
      group.container =
          add_object(game::make_container(get_next_id(), {.position = to_position(origin)}));
      stocked_holders_[proto::KIND_CONTAINER].push_back(group.container);
    }
    result_.groups.push_back(group);
  }

  void add_cohort(const Cohort& cohort) {
    int player_index = 0;
    for (const CoupledGroups& groups : scenario_.coupled_groups) {
      if (groups.cohort != cohort.name) continue;
      for (int count = groups.group_count; count > 0; --count) {
        add_group(groups, cohort, player_index);
      }
    }
    for (; player_index < cohort.player_count; ++player_index) {
      add_player(cohort, player_index, draw_spawn_position(cohort));
    }
  }

  // A full holder passes the item to the next rank.
  void stock_holders(proto::Kind kind, std::int64_t item_count) {
    std::vector<ObjectId>& holders = stocked_holders_[kind];
    random_.shuffle_elements(holders);
    std::vector<std::size_t> held_counts(holders.size());
    for (; item_count > 0; --item_count) {
      std::size_t rank =
          random_.draw_zipf_rank(holders.size(), scenario_.inventory.holder_zipf_exponent);
      while (held_counts[rank] == max_held_object_count) rank = (rank + 1) % holders.size();
      ++held_counts[rank];
      add_item(holders[rank]);
    }
  }

  void define_world(proto::WorldDefinition& definition) {
    const City& city = scenario_.city;
    *definition.mutable_bounds() =
        to_proto(Rectangle{0, 0, to_quanta(city.width_m), to_quanta(city.height_m)});
    proto::Content content;
    if (!scenario_.world_directory.empty()) {
      content = world::load_world(scenario_.world_directory).content;
      content.clear_is_allowlist_required();  // The bots are not on it.
    }
    define_interiors(scenario_, content);
    definition.set_content(content.SerializeAsString());
    definition.set_tick_hz(city.tick_hz);
    definition.set_interaction_radius_m(city.interaction_radius_m);
    proto::ViewContract& view = *definition.mutable_view();
    view.set_near_radius_m(scenario_.view.near_radius_m);
    view.set_near_object_count(scenario_.view.near_object_count);
    view.set_mid_radius_m(scenario_.view.mid_radius_m);
    view.set_mid_interval_ticks(scenario_.view.mid_interval_ticks);
    view.set_far_radius_m(scenario_.view.far_radius_m);
    view.set_far_interval_ticks(scenario_.view.far_interval_ticks);
    *definition.mutable_new_character() =
        game::make_character(ObjectId{}, {}, scenario_.inventory.initial_cash).data();
    const Cohort newcomers = scenario_.cohorts.empty() ? Cohort{.spawn_zone = city_zone_name}
                                                       : scenario_.cohorts.front();
    for (int count = 0; count < spawn_point_count; ++count) {
      *definition.add_spawn_points() =
          to_proto(Pose{.position = to_position(draw_spawn_position(newcomers))});
    }
  }

  // Characters have keys, so they start in shard 0 and keep their ids.
  void divide_city() {
    proto::WorldDefinition& definition = *result_.world.mutable_definition();
    for (const DistrictArea& area : scenario_.districts) {
      const Vector3 min = to_position(area.min_m);
      const Vector3 max = to_position(area.max_m);
      *definition.add_districts()->mutable_area() = to_proto(Rectangle{min.x, min.y, max.x, max.y});
    }
    define_districts(definition, scenario_.deployment.shard_count);
    assign_first_shards(result_.world);
    const auto update_id = [&](ObjectId& id) {
      if (id != ObjectId{}) id = ObjectId{result_.get_object(id).id()};
    };
    for (auto& [name, ids] : result_.named_placements) std::ranges::for_each(ids, update_id);
    for (GeneratedGroup& group : result_.groups) {
      update_id(group.container);
      for (GeneratedGroup::Vehicle& vehicle : group.vehicles) {
        update_id(vehicle.id);
        update_id(vehicle.parent);
      }
    }
  }

  const Scenario& scenario_;
  ZoneMap zones_;
  RandomStream random_;
  RandomStream npc_random_{scenario_.seed, "NPCs"};
  DoorMap doors_;
  std::map<proto::Kind, std::vector<ObjectId>> stocked_holders_;
  GeneratedWorld result_;
};

}  // namespace

GeneratedWorld generate_world(const Scenario& scenario) {
  return WorldGenerator(scenario).generate();
}

}  // namespace nimbara::bench
