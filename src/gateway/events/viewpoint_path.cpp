#include "gateway/events/viewpoint_path.h"

#include <algorithm>
#include <limits>

#include "core/planted_bugs.h"
#include "protocol/codec/conversions.h"

namespace nimbara::gateway {
namespace {

constexpr double max_sample_radius = quanta_per_meter;
constexpr double min_jump_distance = 4 * quanta_per_meter;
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
  // After a jump to another shard, the mirror counts no teleport until it has subscribed there.
  // It also ignores the poses of an epoch once another feed has reported a later one. Each crossing
  // raises the epoch, so an increase above 1 may hide a stay in another shard, even if `shard_` and
  // the position are unchanged.
  const bool has_skipped_teleport =
      viewpoint.teleport_count - teleport_count_ > 1 ||
      to_number(object.epoch) - to_number(epoch_) > 1 ||
      (point.shard != shard_ &&
       measure_distance_from_last_sample(object.pose) >= min_jump_distance);
  std::optional<Tick> seen_tick;
  if (object.id != id_ || has_skipped_steps ||
      (has_skipped_teleport && !is_bug_planted("path_omits_teleport"))) {
    samples_.clear();
    if (object.id == id_ && object.tick != tick_) seen_tick = tick_;
  }
  pose_time_ = now;
  id_ = object.id;
  epoch_ = object.epoch;
  tick_ = object.tick;
  shard_ = point.shard;
  teleport_count_ = viewpoint.teleport_count;
  add_sample(object.pose, now);
  return seen_tick;
}

double ViewpointPath::measure_distance_from_last_sample(const Pose& pose) const {
  return samples_.empty() || samples_.back().instance != pose.instance
             ? std::numeric_limits<double>::infinity()
             : get_distance(samples_.back().position, pose.position);
}

void ViewpointPath::add_sample(const Pose& pose, Instant now) {
  const double distance = measure_distance_from_last_sample(pose);
  if (distance <= max_sample_radius) {
    samples_.back().radius = std::max(samples_.back().radius, distance);
    return;
  }
  samples_.push_back({now, pose.instance, pose.position, 0, distance >= min_jump_distance});
  while (samples_.size() > 1 && samples_[1].time <= now - event_retention) samples_.pop_front();
}

ViewpointPath::Relation ViewpointPath::get_relation(const proto::Event::Area& area,
                                                    Instant start_time) const {
  const Vector3 center = from_proto(area.center());
  bool may_be_inside = false;
  bool may_be_outside = false;
  bool has_jump = false;
  for (const Sample& sample : std::views::reverse(samples_)) {
    const bool is_same_instance = sample.instance == InstanceId{area.instance()};
    const double distance = get_distance(sample.position, center);
    may_be_inside |= is_same_instance && distance - sample.radius <= area.radius();
    may_be_outside |= !is_same_instance || distance + sample.radius > area.radius();
    if (sample.time <= start_time) {
      if (may_be_inside && may_be_outside) return has_jump ? Relation::unknown : Relation::at_edge;
      return may_be_inside ? Relation::inside : Relation::outside;
    }
    has_jump |= sample.is_jump;
  }
  return Relation::unknown;
}

}  // namespace nimbara::gateway
