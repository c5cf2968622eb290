#include "world/world.h"

#include <fmt/format.h>

#include <deque>

#include "core/toml_document.h"
#include "game/actions/instances.h"
#include "game/transaction/constants.h"
#include "game/transaction/content.h"
#include "game/transaction/objects.h"
#include "protocol/codec/player_limits.h"
#include "protocol/codec/world_field_map.h"
#include "world/object_reader.h"
#include "world/saved_file.h"
#include "world/script_check.h"
#include "world/zone_overlap.h"

namespace nimbara::world {
namespace {

// With one batch of new objects, the definition fits a request to the log.
constexpr std::uint32_t registry_digest = 2;  // Any value that no edit changes.
constexpr std::size_t max_definition_byte_count = 8U << 20U;
constexpr std::size_t placement_key_overhead_byte_count = 6;
constexpr std::size_t max_placed_object_count = 1'000'000;
constexpr double max_building_side_m = 1'000;
constexpr double max_view_radius_m = 5'000;
constexpr std::size_t max_world_name_byte_count = 128;
constexpr std::size_t max_level_path_byte_count = 1'024;

void read_player_limits(Section& section, proto::PlayerLimits& limits) {
  limits.set_max_player_count(section.read_integer("max_player_count", {1, 1'000'000}).value_or(0));
  const std::uint32_t reserved_count =
      section.read_integer("reserved_slot_count", {0, 1'000'000}).value_or(0);
  if (reserved_count != 0 && reserved_count >= limits.max_player_count())
    section.report("reserved_slot_count", "needs a higher max_player_count, which includes it");
  limits.set_reserved_slot_count(reserved_count);
  limits.set_max_character_count(
      section.read_integer("max_character_count", {1, max_user_character_count}).value_or(1));
  limits.set_max_online_character_count(
      section.read_integer("max_online_character_count", {1, limits.max_character_count()})
          .value_or(1));
  limits.set_deletion_cooldown_s(static_cast<std::uint32_t>(
      3'600 * section.read_number("deletion_cooldown_hours", {0, 8'760}).value_or(24)));
}

