#include "tools/bots/target_index.h"

#include <algorithm>

#include "core/check.h"
#include "protocol/codec/conversions.h"
#include "tools/scenario/points.h"

namespace nimbara::bench {
namespace {

proto::Kind get_kind(const proto::Object* object) {
  return static_cast<proto::Kind>(object->data().kind());
}

std::vector<const proto::Object*> list_indexed_objects(const GeneratedWorld& world) {
  std::vector<const proto::Object*> objects;
  for (const proto::Object& object : world.world.objects()) {
    const proto::Kind kind = get_kind(&object);
    if (kind == proto::KIND_SHOP || kind == proto::KIND_CONTAINER || kind == proto::KIND_DOOR ||
        kind == proto::KIND_PLAYER_VEHICLE) {
      objects.push_back(&object);
    }
  }
  std::ranges::stable_sort(objects, {}, get_kind);
  return objects;
}

}  // namespace

TargetIndex::TargetIndex(const GeneratedWorld& world) : TargetIndex(list_indexed_objects(world)) {}

TargetIndex::TargetIndex(const std::vector<const proto::Object*>& objects)
    : entries_(objects.size()), positions_(objects.size()) {
  for (std::size_t index = 0; index < objects.size(); ++index) {
    const proto::Object& object = *objects[index];
    proto::PublicState state;
    const bool is_parsed = state.ParseFromString(object.data().public_state());
    NIMBARA_CHECK(is_parsed, "generated object {} has a malformed public state", object.id());
    Entry& entry = entries_[index];
    entry.id = ObjectId{object.id()};
    entry.kind = get_kind(&object);
    entry.seat_count = static_cast<int>(state.seat_count());
    positions_[index].store(to_point(from_proto(object.pose().position())));
    indexes_by_id_.emplace(entry.id, index);
  }
}

std::optional<Target> TargetIndex::find_target(ObjectId id) const {
  const auto entry = indexes_by_id_.find(id);
  if (entry == indexes_by_id_.end()) return std::nullopt;
  return make_target(entry->second);
}

std::vector<Target> TargetIndex::list_targets(proto::Kind kind, Point center,
                                              double radius_m) const {
  const auto range = std::ranges::equal_range(entries_, kind, {}, &Entry::kind);
  const std::size_t end_index = range.end() - entries_.begin();
  std::vector<Target> targets;
  for (std::size_t index = range.begin() - entries_.begin(); index < end_index; ++index) {
    if (positions_[index].is_within(center, radius_m)) targets.push_back(make_target(index));
  }
  return targets;
}

Point TargetIndex::get_velocity(ObjectId id) const {
  return entries_[indexes_by_id_.at(id)].velocity_mps.load();
}

void TargetIndex::publish_position(ObjectId id, Point position) {
  const auto entry = indexes_by_id_.find(id);
  if (entry != indexes_by_id_.end()) positions_[entry->second].store(position);
}

void TargetIndex::publish_velocity(ObjectId id, Point velocity_mps) {
  const auto entry = indexes_by_id_.find(id);
  if (entry != indexes_by_id_.end()) entries_[entry->second].velocity_mps.store(velocity_mps);
}

void TargetIndex::add_riders(ObjectId id, int rider_count_change) {
  const auto entry = indexes_by_id_.find(id);
  if (entry != indexes_by_id_.end()) entries_[entry->second].rider_count += rider_count_change;
}

Target TargetIndex::make_target(std::size_t index) const {
  const Entry& entry = entries_[index];
  return {.id = entry.id,
          .kind = entry.kind,
          .position = positions_[index].load(),
          .rider_count = entry.rider_count,
          .seat_count = entry.seat_count};
}

}  // namespace nimbara::bench
