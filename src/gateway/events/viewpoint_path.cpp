#include "gateway/events/viewpoint_path.h"

#include <algorithm>
#include <limits>

#include "core/planted_bugs.h"
#include "protocol/codec/conversions.h"

namespace nimbara::gateway {
namespace {

// A longer interval between two poses ends the path, unless it is at most two slots.
constexpr Duration max_pose_interval = 1s;
// A backlog or a reset of a late feed applies many steps between two frames.
constexpr Duration max_feed_lag = 250ms;
constexpr std::uint64_t max_tick_increase = 4;

}  // namespace

std::optional<Tick> ViewpointPath::add_pose(const RootCopy& viewpoint, Instant now,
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
    coarse_track_.samples.clear();
    exact_track_.samples.clear();
    if (object.id == id_ && object.tick != tick_) seen_tick = tick_;
  }
  pose_time_ = now;
  id_ = object.id;
  tick_ = object.tick;
  continuity_id_ = viewpoint.continuity_id;
  teleport_count_ = viewpoint.teleport_count;
  coarse_track_.add_sample(object.pose, now);
  exact_track_.add_sample(object.pose, now);
  return seen_tick;
}

AudienceRelation ViewpointPath::get_relation(const proto::Event::Area& area,
                                             Instant start_time) const {
  const AudienceRelation relation = coarse_track_.get_relation(area, start_time);
  return relation == AudienceRelation::unknown ? exact_track_.get_relation(area, start_time)
                                               : relation;
}

void ViewpointPath::Track::add_sample(const Pose& pose, Instant now) {
  const double distance = samples.empty() || samples.back().instance != pose.instance
                              ? std::numeric_limits<double>::infinity()
                              : get_distance(samples.back().position, pose.position);
  if (distance <= max_sample_radius) {
    samples.back().radius = std::max(samples.back().radius, distance);
    return;
  }
  samples.push_back({now, pose.instance, pose.position});
  while (samples.size() > 1 && samples[1].time <= now - retention) samples.pop_front();
}

AudienceRelation ViewpointPath::Track::get_relation(const proto::Event::Area& area,
                                                    Instant start_time) const {
  const Vector3 center = from_proto(area.center());
  bool may_be_inside = false;
  bool may_be_outside = false;
  for (const Sample& sample : std::views::reverse(samples)) {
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