void read_view(Section& section, proto::ViewContract& view) {
  constexpr Range<double> radius_range{1, max_view_radius_m};
  constexpr Range<std::int64_t> interval_range{1, 1'000};
  view.set_near_radius_m(section.read_number("near_radius_m", radius_range).value_or(30));
  view.set_near_object_count(section.read_integer("near_object_count", {1, 4'096}).value_or(64));
  view.set_mid_radius_m(section.read_number("mid_radius_m", radius_range).value_or(100));
  view.set_mid_interval_ticks(
      section.read_integer("mid_interval_ticks", interval_range).value_or(4));
  view.set_far_radius_m(section.read_number("far_radius_m", radius_range).value_or(300));
  view.set_far_interval_ticks(
      section.read_integer("far_interval_ticks", interval_range).value_or(10));
  if (view.near_radius_m() > view.mid_radius_m() || view.mid_radius_m() > view.far_radius_m()) {
    section.report("", "expected near_radius_m <= mid_radius_m <= far_radius_m");
  }
}

std::string read_level_path(Section& section, std::string_view key) {
  const std::optional<std::string> text = section.read_text(key, max_level_path_byte_count);
  const std::filesystem::path path = std::filesystem::path(text.value_or("")).lexically_normal();
  if (text && (path.empty() || path.is_absolute() || *path.begin() == ".."))
    section.report(key, "expected a relative path inside the world directory");
  return path;
}

// `level` is a path, or a table that has one.
std::optional<LevelReference> read_level(Section& parent) {
  const toml::node* node = parent.find_node("level");
  if (node == nullptr) return std::nullopt;
  if (node->is_string()) return LevelReference{read_level_path(parent, "level")};
  LevelReference level;
  parent.visit_table("level", [&](Section& section) {
    section.require_key("file");
    level = {read_level_path(section, "file"), section.read_boolean("has_navmesh").value_or(true)};
  });
  return level;
}

void read_height_range(Section& section, proto::Zone& zone) {
  constexpr Range<double> range{-game::max_altitude_m, game::max_altitude_m};
  if (const auto min_z_m = section.read_number("min_z_m", range))
    zone.set_min_z(to_quanta(*min_z_m));
  if (const auto max_z_m = section.read_number("max_z_m", range))
    zone.set_max_z(to_quanta(*max_z_m));
  if (zone.has_min_z() && zone.has_max_z() && zone.max_z() <= zone.min_z())
    section.report("max_z_m", "expected a value above min_z_m");
}

// Reads one kind of definition from all files at a time, so that a name may be used in any file.
class WorldParser {
 public:
  World parse(const SourceFiles& files) && {
    parse_documents(files);
    // Without one of the files, the names that it defines would be reported as well.
    if (!errors_.empty()) throw InvalidWorld(std::move(errors_));
    read_settings();
    read_world_fields();
    read_instances();
    read_geometry();
    read_template_exits();
    read_objects();
    read_removed_placements();
    for (Section& root : roots_) root.report_unknown_keys();
    world_.create_handler_counts = add_scripts(files, world_.content, errors_);
    check_definition_size();
    if (!errors_.empty()) throw InvalidWorld(std::move(errors_));
    return std::move(world_);
  }

 private:
  void parse_documents(const SourceFiles& files) {
    for (const auto& [path, text] : files) {
      if (!is_definition_file(path)) continue;
      try {
        Section& root =
            roots_.emplace_back(documents_.emplace_back(parse_toml_document(text)), path, errors_);
        if (path == main_file_name) main_root_ = &root;
      } catch (const toml::parse_error& error) {
        errors_.push_back({path, error.source().begin.line, std::string(error.description())});
      }
    }
    if (!files.contains(std::string(main_file_name))) {
      errors_.push_back({std::string(main_file_name), 0, "the file is missing"});
    }
  }

  // Visits the table `key` of world.toml, or an empty one so that the defaults apply.
  void visit_settings(std::string_view key, const Section::Visitor& visitor) {
    const toml::table empty_table;
    Section defaults(empty_table, std::string(main_file_name), errors_);
    visitor(defaults);
    main_root_->visit_table(key, visitor);
  }

  void visit_named_tables(std::string_view key, const Section::Visitor& visitor) {
    std::map<std::string, std::string> files_by_name;
    for (Section& root : roots_) {
      root.visit_named_tables(key, [&](Section& section) {
        const auto [entry, is_new] = files_by_name.emplace(section.get_name(), root.get_file());
        if (is_new) return visitor(section);
        section.report("", fmt::format("{} defines this name too", entry->second));
        section.accept_unknown_keys();
      });
    }
  }

  void read_settings() {
    Section& root = *main_root_;
    proto::WorldDefinition& definition = world_.definition;
    world_.content.set_name(root.read_text("name", max_world_name_byte_count).value_or(""));
    geometry_.read_bounds(root, definition);
    definition.set_tick_hz(root.read_integer("tick_hz", {1, 200}).value_or(20));
    definition.set_interaction_radius_m(
        root.read_number("interaction_radius_m", {0.1, 100}).value_or(10));
    definition.set_flight_ceiling_m(
        root.read_number("flight_ceiling_m", {0, game::max_altitude_m}).value_or(0));
    if (const auto rewind_ms =
            root.read_integer("max_rewind_ms", {0, game::max_rewind_duration / 1ms}))
      world_.content.set_max_rewind_ms(*rewind_ms);
    world_.content.set_is_allowlist_required(
        root.read_boolean("is_allowlist_required").value_or(false));
    root.visit_table("players", [&](Section& players) {
      read_player_limits(players, *definition.mutable_player_limits());
    });
    visit_settings("view", [&](Section& view) { read_view(view, *definition.mutable_view()); });
    visit_named_tables("channels", [&](Section& section) {
      proto::Content::Channel& channel = *world_.content.add_channels();
      channel.set_name(section.get_name());
      channel.set_is_open(section.read_boolean("is_open").value_or(false));
    });
  }

  void read_world_fields() {
    auto& fields = *world_.content.mutable_world_fields();
    visit_named_tables("world_fields", [&](Section& section) {
      if (std::cmp_equal(fields.size(), max_world_field_count))
        section.report("",
                       fmt::format("a world has at most {} world fields", max_world_field_count));
      *fields.Add() = read_field_definition(section, max_world_field_byte_count);
    });
    std::ranges::sort(fields, {}, &proto::FieldDefinition::name);
  }

  void read_instances() {
    std::set<std::uint32_t> ids;
    if (const auto level = read_level(*main_root_)) world_.levels[0] = *level;
    visit_named_tables("instances", [&](Section& section) {
      section.require_key("id");
      const auto id =
          static_cast<std::uint32_t>(section.read_integer("id", {1, UINT32_MAX}).value_or(0));
      if (id != 0 && !ids.insert(id).second) section.report("id", "another instance has this id");
      if (section.get_name() == "city") section.report("", "\"city\" is the built-in instance 0");
      proto::Content::Instance& instance = *world_.content.add_instances();
      instance.set_id(id);
      instance.set_name(section.get_name());
      instance.set_is_template(section.read_boolean("is_template").value_or(false));
      if (instance.is_template() && id > max_template_id)
        section.report("id", fmt::format("the id of a template is at most {}", max_template_id));
      if (instance.is_template()) section.require_key("exit");
      if (section.find_node("exit") != nullptr && !instance.is_template())
        section.report("exit", "only an instance with is_template = true has an exit");
      if (instance.is_template()) template_sections_.emplace(id, section);
      geometry_.add_instance(instance.name(), id);
      if (const auto level = read_level(section)) world_.levels[id] = *level;
    });
    for (const proto::Content::Instance& instance : world_.content.instances()) {
      const auto entry =
          template_sections_.find(to_number(get_range_template(InstanceId{instance.id()})));
      if (entry == template_sections_.end() || entry->first == 0) continue;
      entry->second.report(
          "id", fmt::format("the ids of its copies include {}, that of instances.{}", instance.id(),
                            instance.name()));
    }
  }

  // An exit may be in any instance, and not in a building, so it is read after those.
  void read_template_exits() {
    for (auto& [id, section] : template_sections_) {
      proto::InstanceTemplate& entry = *world_.definition.add_instance_templates();
      entry.set_instance(id);
      section.visit_table("exit", [&](Section& exit) {
        *entry.mutable_exit() = geometry_.read_outdoor_pose(exit);
      });
    }
    if (template_sections_.empty()) return;
    proto::Object registry = game::make_account(ObjectId{1}, proto::KIND_ACCOUNT);
    registry.mutable_data()->set_unique_key(game::instance_registry_key);
    world_.placements[game::instance_registry_key] = {registry_digest, {std::move(registry)}};
  }

  void read_building(Section& section) {
    proto::Building building;
    const proto::Rectangle& area = *building.mutable_footprint() = geometry_.read_area(section);
    building.set_height(
        to_quanta(section.read_number("height_m", {0.1, game::max_altitude_m}).value_or(10)));
    building.set_instance(geometry_.read_instance(section));
    if (std::max(to_meters(area.max_x()) - to_meters(area.min_x()),
                 to_meters(area.max_y()) - to_meters(area.min_y())) > max_building_side_m) {
      return section.report("area_m", fmt::format("a side exceeds {} m", max_building_side_m));
    }
    *world_.definition.add_buildings() = building;
  }

  void read_geometry() {
    if (!world_.levels.empty()) geometry_.allow_negative_heights();
    for (Section& root : roots_) {
      root.visit_array("buildings", [&](Section& section) { read_building(section); });
    }
    geometry_.set_buildings(world_.definition);
    for (Section& root : roots_) {
      root.visit_array("spawn_points", [&](Section& section) {
        *world_.definition.add_spawn_points() = geometry_.read_outdoor_pose(section);
      });
    }
    if (world_.definition.spawn_points().empty()) {
      main_root_->report("spawn_points", "a world needs at least one [[spawn_points]] table");
    }
    visit_named_tables("zones", [&](Section& section) {
      proto::Zone& zone = *world_.content.add_zones();
      zone.set_name(section.get_name());
      *zone.mutable_area() = geometry_.read_area(section);
      zone.set_instance(geometry_.read_instance(section));
      read_height_range(section, zone);
    });
    if (const proto::Zone* zone = find_excess_zone(world_.content)) {
      main_root_->report("zones", fmt::format("more than {} zones overlap at a point of \"{}\"",
                                              max_overlapping_zone_count, zone->name()));
    }
  }

  void read_objects() {
    ObjectReader reader(geometry_);
    for (TypeSections& sections : collect_type_sections(roots_))
      *world_.content.add_types() = reader.read_type(sections);
    world_.content = game::Content(world_.content).get_message();  // Sorts the types.
    visit_settings("new_character", [&](Section& section) {
      *world_.definition.mutable_new_character() = reader.read_new_character(section);
    });
    std::size_t object_count = 0;
    visit_named_tables("placements", [&](Section& section) {
      if (object_count > max_placed_object_count) return section.accept_unknown_keys();
      Placement& placement = world_.placements[section.get_name()];
      placement = reader.read_placement(section);
      read_former_key(section, placement);
      object_count += placement.objects.size();
      if (object_count <= max_placed_object_count) return;
      section.report("", fmt::format("the placements exceed {} objects", max_placed_object_count));
    });
    world_.content.set_max_door_width_mm(reader.get_max_door_width_mm());
  }

  void read_former_key(Section& section, Placement& placement) {
    placement.former_key = section.read_text("former_key", game::max_name_byte_count).value_or("");
    if (!placement.former_key.empty() &&
        !world_.retired_placement_keys.insert(placement.former_key).second) {
      section.report("former_key", "another placement has this former_key");
    }
  }

  void read_removed_placements() {
    constexpr std::string_view list_key = "removed_placements";
    std::set<std::string>& retired_keys = world_.retired_placement_keys;
    if (const toml::node* node = main_root_->find_node(list_key)) {
      const toml::array* keys = node->as_array();
      if (keys == nullptr || !(keys->empty() || keys->is_homogeneous<std::string>())) {
        return main_root_->report(list_key, "expected an array of placement keys");
      }
      for (const toml::node& key : *keys) retired_keys.insert(key.as_string()->get());
    }
    for (const std::string& key : retired_keys) {
      if (!world_.placements.contains(key)) continue;
      errors_.push_back(
          {std::string(main_file_name), 0,
           fmt::format("placements.{} exists, although removed_placements or a former_key names it",
                       key)});
    }
  }

  void check_definition_size() {
    std::size_t byte_count = world_.definition.ByteSizeLong() + world_.content.ByteSizeLong();
    for (const auto& [key, placement] : world_.placements) {
      byte_count += key.size() + placement_key_overhead_byte_count;
    }
    if (byte_count <= max_definition_byte_count) return;
    errors_.push_back({std::string(main_file_name), 0,
                       fmt::format("the buildings, types, scripts and placement keys take {} "
                                   "bytes; the limit is {}",
                                   byte_count, max_definition_byte_count)});
  }

  std::vector<ValidationError> errors_;
  std::deque<toml::table> documents_;
  std::deque<Section> roots_;
  Section* main_root_ = nullptr;
  std::map<std::uint32_t, Section> template_sections_;  // By instance.
  GeometryReader geometry_;
  World world_;
};

}  // namespace

std::size_t get_byte_count(const Placement& placement) {
  std::size_t byte_count = 0;
  for (const proto::Object& object : placement.objects) byte_count += object.ByteSizeLong();
  return byte_count;
}

proto::WorldDefinition World::make_initial_definition() const {
  proto::WorldDefinition result = definition;
  result.set_content(content.SerializeAsString());
  return result;
}

World parse_world(const SourceFiles& files) { return WorldParser().parse(files); }

World load_world(const std::filesystem::path& directory) {
  SourceFiles files;
  retry_until_saved([&] { files = read_source_files(directory); });
  return parse_world(files);
}

}  // namespace nimbara::world
