#include "raft/raft.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "core/check.h"
#include "raft/election.h"
#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/silence_timeout.h"
#include "raft/slow_link_detector.h"

namespace nimbara::raft {
namespace {

constexpr Duration recovery_warning_interval = 5s;

}  // namespace

// Passes each event to the role that it concerns, and switches between the roles.
struct Node::Roles {
  Roles(Options options, StoredState stored_state, Instant now)
      : context(std::move(options), std::move(stored_state)),
        election(context),
        driver_time(now),
        has_started_empty(context.log.get_membership().empty()) {}

  // The driver calls at least once per heartbeat interval, so a longer step is a pause of this
  // process. It must not count as silence of the peers, whose messages may still be unread.
  void advance_time(Instant now) {
    context.now +=
        std::clamp<Duration>(now - driver_time, {}, 2 * context.options.heartbeat_interval);
    if (leader) silence_timeout.record_gap(now - driver_time, context.options.min_election_timeout);
    driver_time = std::max(driver_time, now);
    if (!leader) return;
    context.replication_lag.add_sample(context.now, context.log.get_commit_index());
    context.replication_lag.record_progress(context.log.get_last_index());
  }

  void adopt_term(Term term) {
    context.term = term;
    context.writes.add_term(term);
    leader.reset();
    follower.reset();
    election.handle_term_change();
  }

  std::string route_message(Message& message) {
    const wire::Envelope& envelope = message.envelope;
    const Term term{envelope.term()};
    if (envelope.has_vote_request()) record_log_position(envelope, envelope.vote_request());
    if (envelope.has_log_position()) {
      record_log_position(envelope, envelope.log_position());
      return "";
    }
    if (term > context.term) adopt_term(term);
    if (envelope.has_join_request()) {
      if (envelope.is_sender_recovery_forced()) send_log_position(envelope.sender_address());
      answer_join_request(envelope);
      return "";
    }
    if (envelope.has_join_redirect()) {
      if (!is_valid_address(envelope.join_redirect())) return "join_redirect is not an address";
      redirect_address = envelope.join_redirect();
      return "";
    }
    if (envelope.has_removal_notice()) {
      if (!std::exchange(has_reported_removal, true)) {
        spdlog::error(
            "raft {}: this replica was removed from the shard; stop it, or restart it with an "
            "empty data directory to add it again",
            context.options.address);
      }
      return "";
    }
    if (term == context.term) return route_current_message(message);
    const bool is_from_leader = envelope.has_append() || envelope.has_snapshot_chunk();
    if (is_from_leader) silence_timeout.record_contact(term, context.options.min_election_timeout);
    if (is_from_leader || envelope.has_vote_request()) {
      wire::Envelope notice;
      notice.mutable_term_notice();
      context.send_message(envelope.sender_address(), std::move(notice));
    }
    return "";
  }

  std::string route_current_message(Message& message) {
    const wire::Envelope& envelope = message.envelope;
    const bool is_from_leader = envelope.sender_address() == election.get_leader_address();
    if (envelope.has_append()) return follow_leader(message, envelope.append().header());
    if (envelope.has_snapshot_chunk()) {
      return follow_leader(message, envelope.snapshot_chunk().header());
    }
    if (envelope.has_follower_reply()) {
      if (auto* replicator = find_replicator(envelope.sender_address())) {
        replicator->handle_reply(envelope);
      }
    } else if (envelope.has_vote_request()) {
      if (check_recovery_peers()) election.handle_vote_request(envelope);
    } else if (envelope.has_vote_grant()) {
      election.handle_vote_grant(envelope);
    } else if (envelope.has_resignation() && is_from_leader) {
      election.handle_leader_loss();
    } else if (envelope.has_campaign_order() && is_from_leader && follower &&
               follower->has_accepted(LogIndex{envelope.campaign_order().last_index()})) {
      follower.reset();
      election.start_candidacy();
    }
    return "";
  }

  void send_log_position(const std::string& address) {
    const LogIndex last_index = context.log.get_last_index();
    wire::Envelope envelope;
    envelope.mutable_log_position()->set_last_index(to_number(last_index));
    envelope.mutable_log_position()->set_last_term(to_number(context.log.get_term(last_index)));
    context.send_message(address, std::move(envelope));
  }

