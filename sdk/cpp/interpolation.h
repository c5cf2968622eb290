// The displayed poses of objects. docs/reference/protocol.md defines the rules, which
// sdk/typescript shares.
#pragma once

#include <array>
#include <optional>
#include <unordered_map>

#include "client_state.h"
#include "core/time.h"

namespace nimbara::sdk {

struct UpdateTiming {
  Slot slot{};  // The slot of the frame. Ticks measure no time, because actions take ticks too.
  double step_duration_s = 0;
  double mid_interval_ticks = 1;
  double far_interval_ticks = 1;
  double clock_rate = 1;
};

class Track {
 public:
  void add_update(const ObjectState& saved, Instant now, const UpdateTiming& timing);
  // Requires an update.
  [[nodiscard]] DisplayedPose sample_pose(Instant now) const;

 private:
  using Components = std::array<double, 4>;  // x, y and z in quanta, and the heading in its units.

  // Returns the displayed time minus that of the saved pose.
  [[nodiscard]] double get_time_offset_s(Instant now) const;
  [[nodiscard]] Components sample_components(Instant now) const;

  std::optional<Slot> slot_;
  bool is_moving_ = false;
  Components saved_{};
  Components velocity_{};  // Per second of real time.
  Components error_{};     // Displayed minus projected, at arrival_time_.
  Instant arrival_time_{};
  double interval_s_ = 0;  // The expected time until the next update.
  double step_duration_s_ = 0;
};

// Tracks an object from the first request for its pose, so a client that draws nothing pays
// nothing.
class Interpolator {
 public:
  [[nodiscard]] bool has_tracks() const { return !tracks_.empty(); }
  void apply_changes(std::span<const ObjectId> removals, std::span<const ObjectUpdate> updates,
                     Instant now, const UpdateTiming& timing);
  [[nodiscard]] DisplayedPose sample_pose(const ObjectState& object, Instant now,
                                          const UpdateTiming& timing);

 private:
  std::unordered_map<ObjectId, Track> tracks_;
};

}  // namespace nimbara::sdk
