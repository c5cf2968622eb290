// The apply thread's part of the feed. It turns each record into an immutable entry, and copies the
// objects that snapshots need. Every replica has one, so a new leader has the topic index and the
// history from its start. Only a leader sends its feed stage anything.
#pragma once

#include "log/feed/followed_roots.h"
#include "log/feed/recent_events.h"
#include "log/feed/topic_copier.h"
#include "log/peers/peer_table.h"

namespace nimbara::shard {

class FeedPublisher {
 public:
  // Starts the feed stage. A subscriber with more than `max_queue_byte_count` unsent bytes gets no
  // updates until its queue drains.
  FeedPublisher(Environment& environment, const Authority& authority, RecentEvents& events,
                PeerTable& peers, std::size_t max_queue_byte_count);

  // Call it after RecentEvents::handle_applied.
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  void handle_state_replaced();  // Not while it serves.
  void handle_disconnect(ConnectionId connection);
  void receive_stage_messages();
  [[nodiscard]] Instant poll(Instant now);

  void start_serving();  // Requires a world.
  void stop_serving();   // Ends all subscriptions.
  // These two need start_serving, and a connection of the PeerTable.
  void handle_subscribe(ConnectionId connection, Role role, proto::Subscribe subscribe);
  // `reply` follows the updates up to the present state, or is dropped if its receiver is behind.
  void send_ordered_reply(ConnectionId connection, const proto::FromReplica& reply);

  // Its subscriber gets no answer meanwhile.
  [[nodiscard]] bool is_sending_large_snapshot() const {
    return service_ && service_->copier.is_pacing_resets();
  }
  [[nodiscard]] FeedLink& get_link() { return link_; }

 private:
  // The state of one leadership.
  struct Service {
    FollowedRoots followed_roots;
    TopicCopier copier;
    SealedRootTracker sealed_roots;
    Instant slot_end_time;
  };

  [[nodiscard]] Service& get_service();
  [[nodiscard]] FeedPosition get_position() const;
  void publish_entry(const std::shared_ptr<const FeedEntry>& entry, SealedRootChanges sealed_roots);
  // Publishes what has changed without a record.
  void publish_other_changes();
  [[nodiscard]] FeedProgress take_progress();
  void handle_event(const CopyRequest& request);
  void handle_event(const CopyCancellation& cancellation);
  void handle_event(const CopyReceipt& receipt);
  void handle_event(const HolderRelease& release);
  void handle_event(const SubscriberRefusal& refusal);

  Environment& environment_;
  const Authority& authority_;
  RecentEvents& events_;
  PeerTable& peers_;
  TopicIndex index_;
  FeedHistory history_;
  std::optional<Service> service_;
  LogIndex published_index_{};
  std::optional<Instant> wakeup_deadline_;  // From the first entry since the previous poll.
  FeedLink link_;
};

}  // namespace nimbara::shard