  void record_log_position(const wire::Envelope& envelope, const wire::VoteRequest& position) {
    election.record_log_position(envelope.sender_address(), position);
    std::erase(unreached_addresses, envelope.sender_address());
  }

  // Returns false while a forced recovery lacks the position of a peer's log, which may be the
  // newest.
  bool check_recovery_peers() {
    if (unreached_addresses.empty() || context.is_verified) return true;
    if (context.now >= recovery_warning_time) {
      recovery_warning_time = context.now + recovery_warning_interval;
      spdlog::warn(
          "raft {}: the forced recovery waits for {}; start each, or remove it from --replicas if "
          "it is not a member",
          context.options.address, fmt::join(unreached_addresses, ", "));
    }
    return false;
  }

  std::string follow_leader(Message& message, const wire::LeaderHeader& header) {
    const std::string& address = message.envelope.sender_address();
    if (leader) return fmt::format("{} also leads term {}", address, to_number(context.term));
    const std::chrono::microseconds timeout{std::clamp<std::uint64_t>(
        header.election_timeout_us(), to_microseconds(context.options.min_election_timeout),
        to_microseconds(context.options.max_election_timeout))};
    leader_timeout = timeout;
    record_leader_contact(address);
    if (!follower) follower = std::make_unique<Follower>(context, address);
    return follower->handle_message(message, header);
  }

  [[nodiscard]] bool is_following(const std::string& address) const {
    return follower && follower->get_leader_address() == address;
  }

  void record_leader_contact(const std::string& address) {
    silence_timeout.record_contact(context.term, leader_timeout);
    election.handle_leader_contact(address, leader_timeout,
                                   silence_timeout.get_timeout(leader_timeout));
  }

  Replicator* find_replicator(const std::string& address) const {
    return leader ? leader->find_replicator(address) : nullptr;
  }

  void poll_roles() {
    if (leader && leader->has_lost_quorum()) {
      spdlog::info("raft {}: lost the quorum in term {}", context.options.address,
                   to_number(context.term));
      leader->send_resignation();
      leader.reset();
      election.handle_resignation();
    }
    if (follower) follower->poll();
    context.finish_forced_recovery();
    if (context.renew_superseded_incarnation()) follower.reset();
    if (!leader) poll_election();
    if (leader) leader->poll();
    if (leader && leader->should_resign()) {
      leader.reset();
      election.handle_resignation();
      poll_election();
    }
    if (is_joining() && context.now >= join_time) send_join_requests();
  }

  void poll_election() {
    const Term term = context.term;
    const bool has_won = election.poll();
    if (context.term != term) follower.reset();
    if (!has_won) return;
    spdlog::info("raft {}: leading term {}", context.options.address, to_number(context.term));
    leader = std::make_unique<Leader>(context, election.get_timeout());
    silence_timeout.record_contact(context.term, context.options.min_election_timeout);
    election.handle_leader_contact(context.options.address, context.options.min_election_timeout,
                                   context.options.min_election_timeout);
  }

  // A refused request is repeated by its sender.
  void answer_join_request(const wire::Envelope& request) {
    if (leader) {
      const Membership& membership = context.log.get_membership();
      const ReplicaId id{request.sender_id()};
      if (std::ranges::count(membership.removed_ids, id) == 0) {
        std::ignore = leader->add_member(request.sender_address(), id);
      } else if (!find_member(membership, request.sender_address())) {
        wire::Envelope notice;
        notice.mutable_removal_notice();
        context.send_message(request.sender_address(), std::move(notice));
      }
    } else if (!election.get_leader_address().empty()) {
      wire::Envelope redirect;
      redirect.set_join_redirect(election.get_leader_address());
      context.send_message(request.sender_address(), std::move(redirect));
    }
  }

  [[nodiscard]] bool is_joining() const {
    return has_started_empty && !context.is_verified && !election.has_recent_leader_contact();
  }

  void send_join_requests() {
    join_time = context.now + 2 * context.options.heartbeat_interval;
    wire::Envelope envelope;
    envelope.mutable_join_request();
    for (const std::string& address : get_peer_addresses()) context.send_message(address, envelope);
  }

