// The gateway's end of the feeds: subscribes each topic at the shards that may have its objects,
// follows holders from shard to shard, and finds the objects that no feed accounts for.
#pragma once

#include <map>
#include <set>

#include "authority/merged_store.h"
#include "gateway/upstream/shard_links.h"

namespace nimbara::gateway {

// Add topics only after the first definition. The const methods are thread-safe.
class CityMirror final : private MergedStore::Listener {
 public:
  CityMirror(ShardLinks& links, MirrorObserver& observer)
      : links_(links), store_(observer, *this) {}

  // Topics are reference-counted. The search for an unknown holder starts at `likely_shard`, or at
  // the shard in its id.
  void add_topic(const Topic& topic, std::optional<ShardId> likely_shard);
  void remove_topic(const Topic& topic);
  // Returns whether the store has the topic's objects. A cell doesn't wait for a stalled shard.
  [[nodiscard]] bool is_topic_ready(const Topic& topic) const;
  // Returns the shards at which an added cell topic is subscribed, in ascending order.
  [[nodiscard]] std::span<const ShardId> get_cell_shards(const Topic& cell) const;
  // Returns the shard at which an added holder topic is subscribed.
  [[nodiscard]] ShardId get_holder_shard(ObjectId holder) const;
  // Returns whether a stored root has had no source since a time in this closed interval.
  [[nodiscard]] bool has_departure(Instant earliest_time, Instant latest_time) const;
  // For a root without a source.
  [[nodiscard]] Instant get_departure_time(ObjectId id) const;
  // Returns the followed holders that have appeared in another shard since the previous call.
  [[nodiscard]] std::set<ObjectId> take_arrived_holders() { return std::exchange(arrivals_, {}); }

  // Returns false if the update is ignored.
  bool apply_update(ShardFeed& feed, const proto::FeedUpdate& update);
  void handle_locate_reply(ShardId shard, const proto::LocateReply& reply);
  void drop_shard(ShardId shard) { store_.drop_shard(shard); }
  // Sends the LocateRequests that are due. Call it at least every 50 ms.
  void poll(Instant now);

  [[nodiscard]] const MergedStore& get_merged_store() const { return store_; }
  [[nodiscard]] const ObjectStore& get_store() const { return store_.get_store(); }

 private:
  struct CellRoute {
    std::size_t reference_count = 0;
    std::vector<ShardId> shards;
  };
  struct HolderRoute {
    std::size_t reference_count = 0;
    ShardId shard{};
  };
  // For a root that has no source, and for a followed holder that the store lacks.
  struct Search {
    ShardId shard{};  // Where it is or will be at `epoch`, as far as is known.
    Epoch epoch{};
    Instant request_time = Instant::min();
    Instant departure_time;
    std::optional<ShardId> former_shard;  // It has the root or its tombstone until the deletion.
    bool is_repeated = false;
  };

  void handle_arrival(ObjectId id, ShardId shard) override;
  void handle_departure(ObjectId id, ShardId shard, Epoch epoch) override;
  void handle_removal(ObjectId id) override;

  void add_holder(ObjectId holder, std::optional<ShardId> likely_shard);
  void route_holder(ObjectId id, ShardId shard);
  void start_search(ObjectId id, const Search& search);
  [[nodiscard]] bool is_cell_subscribed(ObjectId id, ShardId shard) const;
  [[nodiscard]] bool is_search_needed(ObjectId id, ShardId shard) const;
  void send_locate_requests(ObjectId id, Search& search);
  void check_removal_memory(Instant now);

  ShardLinks& links_;
  MergedStore store_;
  // These are empty in a city with one shard.
  std::map<Topic, CellRoute> cells_;
  HashMap<ObjectId, HolderRoute> holders_;
  std::map<ObjectId, Search> searches_;
  std::set<ObjectId> arrivals_;
  ShardId updated_shard_{};  // Of the latest update.
  Instant now_;              // Of the latest poll.
  Instant search_time_ = Instant::max();
  Instant forget_time_;
};

}  // namespace nimbara::gateway
