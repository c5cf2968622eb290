// Supplies one session's EventDelivery with its evidence: the mirror's copies, the shards whose
// area events the session needs, and trails from the log.
#pragma once

#include <optional>

#include "gateway/connection/gateway_context.h"
#include "gateway/events/event_shards.h"

namespace nimbara::gateway {

class SessionEvents {
 public:
  // `welcome` has the session's proof from its first frame on.
  SessionEvents(GatewayContext& context, const proto::Frame::Welcome& welcome);

  [[nodiscard]] EventDelivery& get_delivery() { return delivery_; }
  void resume_after(const proto::ToGateway::Activate& activate);
  // Call it before each round. It sends requests to the log.
  void prepare_round(const Object& character, const Object& viewpoint,
                     std::span<const ShardId> nearby_shards);
  void write_events(const Object& character, const Object& viewpoint, bool is_target_offline,
                    proto::Frame& frame);

 private:
  // The fetch of a part of the viewpoint's route that no frame has shown.
  struct RouteSearch {
    TrailRange range;
    std::int64_t min_start_time_us = 0;  // Earlier events have expired.
    std::int64_t seen_time_us = 0;       // A trail that starts later lacks a part of the route.
    // A route that ends earlier means that the viewpoint's tick may lead the slots.
    std::int64_t expected_end_time_us = 0;
  };

  [[nodiscard]] RootCopy make_root_copy(const Object& root) const;
  [[nodiscard]] FeedPoint find_confirmed_point(const Object& root) const;
  [[nodiscard]] RouteSearch make_route_search(Tick seen_tick, const Object& viewpoint,
                                              bool is_spectating) const;
  void search_route(const Object& viewpoint, bool is_spectating);
  void request_trail(const Object& viewpoint, TrailRange range);

  GatewayContext& context_;
  EventDelivery delivery_;
  EventShards shards_{context_.feeds.links, delivery_};
  std::optional<RouteSearch> route_search_;
};

}  // namespace nimbara::gateway
