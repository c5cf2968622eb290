// The topics of an object, and the objects of a topic.
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/container_hash/hash.hpp>

#include "authority/apply/authority.h"
#include "log_client/feed_mirror.h"

namespace nimbara::shard {

struct TopicHash {
  [[nodiscard]] std::size_t operator()(const Topic& topic) const {
    std::size_t hash = hash_value(topic.cell);
    boost::hash_combine(hash, to_number(topic.holder) * 8 + static_cast<unsigned>(topic.layer));
    return hash;
  }
};

template <typename Value>
using TopicMap = boost::unordered_flat_map<Topic, Value, TopicHash>;
using TopicSet = boost::unordered_flat_set<Topic, TopicHash>;
using TopicList = boost::container::static_vector<Topic, 5>;  // Three layers and two holders.

[[nodiscard]] TopicList collect_cell_topics(const Placement& placement);
[[nodiscard]] TopicList collect_topics(ObjectId id, const Placement& placement);
// Returns the topics that `subscribe` adds or removes.
[[nodiscard]] std::vector<Topic> collect_changed_topics(const proto::Subscribe& subscribe);

// The objects in each cell topic. The store itself indexes the holder topics.
class TopicIndex {
 public:
  explicit TopicIndex(const ObjectStore& store) : store_(store) { rebuild_index(); }

  void rebuild_index();
  // An absent object has no layers.
  struct Move {
    ObjectId id{};
    Placement before;
    Placement after;
  };
  void move_objects(std::span<const Move> moves);
  void append_members(const Topic& topic, std::vector<ObjectId>& ids) const;
  // Returns 0 for a holder topic.
  [[nodiscard]] std::size_t count_cell_members(const Topic& topic) const;

 private:
  const ObjectStore& store_;
  TopicMap<HashSet<ObjectId>> member_ids_;
};

}  // namespace nimbara::shard
