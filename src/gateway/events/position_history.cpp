// Every replica keeps the last 20 s of its online characters' positions. The gateway fetches this
// trail for an area event from before a switch, or if the character has since entered or left the
// area by a teleport or over 0.2 s, has teleported twice within a frame, or has moved during a
// stall of its feed. It also does so if a snapshot or another shard's feed has changed its copy,
// which may then have skipped a state. The shard's later events wait meanwhile.
//
// The client gets the gap flag instead of the event if the trail is lost: the leader has restarted,
// the character's former shard is silent for 3 s, or the shard has dropped its trails because its
// wall clock and the world clock moved apart. After an outage the world clocks of two shards can
// disagree. The client then gets the flag if the character's shard is behind, or if the character
// entered or left the area within the difference.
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
  awaited_time_.reset();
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
  return find_trail_relation(entry, viewpoint.object.id);
}

AudienceRelation PositionHistory::find_trail_relation(const EventWindow::Entry& entry,
                                                      ObjectId character) {
  const auto make_save_time = [&](std::int64_t offset_us) {
    return SaveTime{Instant{entry.time}, entry.event.world_time_us() + offset_us,
                    ShardId{entry.event.shard()}};
  };
  // The margin includes a stay in the event's shard that another shard's clock puts too early.
  SaveTime start_time = make_save_time(-max_clock_offset_us);
  // An event's age includes its commit, during which a trail lacks the moves of its record. Only a
  // trail that is requested after the event's receipt has them.
  start_time.time += std::chrono::milliseconds{entry.event.age_ms()};
  if (!trails_.has_trail(character, start_time)) {
    if (!awaited_time_ || start_time.world_time_us < awaited_time_->world_time_us)
      awaited_time_ = start_time;
    return pending;
  }
  const auto is_inside = [&](const TrailStore::Sample* sample) {
    return sample->has_position() &&
           is_in_area(InstanceId{sample->instance()}, from_proto(sample->position()),
                      entry.event.event().area());
  };
  const auto [samples, is_complete, is_time_precise] =
      trails_.find_candidates(character, make_save_time(0));
  if (std::ranges::none_of(samples, is_inside)) return is_complete ? outside : unknown;
  return is_time_precise || (is_complete && std::ranges::all_of(samples, is_inside)) ? inside
                                                                                     : unknown;
}

}  // namespace nimbara::gateway
