#include "log/replica/replica_process.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "log/export/log_stream_server.h"
#include "log/failover/voter_monitor.h"
#include "log/peers/message_arena.h"
#include "log/replica/apply_pacer.h"
#include "log/replica/replica_peers.h"
#include "log/replica/replica_startup.h"
#include "log_store/checkpointer.h"
#include "log_store/group_committer.h"
#include "raft/quorum.h"

namespace nimbara {
namespace {

// A replica with a greater raft::SyncLag or raft::ReplicationLag is reported as not caught up.
constexpr Duration max_reported_sync_lag = 10s;

constexpr Duration shutdown_timeout = 1s;

raft::Options make_raft_options(Environment& environment, const ReplicaOptions& options,
                                const storage::Identity& identity, ShardId shard) {
  raft::Options result = options.raft;
  // Shards that share their machines thus start with their leaders on different ones.
  result.preferred_position = to_number(shard);
  result.id = raft::ReplicaId{identity.replica_id};
  result.address = options.address;
  result.seed_addresses = options.join_addresses;
  result.seed = environment.draw_random_number();
  result.get_wall_time_s = [&environment]() -> std::uint64_t {
    return std::max<std::int64_t>(environment.get_wall_time().time_since_epoch() / 1s, 0);
  };
  return result;
}

// The replicas of a new or restored shard take their first checkpoints at evenly spread positions.
// A restart counts from the last checkpoint, which keeps that phase.
Checkpointer::Schedule make_schedule(const ReplicaOptions& options,
                                     const raft::Membership& membership, Term start_term) {
  const std::uint64_t interval = options.checkpoint_interval_byte_count;
  Checkpointer::Schedule schedule{interval, interval, options.storage.segment_byte_count};
  const auto member = std::ranges::find(membership, options.address, &raft::Member::address);
  // The first leader has term 2.
  if (start_term <= Term{1} && member != membership.end()) {
    schedule.first_byte_count -= interval / membership.size() * (member - membership.begin());
  }
  return schedule;
}

proto::RemoveReplicaReply make_removal_reply(raft::ChangeResult result) {
  proto::RemoveReplicaReply reply;
  if (result == raft::ChangeResult::accepted) {
    reply.set_status(proto::RemoveReplicaReply::STATUS_DONE);
    return reply;
  }
  const bool is_pending = result == raft::ChangeResult::not_leader ||
                          result == raft::ChangeResult::change_in_progress ||
                          result == raft::ChangeResult::target_is_leader;
  reply.set_status(is_pending ? proto::RemoveReplicaReply::STATUS_PENDING
                              : proto::RemoveReplicaReply::STATUS_REFUSED);
  reply.set_reason(std::string(raft::describe_change_result(result)));
  return reply;
}

}  // namespace

class ReplicaProcess::Implementation final : public RecordLog {
 public:
  Implementation(Environment& environment, ReplicaOptions options,
                 std::unique_ptr<storage::DirectoryLock> lock,
                 const storage::DataDirectory& directory, RecoveredReplica replica, ShardId shard)
      : environment_(environment),
        options_(std::move(options)),
        lock_(std::move(lock)),
        identity_(replica.identity),
        authority_(std::move(replica.authority)),
        node_(make_raft_options(environment, options_, identity_, shard),
              std::move(replica.raft_state), environment.get_time()),
        committer_(environment, node_, directory, std::move(replica.writer)),
        checkpointer_(environment, node_, authority_, directory, identity_.replica_id,
                      make_schedule(options_, node_.get_membership(),
                                    node_.get_snapshot_metadata(get_applied_index()).term),
                      [this] { return service_.has_stopped_shard(); }),
        peers_(
            environment, node_, options_.address, identity_.replica_id, identity_.cluster_id,
            [this](std::uint64_t cluster_id) {
              identity_.cluster_id = cluster_id;
              committer_.store_identity(identity_);
            },
            std::bind_front(&VoterMonitor::handle_probe, &voters_),
            std::bind_front(&VoterMonitor::handle_cpu_wait, &voters_)),
        voters_(
            environment, node_, options_.address,
            std::bind_front(&ReplicaPeers::send_probe, &peers_),
            [this](Instant now) { return service_.get_stage_lateness(now); },
            [this](Instant now) { return service_.measure_peer_distance(now); }),
        stream_server_(environment, authority_, identity_, directory,
                       options_.raft.retained_byte_count),
        service_(environment, authority_, *this, make_service_options()) {
    if (options_.is_recovery_forced) {
      node_.force_verification(options_.join_addresses);
      spdlog::warn("forced recovery: {}",
                   node_.get_status().is_verified
                       ? "if this disk is an old copy, saved records are lost"
                       : "records that only lost disks held are lost; the election needs a running "
                         "replica at every voter's address");
    }
  }

