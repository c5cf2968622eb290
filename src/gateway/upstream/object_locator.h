// Follows holders from shard to shard, and finds the objects that no feed accounts for.
#pragma once

#include <map>
#include <set>

#include "authority/merged_store.h"
#include "gateway/upstream/topic_router.h"

namespace nimbara::gateway {

// It has no work in a city with one shard. The const methods are thread-safe.
class ObjectLocator final : public MergedStore::Listener {
 public:
  ObjectLocator(ShardLinks& links, TopicRouter& router, MergedStore& store)
      : links_(links), router_(router), store_(store) {}

  // Returns the shard for a new holder topic. The search for an unknown holder starts at
  // `likely_shard`, or at the shard in its id.
  [[nodiscard]] ShardId locate_holder(ObjectId holder, std::optional<ShardId> likely_shard);
  // Call it before the store applies an update of `shard`.
  void set_updated_shard(ShardId shard) { updated_shard_ = shard; }
  void record_reset(ShardId shard) { reset_times_[shard] = links_.get_time(); }
  void handle_locate_reply(ShardId shard, const proto::LocateReply& reply);
  // Sends the LocateRequests that are due.
  void poll(Instant now);

  // Returns whether a stored root has had no source since a time in this closed interval.
  [[nodiscard]] bool has_departure(Instant earliest_time, Instant latest_time) const;
  // For a root without a source.
  [[nodiscard]] Instant get_departure_time(ObjectId id) const;
  // For a root without a source. Returns whether the destination's feed is certain to report the
  // import of each stored member of its group. Until that report no newer copy exists in the feed.
  [[nodiscard]] bool is_group_import_observable(ObjectId id) const;
  // Returns whether the shard that created a followed holder has neither it nor its tombstone.
  [[nodiscard]] bool is_nonexistent(ObjectId holder) const {
    const auto search = searches_.find(holder);
    return search != searches_.end() && search->second.is_nonexistent;
  }
  // Returns the followed holders that have appeared in another shard since the previous call.
  [[nodiscard]] std::set<ObjectId> take_arrived_holders() { return std::exchange(arrivals_, {}); }

 private:
  // For a root that has no source, and for a followed holder that the store lacks.
  struct Search {
    ShardId shard{};  // Where it is or will be at `epoch`, as far as is known.
    Epoch epoch{};
    Instant request_time = Instant::min();
    Instant departure_time;
    std::optional<ShardId> former_shard;  // It has the root or its tombstone until the deletion.
    bool is_repeated = false;
    bool is_nonexistent = false;
    // Set only if the source's feed has reported the seal of the stored copy for `shard`.
    Instant earliest_seal_time = Instant::min();
  };

  void handle_arrival(ObjectId id, ShardId shard) override;
  void handle_departure(ObjectId id, ShardId shard, Epoch epoch) override;
  void handle_removal(ObjectId id) override;

  [[nodiscard]] const ObjectStore& get_store() const { return store_.get_store(); }
  void start_search(ObjectId id, const Search& search);
  [[nodiscard]] bool is_cell_subscribed(ObjectId id, ShardId shard) const;
  [[nodiscard]] bool is_search_needed(ObjectId id, ShardId shard) const;
  [[nodiscard]] bool is_import_observable(const Object& root) const;
  void send_locate_requests(ObjectId id, Search& search);
  void search_stalled_holders();
  void ask_all_shards(ObjectId id);
  void detach_if_outdated(ObjectId id, const proto::LocateReply& reply);

  ShardLinks& links_;
  TopicRouter& router_;
  MergedStore& store_;
  std::map<ObjectId, Search> searches_;
  std::set<ObjectId> arrivals_;
  std::map<ShardId, Instant> reset_times_;  // Of the latest snapshot that replaced a feed.
  ShardId updated_shard_{};                 // Of the latest update.
  Instant now_;                             // Of the latest poll.
  Instant search_time_ = Instant::max();
  Instant stall_check_time_;
  HashMap<ObjectId, Instant> stalled_request_times_;  // The next of each holder in a stalled shard.
};

}  // namespace nimbara::gateway
