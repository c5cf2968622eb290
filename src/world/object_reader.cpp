#include "world/object_reader.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/crc.hpp>

#include "core/limits.h"
#include "game/transaction/content.h"
#include "game/transaction/objects.h"
#include "game/transaction/recent_transfers.h"
#include "protocol/codec/conversions.h"
#include "world/appearance_reader.h"
#include "world/index_reader.h"

namespace nimbara::world {
namespace {

constexpr std::int64_t max_stack_size = 1'000'000'000;
constexpr std::int64_t max_health = 1'000'000;
constexpr double max_weapon_range_m = 1'000;
constexpr std::int64_t min_attack_interval_ms = 50;
constexpr std::size_t max_placement_byte_count = 4U << 20U;
constexpr std::string_view record_kind_name = "record";
constexpr int first_placed_kind = proto::KIND_NPC_PEDESTRIAN;

// Returns the names of the kinds from first_placed_kind on: "door" for KIND_DOOR.
std::vector<std::string> list_kind_names() {
  std::vector<std::string> names;
  for (int kind = first_placed_kind; kind <= proto::Kind_MAX; ++kind) {
    names.push_back(boost::to_lower_copy(proto::Kind_Name(kind).substr(std::strlen("KIND_"))));
  }
  names[proto::KIND_PLAYER_VEHICLE - first_placed_kind] = "vehicle";  // As in scripts.
  return names;
}

bool is_any_of(proto::Kind kind, std::initializer_list<proto::Kind> kinds) {
  return std::ranges::find(kinds, kind) != kinds.end();
}

std::uint32_t to_thousandths(double value) { return std::lround(value * 1'000); }

// Comments, white space, former_key and the order of the keys don't affect it.
std::uint32_t compute_digest(const Section& section) {
  toml::table table = section.get_table();
  table.erase("former_key");
  std::ostringstream stream;
  stream << toml::json_formatter(table);
  boost::crc_32_type checksum;
  checksum.process_bytes(stream.view().data(), stream.view().size());
  return checksum.checksum();
}

void read_item_properties(Section& section, proto::PublicState& state) {
  state.set_price(
      section.read_integer("price", {0, game::max_cash_amount}).value_or(state.price()));
  state.set_healing(section.read_integer("healing", {0, max_health}).value_or(state.healing()));
  state.set_weapon_damage(
      section.read_integer("weapon_damage", {0, max_health}).value_or(state.weapon_damage()));
  if (const auto range_m = section.read_number("weapon_range_m", {0, max_weapon_range_m})) {
    state.set_weapon_range_mm(to_thousandths(*range_m));
  }
  state.set_attack_interval_ms(
      section
          .read_integer("attack_interval_ms",
                        {min_attack_interval_ms, game::max_attack_interval / 1ms})
          .value_or(state.attack_interval_ms()));
}

void read_movement_limits(Section& section, proto::TypeDefinition& type) {
  constexpr Range<double> speed_range{0.1, game::max_driving_speed_mm_per_s / 1'000.0};
  type.set_max_speed_mm_per_s(
      to_thousandths(section.read_number("max_speed_mps", speed_range).value_or(0)));
  type.set_can_fly(section.read_boolean("can_fly").value_or(false));
}

}  // namespace

ObjectReader::ObjectReader(const GeometryReader& geometry, ReferenceReader read_reference)
    : geometry_(geometry),
      read_reference_(std::move(read_reference)),
      type_names_(list_kind_names()) {
  for (int kind = first_placed_kind; kind <= proto::Kind_MAX; ++kind) {
    proto::TypeDefinition& type = types_.emplace_back();
    type.set_kind(game::to_kind(kind));
    type.set_version(1);
  }
  // A record is useless without fields, so "record" remains a valid name of a type.
  std::erase(type_names_, record_kind_name);
  std::erase_if(types_, [](const auto& type) { return type.kind() == proto::KIND_RECORD; });
}

proto::TypeDefinition ObjectReader::read_type(TypeSections& sections) {
  Section& section = sections.front();
  const std::vector<std::string> kind_names = list_kind_names();
  proto::TypeDefinition type;
  type.set_name(section.get_name());
  if (std::ranges::count(kind_names, type.name()) != 0 && type.name() != record_kind_name) {
    section.report("", "this is the name of a built-in kind; choose another");
  }
  if (type.name() == game::character_type_name) {
    type.set_kind(proto::KIND_PLAYER_CHARACTER);
  } else if (const auto index = section.read_choice("kind", "kind", kind_names)) {
    type.set_kind(game::to_kind(first_placed_kind + *index));
  } else {
    section.require_key("kind");
    section.accept_unknown_keys();
  }
  type.set_version(section.read_integer("version", {1, UINT32_MAX}).value_or(1));
  if (type.kind() == proto::KIND_ITEM) {
    type.set_max_stack_size(
        section.read_integer("max_stack_size", {1, max_stack_size}).value_or(1));
  } else {
    type.set_recent_transfer_count(
        section.read_integer("recent_transfer_count", {0, game::max_recent_transfer_count})
            .value_or(0));
  }
  if (is_any_of(type.kind(), {proto::KIND_PLAYER_CHARACTER, proto::KIND_PLAYER_VEHICLE}))
    read_movement_limits(section, type);
  read_properties(section, type.kind(), *type.mutable_public_state());
  for (Section& part : sections) read_field_definitions(part, type);
  check_personal_subjects(section, type);
  read_appearance(section, type);
  read_key_subject(section, type);
  for (Section& part : sections) {
    read_index_definitions(part, type);
    part.report_unknown_keys();
  }
  // The definition then does not depend on which file has a field or an index.
  std::ranges::sort(*type.mutable_fields(), {}, &proto::FieldDefinition::name);
  std::ranges::sort(*type.mutable_indexes(), {}, &proto::IndexDefinition::name);
  add_type(type);
  return type;
}

void ObjectReader::add_type(const proto::TypeDefinition& type) {
  type_names_.push_back(type.name());
  types_.push_back(type);
}

Placement ObjectReader::read_placement(Section& section) {
  const proto::TypeDefinition* type = find_type(section);
  if (type == nullptr) return {};
  const proto::Kind kind = type->kind();
  if (is_any_of(kind, {proto::KIND_ITEM, proto::KIND_PLAYER_CHARACTER})) {
    section.report("type",
                   "an item belongs in the `items` of a placement, and a login creates a "
                   "character");
    section.accept_unknown_keys();
    return {};
  }
  Placement placement = read_root(section, *type);
  placement.digest = compute_digest(section);
  return placement;
}

Placement ObjectReader::read_root(Section& section, const proto::TypeDefinition& type) {
  const proto::Kind kind = type.kind();
  const bool is_character = kind == proto::KIND_PLAYER_CHARACTER;
  Placement placement;
  proto::Object& root = placement.objects.emplace_back(game::make_root(kind, ObjectId{1}, {}));
  if (!game::has_position(kind) || (is_character && section.find_node("position_m") == nullptr)) {
    root.clear_pose();
    root.clear_layers();
  } else {
    const bool can_move = is_character || game::is_npc(kind) || kind == proto::KIND_PLAYER_VEHICLE;
    *root.mutable_pose() =
        can_move ? geometry_.read_outdoor_pose(section) : geometry_.read_pose(section);
  }
  read_state(section, type, root);
  read_unique_key(section, *root.mutable_data());
  if (!game::is_npc(kind) && kind != proto::KIND_DOOR) {
    std::size_t byte_count = 0;
    read_items(section, ObjectId{1}, /*depth=*/1, placement, byte_count);
  }
  if (get_byte_count(placement) > max_placement_byte_count) {
    section.report("", fmt::format("the placement exceeds {} bytes", max_placement_byte_count));
  }
  return placement;
}

proto::ObjectData ObjectReader::read_new_character(Section& section) {
  proto::TypeDefinition plain_type;
  plain_type.set_kind(proto::KIND_PLAYER_CHARACTER);
  plain_type.set_version(1);
  const auto type = std::ranges::find(types_, plain_type.kind(), &proto::TypeDefinition::kind);
  proto::Object character = game::make_character(ObjectId{}, {}, /*balance=*/0);
  read_state(section, type != types_.end() ? *type : plain_type, character);
  return character.data();
}

const proto::TypeDefinition* ObjectReader::find_type(Section& section) const {
  section.require_key("type");
  const auto index = section.read_choice("type", "type", type_names_);
  if (index && types_[*index].kind() != proto::KIND_UNKNOWN) return &types_[*index];
  section.accept_unknown_keys();
  return nullptr;
}

void ObjectReader::read_properties(Section& section, proto::Kind kind, proto::PublicState& state) {
  state.set_name(section.read_text("name", game::max_name_byte_count).value_or(state.name()));
  const bool is_portal = is_any_of(kind, {proto::KIND_DOOR, proto::KIND_PROP});
  const bool has_lock =
      is_portal || is_any_of(kind, {proto::KIND_PLAYER_VEHICLE, proto::KIND_CONTAINER});
  if (has_lock || kind == proto::KIND_ITEM) {
    state.set_lock_name(
        section.read_text("lock_name", game::max_name_byte_count).value_or(state.lock_name()));
  }
  if (has_lock) state.set_is_locked(section.read_boolean("is_locked").value_or(state.is_locked()));
  if (is_portal) {
    section.visit_table("destination", [&](Section& destination) {
      *state.mutable_destination() = geometry_.read_outdoor_pose(destination);
    });
  }
  if (kind == proto::KIND_DOOR) {
    state.set_is_open(section.read_boolean("is_open").value_or(state.is_open()));
    if (const auto width_m =
            section.read_number("width_m", {game::door_width_m, game::max_door_width_m}))
      state.set_door_width_mm(to_thousandths(*width_m));
    max_door_width_mm_ = std::max(max_door_width_mm_, state.door_width_mm());
  } else if (kind == proto::KIND_PLAYER_VEHICLE) {
    state.set_seat_count(
        section.read_integer("seat_count", {1, game::max_seat_count})
            .value_or(state.seat_count() != 0 ? state.seat_count() : game::default_seat_count));
  } else if (kind == proto::KIND_PLAYER_CHARACTER || game::is_npc(kind)) {
    state.set_max_health(
        section.read_integer("max_health", {1, max_health}).value_or(state.max_health()));
  } else if (kind == proto::KIND_ITEM) {
    read_item_properties(section, state);
  }
}

void ObjectReader::read_route(Section& section, const proto::Object& npc,
                              proto::Route& route) const {
  const double max_speed_mm_per_s = npc.data().kind() == proto::KIND_NPC_VEHICLE
                                        ? game::max_driving_speed_mm_per_s
                                        : game::max_walking_speed_mm_per_s;
  section.require_key("speed_mps");
  route.set_speed_mm_per_s(to_thousandths(
      section.read_number("speed_mps", {0, max_speed_mm_per_s / 1'000}).value_or(0)));
  const std::vector<proto::Vector3> waypoints = geometry_.read_positions(section, "waypoints_m");
  if (waypoints.size() > game::max_waypoint_count) {
    section.report("waypoints_m",
                   fmt::format("a route has at most {} waypoints", game::max_waypoint_count));
  }
  route.mutable_waypoints()->Add(waypoints.begin(), waypoints.end());
  const Vector3 start = from_proto(npc.pose().position());
  *route.mutable_wander_center() = waypoints.empty() ? to_proto(start) : waypoints.back();
  route.set_wander_radius(
      to_quanta(section.read_number("wander_radius_m", {0, max_coordinate_m}).value_or(0)));
  route.set_is_wandering_city(section.read_boolean("is_wandering_city").value_or(false));
  route.set_wander_seed(hash_value(Cell{{}, start.x, start.y}) ^ compute_digest(section));
}

void ObjectReader::read_state(Section& section, const proto::TypeDefinition& type,
                              proto::Object& object) {
  StateSections state{.public_state = type.public_state()};
  state.public_state.set_type_name(type.name());
  state.server_state.set_type_revision(type.revision());
  read_properties(section, type.kind(), state.public_state);
  read_field_values(section, type, state, read_reference_);
  if (game::is_npc(type.kind())) {
    section.visit_table("route", [&](Section& route) {
      read_route(route, object, *state.server_state.mutable_route());
    });
  }
  proto::ObjectData& data = *object.mutable_data();
  data.set_balance(section.read_integer("balance", {0, game::max_cash_amount}).value_or(0));
  data.set_state_version(type.version());
  data.set_public_state(state.public_state.SerializeAsString());
  data.set_controller_state(state.controller_state.SerializeAsString());
  data.set_server_state(state.server_state.SerializeAsString());
  if (std::max({data.public_state().size(), data.controller_state().size(),
                data.server_state().size()}) > max_state_section_byte_count) {
    section.report("fields", fmt::format("the fields of one visibility exceed {} bytes",
                                         max_state_section_byte_count));
  }
}

void ObjectReader::read_unique_key(Section& section, proto::ObjectData& data) {
  const std::string key = section.read_text("unique_key", max_unique_key_byte_count).value_or("");
  if (key.starts_with("account:")) {
    section.report("unique_key", "keys that start with \"account:\" belong to players' logins");
  } else if (!key.empty() && !unique_keys_.insert(key).second) {
    section.report("unique_key", fmt::format("another object has the key \"{}\"", key));
  }
  data.set_unique_key(key);
}

void ObjectReader::read_items(Section& section, ObjectId holder, std::size_t depth,
                              Placement& placement, std::size_t& byte_count) {
  std::size_t held_count = 0;
  section.visit_array("items", [&](Section& entry) {
    if (held_count > max_held_object_count || byte_count > max_placement_byte_count)
      return entry.accept_unknown_keys();
    held_count += read_stacks(entry, holder, depth, placement, byte_count);
  });
  if (held_count > max_held_object_count) {
    section.report("items",
                   fmt::format("an object holds at most {} stacks", max_held_object_count));
  }
}

std::size_t ObjectReader::read_item(Section& section, ObjectId holder, std::size_t depth,
                                    Placement& placement) {
  std::size_t byte_count = 0;
  const std::size_t stack_count = read_stacks(section, holder, depth, placement, byte_count);
  if (byte_count > max_placement_byte_count)
    section.report("", fmt::format("the item exceeds {} bytes", max_placement_byte_count));
  return stack_count;
}

std::size_t ObjectReader::read_stacks(Section& section, ObjectId holder, std::size_t depth,
                                      Placement& placement, std::size_t& byte_count) {
  const proto::TypeDefinition* type = find_type(section);
  if (type == nullptr) return 0;
  if (type->kind() != proto::KIND_ITEM || depth > max_holder_depth) {
    section.report("type",
                   fmt::format("expected a type of kind \"item\", inside at most {} holders",
                               max_holder_depth));
    section.accept_unknown_keys();
    return 0;
  }
  const ObjectId id{placement.objects.size() + 1};
  proto::Object item = game::make_item(id, holder, /*price=*/0);
  read_state(section, *type, item);
  read_unique_key(section, *item.mutable_data());
  const std::int64_t stack_size = std::max<std::int64_t>(1, type->max_stack_size());
  // A quantity above the stack size makes several stacks, which can't share a key or contents.
  const bool is_divisible = item.data().unique_key().empty() && item.data().balance() == 0 &&
                            !section.get_table().contains("items");
  const auto stack_limit = static_cast<std::int64_t>(is_divisible ? max_held_object_count : 1);
  std::int64_t quantity =
      section.read_integer("quantity", {1, stack_size * stack_limit}).value_or(1);
  std::size_t stack_count = 0;
  for (; quantity > 0 && byte_count <= max_placement_byte_count;
       quantity -= stack_size, ++stack_count) {
    item.set_id(placement.objects.size() + 1);
    item.mutable_data()->set_quantity(std::min(quantity, stack_size));
    placement.objects.push_back(item);
    byte_count += item.ByteSizeLong();
  }
  read_items(section, id, depth + 1, placement, byte_count);
  return stack_count;
}

}  // namespace nimbara::world
