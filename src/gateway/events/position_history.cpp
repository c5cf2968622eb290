// Every replica keeps the last 20 s of its online characters' positions. The gateway fetches this
// trail for an area event from before a switch, or if the character may since have entered or left
// the area, has teleported twice within a frame, or has moved during a stall of its feed. It also
// does so if a snapshot or another shard's feed has changed its copy, which may then have skipped a
// state. The shard's later events wait meanwhile.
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

bool is_in_area(InstanceId instance, const Vector3& position, const proto::Event::Area& area) {
  return instance == InstanceId{area.instance()} &&
         get_distance(position, from_proto(area.center())) <= area.radius();
}

}  // namespace

void PositionHistory::start_round(Instant now, Duration slot_duration) {
  slot_duration_ = slot_duration;
  round_time_ = now;
}

std::optional<Tick> PositionHistory::observe_viewpoint(const RootCopy& viewpoint,
                                                       const proto::WorldDefinition* layout) {
  awaited_range_.reset();
  return path_.add_pose(viewpoint, layout, round_time_, slot_duration_);
}

// A client can delay an event, by not reading or by resuming from an old position, and move in the
// meantime. The log has no trail of a hidden viewpoint, which only staff have.
AudienceRelation PositionHistory::find_relation(const EventWindow::Entry& entry,
                                                const RootCopy& viewpoint) {
  const proto::Event::Area& area = entry.event.event().area();
  const bool is_hidden = viewpoint.object.layers == 0;
  if (!is_hidden && !viewpoint.confirmed_point.includes_event(entry)) return pending;
  const AudienceRelation relation = path_.get_relation(area, Instant{entry.earliest_time});
  if (relation != unknown) return relation;
  if (is_hidden) {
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
