#include "game/space/obstacles.h"

#include <array>

#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

using Axis = std::int32_t Vector3::*;
constexpr std::array<Axis, 3> axes{&Vector3::x, &Vector3::y, &Vector3::z};
constexpr int max_slide_count = 4;

}  // namespace

std::optional<BoxHit> find_box_hit(Vector3 displacement, const Box& box) {
  BoxHit entry;
  double exit_fraction = 1;
  for (const Axis axis : axes) {
    const double distance = displacement.*axis;
    if (distance == 0) {
      if (box.min.*axis >= 0 || box.max.*axis <= 0) return std::nullopt;
      continue;
    }
    const std::int32_t near_face = distance > 0 ? box.min.*axis : box.max.*axis;
    const std::int32_t far_face = distance > 0 ? box.max.*axis : box.min.*axis;
    if (near_face / distance > entry.fraction) entry = {near_face / distance, axis, near_face};
    exit_fraction = std::min(exit_fraction, far_face / distance);
  }
  if (entry.fraction < 0 || entry.fraction >= exit_fraction) return std::nullopt;
  return entry;
}

bool Box::contains(Vector3 point) const {
  return std::ranges::all_of(
      axes, [&](Axis axis) { return min.*axis < point.*axis && point.*axis < max.*axis; });
}

Vector3 Box::find_nearest_point(Vector3 point) const {
  for (const Axis axis : axes) point.*axis = std::max(min.*axis, std::min(point.*axis, max.*axis));
  return point;
}

// Like a building, a door includes its minimum faces, so no line fits between it and its wall.
Box make_door_box(const Object& door) {
  constexpr int quarter_turn = 16'384;
  Vector3 half_size{to_quanta(door_width_m / 2), to_quanta(door_width_m / 2), 0};
  if (const std::uint32_t width_mm = get_public_state(*door.data).door_width_mm(); width_mm != 0) {
    const bool is_facing_along_x = (door.pose.heading + quarter_turn / 2) / quarter_turn % 2 == 0;
    (is_facing_along_x ? half_size.y : half_size.x) = to_quanta(width_mm / 2'000.0);
  }
  return {door.pose.position - half_size - Vector3{1, 1, 1},
          door.pose.position + half_size + Vector3{0, 0, to_quanta(door_height_m)}};
}

Vector3 clip_displacement(Vector3 displacement, std::span<const Box> boxes) {
  for (int slide_count = 0; slide_count < max_slide_count; ++slide_count) {
    std::optional<BoxHit> first_hit;
    for (const Box& box : boxes) {
      const std::optional<BoxHit> hit = find_box_hit(displacement, box);
      if (hit && (!first_hit || hit->fraction < first_hit->fraction)) first_hit = hit;
    }
    if (!first_hit) return displacement;
    displacement.*first_hit->axis = first_hit->face;
  }
  return {};
}

void ObstacleGrid::put(ObjectId id, InstanceId instance, const Box& box) {
  erase(id);
  const Entry entry{id, instance, box};
  entries_.emplace(id, entry);
  visit_cells(instance, box.min, box.max, [&](const Cell& cell) { cells_[cell].push_back(entry); });
}

void ObstacleGrid::erase(ObjectId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  const Entry& erased = found->second;
  visit_cells(erased.instance, erased.box.min, erased.box.max, [&](const Cell& cell) {
    std::vector<Entry>& entries = cells_[cell];
    std::erase_if(entries, [id](const Entry& entry) { return entry.id == id; });
    if (entries.empty()) cells_.erase(cell);
  });
  entries_.erase(found);
}

void ObstacleGrid::update_door(const Object& object) {
  if (get_kind(object) != proto::KIND_DOOR || get_public_state(*object.data).is_open()) {
    erase(object.id);
    return;
  }
  put(object.id, object.pose.instance, make_door_box(object));
}

}  // namespace nimbara::game
