#include "log/feed/feed_topics.h"

#include <algorithm>

namespace nimbara::shard {

TopicList collect_cell_topics(const Placement& placement) {
  constexpr int shift = coarse_cell_shift - fine_cell_shift;
  const Cell& fine_cell = placement.fine_cell;
  const Cell coarse_cell{fine_cell.instance, fine_cell.x >> shift, fine_cell.y >> shift};
  TopicList topics;
  for (const proto::Layer layer : {proto::LAYER_FINE, proto::LAYER_COARSE, proto::LAYER_OBSTACLE}) {
    if ((placement.layers & layer) == 0) continue;
    topics.push_back({layer, layer == proto::LAYER_FINE ? fine_cell : coarse_cell});
  }
  return topics;
}

TopicList collect_topics(ObjectId id, const Placement& placement) {
  TopicList topics = collect_cell_topics(placement);
  topics.push_back({.holder = id});
  if (placement.holder != ObjectId{}) topics.push_back({.holder = placement.holder});
  return topics;
}

std::vector<Topic> collect_changed_topics(const proto::Subscribe& subscribe) {
  std::vector<Topic> topics;
  for (const proto::Topic& topic : subscribe.added()) topics.push_back(from_proto(topic));
  for (const proto::Topic& topic : subscribe.removed()) topics.push_back(from_proto(topic));
  return topics;
}

void TopicIndex::rebuild_index() {
  member_ids_.clear();
  for (const Object& object : store_.get_elements()) {
    for (const Topic& topic : collect_cell_topics(get_placement(object)))
      member_ids_[topic].insert(object.id);
  }
}

void TopicIndex::move_objects(std::span<const Move> moves) {
  struct Edit {
    Topic topic;
    ObjectId id{};
    bool is_insertion = false;
    const HashSet<ObjectId>* ids = nullptr;
  };
  std::vector<Edit> edits;
  for (const auto& [id, before, after] : moves) {
    if (before.layers == after.layers && before.fine_cell == after.fine_cell) continue;
    const TopicList old_topics = collect_cell_topics(before);
    const TopicList new_topics = collect_cell_topics(after);
    for (const Topic& topic : old_topics) {
      if (std::ranges::count(new_topics, topic) == 0) edits.push_back({topic, id, false});
    }
    for (const Topic& topic : new_topics) {
      if (std::ranges::count(old_topics, topic) == 0) edits.push_back({topic, id, true});
    }
  }
  // An edit has four dependent cache misses. Those of different edits overlap in these two loops.
  for (Edit& edit : edits) {
    const auto entry = member_ids_.find(edit.topic);
    if (entry != member_ids_.end()) edit.ids = &entry->second;
  }
  for (const Edit& edit : edits) {
    if (edit.ids == nullptr) continue;
    if (const auto id = edit.ids->find(edit.id); id != edit.ids->end()) __builtin_prefetch(&*id);
  }
  for (const Edit& edit : edits) {
    HashSet<ObjectId>& ids = member_ids_[edit.topic];
    if (edit.is_insertion) {
      ids.insert(edit.id);
    } else if (ids.erase(edit.id); ids.empty()) {
      member_ids_.erase(edit.topic);
    }
  }
}

void TopicIndex::append_members(const Topic& topic, std::vector<ObjectId>& ids) const {
  if (is_holder_topic(topic)) {
    if (store_.contains(topic.holder)) ids.push_back(topic.holder);
    std::ranges::copy(store_.get_held_ids(topic.holder), std::back_inserter(ids));
  } else if (const auto entry = member_ids_.find(topic); entry != member_ids_.end()) {
    std::ranges::copy(entry->second, std::back_inserter(ids));
  }
}

std::size_t TopicIndex::count_cell_members(const Topic& topic) const {
  const auto entry = member_ids_.find(topic);
  return entry == member_ids_.end() ? 0 : entry->second.size();
}

}  // namespace nimbara::shard
