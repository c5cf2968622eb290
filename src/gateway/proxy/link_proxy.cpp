#include "gateway/proxy/link_proxy.h"

#include "core/check.h"

namespace nimbara::gateway {
namespace {

constexpr Duration link_renewal_interval = 1s;
constexpr int max_timely_read_step_count = 3;
constexpr Duration max_read_suspension = 4s;

}  // namespace

void LinkProxy::install_state(std::shared_ptr<const LinkState> state) {
  state_ = std::move(state);
  state_age_ = {};
}

const FeedStatus& LinkProxy::open_feed(ShardId shard) {
  NIMBARA_CHECK(has_shard(shard), "the city has no shard {}", to_number(shard));
  Instant& renewal_time = uses_[shard].renewal_time;
  if (const Instant now = environment_.get_time(); now >= renewal_time) {
    renewal_time = now + link_renewal_interval;
    shards_.try_emplace(shard);
    has_urgent_message_ |= !get_feed(shard).is_linked;
  }
  return get_feed(shard);
}

void LinkProxy::send_request(ShardId shard, proto::ToReplica message) {
  shards_[shard].requests.push_back(std::move(message));
  has_urgent_message_ = true;
}

void LinkProxy::request_confirmation(ShardId shard, Instant time) {
  Instant& requested_time = uses_[shard].confirmation_time;
  if (time <= requested_time) return;
  shards_[shard].confirmation_time = requested_time = time;
  has_urgent_message_ = true;
}

bool LinkProxy::take_messages(UpstreamBatch& batch) {
  batch.shards = std::exchange(shards_, {});
  return std::exchange(has_urgent_message_, false) ||
         std::ranges::any_of(batch.shards, [&](const auto& entry) {
           const proto::Inputs& inputs = entry.second.inputs;
           return inputs.inputs_size() > entry.second.periodic_input_count ||
                  (!inputs.moves().empty() &&
                   get_feed(entry.first).move_deadlines.is_overdue(environment_.get_time()));
         });
}

Instant LinkProxy::get_read_time(Instant now) const {
  Instant time = Instant::max();
  for (const FeedStatus& feed : get_feeds())
    time = std::min(time, feed.move_deadlines.get_read_time(now));
  return time;
}

Instant LinkProxy::get_urgent_read_time(Instant now) const {
  if (get_backlog(now) > max_timely_read_step_count * get_timing().step) return Instant::max();
  Instant time = Instant::max();
  for (const FeedStatus& feed : get_feeds())
    time = std::min(time, feed.move_deadlines.get_urgent_read_time(input_read_time_));
  return std::max(time, next_urgent_read_time_);
}

// A worker whose reads are this far apart misses the steps anyway. If it still interrupted each
// round, it would send one frame per backlog of inputs.
void LinkProxy::record_input_read(Instant time) {
  const Duration interval = time - std::exchange(input_read_time_, time);
  late_read_interval_ =
      interval > max_timely_read_step_count * get_timing().step ? interval : Duration{};
  next_urgent_read_time_ = std::max(next_urgent_read_time_,
                                    time + std::min(2 * late_read_interval_, max_read_suspension));
}

Duration LinkProxy::get_backlog(Instant now) const {
  const Duration wait = now - input_read_time_ + late_read_interval_;
  return wait > get_timing().step ? wait : Duration{};
}

// A long interval was a pause of this worker, and perhaps of the whole process.
void LinkProxy::check_publications(Instant now) {
  state_age_ += std::min(now - std::exchange(check_time_, now), 2 * GatewayTiming::timer_interval);
  state_age_ = std::min(state_age_, now - state_->time);
}

}  // namespace nimbara::gateway