  void propose(std::string record) override {
    if (!leadership_.is_leader || has_lost_proposal_) return;
    const std::optional<LogIndex> index =
        node_.propose(std::make_shared<const std::string>(std::move(record)));
    if (index) last_proposal_ = {leadership_.term, *index};
    has_lost_proposal_ = !index;
    has_new_proposal_ = true;
  }

  [[nodiscard]] bool has_unapplied_proposals() const override {
    return last_proposal_.term == leadership_.term && last_proposal_.index > get_applied_index();
  }

  void describe_replication(proto::Status& status) const override {
    for (const raft::MemberStatus& member : node_.describe_members()) {
      proto::ReplicaStatus& replica = *status.add_replicas();
      replica.set_id(to_number(member.member.id));
      replica.set_address(member.member.address);
      replica.set_is_voter(member.member.is_voter);
      replica.set_is_unresponsive(member.is_unresponsive);
      replica.set_is_sync_stalled(member.sync_lag > max_reported_sync_lag);
      replica.set_is_behind(member.replication_lag > max_reported_sync_lag);
      replica.set_is_verified(member.is_verified && !member.is_unresponsive &&
                              !replica.is_sync_stalled() && !replica.is_behind());
      replica.set_is_leader(member.is_leader);
      replica.set_match_index(to_number(member.match_index));
    }
    status.set_is_checkpoint_in_progress(checkpointer_.is_checkpoint_in_progress());
    voters_.describe_slow_machines(status);
  }

  proto::RemoveReplicaReply remove_replica(const std::string& address) override {
    const raft::ChangeResult result = node_.get_status().can_propose
                                          ? node_.remove_member(address)
                                          : raft::ChangeResult::not_leader;
    if (result == raft::ChangeResult::target_is_leader && !node_.transfer_leadership()) {
      return make_removal_reply(raft::ChangeResult::quorum_unavailable);
    }
    const bool is_uncommitted =
        raft::find_member(node_.get_committed_membership(), address) != nullptr;
    return make_removal_reply(result == raft::ChangeResult::accepted && is_uncommitted
                                  ? raft::ChangeResult::change_in_progress
                                  : result);
  }

 private:
  friend class ReplicaProcess;

  struct ProposalPosition {
    Term term{};
    LogIndex index{};
  };

  [[nodiscard]] LogIndex get_applied_index() const { return authority_.get_metadata().index; }

  [[nodiscard]] ShardServiceOptions make_service_options() {
    ShardServiceOptions options = options_.service;
    options.handle_stream_request =
        std::bind_front(&LogStreamServer::handle_request, &stream_server_);
    return options;
  }

  // Raft and apply precede the service's requests. Each Effects has a bounded amount of entries, so
  // a long replay alternates with them and with other events.
  [[nodiscard]] Instant poll() {
    const Instant voters_deadline = voters_.poll(get_applied_index());
    const Instant peers_deadline = peers_.poll();
    Instant raft_deadline = execute_effects();
    Instant service_deadline = service_.poll();
    const bool is_transferring = start_transfer();
    if (has_new_proposal_ || is_transferring) {
      const LogIndex applied_index = get_applied_index();
      const bool was_leader = leadership_.is_leader;
      raft_deadline = execute_effects();
      if (has_new_proposal_ || get_applied_index() != applied_index ||
          leadership_.is_leader != was_leader) {
        service_deadline = environment_.get_time();
      }
    }
    prepare_exit();
    return std::min({voters_deadline, peers_deadline, raft_deadline, service_deadline,
                     stream_server_.poll(), shutdown_deadline_.value_or(Instant::max())});
  }

  // Both return whether they have started a leadership transfer.
  [[nodiscard]] bool start_transfer() {
    shard::LeaderSelector& selector = service_.get_leader_selector();
    if (std::optional<shard::VoterComparison> comparison = voters_.take_comparison())
      selector.handle_comparison(std::move(*comparison), environment_.get_time());
    const std::optional<shard::LeadershipTransfer> transfer = selector.take_transfer();
    if (!transfer) return replace_stalled_leader();
    const bool is_slow = transfer->cause == shard::LeadershipTransfer::Cause::delay;
    if (!node_.transfer_leadership(
            is_slow ? raft::Successor::most_advanced : raft::Successor::next_member,
            transfer->address)) {
      return replace_stalled_leader();
    }
    is_slow ? voters_.announce_transfer(transfer->address) : voters_.suspend_candidacy();
    return true;
  }

