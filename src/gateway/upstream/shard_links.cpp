#include "gateway/upstream/shard_links.h"

#include <spdlog/spdlog.h>

#include "core/check.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// The idle timeout spans several pings of a standby, each of which renews a link.
constexpr ShardLinkTimeouts timeouts{.idle_timeout = 10s,
                                     .silence_timeout = GatewayTiming::redial_timeout};
// Inputs are dropped above this backlog to the leader; they are resent later.
constexpr std::size_t max_leader_queue_byte_count = std::size_t{4} << 20U;
constexpr int max_timely_read_step_count = 3;
constexpr Duration max_read_suspension = 4s;

// Returns when to call it again.
Instant flush_inputs(ShardFeed& feed, Instant now) {
  proto::Inputs& batch = *feed.input_message.mutable_inputs();
  if (batch.inputs().empty() && batch.moves().empty()) return Instant::max();
  const Instant send_time = feed.input_schedule.get_send_time(batch, now);
  if (now < send_time) return send_time;
  feed.input_schedule.start_send(batch, now);
  if (feed.link.get_queued_byte_count() <= max_leader_queue_byte_count) {
    feed.link.send(feed.input_message);
  }
  batch.Clear();
  return Instant::max();
}

}  // namespace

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

Term ShardLinks::get_term(ShardId shard) const {
  const ShardFeed* feed = find_feed(shard);
  return feed == nullptr ? Term{} : feed->link.get_leader_term();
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

Instant ShardLinks::get_read_time(Instant now) const {
  Instant time = Instant::max();
  for (const auto& [shard, feed] : get_feeds())
    time = std::min(time, feed.input_schedule.get_read_time(now));
  return time;
}

Instant ShardLinks::get_urgent_read_time(Instant now) const {
  if (get_backlog(now) > max_timely_read_step_count * timing_.step) return Instant::max();
  Instant time = Instant::max();
  for (const auto& [shard, feed] : get_feeds())
    time = std::min(time, feed.input_schedule.get_urgent_read_time(input_read_time_));
  return std::max(time, next_urgent_read_time_);
}

// A thread whose reads are this far apart misses the steps anyway. If it still interrupted each
// round, it would send one frame per backlog of inputs.
void ShardLinks::record_input_read(Instant time) {
  const Duration interval = time - std::exchange(input_read_time_, time);
  late_read_interval_ =
      interval > max_timely_read_step_count * timing_.step ? interval : Duration{};
  next_urgent_read_time_ = std::max(next_urgent_read_time_,
                                    time + std::min(2 * late_read_interval_, max_read_suspension));
}

Duration ShardLinks::get_backlog(Instant now) const {
  const Duration wait = now - input_read_time_ + late_read_interval_;
  return wait > timing_.step ? wait : Duration{};
}

Instant ShardLinks::send_inputs() {
  Instant deadline = Instant::max();
  for (auto& [shard, feed] : get_feeds())
    deadline = std::min(deadline, flush_inputs(feed, environment_.get_time()));
  return deadline;
}

void ShardLinks::flush_subscriptions() {
  for (auto& [shard, feed] : get_feeds()) feed.subscription.flush_subscriptions();
}

Instant ShardLinks::poll() {
  flush_subscriptions();
  const Instant deadline = send_inputs();
  return std::min(deadline, pool_.poll());
}

}  // namespace nimbara::gateway
