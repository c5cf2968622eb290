// The topics of one worker. The main thread subscribes to those of all workers.
#pragma once

#include <span>

#include "core/containers.h"
#include "gateway/proxy/link_proxy.h"

namespace nimbara::gateway {

// A topic is ready only after the main thread has reported so for this worker's addition. Until
// then, its objects may leave the mirror together with another worker's reference.
class TopicProxy {
 public:
  // `find_source` returns the shard that has sent the mirror's copy of an object, if any has.
  TopicProxy(const LinkProxy& links, std::function<std::optional<ShardId>(ObjectId)> find_source)
      : links_(links), find_source_(std::move(find_source)) {}

  // Topics are reference-counted. Add them only after the first definition. The search for an
  // unknown holder starts at `likely_shard`, or at the shard in its id.
  void add_topic(const Topic& topic, std::optional<ShardId> likely_shard);
  void remove_topic(const Topic& topic);
  // Moves the net changes since the previous call to `batch`.
  void take_changes(UpstreamBatch& batch);
  void handle_report(const TopicReport& report);
  // The installed LinkState counts this many topics of this worker.
  void set_published_count(std::size_t count) { published_count_ = count; }

  // Returns whether the mirror has the topic's objects. A cell doesn't wait for a stalled shard.
  [[nodiscard]] bool is_topic_ready(const Topic& topic) const;
  // Returns whether the main thread has yet to report this worker's addition of the topic.
  [[nodiscard]] bool is_topic_unconfirmed(const Topic& topic) const;
  // Requires an added topic.
  [[nodiscard]] const TopicRoute& get_route(const Topic& topic) const {
    return entries_.at(topic).route;
  }
  // Returns the shard at which an added holder topic is subscribed.
  [[nodiscard]] ShardId get_holder_shard(ObjectId holder) const {
    return links_.has_districts() ? get_route({.holder = holder}).shards.front() : ShardId{};
  }
  // Both are estimates for the whole gateway, with this worker's latest changes.
  [[nodiscard]] std::size_t count_topics() const;
  [[nodiscard]] std::size_t count_unanswered_cells(ShardId shard) const;

 private:
  struct Entry {
    std::size_t reference_count = 0;
    std::uint64_t number = 0;  // That of its TopicAddition; 0 until take_changes.
    std::optional<ShardId> likely_shard;
    TopicRoute route;  // A prediction until the first report.
    bool has_report = false;
  };
  struct TopicHash {
    [[nodiscard]] std::size_t operator()(const Topic& topic) const {
      return (hash_value(topic.cell) * 4 + topic.layer) ^ to_number(topic.holder);
    }
  };

  [[nodiscard]] TopicRoute predict_route(const Topic& topic,
                                         std::optional<ShardId> likely_shard) const;
  void set_route(const Topic& topic, Entry& entry, TopicRoute route);

  const LinkProxy& links_;
  std::function<std::optional<ShardId>(ObjectId)> find_source_;
  boost::unordered_flat_map<Topic, Entry, TopicHash> entries_;
  std::vector<Topic> changed_topics_;
  std::map<ShardId, std::size_t> unanswered_cell_counts_;
  std::size_t referenced_count_ = 0;
  std::size_t published_count_ = 0;
  std::uint64_t last_number_ = 0;
};

}  // namespace nimbara::gateway
