#include "raft/replicator.h"

namespace nimbara::raft {
namespace {

// The entries that a silent follower needs stay in memory for this long.
constexpr Duration pin_timeout = 5s;

}  // namespace

Replicator::Replicator(Context& context, std::uint64_t& sequence, std::string address,
                       LogIndex previous_index)
    : context_(context),
      sequence_(sequence),
      address_(std::move(address)),
      incarnation_sequence_(sequence) {
  stream_after(previous_index);
}

bool Replicator::has_replied_within(Duration duration) const {
  return reply_time_ && context_.now - *reply_time_ < duration;
}

bool Replicator::is_responsive() const { return has_replied_within(get_election_timeout()); }

bool Replicator::needs_barrier() const {
  return claim_.incarnation != 0 && (!claim_.is_verified || claim_.is_recovery_forced) &&
         barrier_index_ == LogIndex{};
}

bool Replicator::needs_snapshot() const {
  return mode_ == Mode::awaiting_snapshot && is_responsive();
}

Trust Replicator::get_trust(const Member& member) const { return classify_replica(member, claim_); }

bool Replicator::has_sent_all_entries() const {
  return mode_ == Mode::streaming && sent_index_ == context_.log.get_last_index();
}

Duration Replicator::get_election_timeout() const {
  return std::min(
      context_.options.min_election_timeout + 2 * round_trip_ + 8 * round_trip_deviation_,
      context_.options.max_election_timeout);
}

std::optional<LogIndex> Replicator::get_pinned_index() const {
  // A follower is silent while it restores a snapshot, for a time that grows with the state.
  const bool is_restoring = match_index_ < sent_snapshot_index_;
  const bool is_silent = is_connection_lost_ || !has_replied_within(pin_timeout);
  if ((is_silent && !is_restoring) || pinned_index_ < context_.log.get_base_index()) {
    return std::nullopt;
  }
  return pinned_index_;
}

void Replicator::enter_mode(Mode mode) {
  mode_ = mode;
  mode_sequence_ = sequence_;
  snapshot_ = {};
  heartbeat_time_ = context_.now;
}

void Replicator::stream_after(LogIndex index) {
  enter_mode(Mode::streaming);
  sent_index_ = index;
  pinned_index_ = index;
  window_offset_ = context_.log.get_end_offset(index);
}

void Replicator::handle_connection_lost() {
  is_connection_lost_ = true;
  if (mode_ == Mode::streaming) enter_mode(Mode::probing);
}

// Incarnations are random, and so unordered. Another one is newer if it answers a message that was
// sent after the known one had replied; otherwise the reply is dropped.
bool Replicator::adopt_incarnation(const wire::Envelope& envelope) {
  if (envelope.sender_incarnation() == claim_.incarnation) return true;
  if (envelope.follower_reply().sequence() <= incarnation_sequence_) return false;
  if (claim_.incarnation != 0) enter_mode(Mode::probing);
  claim_ = read_sender_claim(envelope);
  incarnation_sequence_ = sequence_;
  sent_snapshot_index_ = {};
  barrier_index_ = {};
  match_index_ = {};
  confirmation_index_ = {};
  disk_lag_ = {};
  follower_time_us_ = 0;
  return true;
}

// Smooths as TCP does (RFC 6298). Heartbeats that waited out a pause or partition are no samples.
void Replicator::measure_round_trip(const wire::FollowerReply& reply) {
  if (reply_time_ && !is_responsive()) silence_end_time_ = context_.now;
  reply_time_ = context_.now;
  is_connection_lost_ = false;
  const auto send_time_us = static_cast<std::int64_t>(reply.send_time_us());
  if (send_time_us <= to_microseconds(silence_end_time_) ||
      send_time_us > to_microseconds(context_.now)) {
    return;
  }
  const Duration error = context_.now - std::chrono::microseconds(send_time_us) - round_trip_;
  round_trip_ += error / 8;
  round_trip_deviation_ += (std::chrono::abs(error) - round_trip_deviation_) / 4;
}

void Replicator::handle_reply(const wire::Envelope& envelope) {
  const wire::FollowerReply& reply = envelope.follower_reply();
  const Log& log = context_.log;
  const LogIndex accepted_index{reply.accepted_index()};
  const LogIndex synced_index{reply.synced_index()};
  if (accepted_index > log.get_last_index() || synced_index > accepted_index) return;
  if (!adopt_incarnation(envelope)) return;
  measure_round_trip(reply);
  claim_.is_verified = claim_.is_verified || envelope.is_sender_verified();
  match_index_ = std::max(match_index_, synced_index);
  disk_lag_.record_progress(context_.now, match_index_, accepted_index);
  follower_time_us_ = std::max(follower_time_us_, reply.reply_time_us());
  if (reply.sequence() > confirmation_sequence_) confirmation_sequence_.reset();

  const bool is_current = reply.sequence() > mode_sequence_;
  if (mode_ == Mode::sending_snapshot) {
    handle_snapshot_reply(reply, is_current);
  } else if (reply.is_rejected()) {
    if (is_current && mode_ != Mode::awaiting_snapshot) handle_rejection(reply);
  } else if (mode_ == Mode::streaming) {
    sent_index_ = std::max(sent_index_, accepted_index);
    pinned_index_ = std::max(pinned_index_, accepted_index);
  } else if (is_current && accepted_index >= log.get_base_index()) {
    stream_after(accepted_index);
  }
  if (match_index_ >= log.get_base_index()) {
    window_offset_ = std::max(window_offset_, log.get_end_offset(match_index_));
  }
}

void Replicator::handle_rejection(const wire::FollowerReply& reply) {
  const Log& log = context_.log;
  if (const auto index =
          log.find_last_index(LogIndex{reply.hint_index()}, Term{reply.hint_term()})) {
    stream_after(*index);
  } else {
    enter_mode(Mode::awaiting_snapshot);
    pinned_index_ = log.get_applied_index();
  }
}

void Replicator::handle_snapshot_reply(const wire::FollowerReply& reply, bool is_current) {
  const LogIndex accepted_index{reply.accepted_index()};
  if (accepted_index >= std::max(snapshot_.metadata.index, context_.log.get_base_index())) {
    stream_after(accepted_index);
    return;
  }
  if (reply.transfer_id() != transfer_id_) return;
  received_byte_count_ = std::clamp<std::uint64_t>(reply.snapshot_byte_count(),
                                                   received_byte_count_, snapshot_.state->size());
  if (reply.is_rejected() && is_current) {
    mode_sequence_ = sequence_;
    sent_byte_count_ = received_byte_count_;
  }
  sent_byte_count_ = std::max(sent_byte_count_, received_byte_count_);
}

void Replicator::request_confirmation() {
  confirmation_index_ = match_index_;
  confirmation_sequence_ = sequence_;
  heartbeat_time_ = context_.now;
}

void Replicator::offer_snapshot(const Snapshot& snapshot) {
  if (mode_ != Mode::awaiting_snapshot) return;
  enter_mode(Mode::sending_snapshot);
  snapshot_ = snapshot;
  pinned_index_ = snapshot.metadata.index;
  transfer_id_ = ++sequence_;
  sent_byte_count_ = 0;
  received_byte_count_ = 0;
}

bool Replicator::can_send_data() const {
  const std::size_t window_byte_count = context_.options.max_in_flight_byte_count;
  if (mode_ == Mode::sending_snapshot) {
    return sent_byte_count_ < snapshot_.state->size() &&
           sent_byte_count_ < received_byte_count_ + window_byte_count;
  }
  return mode_ == Mode::streaming && sent_index_ < context_.log.get_last_index() &&
         context_.log.get_end_offset(sent_index_) < window_offset_ + window_byte_count;
}

void Replicator::send_messages() {
  const Log& log = context_.log;
  sync_lag_.record_progress(context_.now, match_index_, log.get_last_index());
  replication_lag_.add_sample(context_.now, log.get_commit_index());
  replication_lag_.record_progress(match_index_);
  if ((mode_ == Mode::streaming && sent_index_ < log.get_base_index()) ||
      (mode_ == Mode::sending_snapshot && snapshot_.metadata.index < log.get_base_index())) {
    enter_mode(Mode::probing);
  }
  while (can_send_data() || context_.now >= heartbeat_time_) {
    if (mode_ == Mode::sending_snapshot) {
      send_chunk();
    } else {
      send_append();
    }
  }
  context_.request_poll(heartbeat_time_);

  if (mode_ != Mode::streaming ||
      sent_commit_index_ >= std::min(log.get_commit_index(), sent_index_)) {
    commit_notice_time_.reset();
    return;
  }
  const Duration notice_time =
      commit_notice_time_.value_or(context_.now + context_.options.commit_notice_delay);
  commit_notice_time_ = notice_time;
  if (context_.now >= notice_time) {
    send_append();
  } else {
    context_.request_poll(notice_time);
  }
}

void Replicator::fill_header(wire::LeaderHeader& header) {
  header.set_sequence(++sequence_);
  header.set_election_timeout_us(to_microseconds(get_election_timeout()));
  if (!claim_.is_verified) {
    header.set_follower_incarnation(claim_.incarnation);
    header.set_barrier_index(to_number(barrier_index_));
  }
  if (context_.now >= heartbeat_time_) {
    header.set_send_time_us(to_microseconds(context_.now));
    header.set_reply_time_us(follower_time_us_);
    heartbeat_time_ = context_.now + context_.options.heartbeat_interval;
  }
}

void Replicator::send_append() {
  const Log& log = context_.log;
  if (mode_ != Mode::streaming) sent_index_ = log.get_last_index();
  wire::Envelope envelope;
  wire::Append& append = *envelope.mutable_append();
  fill_header(*append.mutable_header());
  append.set_previous_index(to_number(sent_index_));
  append.set_previous_term(to_number(log.get_term(sent_index_)));
  append.set_commit_index(to_number(log.get_commit_index()));

  std::vector<std::string_view> payloads;
  const std::uint64_t max_offset =
      log.get_end_offset(sent_index_) + context_.options.max_batch_byte_count;
  while (can_send_data()) {
    const Entry& entry = log.get_entry(get_successor(sent_index_));
    if (!payloads.empty() && log.get_end_offset(entry.index) > max_offset) break;
    wire::Append::Entry& encoded = *append.add_entries();
    encoded.set_term(to_number(entry.term));
    encoded.set_type(to_number(entry.type));
    encoded.set_payload_byte_count(entry.payload->size());
    payloads.emplace_back(*entry.payload);
    sent_index_ = entry.index;
  }
  sent_commit_index_ = log.get_commit_index();
  commit_notice_time_.reset();
  context_.send_message(address_, std::move(envelope), payloads);
}

void Replicator::send_chunk() {
  wire::Envelope envelope;
  wire::SnapshotChunk& chunk = *envelope.mutable_snapshot_chunk();
  fill_header(*chunk.mutable_header());
  chunk.set_transfer_id(transfer_id_);
  chunk.set_index(to_number(snapshot_.metadata.index));
  chunk.set_term(to_number(snapshot_.metadata.term));
  chunk.set_membership(encode_membership(snapshot_.metadata.membership));
  chunk.set_total_byte_count(snapshot_.state->size());
  chunk.set_offset(sent_byte_count_);
  const std::size_t max_byte_count = can_send_data() ? context_.options.max_batch_byte_count : 0;
  const std::string_view bytes =
      std::string_view(*snapshot_.state).substr(sent_byte_count_, max_byte_count);
  sent_byte_count_ += bytes.size();
  if (sent_byte_count_ == snapshot_.state->size()) sent_snapshot_index_ = snapshot_.metadata.index;
  context_.send_message(address_, std::move(envelope), std::span(&bytes, 1));
}

}  // namespace nimbara::raft
