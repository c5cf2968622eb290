// The replica's end of the feed: it keeps each subscriber's copy equal to the union of its topics.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/limits.h"
#include "log/feed/copy_requester.h"
#include "log/feed/feed_interest.h"
#include "log/feed/feed_router.h"
#include "log/feed/feed_sender.h"

namespace nimbara::shard {

inline constexpr std::size_t max_waiting_subscribe_count = 1'024;

// Lives for one leadership, in the feed stage.
class Feed {
 public:
  Feed(Environment& environment, FeedLink::Mailboxes& mailboxes, FeedStart start,
       std::size_t max_queue_byte_count);

  void handle_event(FeedProgress progress);
  void handle_event(SlotEnd slot_end);
  void handle_event(std::unique_ptr<SubscriptionRequest> request);
  void handle_event(TopicContents contents);
  void handle_event(OrderedReply reply);
  void handle_event(SubscriberDisconnection disconnection);
  // Writes the updates, and continues replays and snapshots.
  [[nodiscard]] Instant poll(Instant now);
  void flush_messages();

 private:
  struct Subscriber : FeedRecipient {
    Subscriber(const SubscriptionRequest& first_request, FeedLink::Mailboxes& mailboxes)
        : connection(first_request.connection),
          sender(first_request.channel),
          copies(first_request.connection, mailboxes) {}

    // Returns whether the SubscriptionRequest::contents of the latest request are worth keeping.
    [[nodiscard]] bool can_use_contents();

    ConnectionId connection;
    FeedSender sender;
    CopyRequester copies;
    std::optional<PartitionInterest> interest;  // Only a gateway has one.
    std::uint64_t request = 0;
    // They wait for the first one's minimum_index or topics, or for the end of a replay.
    std::deque<proto::Subscribe> waiting_requests;
    // Unless it is synchronized, it needs the history after this index, or a reset if it has none.
    std::optional<LogIndex> replay_index;
    bool is_refused = false;  // It gets nothing more, and its connection is about to end.
    bool has_update_in_slot = false;
    std::uint64_t request_age = 0;     // In slots, of the latest request.
    bool has_dropped_replies = false;  // And has not been told so.
    bool needs_definition = true;      // A node gets it with its session instead.
    // The queue limit excludes it: the largest snapshot from the latest reset on.
    std::size_t snapshot_byte_count = 0;
    std::optional<EventCursors> event_cursors;  // The cursors of a gateway.
  };

  // The subscribers take turns, and share one limit on the encoded objects.
  [[nodiscard]] Instant send_backlogs(Instant now);
  // Sends whichever answers and reset the subscriber can get now.
  void serve_subscriber(Subscriber& subscriber);
  void answer_requests(Subscriber& subscriber);
  // Returns whether the copy has the topics that the first waiting request changes.
  [[nodiscard]] bool obtain_changed_topics(Subscriber& subscriber);
  void apply_request(Subscriber& subscriber, const proto::Subscribe& subscribe);
  void restart_subscription(Subscriber& subscriber, const proto::Subscribe& subscribe);
  void add_topic(Subscriber& subscriber, const Topic& topic);
  void remove_topic(Subscriber& subscriber, const Topic& topic);
  void remove_all_topics(Subscriber& subscriber);
  void release_topic(const Topic& topic);
  void end_subscription(Subscriber& subscriber);
  void refuse_subscriber(Subscriber& subscriber, std::string reason);
  void add_objects(Subscriber& subscriber, std::vector<ObjectId> ids, bool are_upserts_needed);
  void add_upserts(Subscriber& subscriber,
                   std::span<const std::pair<const Object*, Access>> upserts);
  void add_sealed_roots(Subscriber& subscriber, const TopicSet& topics);
  void add_snapshot(Subscriber& subscriber, FeedSnapshot snapshot);

  // Returns an update that only identifies the present state.
  [[nodiscard]] proto::FeedUpdate make_header() const {
    proto::FeedUpdate header = make_update_header(position_.index, position_.world_time_us);
    header.set_trailing_entry_count(position_.trailing_entry_count);
    return header;
  }
  // Call it after the router. Sends nothing to a subscriber that `entry` doesn't concern.
  void send_entry(Subscriber& subscriber, const FeedEntry& entry);
  void send_update(Subscriber& subscriber, const proto::FeedUpdate& header);
  // Serves all subscribers that can take a replay in one pass over the history.
  void send_replays();
  [[nodiscard]] FeedRouter::RecipientMap collect_holder_cells(LogIndex start_index) const;
  // Does nothing for a subscriber that the history can still serve.
  void send_reset_if_due(Subscriber& subscriber);
  void send_reset(Subscriber& subscriber);

  FeedLink::Mailboxes& mailboxes_;
  std::size_t max_queue_byte_count_;
  FeedPosition position_;
  FeedHistory history_;
  proto::PartitionMap map_;
  EventWindowSet events_;
  std::map<ObjectId, Placement> fine_holders_;  // As FeedProgress::fine_holders has set them.
  SealedRootIndex sealed_roots_;
  FeedRouter router_;
  ObjectEncoder encoder_;
  std::map<ConnectionId, Subscriber> subscribers_;
  HolderRelease released_holders_;
  // The contents of the reset request that is being handled.
  std::optional<TopicContents> reset_contents_;
  bool has_new_resumption_ = false;
  std::size_t unconfirmed_object_count_ = 0;  // For the next CopyReceipt.
  ConnectionId next_backlog_connection_{};
};

}  // namespace nimbara::shard
