// The positions of one view's viewpoint in its recent frames, which decide most area events
// without a trail from the log.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "gateway/events/audience.h"

namespace nimbara::gateway {

class ViewpointPath {
 public:
  enum class Relation : std::uint8_t {
    inside,
    outside,
    at_edge,  // It has moved near or across the edge, without a jump.
    unknown,
  };

  // Returns the previous call's tick if the path lacks poses after it.
  std::optional<Tick> add_pose(const RootCopy& viewpoint, Instant now, Duration slot_duration);
  // Returns where the viewpoint has been from `start_time` on.
  [[nodiscard]] Relation get_relation(const proto::Event::Area& area, Instant start_time) const;

 private:
  struct Sample {
    Instant time;
    InstanceId instance{};
    Vector3 position;
    double radius = 0;  // Contains every position until the next sample.
    bool is_jump = false;
  };

  void add_sample(const Pose& pose, Instant now);

  std::deque<Sample> samples_;
  // The state at the latest add_pose.
  Instant pose_time_;
  ObjectId id_{};
  Tick tick_{};
  std::uint64_t continuity_id_ = 0;
  std::uint32_t teleport_count_ = 0;
  bool is_feed_late_ = false;
};

}  // namespace nimbara::gateway