  [[nodiscard]] bool replace_stalled_leader() {
    const std::optional<std::string_view> stage = service_.find_stalled_stage();
    if (!stage) return false;
    voters_.suspend_candidacy();
    if (!leadership_.is_leader || !node_.transfer_leadership()) return false;
    spdlog::warn("the {} stage does not answer; transferring the leadership", *stage);
    return true;
  }

  [[nodiscard]] Instant execute_effects() {
    has_new_proposal_ = false;
    raft::Effects effects = node_.take_effects(environment_.get_time(), pacer_.get_entry_limit());
    for (raft::OutgoingMessage& message : effects.messages) peers_.send(std::move(message));
    if (effects.write) committer_.queue_write(std::move(*effects.write), get_applied_index());

    // The service learns that it lost the leadership before it sees another leader's entries, and
    // that it leads after it has seen them all.
    const raft::Status status = node_.get_status();
    if (!status.can_propose || status.term != leadership_.term || has_lost_proposal_) {
      publish_leadership(status.term, false);
      has_lost_proposal_ = false;
    }
    // A malformed snapshot stops the process here, before it reaches the disk.
    if (effects.snapshot_to_restore) restore_snapshot(*effects.snapshot_to_restore);
    committer_.start_sync();
    apply_entries(effects.committed_entries, status.commit_index);
    service_.flush_messages();  // The feed and confirmations precede the periodic work.
    environment_.flush_messages();
    checkpointer_.advance_checkpoint();
    if (effects.needs_snapshot) checkpointer_.start_snapshot();
    publish_leadership(status.term, status.can_propose);
    return effects.deadline;
  }

  void apply_entries(const std::vector<raft::Entry>& entries, LogIndex commit_index) {
    if (entries.empty()) return;
    const Instant start_time = environment_.get_time();
    for (const raft::Entry& entry : entries) apply_entry(entry);
    pacer_.record_poll(start_time, environment_.get_time(), entries.size(),
                       /*has_backlog=*/entries.back().index < commit_index);
  }

  void apply_entry(const raft::Entry& entry) {
    checkpointer_.count_applied_entry(entry);
    stream_server_.handle_applied(entry);
    if (entry.type != raft::EntryType::command) {
      authority_.skip_entry(entry.index);
      if (options_.observe_applied_entry) options_.observe_applied_entry(entry, nullptr);
      return;
    }
    MessageArena arena;
    auto& record = arena.make_message<proto::Record>();
    parse_record(*entry.payload, record);
    const ApplyResult result = authority_.apply(entry.index, record);
    if (options_.observe_applied_entry) options_.observe_applied_entry(entry, &result);
    service_.handle_applied(entry.index, record, result);
  }

  void restore_snapshot(const raft::Snapshot& snapshot) {
    spdlog::info("installing a snapshot of {} bytes at index {}", snapshot.state->size(),
                 to_number(snapshot.metadata.index));
    authority_ =
        Authority(parse_shard_state(*snapshot.state, snapshot.metadata.index), GroupCheck::summary);
    service_.handle_state_replaced();
    checkpointer_.start_trim();  // Each install adds a checkpoint.
  }

  void publish_leadership(Term term, bool is_leader) {
    const raft::Membership& membership = node_.get_membership();
    if (term == leadership_.term && is_leader == leadership_.is_leader &&
        std::ranges::equal(membership, leadership_.replica_addresses, {}, &raft::Member::address)) {
      return;
    }
    leadership_ = {term, is_leader};
    for (const raft::Member& member : membership) {
      leadership_.replica_addresses.push_back(member.address);
    }
    service_.handle_leadership(leadership_);
  }

  void request_shutdown() {
    if (shutdown_deadline_) return;
    shutdown_deadline_ = environment_.get_time() + shutdown_timeout;
    voters_.suspend_candidacy();
    is_awaiting_successor_ = node_.transfer_leadership();
  }

  // A former leader stays until its successor is elected, which may need its vote.
  [[nodiscard]] bool has_handed_over() const {
    const std::string& leader_address = node_.get_leader_address();
    const bool has_successor = !leader_address.empty() && leader_address != options_.address;
    return has_successor || !is_awaiting_successor_ || !peers_.has_connections();
  }

  // The copy of the state must not delay the transfer.
  void prepare_exit() {
    if (!shutdown_deadline_ || !has_handed_over() || std::exchange(is_exit_prepared_, true)) return;
    checkpointer_.prepare_restart();
    checkpointer_.advance_checkpoint();
  }

