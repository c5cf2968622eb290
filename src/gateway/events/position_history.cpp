// Every replica keeps the last 20 s of its online characters' positions. The gateway fetches this
// trail for an area event from before a switch, or if the character has since entered or left the
// area by a teleport or over 0.2 s, has teleported twice within a frame, or has moved during a
// stall of its feed. It also does so if a snapshot or another shard's feed has changed its copy,
// which may then have skipped a state. The shard's later events wait meanwhile.
//
// The client gets the gap flag instead of the event if the trail is lost: the leader has restarted,
// or the character's former shard has not sent its part along and is silent for 3 s. It also gets
// the flag if the character entered or left the area of another shard's event while neither the
// log positions nor the world clocks order the two, as after an outage.
#include "gateway/events/position_history.h"

#include <algorithm>

#include "protocol/codec/conversions.h"

namespace nimbara::gateway {
namespace {

using enum AudienceRelation;

// How far a moving viewpoint's pose may be from the time of an area event that it decides.
constexpr Duration max_recent_age = 200ms;
constexpr int max_slots_per_round = 10;  // At the lowest clock rate.

bool is_in_area(InstanceId instance, const Vector3& position, const proto::Event::Area& area) {
  return instance == InstanceId{area.instance()} &&
         get_distance(position, from_proto(area.center())) <= area.radius();
}

}  // namespace

void PositionHistory::start_round(Instant now, Duration slot_duration) {
  slot_duration_ = slot_duration;
  const Instant previous_time = std::exchange(round_time_, now);
  recent_time_ =
      std::clamp(previous_time, now - max_slots_per_round * slot_duration, now) - max_recent_age;
}

std::optional<Tick> PositionHistory::observe_viewpoint(const RootCopy& viewpoint) {
  awaited_range_.reset();
  return path_.add_pose(viewpoint, round_time_, slot_duration_);
}

// A client can delay an event, by not reading or by resuming from an old position, and move in the
// meantime. The log has no trail of a hidden viewpoint, which only staff have.
AudienceRelation PositionHistory::find_relation(const EventWindow::Entry& entry,
                                                const RootCopy& viewpoint) {
  using PathRelation = ViewpointPath::Relation;
  const proto::Event::Area& area = entry.event.event().area();
  const bool is_hidden = viewpoint.object.layers == 0;
  if (!is_hidden && !viewpoint.confirmed_point.includes_event(entry)) return pending;
  const Instant earliest_time{entry.earliest_time};
  const PathRelation relation = path_.get_relation(area, earliest_time);
  if (relation == PathRelation::inside) return inside;
  if (relation == PathRelation::outside) return outside;
  if (is_hidden || (relation == PathRelation::at_edge && earliest_time >= recent_time_)) {
    const Pose& pose = viewpoint.object.pose;
    return is_in_area(pose.instance, pose.position, area) ? inside : outside;
  }
  return find_trail_relation(entry, viewpoint.object);
}

AudienceRelation PositionHistory::find_trail_relation(const EventWindow::Entry& entry,
                                                      const Object& viewpoint) {
  const auto is_inside = [&](const TrailStore::Sample* sample) {
    return sample->has_position() &&
           is_in_area(InstanceId{sample->instance()}, from_proto(sample->position()),
                      entry.event.event().area());
  };
  // Only the clocks of an outage make the whole trail necessary.
  for (const std::int64_t start_time_us :
       {entry.event.world_time_us() - max_clock_offset_us, std::int64_t{0}}) {
    if (!require_trail(entry, viewpoint, start_time_us)) return pending;
    using enum TrailStore::Evidence;
    for (const TrailStore::Evidence evidence : {positions, positions_and_times}) {
      const auto [samples, is_complete, are_simultaneous] =
          trails_.find_candidates(viewpoint.id, entry, evidence);
      if (are_simultaneous && std::ranges::any_of(samples, is_inside)) return inside;
      if (is_complete && std::ranges::all_of(samples, is_inside)) return inside;
      if (is_complete && std::ranges::none_of(samples, is_inside)) return outside;
    }
  }
  return unknown;
}

bool PositionHistory::require_trail(const EventWindow::Entry& entry, const Object& viewpoint,
                                    std::int64_t start_time_us) {
  // An event's age includes its commit, during which a trail lacks the moves of its record. Only a
  // trail that is requested after the event's receipt has them.
  const TrailRange range{start_time_us,
                         Instant{entry.time} + std::chrono::milliseconds{entry.event.age_ms()},
                         viewpoint.epoch};
  if (trails_.has_trail(viewpoint.id, range)) return true;
  if (!awaited_range_ || start_time_us < awaited_range_->start_world_time_us)
    awaited_range_ = range;
  return false;
}

}  // namespace nimbara::gateway
