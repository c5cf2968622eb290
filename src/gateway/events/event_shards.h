// The shards whose area events a session reads: those near its viewpoint, and those that it has
// left before it had all their events up to then.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <vector>

#include "gateway/events/event_delivery.h"
#include "gateway/proxy/link_proxy.h"

namespace nimbara::gateway {

class EventShards {
 public:
  EventShards(LinkProxy& links, EventDelivery& delivery) : links_(links), delivery_(delivery) {}

  // The character may have been teleported since the client's last frame.
  void resume_after(const proto::ToGateway::Activate& activate);
  // Adds the shards near a route that no frame has shown. Call it before update_shards.
  void add_route(std::span<const TrailStore::RoutePoint> points);
  // Call it before each round. It keeps the links to the former shards open.
  void update_shards(std::span<const ShardId> nearby_shards);
  [[nodiscard]] std::span<const ShardId> get_shards() const {
    return {shards_.data(), shards_.size()};
  }
  [[nodiscard]] bool has_former_shards() const { return !former_shards_.empty(); }

 private:
  struct FormerShard {
    Instant departure_time;
    // The last index of its feed, once that has passed departure_time.
    std::optional<LogIndex> end_index;
  };

  [[nodiscard]] bool check_completion(ShardId shard, FormerShard& former);

  LinkProxy& links_;
  EventDelivery& delivery_;
  std::optional<ShardId> resumed_shard_;  // Until the first update_shards.
  std::vector<ShardId> nearby_shards_;
  std::map<ShardId, FormerShard> former_shards_;
  boost::container::small_vector<ShardId, 4> shards_;
};

}  // namespace nimbara::gateway
