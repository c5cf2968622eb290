#include "gateway/server/round_publisher.h"

#include "core/check.h"
#include "core/prefetch.h"

namespace nimbara::gateway {
namespace {

// A first frame costs as much as ten others. A mass login must not delay steps and heartbeats.
constexpr std::size_t max_first_frames_per_round = 512;
// Between the end of a round and one that sends only first frames.
constexpr Duration join_round_interval = 2ms;
// A notice costs as much as a frame, and an action in a crowd has about 100 observers. On a gateway
// with more sessions, only the parties get notices (journal/action-notices.md).
constexpr std::size_t max_observer_notice_session_count = 256;
// An early round is suspended at this interval, to check for the awaited steps.
constexpr Duration early_round_slice = 1ms;
// A frame with tile updates costs as much as this many others (journal/frame-writers.md).
constexpr std::size_t tile_update_cost_factor = 3;

}  // namespace

Instant RoundPublisher::get_deadline() const {
  const RoundScheduler& scheduler = context_.feeds.scheduler;
  return std::min({get_join_round_time(), get_notice_time(), scheduler.get_deadline(),
                   scheduler.get_early_deadline()});
}

void RoundPublisher::start_round(Instant now) {
  context_.feeds.notices.clear_notices();
  prepare_round(context_.feeds.scheduler.start_round(now), now);
  send_frames(now);
}

void RoundPublisher::start_round_before(ShardId shard, const proto::BatchHeader& header,
                                        Instant now) {
  RoundScheduler& scheduler = context_.feeds.scheduler;
  if (scheduler.is_round_due_before(shard, header, now)) return start_round(now);
  std::optional<Round> round = scheduler.start_partition_round(shard, header);
  if (!round) return;
  prepare_round(std::move(round), now);
  send_frames(now);
}

void RoundPublisher::start_round_if_due(Instant now) {
  RoundScheduler& scheduler = context_.feeds.scheduler;
  if (now >= scheduler.get_deadline()) return start_round(now);
  if (now >= scheduler.get_early_deadline()) {
    prepare_round(scheduler.start_early_round(now), now);
  } else if (now >= get_notice_time()) {
    const bool includes_observers =
        context_.load.session_count <= max_observer_notice_session_count;
    prepare_round(context_.feeds.notices.start_round(scheduler.get_slot(), includes_observers, now),
                  now);
  } else if (now >= get_join_round_time()) {
    prepare_round(std::nullopt, now);
  } else {
    return;
  }
  send_frames(now);
}

void RoundPublisher::abort_early_round() {
  if (!is_suspended() || !is_early_round()) return;
  remaining_connections_.clear();
  context_.feeds.scheduler.repeat_early_round();
  finish_round();
}

void RoundPublisher::resume_round() { send_frames(context_.environment.get_time()); }

void RoundPublisher::send_frames(Instant now) {
  Environment& environment = context_.environment;
  context_.feeds.links.send_inputs();
  environment.flush_messages();
  Instant read_time = context_.feeds.links.get_urgent_read_time(now);
  if (is_early_round()) read_time = std::min(read_time, now + early_round_slice);
  for (; !remaining_connections_.empty(); remaining_connections_.pop_back()) {
    if (now >= read_time) return;
    if (remaining_connections_.size() > 1) {
      const PlayerConnection* next = remaining_connections_.end()[-2].connection;
      nimbara::prefetch_range(next, next + 1);
    }
    PlayerConnection& connection = *remaining_connections_.back().connection;
    PlayerSession* session = connection.find_session();
    if (session == nullptr) continue;
    session->publish_round(round_, scratch_, start_time_);
    environment.flush_messages();
    now = std::max(now, connection.get_channel().get_send_time());
  }
  finish_round();
}

ThreadLoad RoundPublisher::take_load() {
  const auto [duration, cpu_time, slot_count] = std::exchange(totals_, {});
  // The share of a short round says little, because one preemption dominates it.
  constexpr Duration min_significant_duration = 2ms;
  if (duration <= slot_count * min_significant_duration || slot_count == 0) return {};
  return {.round_duration = duration / slot_count,
          .round_cpu_share = to_seconds(cpu_time) / to_seconds(duration)};
}

void RoundPublisher::report_stages() {
  proto::ToReplica message;
  *message.mutable_stage_report() = stage_timers_.take_report();
  for (auto& [shard, feed] : context_.feeds.links.get_feeds()) {
    if (feed.reference_count > 0) feed.link.send(message);
  }
}

// While a slot's steps arrive, first frames wait for its round. Each round also visits every
// established session, so they wait for most other sessions of a mass switch too.
Instant RoundPublisher::get_join_round_time() const {
  const std::size_t joined_count = connections_.count_connections(ConnectionState::joined);
  const bool must_wait =
      joined_count < connections_.count_connections(ConnectionState::routing) +
                         connections_.count_connections(ConnectionState::joining) ||
      context_.feeds.scheduler.has_unsent_steps();
  return joined_count == 0 || must_wait ? Instant::max() : join_round_time_;
}

// While a slot's steps arrive, its round is about to show the actions.
Instant RoundPublisher::get_notice_time() const {
  const FeedState& feeds = context_.feeds;
  const bool must_wait = feeds.scheduler.has_unsent_steps() || feeds.scheduler.is_coalescing() ||
                         context_.load.delays.is_overloaded();
  return must_wait ? Instant::max() : feeds.notices.get_deadline();
}

// New sessions are appended to the established ones, so first frames come last.
void RoundPublisher::prepare_round(std::optional<Round> round, Instant now) {
  NIMBARA_CHECK(!is_suspended(), "a round started with {} connections left of the previous one",
                remaining_connections_.size());
  // The log then answers the joining sessions during the round.
  context_.feeds.links.flush_subscriptions();
  round_ = std::move(round);
  start_time_ = now;
  start_cpu_time_ = context_.environment.get_cpu_time();
  if (!round_ || round_->type == Round::Type::complete)
    connections_.admit_joined_sessions(max_first_frames_per_round);
  context_.feeds.world.begin_round();
  const bool is_for_parties =
      round_ && round_->type == Round::Type::notice && round_->observed_poses.empty();
  const std::vector<ObjectId>* characters = is_for_parties ? &round_->party_ids : nullptr;
  connections_.visit_views(
      characters, [&](PlayerConnection& connection, std::size_t near_object_count) {
        PlayerSession& session = *connection.find_session();
        if (round_ && !session.needs_round(*round_)) return;
        session.prepare_round();
        const bool is_cheap = !round_ || !session.are_tile_updates_due(*round_);
        remaining_connections_.push_back(
            {&connection, near_object_count * (is_cheap ? tile_update_cost_factor : 1)});
      });
  std::ranges::stable_sort(remaining_connections_, std::greater(), &RemainingConnection::priority);
  std::ranges::reverse(remaining_connections_);
  scratch_.workspace.begin_round(round_);
}

void RoundPublisher::finish_round() {
  const Instant end_time = context_.environment.get_time();
  join_round_time_ = end_time + join_round_interval;
  if (is_early_round() || (round_ && round_->new_slot_count > 0)) {
    totals_.duration += end_time - start_time_;
    totals_.cpu_time += context_.environment.get_cpu_time() - start_cpu_time_;
    totals_.slot_count += is_early_round() ? 0 : 1;
  }
  if (!round_ || round_->type != Round::Type::complete) return;
  has_finished_round_ = true;
  context_.feeds.scheduler.finish_round(end_time);
  if (round_->new_slot_count == 0) return;
  stage_timers_.record_duration(proto::STAGE_FRAME_WAIT, start_time_ - round_->first_step_time);
  stage_timers_.record_duration(proto::STAGE_FRAME_ROUND, end_time - start_time_);
  const std::uint64_t slot = to_number(round_->slot);
  context_.environment.record_stage("frame_wait", slot, start_time_ - round_->first_step_time);
  context_.environment.record_stage("frame_round", slot, end_time - start_time_);
}

}  // namespace nimbara::gateway