  [[nodiscard]] std::vector<std::string> get_peer_addresses() const {
    std::vector<std::string> addresses = context.list_required_seeds();
    addresses.push_back(election.get_leader_address());
    for (const Member& member : context.log.get_membership()) addresses.push_back(member.address);
    if (has_started_empty && !context.is_verified) {
      std::ranges::copy(context.options.seed_addresses, std::back_inserter(addresses));
      addresses.push_back(redirect_address);
    }
    std::erase(addresses, "");
    std::erase(addresses, context.options.address);
    std::ranges::sort(addresses);
    addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
    return addresses;
  }

  void trim_log() {
    const LogIndex applied_index = context.log.get_applied_index();
    context.log.trim_prefix(leader ? leader->get_pinned_index() : applied_index,
                            context.options.retained_byte_count);
    context.log.trim_prefix(applied_index, context.options.max_retained_byte_count);
  }

  Context context;
  Election election;
  SilenceTimeout silence_timeout{context};
  SlowLinkDetector slow_links{context};
  std::unique_ptr<Follower> follower;  // From the first message of the current term's leader.
  std::unique_ptr<Leader> leader;
  Instant driver_time;
  bool has_started_empty;
  bool has_reported_removal = false;
  Duration leader_timeout{};                     // From the latest LeaderHeader.
  std::vector<std::string> unreached_addresses;  // A subset of force_verification's peer_addresses.
  Duration recovery_warning_time = recovery_warning_interval;
  Duration join_time{};
  std::string redirect_address;  // The leader, according to a seed.
  bool is_snapshot_requested = false;
};

Node::Node(Options options, StoredState stored_state, Instant now) {
  NIMBARA_CHECK(is_valid_address(options.address), "address \"{}\" is invalid", options.address);
  roles_ = std::make_unique<Roles>(std::move(options), std::move(stored_state), now);
}

Node::~Node() = default;

ReceiveResult Node::receive_message(std::string_view bytes, Instant now) {
  roles_->advance_time(now);
  DecodeResult decoded = decode_message(bytes);
  if (!decoded.error.empty()) return {"", std::move(decoded.error)};
  std::string sender_address = decoded.message.envelope.sender_address();
  if (sender_address == roles_->context.options.address) {
    return {"", fmt::format("another replica uses this replica's address {}", sender_address)};
  }
  roles_->slow_links.handle_message(sender_address, bytes.size(),
                                    roles_->is_following(sender_address));
  return {std::move(sender_address), roles_->route_message(decoded.message)};
}

void Node::handle_partial_message(const std::string& address, std::size_t byte_count, Instant now) {
  roles_->advance_time(now);
  const bool is_from_leader = roles_->is_following(address);
  roles_->slow_links.handle_partial_message(address, byte_count, is_from_leader);
  if (!is_from_leader) return;
  if (roles_->slow_links.is_partial_message_contact(address))
    roles_->record_leader_contact(address);
  roles_->follower->report_progress();
}

void Node::handle_busy_notice(const std::string& address, Instant now) {
  roles_->advance_time(now);
  if (auto* replicator = roles_->find_replicator(address)) replicator->handle_busy_notice();
  if (roles_->follower && address == get_leader_address()) roles_->record_leader_contact(address);
}

void Node::suspect_leader(Instant now) {
  roles_->advance_time(now);
  if (!roles_->leader) roles_->election.handle_leader_loss();
}

void Node::handle_connection_established(const std::string& address) {
  if (auto* replicator = roles_->find_replicator(address)) {
    replicator->handle_connection_established();
  }
  roles_->election.handle_connection_established();
  roles_->join_time = {};
}

void Node::handle_connection_lost(const std::string& address, Instant now) {
  roles_->advance_time(now);
  if (auto* replicator = roles_->find_replicator(address)) replicator->handle_connection_lost();
  roles_->slow_links.handle_connection_lost(address);
  if (!address.empty() && address == get_leader_address()) suspect_leader(now);
}

void Node::handle_write_synced(WriteId write_id) {
  roles_->context.writes.handle_write_synced(write_id);
}

void Node::provide_snapshot(const Snapshot& snapshot) {
  roles_->is_snapshot_requested = false;
  if (roles_->leader) roles_->leader->offer_snapshot(snapshot);
}

std::optional<LogIndex> Node::propose(SharedBytes payload) {
  if (!roles_->leader || !roles_->leader->can_propose()) return std::nullopt;
  return roles_->leader->append_entry(EntryType::command, std::move(payload));
}

ChangeResult Node::add_member(const std::string& address) {
  return roles_->leader ? roles_->leader->add_member(address, {}) : ChangeResult::not_leader;
}

ChangeResult Node::remove_member(const std::string& address) {
  return roles_->leader ? roles_->leader->remove_member(address) : ChangeResult::not_leader;
}

bool Node::transfer_leadership(Successor successor, std::string_view address) {
  return roles_->leader && roles_->leader->start_transfer(successor, address);
}

void Node::force_verification(std::vector<std::string> peer_addresses) {
  Context& context = roles_->context;
  std::erase(peer_addresses, context.options.address);
  if (roles_->has_started_empty) roles_->unreached_addresses = std::move(peer_addresses);
  context.is_recovery_forced = true;
  const Member* self = find_member(get_membership(), context.options.address);
  if (self && classify_replica(*self, context.get_claim()) >= Trust::unverified)
    context.mark_verified();
}

Effects Node::take_effects(Instant now, std::size_t max_entry_count) {
  Context& context = roles_->context;
  roles_->advance_time(now);
  context.poll_time = context.now + context.options.heartbeat_interval;
  roles_->trim_log();
  roles_->poll_roles();
  context.sync_lag.record_progress(context.now, context.writes.get_synced_index(),
                                   context.log.get_last_index());

  Effects effects;
  effects.messages = std::exchange(context.messages, {});
  effects.write = context.writes.take_write();
  effects.snapshot_to_restore = std::exchange(context.snapshot_to_restore, std::nullopt);
  effects.committed_entries =
      context.log.take_committed_entries(context.options.max_batch_byte_count, max_entry_count);
  if (context.log.get_applied_index() < context.log.get_commit_index()) {
    context.request_poll(context.now);
  }
  if (!roles_->is_snapshot_requested && roles_->leader && roles_->leader->needs_snapshot()) {
    roles_->is_snapshot_requested = true;
    effects.needs_snapshot = true;
  }
  effects.deadline = now + (context.poll_time - context.now);
  return effects;
}

Status Node::get_status() const {
  const Context& context = roles_->context;
  return {.term = context.term,
          .is_leader = roles_->leader != nullptr,
          .can_propose = roles_->leader && roles_->leader->can_propose(),
          .is_verified = context.is_verified,
          .last_index = context.log.get_last_index(),
          .synced_index = context.writes.get_synced_index(),
          .commit_index = context.log.get_commit_index(),
          .sync_lag = context.sync_lag.get_lag(context.now),
          .replication_lag = context.replication_lag.get_lag(context.now)};
}

const std::string& Node::get_leader_address() const {
  return roles_->election.get_leader_address();
}

const Membership& Node::get_membership() const { return roles_->context.log.get_membership(); }

const Membership& Node::get_committed_membership() const {
  return roles_->context.log.get_committed_membership();
}

std::uint64_t Node::get_incarnation() const { return roles_->context.first_incarnation; }

std::vector<MemberStatus> Node::describe_members() const {
  const Context& context = roles_->context;
  std::vector<MemberStatus> statuses;
  for (const Member& member : get_membership()) {
    MemberStatus status{member, member.address == get_leader_address()};
    const Replicator* replicator = roles_->find_replicator(member.address);
    if (member.address == context.options.address) {
      status.member.id = context.options.id;
      status.is_verified = context.is_verified;
      status.match_index = context.writes.get_synced_index();
      status.sync_lag = context.sync_lag.get_lag(context.now);
    } else if (replicator) {
      if (replicator->is_responsive()) status.member.id = replicator->get_id();
      status.is_verified = replicator->is_responsive() && replicator->is_verified();
      status.match_index = replicator->get_match_index();
      status.sync_lag = replicator->get_disk_lag();
      status.replication_lag = replicator->get_replication_lag();
      status.is_unresponsive = !replicator->is_connected();
    }
    const Member* committed = find_member(get_committed_membership(), member.address);
    status.member.is_voter = committed && committed->is_voter &&
                             committed->transition != Transition::joining &&
                             classify_replica(*committed, {status.member.id}) >= Trust::unverified;
    statuses.push_back(std::move(status));
  }
  return statuses;
}

std::vector<std::string> Node::get_peer_addresses() const { return roles_->get_peer_addresses(); }

SnapshotMetadata Node::get_snapshot_metadata(LogIndex applied_index) const {
  return roles_->context.log.get_metadata(applied_index);
}

}  // namespace nimbara::raft
