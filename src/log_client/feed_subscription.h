// A subscriber's topics at one shard, and its position in that shard's feed.
#pragma once

#include <compare>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "log_client/log_link.h"
#include "protocol/codec/feed_slices.h"
#include "protocol/codec/pose_rows.h"

namespace nimbara {

// A cell topic, or a holder topic if `layer` is LAYER_NONE.
struct Topic {
  proto::Layer layer = proto::LAYER_NONE;
  Cell cell;
  ObjectId holder{};
  auto operator<=>(const Topic&) const = default;
};

[[nodiscard]] inline bool is_holder_topic(const Topic& topic) {
  return topic.layer == proto::LAYER_NONE;
}

// Returns the area of a cell topic.
[[nodiscard]] Rectangle get_cell_area(const Topic& topic);
[[nodiscard]] Topic from_proto(const proto::Topic& message);
[[nodiscard]] proto::Topic to_proto(const Topic& topic);

// Returns whether `groups` has the one that `source` sealed with `sequence`. True for 0, which
// stands for an unknown sequence.
[[nodiscard]] bool contains_group(const proto::ImportedGroups& groups, ShardId source,
                                  std::uint64_t sequence);

class FeedSubscription {
 public:
  // No update precedes `minimum_index`, unless a forced recovery has followed `term`.
  explicit FeedSubscription(LogLink& link, LogIndex minimum_index = {}, Term term = {})
      : link_(link), index_(minimum_index), term_(term) {}

  // Topics are reference-counted. flush_subscriptions sends the net changes.
  void add_topic(const Topic& topic);
  void remove_topic(const Topic& topic);
  void flush_subscriptions();
  // Makes the next flush send a Subscribe even without changes. Returns its request number.
  [[nodiscard]] std::uint64_t request_answer();
  // If the next flush would send a Subscribe without changes, returns its number, which the caller
  // must send as Inputs.feed_request instead. Otherwise returns 0.
  [[nodiscard]] std::uint64_t take_empty_request();
  [[nodiscard]] std::uint64_t get_answered_request() const { return answered_request_; }
  [[nodiscard]] bool has_topic(const Topic& topic) const { return topics_.contains(topic); }
  // Returns the number of topics that have a reference.
  [[nodiscard]] std::size_t get_topic_count() const { return topic_count_; }
  // Returns whether an accepted update had the objects of an added topic.
  [[nodiscard]] bool is_topic_ready(const Topic& topic) const;
  // Returns whether a cell topic was added after the request that the latest update answers.
  [[nodiscard]] bool has_unanswered_cell() const { return answered_request_ < last_cell_request_; }
  // An estimate of the snapshots that the leader has yet to send.
  [[nodiscard]] std::size_t count_unanswered_cells() const { return cell_requests_.size(); }

  // Call it on each leader change. The feed continues after the latest accepted update, or with a
  // new snapshot, whose index is lower only after a forced recovery.
  void resubscribe();
  // Returns true once after a forced recovery, which may have undone the earlier updates.
  [[nodiscard]] bool take_record_loss() { return std::exchange(has_record_loss_, false); }
  // Returns whether the feed has reached the state that the leader had at the latest resubscribe.
  [[nodiscard]] bool is_synchronized() const {
    return reset_request_ != 0 && answered_request_ >= synchronizing_request_;
  }
  // Differs after each resubscribe, and is 0 unless is_synchronized.
  [[nodiscard]] std::uint64_t get_synchronization_number() const {
    return is_synchronized() ? synchronizing_request_ : 0;
  }
  // Returns false for an update that must be ignored.
  [[nodiscard]] bool accept_update(const proto::FeedUpdate& update);
  // These three describe the latest accepted update. The slices refer to its bytes.
  [[nodiscard]] std::span<const FeedSlice> get_slices() const { return slices_.get_slices(); }
  [[nodiscard]] std::span<const PoseRow> get_poses() const { return poses_; }
  [[nodiscard]] LogIndex get_index() const { return index_; }
  // Returns the world time of the latest record at get_index, or 0 if it is unknown.
  [[nodiscard]] std::int64_t get_world_time_us() const { return world_time_us_.value_or(0); }
  // Returns the index of the latest record up to get_index, which may be that of an entry of Raft.
  [[nodiscard]] LogIndex get_record_index() const { return record_index_; }
  // Returns the term of the leader at the latest resubscribe.
  [[nodiscard]] Term get_term() const { return term_; }
  // Returns the groups that the shard had imported at get_index.
  [[nodiscard]] const proto::ImportedGroups& get_imported_groups() const {
    return imported_groups_;
  }
  [[nodiscard]] bool has_imported_group(ShardId source, std::uint64_t sequence) const {
    return contains_group(imported_groups_, source, sequence);
  }

 private:
  struct TopicState {
    std::size_t reference_count = 0;
    std::uint64_t request = 0;  // The Subscribe that added the topic; 0 if none has.
  };
  // The subscriber has the topic's objects from the answer to one request until that to the other.
  struct Removal {
    Topic topic;
    std::uint64_t adding_request = 0;
    std::uint64_t removing_request = 0;
  };

  [[nodiscard]] bool is_answered(const TopicState& state) const {
    return state.request != 0 && state.request <= answered_request_;
  }
  void request_replay(std::int64_t world_time_us);

  LogLink& link_;
  std::map<Topic, TopicState> topics_;
  std::set<Topic> changed_topics_;
  std::size_t topic_count_ = 0;
  std::uint64_t last_request_ = 0;
  std::uint64_t last_cell_request_ = 0;      // The latest one that adds a cell; it may be unsent.
  std::deque<std::uint64_t> cell_requests_;  // One element per unanswered addition of a cell.
  bool is_answer_requested_ = false;
  std::uint64_t reset_request_ = 0;
  std::uint64_t synchronizing_request_ = 0;  // The last one of the latest resubscribe.
  std::uint64_t answered_request_ = 0;
  std::deque<Removal> unanswered_removals_;
  LogIndex index_;
  LogIndex record_index_{};
  Term term_;
  bool has_record_loss_ = false;
  std::optional<std::int64_t> world_time_us_;  // At `index_`. Absent if a snapshot is needed.
  FeedSliceReader slices_;
  std::vector<PoseRow> poses_;
  proto::ImportedGroups imported_groups_;
};

}  // namespace nimbara
