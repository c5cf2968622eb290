#include "gateway/upstream/shard_links.h"

#include <spdlog/spdlog.h>

#include "core/check.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// The idle timeout spans several pings of a standby, each of which renews a link.
constexpr ShardLinkTimeouts timeouts{.idle_timeout = 10s,
                                     .silence_timeout = GatewayTiming::redial_timeout};
// Inputs are dropped above this backlog to the leader; the sessions resend them when it ends.
constexpr std::size_t max_leader_queue_byte_count = std::size_t{4} << 20U;

void flush_inputs(ShardFeed& feed, Instant now) {
  proto::Inputs& batch = *feed.input_message.mutable_inputs();
  if (!feed.input_schedule.try_start_send(batch, now)) return;
  if (feed.link.get_queued_byte_count() <= max_leader_queue_byte_count) {
    feed.monitor.start_probe_if_due(now, /*has_message=*/true);
    batch.set_feed_request(feed.subscription.take_empty_request());
    feed.link.send(feed.input_message);
  } else {
    for (const proto::Input& input : batch.inputs())
      feed.dropped_characters.insert(ObjectId{input.character()});
  }
  batch.Clear();
}

FeedStatus describe_feed(const ShardFeed& feed, Instant now) {
  const LogMonitor& monitor = feed.monitor;
  const FeedSubscription& subscription = feed.subscription;
  return {.shard = feed.shard,
          .is_linked = true,
          .is_silent = monitor.is_silent(),
          .is_interrupted = monitor.is_interrupted(),
          .is_only_receiving = monitor.is_only_receiving(),
          .is_stalled = monitor.is_stalled(),
          .is_stable = monitor.is_stable(now),
          .is_lagging = monitor.is_lagging(now),
          .is_resuming = monitor.is_resuming(now),
          .silence_ms = monitor.get_silence_ms(),
          .confirmed_time = monitor.get_confirmed_time(),
          .round_trip = monitor.get_round_trip(),
          .is_synchronized = subscription.is_synchronized(),
          .index = subscription.get_index(),
          .world_time_us = subscription.get_world_time_us(),
          .unanswered_cell_count = subscription.count_unanswered_cells(),
          .imported_groups = subscription.get_imported_groups(),
          .term = feed.link.get_leader_term(),
          .recoveries = feed.link.get_recoveries(),
          .reset_time = feed.reset_time,
          .import_warning_end_time = feed.import_warning_end_time,
          .move_deadlines = feed.input_schedule.get_deadlines()};
}

}  // namespace

std::set<ObjectId> ShardFeed::take_dropped_characters() {
  if (dropped_characters.empty() || link.get_queued_byte_count() > max_leader_queue_byte_count / 2)
    return {};
  return std::exchange(dropped_characters, {});
}

void send_feed_receipt(Environment& environment, LogLink& link, Duration wait) {
  proto::ToReplica message;
  message.mutable_feed_receipt()->set_wait_ms(
      static_cast<std::uint32_t>(std::min<Duration>(wait, 1h) / 1ms));
  link.send(message);
  environment.flush_messages();  // The backlog also delays the next poll.
}

ShardLinks::ShardLinks(Environment& environment, const std::vector<std::string>& replica_addresses)
    : environment_(environment), pool_(environment, timeouts) {
  ShardFeed& feed =
      get_feeds()
          .try_emplace(ShardId{}, environment, ShardId{}, replica_addresses, LogIndex{})
          .first->second;
  feed.is_permanent = true;
}

bool ShardLinks::install_definition(const proto::WorldDefinition& definition) {
  const bool is_recovered = ShardId{definition.shard()} == directory_shard &&
                            std::exchange(may_have_lost_definition_, false);
  if (definition.version() < get_layout().version() && !is_recovered) return false;
  if (!std::exchange(has_definition_, true) && definition.districts_size() > 1) {
    auto node = get_feeds().extract(ShardId{});
    node.key() = node.mapped().shard = ShardId{definition.shard()};
    get_feeds().insert(std::move(node));
  }
  pool_.install_layout(definition);
  shared_layout_ = std::make_shared<proto::WorldDefinition>(get_layout());
  if (definition.tick_hz() > 0) timing_ = {Duration{1s} / definition.tick_hz()};
  return true;
}

bool ShardLinks::has_shard(ShardId shard) const {
  return to_number(shard) < get_shard_count(get_layout());
}

ShardFeed& ShardLinks::open_feed(ShardId shard) {
  NIMBARA_CHECK(has_shard(shard), "open_feed for a shard that the city doesn't have");
  if (find_feed(shard) == nullptr) spdlog::info("linking to shard {}", to_number(shard));
  return pool_.open_link(shard, get_index(shard), checked_terms_[shard]);
}

void ShardLinks::add_topic(ShardId shard, const Topic& topic) {
  ShardFeed& feed = open_feed(shard);
  ++feed.reference_count;
  feed.subscription.add_topic(topic);
}

void ShardLinks::remove_topic(ShardId shard, const Topic& topic) {
  ShardFeed& feed = get_feeds().at(shard);
  --feed.reference_count;
  feed.subscription.remove_topic(topic);
}

const ShardFeed* ShardLinks::find_feed(ShardId shard) const {
  const auto entry = get_feeds().find(shard);
  return entry == get_feeds().end() ? nullptr : &entry->second;
}

LogIndex ShardLinks::get_index(ShardId shard) const {
  if (const ShardFeed* feed = find_feed(shard)) return feed->subscription.get_index();
  const auto entry = checked_indexes_.find(shard);
  return entry == checked_indexes_.end() ? LogIndex{} : entry->second;
}

std::vector<ShardId> ShardLinks::check_links(Instant now) {
  for (auto& [shard, feed] : get_feeds()) {
    if (feed.reference_count > 0) feed.use_time = now;
    checked_indexes_[shard] = feed.subscription.get_index();
    checked_terms_[shard] = feed.subscription.get_term();
  }
  std::vector<ShardId> idle_shards = pool_.check_links(now);
  for (const ShardId shard : idle_shards) {
    spdlog::info("dropping the idle link to shard {}", to_number(shard));
  }
  return idle_shards;
}

LinkState ShardLinks::make_state(Instant now) const {
  LinkState state{.time = now, .layout = shared_layout_, .timing = timing_};
  for (ShardId shard{}; has_shard(shard); shard = get_successor(shard)) {
    const ShardFeed* feed = find_feed(shard);
    state.feeds.push_back(feed != nullptr ? describe_feed(*feed, now)
                                          : FeedStatus{.shard = shard, .index = get_index(shard)});
    if (feed != nullptr) state.topic_count += feed->subscription.get_topic_count();
  }
  return state;
}

void ShardLinks::send_messages(Instant now) {
  for (auto& [shard, feed] : get_feeds()) {
    feed.subscription.flush_subscriptions();
    flush_inputs(feed, now);
  }
}

Instant ShardLinks::poll() {
  Instant deadline = pool_.poll();
  // The workers add moves without a wake-up.
  for (const auto& [shard, feed] : get_feeds()) {
    if (feed.reference_count > 0)
      deadline = std::min(deadline, feed.input_schedule.get_send_time());
  }
  return deadline;
}

}  // namespace nimbara::gateway
