// The replica's end of the feed: it keeps each subscriber's copy equal to the union of its topics.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "core/limits.h"
#include "log/feed/feed_history.h"
#include "log/feed/feed_interest.h"
#include "log/feed/feed_router.h"
#include "log/feed/recent_events.h"
#include "log/feed/reset_pacer.h"
#include "log/feed/sealed_roots.h"
#include "log/peers/peer_table.h"

namespace nimbara::shard {

inline constexpr std::size_t max_waiting_subscribe_count = 1'024;

// Every replica has one, so a new leader has the topic index and the history from its start.
class Feed {
 public:
  Feed(const Authority& authority, const RecentEvents& events, PeerTable& peers,
       std::size_t max_queue_byte_count);

  // Requires a world.
  void handle_subscribe(ConnectionId connection, Role role, proto::Subscribe subscribe);
  void handle_disconnect(ConnectionId connection);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // Ends all subscriptions too.
  void handle_state_replaced();
  void end_subscriptions();
  [[nodiscard]] Instant poll(Instant now);
  // Its subscriber gets no answer meanwhile.
  [[nodiscard]] bool is_sending_large_snapshot() const { return pacer_.is_busy(); }
  // Returns whether `connection` has a subscription with updates or answers that are not queued
  // yet.
  [[nodiscard]] bool is_subscriber_behind(ConnectionId connection) const;

 private:
  struct Subscriber : FeedRecipient {
    ConnectionId connection{};
    std::optional<PartitionInterest> interest;  // Only a gateway has one.
    std::uint64_t request = 0;
    // They wait for the first one's minimum_index, or for the end of a replay.
    std::deque<proto::Subscribe> waiting_requests;
    // Unless it is synchronized, it needs the history after this index, or a reset if it has none.
    std::optional<LogIndex> replay_index;
    bool has_update_in_slot = false;
    bool needs_definition = true;  // A node gets it with its session instead.
    // The queue limit excludes it: the largest snapshot from the latest reset on.
    std::size_t snapshot_byte_count = 0;
    std::optional<EventCursors> event_cursors;  // Of a gateway.
  };

  void answer_requests(Subscriber& subscriber);
  void apply_request(Subscriber& subscriber, const proto::Subscribe& subscribe);
  void restart_subscription(Subscriber& subscriber, const proto::Subscribe& subscribe);
  void add_topic(Subscriber& subscriber, const Topic& topic);
  void remove_topic(Subscriber& subscriber, const Topic& topic);
  void remove_all_topics(Subscriber& subscriber);
  void add_objects(Subscriber& subscriber, std::vector<ObjectId> ids, bool are_upserts_needed);
  void add_sealed_roots(Subscriber& subscriber, const TopicSet& topics);
  void add_snapshot(Subscriber& subscriber, FeedSnapshot snapshot);

  void note_holder(ObjectId id);
  void add_holder_movement(const proto::BatchHeader& batch);

  // Call it after the router. Sends nothing to a subscriber that `entry` doesn't concern.
  void send_entry(Subscriber& subscriber, const FeedEntry& entry);
  void send_update(Subscriber& subscriber, const proto::FeedUpdate& header);
  // Serves all subscribers that can take a replay in one pass over the history.
  void send_replays();
  [[nodiscard]] FeedRouter::RecipientMap collect_holder_cells(LogIndex start_index) const;
  void finish_replay(Subscriber& subscriber);
  // Does nothing for a subscriber that the history can still serve.
  void send_reset_if_due(Subscriber& subscriber);
  void send_reset(Subscriber& subscriber);

  const Authority& authority_;
  const RecentEvents& events_;
  PeerTable& peers_;
  std::size_t max_queue_byte_count_;
  TopicIndex index_;
  FeedHistory history_;
  FeedRouter router_;
  SealedRootCache sealed_roots_;
  ResetPacer pacer_;
  ObjectEncoder encoder_;
  std::map<ConnectionId, Subscriber> subscribers_;
  Instant slot_end_time_;
  bool has_new_resumption_ = false;
  // Includes each root with a holder topic whose movement ApplyResult.changes may omit.
  std::set<ObjectId> fine_holder_ids_;
};

}  // namespace nimbara::shard