  [[nodiscard]] bool is_finished() const {
    if (!shutdown_deadline_) return false;
    return environment_.get_time() >= *shutdown_deadline_ ||
           (is_exit_prepared_ && committer_.is_idle() &&
            !checkpointer_.is_checkpoint_in_progress());
  }

  Environment& environment_;
  ReplicaOptions options_;
  std::unique_ptr<storage::DirectoryLock> lock_;
  storage::Identity identity_;
  Authority authority_;
  raft::Node node_;
  GroupCommitter committer_;
  Checkpointer checkpointer_;
  ReplicaPeers peers_;
  VoterMonitor voters_;
  ApplyPacer pacer_;
  Leadership leadership_;  // As the service knows it.
  ProposalPosition last_proposal_;
  bool has_new_proposal_ = false;
  bool has_lost_proposal_ = false;  // Later ones are dropped too, until the service is told.
  std::optional<Instant> shutdown_deadline_;
  bool is_awaiting_successor_ = false;
  bool is_exit_prepared_ = false;
  LogStreamServer stream_server_;
  ShardService service_;
};

ReplicaProcess::ReplicaProcess(Environment& environment, storage::FileSystem& file_system,
                               ReplicaOptions options) {
  validate_replica_options(options);
  const storage::DataDirectory directory(file_system, options.storage);
  auto lock = directory.acquire_lock();
  RecoveredReplica replica = open_replica(environment, directory, options);
  const ShardId shard = find_shard(replica);
  implementation_ = std::make_unique<Implementation>(
      environment, std::move(options), std::move(lock), directory, std::move(replica), shard);
}

ReplicaProcess::~ReplicaProcess() = default;

void ReplicaProcess::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  if ((peer.role == Role::replica && !implementation_->service_.is_shard_link(connection)) ||
      implementation_->peers_.owns_connection(connection)) {
    implementation_->peers_.handle_connect(connection, peer);
  } else {
    implementation_->service_.handle_connect(connection, peer);
  }
}

void ReplicaProcess::handle_message(ConnectionId connection, std::string_view message) {
  if (const auto peer = implementation_->peers_.release_shard_link(connection, message)) {
    implementation_->service_.handle_connect(connection, *peer);
  }
  if (implementation_->peers_.owns_connection(connection)) {
    implementation_->peers_.handle_message(connection, message);
  } else {
    implementation_->service_.handle_message(connection, message);
  }
}

void ReplicaProcess::handle_disconnect(ConnectionId connection) {
  if (implementation_->peers_.owns_connection(connection)) {
    implementation_->peers_.handle_disconnect(connection);
  } else {
    implementation_->service_.handle_disconnect(connection);
  }
}

Instant ReplicaProcess::poll() { return implementation_->poll(); }

void ReplicaProcess::request_shutdown() { implementation_->request_shutdown(); }

bool ReplicaProcess::is_finished() const { return implementation_->is_finished(); }

const Authority& ReplicaProcess::get_authority() const { return implementation_->authority_; }

HealthReport ReplicaProcess::report_health() const {
  HealthReport report = implementation_->service_.report_health();
  if (!get_raft_status().is_verified) {
    report.unready_reason = "the replica has not caught up since its start";
  } else if (const Duration lag = get_raft_status().sync_lag; lag > max_reported_sync_lag) {
    report.unready_reason =
        fmt::format("a log entry has been unsynced for {:.0f} s", to_seconds(lag));
  } else if (const auto stage = implementation_->service_.find_stalled_stage()) {
    report.unready_reason = fmt::format("the {} stage does not answer", *stage);
  } else if (implementation_->node_.get_leader_address().empty()) {
    report.unready_reason = "the shard has no leader";
  } else if (const Duration delay = get_raft_status().replication_lag;
             delay > max_reported_sync_lag) {
    report.unready_reason =
        fmt::format("the replica is up to {:.0f} s behind its leader", to_seconds(delay));
  }
  return report;
}

raft::Status ReplicaProcess::get_raft_status() const { return implementation_->node_.get_status(); }

std::vector<raft::MemberStatus> ReplicaProcess::describe_members() const {
  return implementation_->node_.describe_members();
}

const storage::Identity& ReplicaProcess::get_identity() const { return implementation_->identity_; }

void ReplicaProcess::propose(std::string record) { implementation_->propose(std::move(record)); }

proto::RemoveReplicaReply ReplicaProcess::remove_replica(const std::string& address) {
  return implementation_->remove_replica(address);
}

}  // namespace nimbara
