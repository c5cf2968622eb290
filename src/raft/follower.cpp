#include "raft/follower.h"

#include <fmt/core.h>

#include <utility>

#include "core/planted_bugs.h"

namespace nimbara::raft {

std::string Follower::handle_message(Message& message, const wire::LeaderHeader& header) {
  latest_sequence_ = std::max(latest_sequence_, header.sequence());
  // A barrier is void once the leader has turned to another incarnation at this address.
  if (header.sequence() == latest_sequence_) {
    const bool is_addressee = header.follower_incarnation() == context_.incarnation;
    barrier_index_ = LogIndex{is_addressee ? header.barrier_index() : 0};
  }
  const bool is_append = message.envelope.has_append();
  wire::FollowerReply reply;
  Outcome outcome = Outcome::accepted;
  // With a disk backlog the data is dropped without a rejection, which closes the leader's window.
  if (context_.writes.get_unsynced_byte_count() <= context_.options.max_unsynced_byte_count) {
    outcome = is_append ? append_entries(message, reply) : append_chunk(message);
  }
  if (outcome == Outcome::diverged) {
    return fmt::format("leader {} of term {} contradicts an entry at or below commit index {}",
                       leader_address_, to_number(context_.term),
                       to_number(context_.log.get_commit_index()));
  }
  // The message may have waited in a slow link, so only the repeated time shows its age.
  if (is_append && header.reply_time_us() <= std::uint64_t(to_microseconds(context_.now))) {
    context_.replication_lag.add_sample(std::chrono::microseconds(header.reply_time_us()),
                                        LogIndex{message.envelope.append().commit_index()});
  }
  context_.replication_lag.record_progress(accepted_index_);
  if (outcome == Outcome::rejected || !is_append || header.send_time_us() != 0) {
    reply.set_sequence(header.sequence());
    reply.set_send_time_us(header.send_time_us());
    if (header.send_time_us() != 0) reply.set_reply_time_us(to_microseconds(context_.now));
    reply.set_is_rejected(outcome == Outcome::rejected);
    send_reply(std::move(reply));
  }
  return "";
}

Follower::Outcome Follower::append_entries(Message& message, wire::FollowerReply& reply) {
  const wire::Append& append = message.envelope.append();
  const Log& log = context_.log;
  const LogIndex previous_index{append.previous_index()};
  const Term previous_term{append.previous_term()};
  // Entries below the base are committed, so the leader has the same ones.
  if (previous_index >= log.get_base_index() && !log.has_entry(previous_index, previous_term)) {
    if (previous_index <= log.get_commit_index()) return Outcome::diverged;
    const LogIndex hint_index =
        log.find_last_index(previous_index, previous_term).value_or(log.get_base_index());
    reply.set_hint_index(to_number(hint_index));
    reply.set_hint_term(to_number(log.get_term(hint_index)));
    return Outcome::rejected;
  }
  for (Entry& entry : message.entries) {
    if (entry.index < log.get_base_index() || log.has_entry(entry.index, entry.term)) continue;
    if (entry.index <= std::max(log.get_commit_index(), accepted_index_)) return Outcome::diverged;
    context_.append_entry(std::move(entry));
  }
  accept_prefix(LogIndex{append.previous_index() + message.entries.size()},
                LogIndex{append.commit_index()});
  return Outcome::accepted;
}

Follower::Outcome Follower::append_chunk(Message& message) {
  const wire::SnapshotChunk& chunk = message.envelope.snapshot_chunk();
  const LogIndex index{chunk.index()};
  const Term term{chunk.term()};
  if (index < context_.log.get_base_index() || context_.log.has_entry(index, term)) {
    accept_prefix(index, index);
    return Outcome::accepted;
  }
  if (index <= std::max(context_.log.get_commit_index(), accepted_index_)) return Outcome::diverged;
  if (chunk.transfer_id() > transfer_id_) {
    transfer_id_ = chunk.transfer_id();
    snapshot_bytes_.clear();
    snapshot_bytes_.reserve(
        std::min(chunk.total_byte_count(), context_.options.max_retained_byte_count));
  }
  const bool is_duplicate =
      chunk.transfer_id() < transfer_id_ || chunk.offset() < snapshot_bytes_.size();
  if (is_duplicate) return Outcome::accepted;
  if (chunk.offset() > snapshot_bytes_.size()) return Outcome::rejected;
  snapshot_bytes_ += message.chunk;
  if (snapshot_bytes_.size() == chunk.total_byte_count()) {
    context_.install_snapshot(
        {{index, term, std::move(message.membership)},
         std::make_shared<const std::string>(std::exchange(snapshot_bytes_, {}))});
    accept_prefix(index, index);
  }
  return Outcome::accepted;
}

void Follower::accept_prefix(LogIndex index, LogIndex leader_commit_index) {
  accepted_index_ = std::max({accepted_index_, index, context_.log.get_commit_index()});
  context_.log.raise_commit_index(std::min(accepted_index_, leader_commit_index));
}

LogIndex Follower::get_acknowledged_index() const {
  if (is_bug_planted("acknowledge_before_sync")) return accepted_index_;
  return std::min(accepted_index_, context_.writes.get_synced_index());
}

void Follower::poll() {
  const LogIndex acknowledged_index = get_acknowledged_index();
  const bool has_passed_barrier =
      !context_.is_verified && barrier_index_ != LogIndex{} &&
      barrier_index_ <= std::min(acknowledged_index, context_.log.get_commit_index());
  if (has_passed_barrier) context_.mark_verified();
  if (has_passed_barrier || acknowledged_index > reported_index_) report_progress();
}

void Follower::report_progress() {
  wire::FollowerReply reply;
  reply.set_sequence(latest_sequence_);
  send_reply(std::move(reply));
}

void Follower::send_reply(wire::FollowerReply reply) {
  reported_index_ = get_acknowledged_index();
  reply.set_accepted_index(to_number(accepted_index_));
  reply.set_synced_index(to_number(reported_index_));
  reply.set_transfer_id(transfer_id_);
  reply.set_snapshot_byte_count(snapshot_bytes_.size());
  wire::Envelope envelope;
  *envelope.mutable_follower_reply() = std::move(reply);
  context_.send_message(leader_address_, std::move(envelope));
}

}  // namespace nimbara::raft
