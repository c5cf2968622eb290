// The gateway's end of the feeds: one store with the objects of its topics, from any shard.
#pragma once

#include "gateway/upstream/object_locator.h"

namespace nimbara::gateway {

// Add topics only after the first definition.
class CityMirror {
 public:
  CityMirror(ShardLinks& links, MirrorObserver& observer)
      : links_(links), store_(observer, locator_) {}

  // Topics are reference-counted. `likely_shard` is for ObjectLocator::locate_holder.
  void add_topic(const Topic& topic, std::optional<ShardId> likely_shard);
  void remove_topic(const Topic& topic) { router_.remove_topic(topic); }
  // See TopicRouter for both.
  [[nodiscard]] TopicRoute describe_route(const Topic& topic) const {
    return router_.describe_route(topic);
  }
  [[nodiscard]] std::vector<ObjectId> take_rerouted_holders() {
    return router_.take_rerouted_holders();
  }

  // As in MirrorStore.
  UniformRows& enable_uniform_rows(UniformRows::Policy& policy) {
    return store_.enable_uniform_rows(policy);
  }
  // Returns false if the update is ignored.
  bool apply_update(ShardFeed& feed, const proto::FeedUpdate& update);
  // See ObjectLocator::handle_message.
  void handle_message(ShardId shard, const proto::FromReplica& message) {
    locator_.handle_message(shard, message);
  }
  [[nodiscard]] std::set<ObjectId> take_arrived_holders() {
    return locator_.take_arrived_holders();
  }
  void drop_shard(ShardId shard) { store_.drop_shard(shard); }
  // Call it at least every 50 ms.
  void poll(Instant now);

  [[nodiscard]] const ObjectLocator& get_locator() const { return locator_; }
  [[nodiscard]] const MergedStore& get_merged_store() const { return store_; }
  [[nodiscard]] const ObjectStore& get_store() const { return store_.get_store(); }

 private:
  void check_removal_memory(Instant now);

  ShardLinks& links_;
  TopicRouter router_{links_};
  ObjectLocator locator_{links_, router_, store_};
  MergedStore store_;
  Instant forget_time_;
};

}  // namespace nimbara::gateway
