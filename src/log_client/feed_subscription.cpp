#include "log_client/feed_subscription.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/check.h"
#include "core/recovery_term.h"

namespace nimbara {

Topic from_proto(const proto::Topic& message) {
  const proto::Topic::CellTopic& cell = message.cell();
  return {
      cell.layer(), {InstanceId{cell.instance()}, cell.x(), cell.y()}, ObjectId{message.holder()}};
}

Rectangle get_cell_area(const Topic& topic) {
  const int shift = topic.layer == proto::LAYER_FINE ? fine_cell_shift : coarse_cell_shift;
  const auto get_edge = [shift](std::int64_t cell) {
    return static_cast<std::int32_t>(std::clamp<std::int64_t>(cell << shift, INT32_MIN, INT32_MAX));
  };
  const Cell& cell = topic.cell;
  return {get_edge(cell.x), get_edge(cell.y), get_edge(std::int64_t{cell.x} + 1),
          get_edge(std::int64_t{cell.y} + 1)};
}

proto::Topic to_proto(const Topic& topic) {
  proto::Topic message;
  if (topic.layer == proto::LAYER_NONE) {
    message.set_holder(to_number(topic.holder));
    return message;
  }
  proto::Topic::CellTopic& cell = *message.mutable_cell();
  cell.set_layer(topic.layer);
  cell.set_instance(to_number(topic.cell.instance));
  cell.set_x(topic.cell.x);
  cell.set_y(topic.cell.y);
  return message;
}

void FeedSubscription::add_topic(const Topic& topic) {
  TopicState& state = topics_[topic];
  if (state.reference_count++ != 0) return;
  if (state.request == 0 && !is_holder_topic(topic))
    last_cell_request_ = cell_requests_.emplace_back(last_request_ + 1);
  changed_topics_.insert(topic);
  ++topic_count_;
}

void FeedSubscription::remove_topic(const Topic& topic) {
  const auto entry = topics_.find(topic);
  NIMBARA_CHECK(entry != topics_.end() && entry->second.reference_count > 0,
                "remove_topic without a matching add_topic");
  if (--entry->second.reference_count != 0) return;
  changed_topics_.insert(topic);
  --topic_count_;
}

void FeedSubscription::flush_subscriptions() {
  const bool is_answer_requested = std::exchange(is_answer_requested_, false);
  if (changed_topics_.empty() && !is_answer_requested) return;
  proto::ToReplica message;
  proto::Subscribe& subscribe = *message.mutable_subscribe();
  subscribe.set_request(last_request_ + 1);
  for (const Topic& topic : std::exchange(changed_topics_, {})) {
    TopicState& state = topics_.at(topic);
    if (state.reference_count == 0) {
      if (state.request != 0) {
        *subscribe.add_removed() = to_proto(topic);
        unanswered_removals_.push_back({topic, state.request, subscribe.request()});
      }
      topics_.erase(topic);
    } else if (state.request == 0) {
      state.request = subscribe.request();
      *subscribe.add_added() = to_proto(topic);
    }
  }
  if (subscribe.added().empty() && subscribe.removed().empty() && !is_answer_requested) return;
  ++last_request_;
  // Without a leader the message is dropped, and the next resubscribe covers it.
  if (reset_request_ != 0) link_.send(message);
}

std::uint64_t FeedSubscription::request_answer() {
  is_answer_requested_ = true;
  return last_request_ + 1;
}

std::uint64_t FeedSubscription::take_empty_request() {
  if (!is_answer_requested_ || !changed_topics_.empty() || reset_request_ == 0) return 0;
  is_answer_requested_ = false;
  return ++last_request_;
}

bool contains_group(const proto::ImportedGroups& groups, ShardId source, std::uint64_t sequence) {
  return sequence == 0 || std::ranges::any_of(groups.ranges(), [&](const auto& range) {
           return ShardId{range.source_shard()} == source && range.first_sequence() <= sequence &&
                  sequence <= range.last_sequence();
         });
}

bool FeedSubscription::is_topic_ready(const Topic& topic) const {
  const auto entry = topics_.find(topic);
  return entry != topics_.end() && is_answered(entry->second);
}

// A replay is for the topics that the subscriber had at `index_`. The unanswered changes follow it.
void FeedSubscription::resubscribe() {
  const Term previous_term = std::exchange(term_, link_.get_leader_term());
  if (index_ != LogIndex{} && has_recovery_between(to_number(previous_term), to_number(term_))) {
    index_ = {};
    world_time_us_.reset();
    has_record_loss_ = true;
  }
  for (const Topic& topic : std::exchange(changed_topics_, {})) {
    const TopicState state = topics_.at(topic);
    if (state.reference_count != 0) continue;
    if (state.request != 0) unanswered_removals_.push_back({topic, state.request});
    topics_.erase(topic);
  }
  std::erase_if(unanswered_removals_, [&](const Removal& removal) {
    return !world_time_us_ || removal.adding_request > answered_request_;
  });
  reset_request_ = last_request_ + 1;
  if (world_time_us_) request_replay(*world_time_us_);

  proto::ToReplica message;
  proto::Subscribe& subscribe = *message.mutable_subscribe();
  synchronizing_request_ = ++last_request_;
  if (has_unanswered_cell()) last_cell_request_ = synchronizing_request_;
  subscribe.set_request(synchronizing_request_);
  subscribe.set_is_reset(!world_time_us_);
  subscribe.set_minimum_index(to_number(index_));
  for (Removal& removal : unanswered_removals_) {
    removal.removing_request = synchronizing_request_;
    *subscribe.add_removed() = to_proto(removal.topic);
  }
  for (auto& [topic, state] : topics_) {
    if (subscribe.is_reset() || !is_answered(state)) *subscribe.add_added() = to_proto(topic);
    if (!is_answered(state)) state.request = synchronizing_request_;
  }
  link_.send(message);
}

void FeedSubscription::request_replay(std::int64_t world_time_us) {
  proto::ToReplica message;
  proto::Subscribe& subscribe = *message.mutable_subscribe();
  subscribe.set_request(++last_request_);
  subscribe.set_is_reset(true);
  subscribe.set_minimum_index(to_number(index_));
  subscribe.set_resume_world_time_us(world_time_us);
  for (const Removal& removal : unanswered_removals_) {
    *subscribe.add_added() = to_proto(removal.topic);
  }
  for (const auto& [topic, state] : topics_) {
    if (is_answered(state)) *subscribe.add_added() = to_proto(topic);
  }
  link_.send(message);
}

bool FeedSubscription::accept_update(const proto::FeedUpdate& update) {
  if (update.request() < reset_request_) return false;
  bool is_valid = LogIndex{update.index()} >= index_;
  is_valid &= slices_.read_update(update.slices());
  poses_.clear();
  for (const std::string& poses : update.poses()) is_valid &= decode_pose_rows(poses, poses_);
  for (const proto::Object& object : update.upserts()) is_valid &= object.id() != 0;
  if (!is_valid) {
    spdlog::error("the feed update at index {} is malformed or precedes index {}; resubscribing",
                  update.index(), to_number(index_));
    world_time_us_.reset();
    link_.reset_leader_connection();
    return false;
  }
  index_ = LogIndex{update.index()};
  record_index_ = LogIndex{update.index() - update.trailing_entry_count()};
  world_time_us_ =
      update.has_world_time_us() ? std::optional(update.world_time_us()) : std::nullopt;
  answered_request_ = update.request();
  while (!cell_requests_.empty() && cell_requests_.front() <= answered_request_)
    cell_requests_.pop_front();
  if (update.has_imported_groups()) imported_groups_ = update.imported_groups();
  while (!unanswered_removals_.empty() &&
         unanswered_removals_.front().removing_request <= answered_request_) {
    unanswered_removals_.pop_front();
  }
  return true;
}

}  // namespace nimbara
