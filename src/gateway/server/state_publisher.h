// Decides when the workers get a new state of the mirror, and publishes it.
#pragma once

#include "gateway/server/mirror_context.h"
#include "gateway/server/topic_registry.h"

namespace nimbara::gateway {

// Each round has a state. Between two rounds, one follows a change that a worker awaits.
class StatePublisher {
 public:
  // It publishes the first state.
  explicit StatePublisher(MirrorContext& context);

  void change_topics(const UpstreamBatch& batch);
  // Every worker gets it with the next state, for which it wakes.
  void add_notification(Notification notification);
  // Call it after the mirror has applied `update`.
  void record_update(const ShardFeed& feed, const proto::FeedUpdate& update, Instant now);
  // For any other change of the mirror's objects.
  void record_world_change() { is_world_changed_ = is_state_changed_ = true; }

  // Publishes the unsent step that a batch with `header` would overwrite, if there is one.
  void publish_before(ShardId shard, const proto::BatchHeader& header, Instant now);
  void publish_if_due(Instant now);
  [[nodiscard]] Instant get_deadline() const;

 private:
  [[nodiscard]] Instant get_notice_time() const;
  // Returns when a state without a round is due.
  [[nodiscard]] Instant get_state_time() const;
  void publish_complete_round(Instant now);
  void publish_state(const std::optional<Round>& round, Instant now);
  void flush_event_position(ShardId shard);

  MirrorContext& context_;
  std::vector<TopicRegistry> topics_{context_.exchange.workers.size()};  // By worker.
  std::vector<std::shared_ptr<const Notification>> notifications_;
  // The latest update of each shard, if it had no events. It replaces the earlier such updates.
  std::map<ShardId, EventUpdate> event_positions_;
  std::shared_ptr<const WorldVersion> version_;
  Instant publication_time_;
  // All three since the latest publication.
  bool is_world_changed_ = true;
  bool is_state_changed_ = false;
  bool has_urgent_notification_ = false;
};

}  // namespace nimbara::gateway
