#include "gateway/worker/round_publisher.h"

#include "core/check.h"
#include "core/prefetch.h"

namespace nimbara::gateway {
namespace {

// A first frame costs as much as ten others. A mass login must not delay steps and heartbeats.
constexpr std::size_t max_first_frames_per_round = 512;
// Between the end of a round and one that sends only first frames.
constexpr Duration join_round_interval = 2ms;
// An early round is suspended at this interval, to check for the awaited steps.
constexpr Duration early_round_slice = 1ms;
// A frame with tile updates costs as much as this many others (journal/frame-writers.md).
constexpr std::size_t tile_update_cost_factor = 3;

}  // namespace

void RoundPublisher::start_round(std::optional<Round> round, bool holds_frames) {
  NIMBARA_CHECK(!is_suspended(), "a round started with {} connections left of the previous one",
                remaining_connections_.size());
  round_ = std::move(round);
  holds_frames_ = holds_frames;
  start_time_ = context_.environment.get_time();
  prepare_round();
  resume_round();
}

void RoundPublisher::abort_round() {
  remaining_connections_.clear();
  finish_round();
}

void RoundPublisher::resume_round() {
  Environment& environment = context_.environment;
  context_.feeds.flush_messages();
  Instant now = environment.get_time();
  Instant read_time = context_.feeds.links.get_urgent_read_time(now);
  if (is_early_round()) read_time = std::min(read_time, now + early_round_slice);
  for (; !remaining_connections_.empty(); remaining_connections_.pop_back()) {
    if (now >= read_time) return;
    prefetch_next_sessions();
    PlayerConnection& connection = *remaining_connections_.back().connection;
    PlayerSession* session = connection.find_session();
    if (session == nullptr) continue;
    connections_.prefetch_transport(connection.get_channel().get_connection());
    session->prepare_round();
    if (connection.get_channel().is_closed()) continue;
    session->publish_round(round_, scratch_, start_time_);
    if (!holds_frames_) environment.flush_messages();
    now = std::max(now, connection.get_channel().get_send_time());
  }
  finish_round();
}

void RoundPublisher::prefetch_next_sessions() const {
  auto next = remaining_connections_.rbegin() + 1;
  for (const PrefetchStage stage :
       {PrefetchStage::contents, PrefetchStage::headers, PrefetchStage::tables}) {
    if (next == remaining_connections_.rend()) return;
    if (const PlayerSession* session = next->connection->find_session())
      session->prefetch_frame(stage, next->has_tile_updates);
    ++next;
  }
  if (next != remaining_connections_.rend()) prefetch_range(next->connection, next->connection + 1);
}

// While a slot's steps arrive, first frames wait for its round. Each round also visits every
// established session, so they wait for most other sessions of a mass switch too.
Instant RoundPublisher::get_join_round_time() const {
  const std::size_t joined_count = connections_.count_connections(ConnectionState::joined);
  const bool must_wait = joined_count < connections_.count_connections(ConnectionState::joining) ||
                         context_.feeds.progress.has_unsent_steps;
  return joined_count == 0 || must_wait ? Instant::max() : join_round_time_;
}

// New sessions are appended to the established ones, so first frames come last.
void RoundPublisher::prepare_round() {
  if (!round_ || round_->type == Round::Type::complete)
    connections_.admit_joined_sessions(max_first_frames_per_round);
  const bool is_for_parties =
      round_ && round_->type == Round::Type::notice && round_->observed_poses.empty();
  const std::vector<ObjectId>* characters = is_for_parties ? &round_->party_ids : nullptr;
  connections_.visit_views(
      characters, [&](PlayerConnection& connection, std::size_t near_object_count) {
        PlayerSession& session = *connection.find_session();
        if (round_ && !session.needs_round(*round_)) return;
        const bool is_cheap = !round_ || !session.are_tile_updates_due(*round_);
        remaining_connections_.push_back(
            {&connection, near_object_count * (is_cheap ? tile_update_cost_factor : 1), !is_cheap});
      });
  std::ranges::stable_sort(remaining_connections_, std::greater(), &RemainingConnection::priority);
  std::ranges::reverse(remaining_connections_);
  if (is_suspended()) scratch_.workspace.begin_round(round_);
}

void RoundPublisher::finish_round() {
  const Instant end_time = context_.environment.get_time();
  join_round_time_ = end_time + join_round_interval;
  if (!round_ || round_->type != Round::Type::complete) return;
  has_finished_round_ = true;
  if (round_->new_slot_count == 0) return;
  round_durations_ = {end_time - start_time_, round_durations_.front()};
  if (connections_.count_sessions() == 0) return;
  stage_timers_.record_duration(proto::STAGE_FRAME_WAIT, start_time_ - round_->first_step_time);
  stage_timers_.record_duration(proto::STAGE_FRAME_ROUND, end_time - start_time_);
  const std::uint64_t slot = to_number(round_->slot);
  context_.environment.record_stage("frame_wait", slot, start_time_ - round_->first_step_time);
  context_.environment.record_stage("frame_round", slot, end_time - start_time_);
}

}  // namespace nimbara::gateway
