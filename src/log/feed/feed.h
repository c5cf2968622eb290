// The replica's end of the feed: it keeps each subscriber's copy equal to the union of its topics.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "core/limits.h"
#include "log/feed/feed_interest.h"
#include "log/feed/message_encoding.h"
#include "log/feed/recent_events.h"
#include "log/service/peer_table.h"

namespace nimbara::shard {

inline constexpr std::size_t max_waiting_subscribe_count = 1'024;

// It keeps no list of a subscriber's objects: their placements and its topics determine them.
class Feed {
 public:
  // `authority` has a world.
  Feed(const Authority& authority, const RecentEvents& events, PeerTable& peers,
       std::size_t max_queue_byte_count);

  void handle_subscribe(ConnectionId connection, Role role, proto::Subscribe subscribe);
  void handle_disconnect(ConnectionId connection);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  [[nodiscard]] Instant poll(Instant now);

 private:
  // Serialized elements of a FeedUpdate.
  struct Departure {
    std::string tombstone;
    std::string upsert;  // Empty unless the sealing record has also changed the root.
  };
  struct Subscriber {
    ConnectionId connection{};
    std::optional<PartitionInterest> interest;  // Only a gateway has one.
    TopicSet topics;
    std::uint64_t request = 0;
    std::deque<proto::Subscribe> waiting_requests;  // The first one's minimum_index is not applied.
    bool is_synchronized = false;                   // Otherwise its next update is a reset.
    bool has_update_in_slot = false;
    // The queue limit excludes it: the largest snapshot from the latest reset on.
    std::size_t snapshot_byte_count = 0;
    std::optional<EventCursors> event_cursors;  // Of a gateway.
    MessageBuilder update;
  };

  void answer_requests(Subscriber& subscriber);
  void apply_request(Subscriber& subscriber, const proto::Subscribe& subscribe);
  void add_topic(Subscriber& subscriber, const Topic& topic);
  void remove_topic(Subscriber& subscriber, const Topic& topic);
  void remove_all_topics(Subscriber& subscriber);
  void add_objects(Subscriber& subscriber, std::vector<const Object*> objects,
                   bool are_upserts_needed);

  void add_slices(const proto::Batch& batch);
  void note_holder(ObjectId id);
  void add_holder_movement(const proto::BatchHeader& batch);
  void add_changes(const ApplyResult& result, bool is_batch);
  void add_change(const ApplyResult::Change& change, const Departure* departure);
  [[nodiscard]] std::span<Subscriber* const> get_subscribers(const Topic& topic) const;

  void send_update(Subscriber& subscriber, proto::FeedUpdate& header);
  void send_reset_if_drained(Subscriber& subscriber);

  const Authority& authority_;
  const RecentEvents& events_;
  PeerTable& peers_;
  std::size_t max_queue_byte_count_;
  TopicIndex index_;
  ObjectEncoder encoder_;
  std::map<ConnectionId, Subscriber> subscribers_;
  TopicMap<std::vector<Subscriber*>> topic_subscribers_;
  Instant slot_end_time_;
  // Includes each root with a holder topic whose movement ApplyResult.changes may omit.
  std::set<ObjectId> fine_holder_ids_;
};

}  // namespace nimbara::shard
