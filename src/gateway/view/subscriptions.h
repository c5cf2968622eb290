// The feed topics that a session needs.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>
#include <vector>

#include "gateway/proxy/world_proxy.h"
#include "gateway/view/view_policy.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::gateway {

// Holds one reference to each of its topics.
class TopicSet {
 public:
  explicit TopicSet(TopicProxy& proxy) : proxy_(proxy) {}
  ~TopicSet() { replace_topics({}); }
  TopicSet(const TopicSet&) = delete;
  TopicSet& operator=(const TopicSet&) = delete;

  // Returns whether the set changed. `likely_shard` is for TopicProxy::add_topic.
  bool replace_topics(std::vector<Topic> topics, std::optional<ShardId> likely_shard = {});
  [[nodiscard]] const std::vector<Topic>& get_topics() const { return topics_; }
  [[nodiscard]] bool has_topic(const Topic& topic) const;
  [[nodiscard]] bool is_ready() const;

 private:
  TopicProxy& proxy_;
  std::vector<Topic> topics_;  // Ascending.
};

// The cells around a character, and the members of its group outside them.
class ViewSubscription {
 public:
  ViewSubscription(WorldProxy& world, const ViewPolicy& policy, std::size_t topic_limit)
      : world_(world),
        policy_(policy),
        topic_limit_(topic_limit),
        cells_(world.get_topics()),
        group_topics_(world.get_topics()) {}

  // `shard` has the character.
  void follow_character(const Object& character, ShardId shard, std::span<const ObjectId> group);
  // Returns whether the view has needed topics beyond the gateway's limit. Its session must end.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  [[nodiscard]] bool is_ready() const {
    return !is_refused_ && cells_.is_ready() && group_topics_.is_ready();
  }
  // Returns the shards that have yet to answer a cell within the entry radius of `viewer`.
  [[nodiscard]] std::vector<ShardId> list_awaited_shards(const Pose& viewer);
  // Returns whether the mirror has another object near `viewer` in a cell whose addition the main
  // thread has yet to confirm. The end of an earlier subscription may still remove that object.
  [[nodiscard]] bool has_unconfirmed_objects(const Object& viewer) const;
  // Returns the ascending shards that may have objects of the view, the character's included.
  [[nodiscard]] std::span<const ShardId> get_shards() const {
    return {shards_.data(), shards_.size()};
  }
  // Returns whether the view may have objects that `shard` has in `area`.
  [[nodiscard]] bool may_show_region(ShardId shard, const Region& region) const;

 private:
  void replace_cells(const Pose& center);
  void collect_shards();
  void follow_group(std::span<const ObjectId> group);
  // Like TopicSet::replace_topics, unless that takes the gateway beyond its limit.
  void replace_within_limit(TopicSet& set, std::vector<Topic> topics, bool is_new_view);

  WorldProxy& world_;
  const ViewPolicy& policy_;
  std::size_t topic_limit_;
  bool is_refused_ = false;
  bool are_cells_answered_ = false;       // By every shard, also a stalled one.
  std::uint64_t definition_version_ = 0;  // For which cells_ was chosen.
  std::optional<Pose> center_;
  ShardId character_shard_{};
  boost::container::small_vector<ShardId, 4> shards_;
  TopicSet cells_;
  TopicSet group_topics_;
};

}  // namespace nimbara::gateway
