// What the apply thread and the feed stage tell each other. The messages to the feed form one
// stream, and each describes the state at its position in that stream.
#pragma once

#include "log/feed/event_window_set.h"
#include "log/feed/feed_history.h"
#include "log/feed/sealed_roots.h"
#include "log/stage/stage_link.h"

namespace nimbara::shard {

// The apply thread starts no copy while the feed has not confirmed this many objects, which take it
// about 10 ms. So the updates of a step wait for that long, and for one copy.
inline constexpr std::size_t copy_window_object_count = 4'096;

// Identifies a state of the shard.
struct FeedPosition {
  LogIndex index{};
  std::int64_t world_time_us = 0;
  std::uint64_t trailing_entry_count = 0;  // As in FeedUpdate.
};

// Starts a leadership.
struct FeedStart {
  FeedPosition position;
  FeedHistory history;
  proto::PartitionMap map;
  EventClock event_clock;
  EventWindows event_windows;
  SealedRootChanges sealed_roots;
};

// The followed roots that have only LAYER_FINE, or with an absent placement, no longer are such.
using FineHolderChanges = std::vector<std::pair<ObjectId, std::optional<Placement>>>;

struct FeedProgress {
  FeedPosition position;
  EventUpdate events;
  FineHolderChanges fine_holders;
  std::shared_ptr<const FeedEntry> entry;  // Null unless a record was applied.
  // The steps of those roots; `entry` has them only in slices.
  PoseList holder_steps;
  SealedRootChanges sealed_roots;
};

// Subscribers get an update in each slot only while the apply thread runs.
struct SlotEnd {};

// What a snapshot needs besides the members of its topics.
struct SnapshotContext {
  proto::ImportedGroups imported_groups;
  std::shared_ptr<const proto::WorldDefinition> definition;
};

struct TopicContents {
  ConnectionId connection{};
  std::vector<Topic> topics;
  std::vector<Object> objects;             // Each member of `topics` once.
  std::optional<SnapshotContext> context;  // With the last part that answers a CopyRequest.
};

struct SubscriptionRequest {
  ConnectionId connection{};
  Role role = Role::player;
  std::shared_ptr<SharedConnection> channel;
  proto::Subscribe subscribe;  // Its topics are valid.
  // The contents of its topics if they are small, to save a CopyRequest.
  std::optional<TopicContents> contents;
};

// A message that must follow the updates up to its state. A subscriber that is behind gets
// FromReplica.has_dropped_replies instead, once it has caught up.
struct OrderedReply {
  ConnectionId connection{};
  std::shared_ptr<SharedConnection> channel;
  std::string bytes;
};

struct SubscriberDisconnection {
  ConnectionId connection{};
};

// Adds to the topics that the apply thread copies for one subscriber.
struct CopyRequest {
  ConnectionId connection{};
  std::vector<Topic> topics;
  bool is_reset = false;
  bool is_continuation = false;  // The feed may have earlier parts of the same copy.
};
struct CopyCancellation {
  ConnectionId connection{};
};
// The feed has handled this many more objects of TopicContents.
struct CopyReceipt {
  std::size_t object_count = 0;
};
// The apply thread follows a root from each Subscribe that adds its holder topic. The feed releases
// the root once for each such addition.
struct HolderRelease {
  std::vector<ObjectId> roots;
};
struct SubscriberRefusal {
  ConnectionId connection{};
  std::string reason;
};

// The rare and large messages are held by pointers, to keep the others small.
using ToFeed = std::variant<StagePing, StageStop, std::unique_ptr<FeedStart>, FeedProgress, SlotEnd,
                            std::unique_ptr<SubscriptionRequest>, TopicContents, OrderedReply,
                            SubscriberDisconnection>;
using FromFeed = std::variant<StagePong, StageStopped, CopyRequest, CopyCancellation, CopyReceipt,
                              HolderRelease, SubscriberRefusal>;
using FeedLink = StageLink<ToFeed, FromFeed>;

}  // namespace nimbara::shard
