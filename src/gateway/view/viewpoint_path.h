// The positions of one view's viewpoint in its recent frames, which decide most area events
// without a trail from the log.
#pragma once

#include <cstdint>
#include <deque>

#include "core/geometry.h"
#include "protocol/event_window.h"

namespace nimbara::gateway {

class ViewpointPath {
 public:
  enum class Relation : std::uint8_t {
    inside,
    outside,
    at_edge,  // It has moved near or across the edge, without a jump.
    unknown,
  };

  void add_pose(const Pose& pose, Instant now);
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

  std::deque<Sample> samples_;
  Instant pose_time_;  // Of the latest add_pose.
};

}  // namespace nimbara::gateway
