#include "gateway/proxy/topic_proxy.h"

#include "core/check.h"

namespace nimbara::gateway {

void TopicProxy::add_topic(const Topic& topic, std::optional<ShardId> likely_shard) {
  const auto [position, is_new] = entries_.try_emplace(topic, Entry{.likely_shard = likely_shard});
  Entry& entry = position->second;
  if (entry.reference_count++ == 0) ++referenced_count_;
  if (!is_new) return;
  set_route(topic, entry, predict_route(topic, likely_shard));
  changed_topics_.push_back(topic);
}

void TopicProxy::remove_topic(const Topic& topic) {
  Entry& entry = entries_.at(topic);
  NIMBARA_CHECK(entry.reference_count > 0, "remove_topic without a matching add_topic");
  if (--entry.reference_count > 0) return;
  --referenced_count_;
  changed_topics_.push_back(topic);
}

void TopicProxy::take_changes(UpstreamBatch& batch) {
  for (const Topic& topic : std::exchange(changed_topics_, {})) {
    const auto position = entries_.find(topic);
    if (position == entries_.end()) continue;
    Entry& entry = position->second;
    if (entry.reference_count == 0) {
      if (entry.number != 0) batch.removed_topics.push_back(topic);
      set_route(topic, entry, {});
      entries_.erase(position);
    } else if (entry.number == 0) {
      entry.number = ++last_number_;
      batch.added_topics.push_back({topic, entry.likely_shard, entry.number});
    }
  }
}

void TopicProxy::handle_report(const TopicReport& report) {
  const auto position = entries_.find(report.topic);
  if (position == entries_.end() || position->second.number != report.number) return;
  position->second.has_report = true;
  set_route(report.topic, position->second, report.route);
}

// A topic without a shard gets no report.
bool TopicProxy::is_topic_unconfirmed(const Topic& topic) const {
  const auto position = entries_.find(topic);
  return position != entries_.end() && !position->second.has_report &&
         !position->second.route.shards.empty();
}

bool TopicProxy::is_topic_ready(const Topic& topic) const {
  const auto position = entries_.find(topic);
  return position != entries_.end() &&
         std::ranges::all_of(position->second.route.awaited_shards, [&](ShardId shard) {
           return !is_holder_topic(topic) && links_.has_districts() &&
                  links_.get_feed(shard).is_stalled;
         });
}

// Other workers may share any of this one's topics.
std::size_t TopicProxy::count_topics() const {
  return std::max(links_.get_topic_count(), published_count_) - published_count_ +
         referenced_count_;
}

std::size_t TopicProxy::count_unanswered_cells(ShardId shard) const {
  const auto entry = unanswered_cell_counts_.find(shard);
  return std::max(links_.get_feed(shard).unanswered_cell_count,
                  entry == unanswered_cell_counts_.end() ? 0 : entry->second);
}

TopicRoute TopicProxy::predict_route(const Topic& topic,
                                     std::optional<ShardId> likely_shard) const {
  TopicRoute::ShardList shards{ShardId{}};
  const proto::WorldDefinition& layout = links_.get_layout();
  if (links_.has_districts() && is_holder_topic(topic)) {
    const ShardId shard =
        find_source_(topic.holder)
            .value_or(likely_shard.value_or(get_home_shard(layout, topic.holder)));
    if (links_.has_shard(shard)) shards = {shard};
  } else if (links_.has_districts()) {
    const std::vector<ShardId> nearby_shards =
        find_nearby_districts(layout, get_cell_area(topic), district_margin);
    shards.assign(nearby_shards.begin(), nearby_shards.end());
  }
  return {shards, shards};
}

void TopicProxy::set_route(const Topic& topic, Entry& entry, TopicRoute route) {
  if (!is_holder_topic(topic)) {
    for (const ShardId shard : entry.route.awaited_shards) --unanswered_cell_counts_[shard];
    for (const ShardId shard : route.awaited_shards) ++unanswered_cell_counts_[shard];
  }
  entry.route = std::move(route);
}

}  // namespace nimbara::gateway
