#include "tools/checker/rules/line_of_sight.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

constexpr int cell_shift = 17;  // 32 m.
constexpr std::int32_t max_door_reach = 9 * quanta_per_meter;
constexpr std::array axes{&Vector3::x, &Vector3::y, &Vector3::z};

}  // namespace

std::pair<Vector3, Vector3> get_door_offsets(const SavedDetails& door) {
  const bool is_facing_north_or_south = (door.placed_heading + 8'192) % 32'768 >= 16'384;
  Vector3 corner{quanta_per_meter / 2, quanta_per_meter / 2, 3 * quanta_per_meter};
  if (const std::uint32_t width_mm = door.public_state.door_width_mm(); width_mm != 0)
    (is_facing_north_or_south ? corner.x : corner.y) = to_quanta(width_mm / 2'000.0);
  return {{-corner.x, -corner.y, 0}, corner};
}

void DoorIndex::add_door(ObjectId door, Vector3 position) {
  cells_[get_cell({.position = position}, cell_shift)].insert(door);
}

std::set<ObjectId> DoorIndex::find_doors(Vector3 first, Vector3 second) const {
  const auto [min_x, max_x] = std::minmax(first.x, second.x);
  const auto [min_y, max_y] = std::minmax(first.y, second.y);
  std::set<ObjectId> doors;
  for (int y = (min_y - max_door_reach) >> cell_shift; y <= (max_y + max_door_reach) >> cell_shift;
       ++y) {
    for (int x = (min_x - max_door_reach) >> cell_shift;
         x <= (max_x + max_door_reach) >> cell_shift; ++x) {
      const auto cell = cells_.find(Cell{{}, x, y});
      if (cell != cells_.end()) doors.insert(cell->second.begin(), cell->second.end());
    }
  }
  return doors;
}

SightLine::SightLine(const ObjectSnapshot& actor, const ObjectSnapshot& target, bool has_level)
    : instance_(actor.details->instance), start_(actor.position), end_(target.position) {
  if (!target.details->has_kind(proto::KIND_DOOR)) return;
  const auto [door_min_offset, door_max_offset] = get_door_offsets(*target.details);
  for (const auto axis : axes) {
    end_.*axis = std::clamp(start_.*axis, end_.*axis + door_min_offset.*axis - 1,
                            end_.*axis + door_max_offset.*axis);
  }
  if (has_level) end_.z = target.position.z;
}

bool SightLine::crosses_building(const proto::WorldDefinition& definition) const {
  const InstanceId instance = resolve_instance(definition, instance_);
  return std::ranges::any_of(definition.buildings(), [&](const proto::Building& building) {
    const Rectangle area = read_rectangle(building.footprint());
    return InstanceId{building.instance()} == instance &&
           crosses_solid({area.min_x, area.min_y, 0}, {area.max_x, area.max_y, building.height()});
  });
}

bool SightLine::crosses_closed_door(const ObjectSnapshot& door) const {
  const SavedDetails& details = *door.details;
  const auto [door_min_offset, door_max_offset] = get_door_offsets(details);
  return details.is_visible() && details.instance == instance_ && !details.public_state.is_open() &&
         crosses_solid(door.position + door_min_offset, door.position + door_max_offset);
}

bool SightLine::crosses_solid(Vector3 min, Vector3 max) const {
  if (is_body_path_) {
    min = min - Vector3{to_quanta(0.15), to_quanta(0.15), to_quanta(1.15)};
    max = max + Vector3{to_quanta(0.15), to_quanta(0.15), -to_quanta(0.45)};
  }
  // The fractions of the line at which its extension enters and leaves the solid.
  double entry = -std::numeric_limits<double>::infinity();
  double exit = std::numeric_limits<double>::infinity();
  for (const auto axis : axes) {
    const double start = start_.*axis;
    const double lower = min.*axis - 1.0 - start;
    const double upper = max.*axis - start;
    const double length = end_.*axis - start;
    if (length == 0 && (lower >= 0 || upper <= 0)) return false;
    if (length == 0) continue;
    entry = std::max(entry, std::min(lower / length, upper / length));
    exit = std::min(exit, std::max(lower / length, upper / length));
  }
  if (is_body_path_) return entry <= 1 && entry < exit && exit >= 0;
  return entry >= 0 && entry < exit && exit <= 1;
}

}  // namespace nimbara::bench
