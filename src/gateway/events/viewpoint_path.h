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
  // Returns the previous call's tick if the path lacks poses after it, unless those can't be near
  // a district of `layout` that the previous pose was not near. `layout` may be null.
  std::optional<Tick> add_pose(const RootCopy& viewpoint, const proto::WorldDefinition* layout,
                               Instant now, Duration slot_duration);
  // Returns `inside` or `outside` if the viewpoint has been there from `start_time` on, and
  // otherwise `unknown`.
  [[nodiscard]] AudienceRelation get_relation(const proto::Event::Area& area,
                                              Instant start_time) const;

 private:
  struct Sample {
    Instant time;
    InstanceId instance{};
    Vector3 position;
    double radius = 0;  // Contains every position until the next sample.
  };
  struct Track {
    void clear_samples();
    void add_sample(const Pose& pose, Instant now);
    [[nodiscard]] AudienceRelation get_relation(const proto::Event::Area& area,
                                                Instant start_time) const;

    double max_sample_radius = 0;
    Duration retention{};
    // Most calls of add_sample read no earlier sample, which would miss the cache.
    std::optional<Sample> latest_sample{};
    std::deque<Sample> earlier_samples{};
    Instant expiry_time{};  // Of the next check for samples beyond `retention`.
  };

  // For a gap with at most one teleport.
  [[nodiscard]] bool may_have_neared_district(const Object& viewpoint,
                                              const proto::WorldDefinition& layout,
                                              Duration slot_duration) const;

  Track coarse_track_{quanta_per_meter, event_retention};
  Track exact_track_{0, 1s};  // Spares a trail to a viewpoint that only moves near an edge.
  // The state at the latest add_pose.
  Instant pose_time_;
  ObjectId id_{};
  Tick tick_{};
  Vector3 position_;
  std::uint64_t continuity_id_ = 0;
  std::uint32_t teleport_count_ = 0;
  bool is_feed_late_ = false;
};

}  // namespace nimbara::gateway
