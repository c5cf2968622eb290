// Where one session's viewpoint was at the time of an area event: from the poses that the session
// has observed, or else from the log's trail.
#pragma once

#include "gateway/events/viewpoint_path.h"
#include "gateway/mirror/trail_store.h"

namespace nimbara::gateway {

class PositionHistory {
 public:
  explicit PositionHistory(const TrailStore& trails) : trails_(trails) {}

  // Call it in every round, also if the client gets no frame.
  void start_round(Instant now, Duration slot_duration);
  // As ViewpointPath::add_pose.
  [[nodiscard]] std::optional<Tick> observe_viewpoint(const RootCopy& viewpoint,
                                                      const proto::WorldDefinition* layout);

  // `entry` is an area event, and `viewpoint` is the argument of the latest observe_viewpoint.
  [[nodiscard]] AudienceRelation find_relation(const EventWindow::Entry& entry,
                                               const RootCopy& viewpoint);
  // Returns the part of the trail that find_relation has lacked since observe_viewpoint.
  [[nodiscard]] const std::optional<TrailRange>& get_awaited_range() const {
    return awaited_range_;
  }

 private:
  [[nodiscard]] AudienceRelation find_trail_relation(const EventWindow::Entry& entry,
                                                     const Object& viewpoint);
  // Returns whether the store has the trail from start_time_us on, and otherwise awaits it.
  [[nodiscard]] bool require_trail(const EventWindow::Entry& entry, const Object& viewpoint,
                                   std::int64_t start_time_us);

  const TrailStore& trails_;
  ViewpointPath path_;
  Instant round_time_ = Instant::max();
  Duration slot_duration_{};
  std::optional<TrailRange> awaited_range_;
};

}  // namespace nimbara::gateway
