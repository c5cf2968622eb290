// Follows holders from shard to shard, and finds the objects that no feed accounts for.
#pragma once

#include <map>
#include <set>

#include "core/request_tracker.h"
#include "gateway/upstream/holder_search_sender.h"
#include "gateway/upstream/topic_router.h"
#include "log_client/merged_store.h"

namespace nimbara::gateway {

// In a city with one shard it finds only the roots that were removed while a topic was unanswered.
// The const methods are thread-safe.
class ObjectLocator final : public MergedStore::Listener {
 public:
  ObjectLocator(ShardLinks& links, TopicRouter& router, MergedStore& store)
      : links_(links), router_(router), store_(store) {}

  // Returns the shard for a new holder topic. The search for an unknown holder starts at
  // `likely_shard`, or at the shard in its id.
  [[nodiscard]] ShardId locate_holder(ObjectId holder, std::optional<ShardId> likely_shard);
  // Call it for each message of `shard` that is no feed update. It ignores those of other types.
  void handle_message(ShardId shard, const proto::FromReplica& message);
  // Call it after each update of the store. Drops the departed roots that nobody follows.
  void settle_departures();
  // Sends the LocateRequests that are due.
  void poll(Instant now);

  // Returns the ascending followed holders of which the shard that created them has neither the
  // object nor a tombstone.
  [[nodiscard]] std::vector<ObjectId> list_nonexistent_holders() const;
  // Returns the stored roots that have no source.
  [[nodiscard]] std::vector<ObjectIndex> list_departed_roots() const;
  // Returns the followed holders that have appeared in another shard since the previous call.
  [[nodiscard]] std::set<ObjectId> take_arrived_holders() { return std::exchange(arrivals_, {}); }

 private:
  // For a root that has no source, and for a followed holder that the store lacks.
  struct Search {
    ShardId shard{};  // Where it is or will be at `epoch`, as far as is known.
    Epoch epoch{};
    Instant check_time = Instant::min();
    std::optional<ShardId> former_shard;  // It has the root or its tombstone until the deletion.
    // Unless it is 0, no shard is asked before the feed of `shard` reports this group's import.
    std::uint64_t awaited_sequence = 0;
    int round_count = 0;
    Instant round_time = Instant::min();  // The earliest time of the next round of requests.
    std::set<ShardId> asked_shards;
    bool is_nonexistent = false;
    ObjectId companion{};  // A followed holder that was sealed in the same group.
  };

  void handle_arrival(ObjectId id, ShardId shard) override;
  void handle_departure(ObjectId id, const MergedStore::Departure& departure) override;
  void handle_removal(ObjectId id) override;
  [[nodiscard]] bool should_retain_root(const Object& root, ShardId shard) const override;

  [[nodiscard]] const ObjectStore& get_store() const { return store_.get_store(); }
  void handle_locate_reply(ShardId shard, const proto::LocateReply& reply);
  void handle_holder_locations(const proto::HolderLocations& locations);
  void start_search(ObjectId id, const Search& search);
  void end_search(ObjectId id);
  void check_searches();
  [[nodiscard]] bool is_cell_subscribed(ObjectId id, ShardId shard) const;
  [[nodiscard]] bool is_search_needed(ObjectId id, ShardId shard) const;
  void follow_departure(ObjectId id, const MergedStore::Departure& departure, ObjectId companion);
  [[nodiscard]] ObjectId find_companion(ObjectIndex index) const;
  [[nodiscard]] bool may_be_linked(ObjectId id, ObjectId companion) const;
  void start_round_if_due(ObjectId id, Search& search);
  void send_due_requests();
  void search_stalled_holders();
  void detach_if_outdated(ObjectId id, ShardId shard, Epoch epoch);

  ShardLinks& links_;
  TopicRouter& router_;
  MergedStore& store_;
  std::map<ObjectId, Search> searches_;
  std::set<ObjectId> arrivals_;
  std::vector<ObjectId> unsettled_ids_;  // Sealed in the present update, and in no topic.
  Instant now_;                          // The time of the latest poll.
  Instant search_time_ = Instant::max();
  Instant stall_check_time_;
  RequestTracker<std::pair<ObjectId, ShardId>> requests_{{}, /*jitter_seed=*/1};
  std::map<ShardId, std::uint64_t> synchronizations_;  // As of the latest poll.
  HolderSearchSender holder_searches_{links_};
};

}  // namespace nimbara::gateway
