// A worker's access to the links of the main thread: their published state, and its unsent
// messages.
#pragma once

#include <functional>
#include <ranges>

#include "gateway/proxy/upstream_batch.h"
#include "gateway/upstream/link_state.h"
#include "protocol/client.pb.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {

// Until the first definition the only shard is 0, which stands for the configured replicas.
class LinkProxy {
 public:
  explicit LinkProxy(Environment& environment) : environment_(environment) {}

  // Call it before any other method. It invalidates the references that they have returned.
  void install_state(std::shared_ptr<const LinkState> state);
  // Has only the districts and the version.
  [[nodiscard]] const proto::WorldDefinition& get_layout() const { return *state_->layout; }
  [[nodiscard]] const GatewayTiming& get_timing() const { return state_->timing; }
  [[nodiscard]] std::size_t get_topic_count() const { return state_->topic_count; }
  [[nodiscard]] bool has_districts() const { return state_->feeds.size() > 1; }
  [[nodiscard]] bool has_shard(ShardId shard) const {
    return to_number(shard) < state_->feeds.size();
  }
  // Returns the defaults for a shard that the city lacks.
  [[nodiscard]] const FeedStatus& get_feed(ShardId shard) const {
    return has_shard(shard) ? state_->feeds[to_number(shard)] : unknown_feed_;
  }
  // Returns those that have a link; at least one.
  [[nodiscard]] auto get_feeds() const {
    return state_->feeds | std::views::filter(&FeedStatus::is_linked);
  }
  [[nodiscard]] LogIndex get_index(ShardId shard) const { return get_feed(shard).index; }
  [[nodiscard]] Term get_term(ShardId shard) const { return get_feed(shard).term; }
  // The state has nothing that arrived later.
  [[nodiscard]] Instant get_time() const { return std::max(environment_.get_time(), state_->time); }

  // These four require has_shard. They dial the shard if needed, and keep the link for some
  // seconds.
  const FeedStatus& open_feed(ShardId shard);
  // It is dropped if the shard has no leader.
  void send_request(ShardId shard, proto::ToReplica message);
  // The result is valid until take_messages.
  [[nodiscard]] proto::Inputs& get_inputs(ShardId shard) { return shards_[shard].inputs; }
  // One of those inputs may wait for the moves.
  void record_periodic_input(ShardId shard) { ++shards_[shard].periodic_input_count; }
  // Makes the shard's confirmed_time reach `time` as soon as possible.
  void request_confirmation(ShardId shard, Instant time);
  // Moves the unsent messages to `batch`. Returns whether any must not wait for the next send time
  // of the moves.
  bool take_messages(UpstreamBatch& batch);

  // Returns the minimum of MoveDeadlines::get_read_time over the links.
  [[nodiscard]] Instant get_read_time(Instant now) const;
  // The players' inputs that arrived before `time` are read before any further long work.
  void record_input_read(Instant time);
  // Returns about how long a message that is handled at `now` has waited, or 0 for up to a step.
  [[nodiscard]] Duration get_backlog(Instant now) const;
  // Returns when long work must be interrupted for the next read. That time may have passed.
  [[nodiscard]] Instant get_urgent_read_time(Instant now) const;

  // Call it in each poll, after install_state.
  void check_publications(Instant now);
  // Returns for how long the main thread has failed to publish, while this worker was running. To a
  // client, that is a silence of the log.
  [[nodiscard]] Duration get_publication_delay() const {
    return std::max(
        state_age_ - GatewayTiming::max_publication_interval - GatewayTiming::timer_interval,
        Duration{});
  }

 private:
  struct LinkUse {
    Instant renewal_time;
    Instant confirmation_time;  // The latest one that was requested.
  };

  Environment& environment_;
  std::shared_ptr<const LinkState> state_;
  FeedStatus unknown_feed_;
  std::map<ShardId, UpstreamBatch::Shard> shards_;
  std::map<ShardId, LinkUse> uses_;
  bool has_urgent_message_ = false;
  Instant input_read_time_;
  Duration late_read_interval_{};  // The interval before that read if it was long, and otherwise 0.
  Instant next_urgent_read_time_;  // No work is interrupted for a read before this time.
  Instant check_time_;
  Duration state_age_{};
};

}  // namespace nimbara::gateway
