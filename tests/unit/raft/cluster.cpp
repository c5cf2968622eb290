#include "tests/unit/raft/cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace nimbara::raft {

// A replica's address is its index in decimal.
Cluster::Cluster(const ClusterOptions& options)
    : options_(options),
      random_(options.seed),
      replicas_(options.voter_count + options.spare_count + 1) {
  spdlog::set_level(spdlog::level::warn);
  Membership membership;
  for (int index = 0; index < get_replica_count(); ++index) {
    Replica& replica = replicas_[index];
    replica.address = std::to_string(index);
    replica.disk = make_empty_disk();
    replica.sync_latency = options.sync_latency;
    options_.node.seed_addresses.push_back(replica.address);
    if (index < options.voter_count) membership.push_back({replica.disk.id, replica.address, true});
  }
  checker_ = SafetyChecker(membership);
  for (int index = 0; index < options.voter_count; ++index) {
    replicas_[index].disk.stored.base.membership = membership;
    start_replica(index);
  }
}

bool Cluster::draw_boolean(double probability) {
  return static_cast<double>(draw_number(1'000'000)) < probability * 1e6;
}

Duration Cluster::draw_duration(Duration max_duration) {
  return Duration(draw_number(max_duration.count() + 1));
}

void Cluster::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool Cluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Instant end_time = now_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > end_time) {
      now_ = end_time;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

void Cluster::schedule_event(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

void Cluster::call_node(int replica_index, const std::function<void(Node&)>& call) {
  Replica& replica = replicas_.at(replica_index);
  if (!replica.node) return;
  if (replica.is_paused) {
    replica.deferred_events.emplace_back([=, this] { call_node(replica_index, call); });
    return;
  }
  call(*replica.node);
  request_poll(replica_index, now_ + draw_duration(options_.max_poll_delay));
}

void Cluster::schedule_process_event(int replica_index, Duration delay,
                                     std::function<void(Node&)> event) {
  schedule_event(delay, [this, replica_index, event = std::move(event),
                         process_number = replicas_[replica_index].process_number] {
    if (replicas_[replica_index].process_number == process_number) call_node(replica_index, event);
  });
}

void Cluster::request_poll(int replica_index, Instant time) {
  if (time >= replicas_[replica_index].poll_time) return;
  replicas_[replica_index].poll_time = time;
  events_.emplace(time, [this, replica_index] {
    const Replica& replica = replicas_[replica_index];
    if (replica.node && !replica.is_paused && replica.poll_time == now_) {
      poll_replica(replica_index);
    }
  });
}

void Cluster::poll_replica(int replica_index) {
  Replica& replica = replicas_[replica_index];
  const Membership former_membership = replica.node->get_membership();
  Effects effects = replica.node->take_effects(now_);
  if (effects.write) {
    replica.written.execute_write(*effects.write);
    checker_.check_write(*effects.write, replica.written);
    replica.unsynced_writes.push_back(std::move(*effects.write));
    start_sync(replica_index);
  }
  check_status(replica, former_membership);
  apply_effects(replica_index, effects);
  replica.poll_time = Instant::max();
  request_poll(replica_index, effects.deadline);
}

void Cluster::check_status(Replica& replica, const Membership& former_membership) {
  const Status status = replica.node->get_status();
  if (status.is_leader) checker_.check_leader(status.term, replica.process_number, replica.written);
  checker_.check_commit(status, replica.written, former_membership, replica.node->get_membership());
  if (status.is_verified && replica.unverified_commit_index) {
    SafetyChecker::check_verification(status, *replica.unverified_commit_index);
    replica.unverified_commit_index.reset();
  }
}

void Cluster::apply_effects(int replica_index, const Effects& effects) {
  Replica& replica = replicas_[replica_index];
  for (const OutgoingMessage& message : effects.messages) transmit_message(replica_index, message);
  if (effects.snapshot_to_restore) {
    checker_.check_snapshot(*effects.snapshot_to_restore);
    replica.applied_index = effects.snapshot_to_restore->metadata.index;
    ++replica.restored_snapshot_count;
  }
  for (const Entry& entry : effects.committed_entries) {
    checker_.check_applied_entry(entry, replica.applied_index);
    replica.applied_index = entry.index;
  }
  if (effects.needs_snapshot) {
    schedule_process_event(
        replica_index, options_.snapshot_latency,
        [snapshot = capture_snapshot(replica)](Node& node) { node.provide_snapshot(snapshot); });
  }
}

Snapshot Cluster::capture_snapshot(const Replica& replica) const {
  return {replica.node->get_snapshot_metadata(replica.applied_index),
          SafetyChecker::make_state(replica.applied_index, options_.snapshot_byte_count)};
}

void Cluster::start_sync(int replica_index) {
  Replica& replica = replicas_[replica_index];
  if (replica.is_syncing || replica.unsynced_writes.empty()) return;
  replica.is_syncing = true;
  const auto complete_sync = [this, &replica, replica_index,
                              write_id = replica.unsynced_writes.back().id](Node& node) {
    auto& writes = replica.unsynced_writes;
    for (; !writes.empty() && writes.front().id <= write_id; writes.pop_front()) {
      replica.disk.execute_write(writes.front());
      checker_.record_sync(replica.address, writes.front());
    }
    node.handle_write_synced(write_id);
    replica.is_syncing = false;
    start_sync(replica_index);
  };
  schedule_process_event(replica_index, replica.sync_latency + draw_duration(replica.sync_latency),
                         complete_sync);
}

void Cluster::transmit_message(int source, const OutgoingMessage& message) {
  const Replica& replaced = replicas_.back();
  const int destination =
      replaced.node && replaced.address == message.address && replaced_sources_.contains(source)
          ? get_replaced_index()
          : std::stoi(message.address);
  if (blocked_links_.contains({source, destination}) || draw_boolean(network.loss_probability) ||
      (filter_ && !filter_(source, destination, decode_message(message.bytes).message))) {
    return;
  }
  Link& link = links_[{source, destination}];
  link.idle_time = std::max(link.idle_time, now_) +
                   from_seconds(message.bytes.size() / network.bytes_per_second);
  const auto receive_message = [this, destination, address = message.address,
                                bytes = std::make_shared<std::string>(message.bytes)](Node& node) {
    if (replicas_[destination].address != address) return;  // For an earlier replaced process.
    ++replicas_[destination].received_message_count;
    replicas_[destination].received_byte_count += bytes->size();
    const ReceiveResult result = node.receive_message(*bytes, now_);
    if (!result.error.empty()) throw SafetyViolation(result.error);
  };
  do {
    Instant time = link.idle_time + network.latency + draw_duration(network.jitter);
    if (!network.is_reordering) time = link.delivery_time = std::max(time, link.delivery_time);
    if (draw_boolean(network.delay_probability)) time += draw_duration(3s);
    events_.emplace(time, [=, this] { call_node(destination, receive_message); });
  } while (draw_boolean(network.duplication_probability));
}

void Cluster::start_replica(int replica_index) {
  Replica& replica = replicas_.at(replica_index);
  if (replica.node) return;
  Options options = options_.node;
  options.id = replica.disk.id;
  options.address = replica.address;
  options.seed = random_();
  // An operator adds an address to a member's seeds once a replica has run there.
  if (!replica.disk.stored.base.membership.empty() || !replica.disk.stored.entries.empty()) {
    for (const Replica& spare : std::span(replicas_).first(get_replica_count())) {
      if (spare.process_number == 0) std::erase(options.seed_addresses, spare.address);
    }
  }
  if (!replica.has_seeds) options.seed_addresses.clear();
  replica.node = std::make_unique<Node>(options, replica.disk.stored, now_);
  replica.process_number = ++process_count_;
  replica.written = replica.disk;
  replica.applied_index = replica.disk.stored.base.index;
  replica.unverified_commit_index = checker_.get_commit_index();
  if (replica.is_recovery_forced) {
    replica.unverified_commit_index.reset();
    replica.node->force_verification();
  }
  replica.poll_time = Instant::max();
  request_poll(replica_index, now_);
  for (int peer = 0; peer < get_replica_count(); ++peer) {
    schedule_process_event(peer, 3 * network.latency, [&replica](Node& node) {
      node.handle_connection_established(replica.address);
    });
  }
}

void Cluster::crash_replica(int replica_index, bool resets_connections) {
  Replica& replica = replicas_.at(replica_index);
  if (!replica.node) return;
  const std::size_t kept_count = draw_number(replica.unsynced_writes.size() + 1);
  for (std::size_t index = 0; index < kept_count; ++index) {
    const Write& write = replica.unsynced_writes[index];
    const std::size_t step_count = write.entries.size() + 3;
    replica.disk.execute_write(write,
                               index + 1 < kept_count ? step_count : draw_number(step_count + 1));
  }
  checker_.record_sync(replica.address, {.entries = replica.disk.stored.entries});
  replica.node.reset();
  replica.unsynced_writes.clear();
  replica.deferred_events.clear();
  replica.is_syncing = false;
  replica.is_paused = false;
  for (int peer = 0; resets_connections && peer < get_replica_count(); ++peer) {
    if (blocked_links_.contains({replica_index, peer})) continue;
    // The reset follows the messages that are in flight.
    const Duration delay = std::max(links_[{replica_index, peer}].delivery_time - now_,
                                    network.latency + draw_duration(network.jitter));
    schedule_process_event(peer, delay, [this, &replica](Node& node) {
      node.handle_connection_lost(replica.address, now_);
    });
  }
}

void Cluster::restart_replica(int replica_index, std::optional<Disk> disk) {
  crash_replica(replica_index);
  if (disk) replicas_.at(replica_index).disk = std::move(*disk);
  start_replica(replica_index);
}

Disk Cluster::make_empty_disk() { return {.id = ReplicaId{random_() | 1U}}; }

void Cluster::replace_running_replica(int replica_index) {
  crash_replica(get_replaced_index());
  Replica& replaced = replicas_.back();
  replaced = std::exchange(replicas_.at(replica_index), {.address = std::to_string(replica_index),
                                                         .disk = make_empty_disk(),
                                                         .sync_latency = options_.sync_latency});
  // Its pending events name replica_index, so they are dropped or scheduled again.
  replaced.deferred_events.clear();
  replaced.is_paused = false;
  replaced.is_syncing = false;
  replaced.poll_time = Instant::max();
  start_sync(get_replaced_index());
  request_poll(get_replaced_index(), now_);
  start_replica(replica_index);
}

void Cluster::pause_replica(int replica_index) {
  Replica& replica = replicas_.at(replica_index);
  replica.is_paused = replica.node != nullptr;
}

void Cluster::resume_replica(int replica_index) {
  Replica& replica = replicas_.at(replica_index);
  if (!std::exchange(replica.is_paused, false)) return;
  poll_replica(replica_index);
  for (const auto& event : std::exchange(replica.deferred_events, {})) event();
}

void Cluster::save_checkpoint(int replica_index) {
  Replica& replica = replicas_.at(replica_index);
  if (!replica.node || replica.is_paused) return;
  poll_replica(replica_index);
  if (replica.applied_index > replica.node->get_status().synced_index ||
      replica.applied_index <= replica.written.stored.base.index) {
    return;
  }
  const Snapshot checkpoint = capture_snapshot(replica);
  checker_.check_snapshot(checkpoint);
  replica.disk.save_checkpoint(checkpoint);
  replica.written.save_checkpoint(checkpoint);
}

void Cluster::isolate_replica(int replica_index) {
  for (int peer = 0; peer < get_replica_count(); ++peer) {
    block_link(replica_index, peer);
    block_link(peer, replica_index);
  }
}

void Cluster::partition_network(const std::set<int>& side) {
  unblock_links();
  for (const int index : side) {
    for (int peer = 0; peer <= get_replaced_index(); ++peer) {
      if (side.contains(peer)) continue;
      block_link(index, peer);
      block_link(peer, index);
    }
  }
}

Status Cluster::get_status(int replica_index) const {
  const Replica& replica = replicas_.at(replica_index);
  return replica.node ? replica.node->get_status() : Status{};
}

int Cluster::find_leader() const {
  int leader = -1;
  for (int index = 0; index < get_replica_count(); ++index) {
    const Status status = get_status(index);
    if (status.can_propose && !replicas_[index].is_paused &&
        (leader < 0 || status.term > get_status(leader).term)) {
      leader = index;
    }
  }
  return leader;
}

bool Cluster::propose_command(std::string command) {
  const int leader = find_leader();
  if (leader < 0) return false;
  const auto payload = std::make_shared<const std::string>(std::move(command));
  call_node(leader, [payload](Node& node) { node.propose(payload); });
  return true;
}

bool Cluster::is_converged() const {
  const int leader = find_leader();
  if (leader < 0) return false;
  const Status leader_status = get_status(leader);
  return std::ranges::all_of(
      replicas_[leader].node->describe_members(), [&](const MemberStatus& member_status) {
        const int index = std::stoi(member_status.member.address);
        const Status status = get_status(index);
        return member_status.member.is_voter && member_status.is_verified && status.is_verified &&
               member_status.member.id == replicas_[index].disk.id &&
               status.term == leader_status.term &&
               replicas_[index].applied_index == leader_status.last_index;
      });
}

}  // namespace nimbara::raft
