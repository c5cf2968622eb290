#include "interpolation.h"

#include <algorithm>

namespace nimbara::sdk {
namespace {

constexpr double max_speed = 60.0 * quanta_per_meter;
constexpr double teleport_margin = 2.0 * quanta_per_meter;
constexpr double jitter_allowance_s = 0.1;
constexpr double min_blend_duration_s = 0.1;
constexpr double max_blend_duration_s = 0.25;
constexpr double full_turn = 65'536;

}  // namespace

void Track::add_update(const ObjectState& saved, Instant now, const UpdateTiming& timing) {
  const auto to_components = [](Vector3 vector, double heading) {
    return Components{1.0 * vector.x, 1.0 * vector.y, 1.0 * vector.z, heading};
  };
  const Components pose = to_components(saved.position, saved.heading);
  // An action or another gateway repeats the pose.
  if (slot_ && pose == saved_ && (saved.velocity != Vector3{}) == is_moving_) return;
  const double slot_gap = slot_ ? std::max(1.0, static_cast<double>(to_number(timing.slot)) -
                                                    static_cast<double>(to_number(*slot_)))
                                : HUGE_VAL;
  // A slow clock skips slots. A longer gap means that the object was at rest, or is new.
  const double max_slot_gap = std::max(1.0, timing.far_interval_ticks / timing.clock_rate);
  const bool is_periodic = slot_gap <= max_slot_gap;
  const double max_elapsed_s = std::min(slot_gap, max_slot_gap) * timing.step_duration_s;
  const double distance = std::hypot(pose[0] - saved_[0], pose[1] - saved_[1], pose[2] - saved_[2]);
  const bool is_continuous = slot_ && distance <= max_speed * max_elapsed_s + teleport_margin;
  const double step_length = get_distance({}, saved.velocity);
  // The mean speed limits a step that took two pose reports, or that a slow clock has stretched.
  const bool has_mean_speed = is_continuous && is_periodic && is_moving_ && step_length > 0;
  const double steps_per_second =
      has_mean_speed ? std::min(1 / timing.step_duration_s, distance / max_elapsed_s / step_length)
                     : timing.clock_rate / timing.step_duration_s;

  const Components displayed = is_continuous ? sample_components(now) : pose;
  velocity_ = to_components(saved.velocity, 0);
  for (std::size_t index = 0; index < pose.size(); ++index) {
    velocity_[index] *= steps_per_second;
    error_[index] = displayed[index] - pose[index] + velocity_[index] * timing.step_duration_s;
  }
  error_.back() = std::remainder(error_.back(), full_turn);
  saved_ = pose;
  slot_ = timing.slot;
  is_moving_ = step_length > 0;
  arrival_time_ = now;
  interval_s_ = is_periodic
                    ? max_elapsed_s
                    : timing.mid_interval_ticks * timing.step_duration_s / timing.clock_rate;
  step_duration_s_ = timing.step_duration_s;
}

DisplayedPose Track::sample_pose(Instant now) const {
  const auto round_component = [](double component) {
    return static_cast<std::int32_t>(std::llround(component));
  };
  const auto [x, y, z, heading] = sample_components(now);
  return {{round_component(x), round_component(y), round_component(z)},
          static_cast<std::uint16_t>(round_component(heading)),
          static_cast<double>(to_number(slot_.value_or(Slot{}))) +
              (is_moving_ ? get_time_offset_s(now) / step_duration_s_ : 0)};
}

double Track::get_time_offset_s(Instant now) const {
  return std::clamp(to_seconds(now - arrival_time_), 0.0, interval_s_ + jitter_allowance_s) -
         step_duration_s_;
}

Track::Components Track::sample_components(Instant now) const {
  const double offset_s = get_time_offset_s(now);
  const double blend_duration_s =
      std::clamp(interval_s_, min_blend_duration_s, max_blend_duration_s);
  const double weight =
      std::clamp(1 - to_seconds(now - arrival_time_) / blend_duration_s, 0.0, 1.0);
  Components components = saved_;
  for (std::size_t index = 0; index < components.size(); ++index)
    components[index] += velocity_[index] * offset_s + error_[index] * weight;
  return components;
}

void Interpolator::apply_changes(std::span<const ObjectId> removals,
                                 std::span<const ObjectUpdate> updates, Instant now,
                                 const UpdateTiming& timing) {
  for (const ObjectId id : removals) tracks_.erase(id);
  for (const ObjectUpdate& update : updates) {
    if (const auto entry = tracks_.find(update.id); entry != tracks_.end())
      entry->second.add_update(update, now, timing);
  }
}

DisplayedPose Interpolator::sample_pose(const ObjectState& object, Instant now,
                                        const UpdateTiming& timing) {
  const auto [entry, is_new] = tracks_.try_emplace(object.id);
  if (is_new) entry->second.add_update(object, now, timing);
  return entry->second.sample_pose(now);
}

}  // namespace nimbara::sdk
