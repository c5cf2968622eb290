#include "gateway/events/viewpoint_path.h"

#include <algorithm>

#include "core/planted_bugs.h"
#include "game/transaction/constants.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// A longer interval between two poses ends the path, unless it is at most two slots.
constexpr Duration max_pose_interval = 1s;
// A backlog or a reset of a late feed applies many steps between two frames.
constexpr Duration max_feed_lag = 250ms;
constexpr std::uint64_t max_tick_increase = 4;
constexpr double max_report_jitter_s =
    0.25;                                 // By which steps on a level may be ahead of the limit.
constexpr double speed_tolerance = 1.25;  // For the rounding of velocities.

}  // namespace

std::optional<Tick> ViewpointPath::add_pose(const RootCopy& viewpoint,
                                            const proto::WorldDefinition* layout, Instant now,
                                            Duration slot_duration) {
  const Object& object = viewpoint.object;
  const FeedPoint& point = viewpoint.confirmed_point;
  const bool was_feed_late = std::exchange(is_feed_late_, point.time < now - max_feed_lag);
  const bool has_skipped_steps =
      now - pose_time_ > std::max(max_pose_interval, 2 * slot_duration) ||
      ((was_feed_late || is_feed_late_) &&
       to_number(object.tick) - to_number(tick_) > max_tick_increase);
  // The mirror counts every teleport only while continuity_id stays the same.
  const bool has_skipped_teleport =
      viewpoint.continuity_id != continuity_id_ || viewpoint.teleport_count - teleport_count_ > 1;
  std::optional<Tick> seen_tick;
  if (object.id != id_ || has_skipped_steps ||
      (has_skipped_teleport && !is_bug_planted("path_omits_teleport"))) {
    coarse_track_.clear_samples();
    exact_track_.clear_samples();
    if (object.id == id_ && object.tick != tick_ &&
        (has_skipped_teleport || layout == nullptr ||
         may_have_neared_district(object, *layout, slot_duration))) {
      seen_tick = tick_;
    }
  }
  pose_time_ = now;
  id_ = object.id;
  tick_ = object.tick;
  position_ = object.pose.position;
  continuity_id_ = viewpoint.continuity_id;
  teleport_count_ = viewpoint.teleport_count;
  coarse_track_.add_sample(object.pose, now);
  exact_track_.add_sample(object.pose, now);
  return seen_tick;
}

// Each step raises the tick, and the steps keep the speed limit, so each skipped pose is within
// `reach` of the previous pose or of the present one.
bool ViewpointPath::may_have_neared_district(const Object& viewpoint,
                                             const proto::WorldDefinition& layout,
                                             Duration slot_duration) const {
  const auto step_count = static_cast<double>(to_number(viewpoint.tick) - to_number(tick_));
  const double duration_s = step_count * to_seconds(slot_duration) + max_report_jitter_s;
  const double reach_m = game::max_driving_speed_mm_per_s / 1'000.0 * speed_tolerance * duration_s;
  const auto reach = static_cast<std::int64_t>(std::min(reach_m, 1e7) * quanta_per_meter);
  const auto find_districts = [&](const Vector3& position, std::int64_t margin) {
    return find_nearby_districts(layout, {position.x, position.y, position.x, position.y},
                                 district_margin + margin);
  };
  const std::vector<ShardId> known_shards = find_districts(position_, 0);
  return find_districts(position_, reach) != known_shards ||
         !std::ranges::includes(known_shards, find_districts(viewpoint.pose.position, reach));
}

AudienceRelation ViewpointPath::get_relation(const proto::Event::Area& area,
                                             Instant start_time) const {
  const AudienceRelation relation = coarse_track_.get_relation(area, start_time);
  return relation == AudienceRelation::unknown ? exact_track_.get_relation(area, start_time)
                                               : relation;
}

void ViewpointPath::Track::clear_samples() {
  latest_sample.reset();
  earlier_samples.clear();
}

void ViewpointPath::Track::add_sample(const Pose& pose, Instant now) {
  constexpr Duration expiry_interval = 500ms;
  if (latest_sample) {
    const double distance = get_distance(latest_sample->position, pose.position);
    if (latest_sample->instance == pose.instance && distance <= max_sample_radius) {
      latest_sample->radius = std::max(latest_sample->radius, distance);
      return;
    }
    earlier_samples.push_back(*latest_sample);
  }
  latest_sample = Sample{now, pose.instance, pose.position};
  if (now < expiry_time) return;
  expiry_time = now + expiry_interval;
  while (earlier_samples.size() > 1 && earlier_samples[1].time <= now - retention)
    earlier_samples.pop_front();
}

AudienceRelation ViewpointPath::Track::get_relation(const proto::Event::Area& area,
                                                    Instant start_time) const {
  const Vector3 center = from_proto(area.center());
  bool may_be_inside = false;
  bool may_be_outside = false;
  for (std::size_t age = 0; latest_sample && age <= earlier_samples.size(); ++age) {
    const Sample& sample =
        age == 0 ? *latest_sample : earlier_samples[earlier_samples.size() - age];
    const bool is_same_instance = sample.instance == InstanceId{area.instance()};
    const double distance = get_distance(sample.position, center);
    may_be_inside |= is_same_instance && distance - sample.radius <= area.radius();
    may_be_outside |= !is_same_instance || distance + sample.radius > area.radius();
    if (may_be_inside && may_be_outside) break;
    if (sample.time <= start_time)
      return may_be_inside ? AudienceRelation::inside : AudienceRelation::outside;
  }
  return AudienceRelation::unknown;
}

}  // namespace nimbara::gateway
