// The log positions that a client has seen through other gateways. No frame may show older state.
//
// With districts the positions don't suffice: a login has none, and an object may have moved on
// from a shard whose position is reached. So a copy is shown only if its feed has reported
// everything up to the start of the session, and still had the object after that. A sealed copy is
// shown if the feed of its destination has got that far without the import.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <map>
#include <span>

#include "gateway/proxy/snapshot_barrier.h"
#include "gateway/proxy/world_proxy.h"
#include "gateway/view/frame_plan.h"

namespace nimbara::gateway {

class FeedPositions {
 public:
  FeedPositions(LinkProxy& links, const WorldProxy& world,
                const proto::ToGateway::Activate& activation, Instant now);

  [[nodiscard]] bool is_reached(ShardId shard) const;
  // Returns whether each of the linked `shards` is current or stalled, and no object is missing
  // between their feeds. The view's topics must be ready.
  [[nodiscard]] bool can_start_view(std::span<const ShardId> shards);
  // Returns whether the linked `shards` may have objects that the mirror lacks or must not show.
  [[nodiscard]] bool is_any_feed_behind(std::span<const ShardId> shards, Instant now) const;
  // Returns whether a forced recovery of one of the linked `shards` has lost the client's position.
  [[nodiscard]] bool has_lost_position(std::span<const ShardId> shards) const;
  // Call it for each frame.
  void erase_reached_positions();
  // Returns false while the copy may be outdated, so that it must not enter the view. The result is
  // equal for roots with equal origin keys.
  [[nodiscard]] bool is_copy_recent(ObjectIndex index) const;
  // Call it for each frame of a resumed session, before write_positions. A shard that the first
  // frame lacks stays in `withheld_areas` until a frame with tile updates has its objects.
  void write_withheld_areas(std::span<const ShardId> shards,
                            std::span<const ShardId> awaited_shards, const FramePlan& plan,
                            proto::Frame& frame);
  // Sets `index`, `positions`, `shard_terms` and `is_view_stalled`, for a view that depends on
  // `shards`. The frame must be sent.
  void write_positions(std::span<const ShardId> shards, proto::Frame& frame);

 private:
  struct ClientPosition {
    LogIndex index{};
    Term term{};  // 0 if the client has not told it.
  };

  void write_term(ShardId shard, proto::Frame& frame);
  [[nodiscard]] LogIndex get_position(ShardId shard) const;
  [[nodiscard]] bool is_current(ShardId shard) const;

  LinkProxy& links_;
  const WorldProxy& world_;
  Instant start_time_;
  SnapshotBarrier barrier_;
  // An entry is erased some time after it is reached.
  std::map<ShardId, ClientPosition> client_positions_;
  boost::container::small_flat_map<ShardId, Term, 2> sent_terms_;
  std::vector<ShardId> withheld_shards_;
};

}  // namespace nimbara::gateway
