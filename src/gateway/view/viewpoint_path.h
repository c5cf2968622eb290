// The positions of one view's viewpoint in its recent frames, which decide most area events
// without a trail from the log.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "authority/object.h"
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

  // The viewpoint's feed has reported every change up to `confirmed_time`. Returns the previous
  // call's tick if the path lacks the steps after it.
  std::optional<Tick> add_pose(const Object& viewpoint, Instant now, Instant confirmed_time);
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
  // Of the latest add_pose.
  Instant pose_time_;
  ObjectId id_{};
  Tick tick_{};
  bool is_feed_late_ = false;
};

}  // namespace nimbara::gateway
