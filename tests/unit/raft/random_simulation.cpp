// Every step is checked for election safety, log matching, leader completeness, equal applied
// entries and a sync on a majority before each commit. After its faults, a random run must converge
// and commit in 30 s. It gets 200 ms more per entry of backlog, as long as the slowest member
// advances every 2 s. Even seeds start with 3 voters, odd seeds with 5. Separate runs add forgotten
// votes, replaced processes that keep running, copied disks, forced recoveries, and forgotten
// membership changes among 2 to 7 voters.
#include "tests/unit/raft/random_simulation.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "raft/quorum.h"
#include "tests/unit/raft/cluster.h"

namespace nimbara::raft {
namespace {

constexpr Duration fault_phase_duration = 12s;
constexpr Duration healing_timeout = 30s;
// With the smallest window and reordering, a follower gains about one entry per round trip.
constexpr Duration healing_timeout_per_entry = 200ms;
// That extra time is granted only while the slowest member advances in each such period.
constexpr Duration max_stall_duration = 2s;
constexpr int min_voter_count = 3;  // Except in FaultMix::forgotten_changes.

template <typename Value>
Value draw_choice(std::mt19937_64& random, std::initializer_list<Value> values) {
  return *(values.begin() + random() % values.size());
}

// Small limits make batches, windows and snapshots split often.
ClusterOptions draw_options(std::uint64_t seed, FaultMix mix, std::mt19937_64& random) {
  ClusterOptions options{.voter_count = seed % 2 == 0 ? 3 : 5, .spare_count = 2, .seed = random()};
  if (mix == FaultMix::forgotten_changes) options.voter_count -= draw_choice(random, {0, 1});
  options.node.max_batch_byte_count = draw_choice<std::size_t>(random, {40, 200, 5'000});
  options.node.max_in_flight_byte_count = draw_choice<std::size_t>(random, {100, 1'000, 20'000});
  options.node.retained_byte_count = draw_choice<std::size_t>(random, {0, 500, 100'000});
  options.node.max_retained_byte_count = draw_choice<std::size_t>(random, {2'000, 200'000});
  options.node.max_unsynced_byte_count = draw_choice<std::size_t>(random, {1'000, 200'000});
  options.snapshot_byte_count = draw_choice<std::size_t>(random, {0, 30, 500});
  options.snapshot_latency = draw_choice<Duration>(random, {0ms, 5ms, 200ms});
  options.sync_latency = draw_choice<Duration>(random, {100us, 2ms, 20ms});
  options.max_poll_delay = draw_choice<Duration>(random, {0ms, 1ms, 10ms});
  return options;
}

class RandomSimulation {
 public:
  RandomSimulation(std::uint64_t seed, FaultMix mix, SimulationCounts& counts)
      : random_(seed),
        options_(draw_options(seed, mix, random_)),
        cluster_(options_),
        counts_(counts) {
    cluster_.network = {
        .latency = draw_choice<Duration>(random_, {50us, 1ms, 10ms}),
        .jitter = draw_choice<Duration>(random_, {100us, 3ms, 30ms}),
        .is_reordering = draw_choice(random_, {false, true}),
        .loss_probability = draw_choice(random_, {0.0, 0.0, 0.01, 0.15}),
        .duplication_probability = draw_choice(random_, {0.0, 0.05}),
        .delay_probability = draw_choice(random_, {0.0, 0.01, 0.1}),
    };
    // Each seed omits some kinds of fault, so that the others come in longer sequences.
    for (const Fault fault : all_faults) {
      faults_.insert(faults_.end(), draw_choice(random_, {0, 1, 1, 3}), fault);
    }
    faults_.push_back(&RandomSimulation::restart_replica);
    if (mix == FaultMix::forgotten_votes) {
      const std::size_t count = faults_.size();
      faults_.insert(faults_.end(), count, &RandomSimulation::forget_vote_for_leader);
      faults_.insert(faults_.end(), count, &RandomSimulation::forget_vote_for_candidate);
    } else if (mix == FaultMix::replaced_processes || mix == FaultMix::copied_disks) {
      copies_disks_ = mix == FaultMix::copied_disks;
      const std::size_t count = faults_.size() / 2 + 1;
      faults_.insert(faults_.end(), count, &RandomSimulation::replace_running_replica);
      faults_.insert(faults_.end(), count, &RandomSimulation::split_at_replaced_process);
    } else if (mix == FaultMix::forced_recoveries) {
      faults_.insert(faults_.end(), faults_.size() / 4 + 1, &RandomSimulation::force_recovery);
    } else if (mix == FaultMix::forgotten_changes) {
      min_remaining_voter_count_ = 2;
      faults_.insert(faults_.end(), faults_.size(), &RandomSimulation::forget_membership_change);
    }
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      disk_copies_.push_back({cluster_.get_replica(index).disk});
    }
  }

  std::string run_phases() {
    schedule_proposal(draw_choice<Duration>(random_, {20ms, 100ms, 1s}));
    const auto max_fault_interval = draw_choice<Duration>(random_, {60ms, 250ms, 800ms});
    const Instant end_time = cluster_.get_time() + fault_phase_duration;
    while (cluster_.get_time() < end_time) {
      wait_for_next_fault(max_fault_interval);
      update_stale_replica();
      (this->*faults_[cluster_.draw_number(faults_.size())])(draw_replica());
    }
    heal_cluster();
    const bool has_progressed = run_until_final_command();
    add_counts();
    return has_progressed ? "" : "no progress after healing:" + describe_replicas();
  }

 private:
  using Fault = void (RandomSimulation::*)(int replica_index);

  void schedule_proposal(Duration max_interval) {
    cluster_.schedule_event(cluster_.draw_duration(max_interval), [this, max_interval] {
      if (is_healed_) return;
      for (auto count = 1 + cluster_.draw_number(3); count > 0; --count) {
        cluster_.propose_command(fmt::format("command {}", ++command_count_));
      }
      schedule_proposal(max_interval);
    });
  }

  [[nodiscard]] Term get_highest_term() const {
    Term term{};
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      term = std::max(term, cluster_.get_status(index).term);
    }
    return term;
  }

  // Half of the waits end early, within the few round trips of an election.
  void wait_for_next_fault(Duration max_interval) {
    const Duration interval = cluster_.draw_duration(max_interval);
    const Term term = get_highest_term();
    if (cluster_.draw_boolean(0.5)) {
      cluster_.run_for(interval);
    } else if (cluster_.run_until([&] { return get_highest_term() > term; }, interval)) {
      const NetworkConditions& network = cluster_.network;
      cluster_.run_for(
          cluster_.draw_duration(4 * (network.latency + network.jitter + options_.sync_latency)));
    }
  }

  // Returns the leader of the highest term, even if it can't propose yet; or -1.
  [[nodiscard]] int find_elected_leader() const {
    const Term term = get_highest_term();
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      const Status status = cluster_.get_status(index);
      if (status.is_leader && status.term == term) return index;
    }
    return -1;
  }

  int draw_replica() {
    if (cluster_.draw_boolean(0.4)) {
      if (const int leader = find_elected_leader(); leader >= 0) return leader;
    }
    const Membership& membership = cluster_.get_checker().get_membership();
    return std::stoi(membership[cluster_.draw_number(membership.size())].address);
  }

  int draw_any_replica() {
    return static_cast<int>(cluster_.draw_number(cluster_.get_replica_count()));
  }

  Duration draw_fault_duration() {
    return cluster_.draw_duration(draw_choice<Duration>(random_, {5ms, 300ms, 1500ms}));
  }

  // The fault model: one disk at a time is old or empty, until its replica is verified, the
  // committed membership has its id, and no replaced process runs at its address.
  void update_stale_replica() {
    if (cluster_.get_replica(cluster_.get_replaced_index()).node) return;
    // An uncommitted entry may record the replaced process's id again.
    if (has_replaced_process_ && !cluster_.is_converged()) return;
    has_replaced_process_ = false;
    std::erase_if(stale_indexes_, [&](int index) {
      Replica& replica = cluster_.get_replica(index);
      const Member* member = find_member(cluster_.get_checker().get_membership(), replica.address);
      const bool has_recovered =
          cluster_.get_status(index).is_verified && member && member->id == replica.disk.id;
      if (has_recovered) replica.is_recovery_forced = false;
      return has_recovered;
    });
  }

  [[nodiscard]] bool has_disk_fault() const { return !stale_indexes_.empty(); }

  void crash_replica(int replica_index) {
    ++counts_.crash_count;
    cluster_.crash_replica(replica_index, cluster_.draw_boolean(0.7));
    cluster_.schedule_event(draw_fault_duration(),
                            [this, replica_index] { cluster_.start_replica(replica_index); });
  }

  void restart_replica(int replica_index) {
    ++counts_.crash_count;
    cluster_.restart_replica(replica_index);
  }

  void crash_all_replicas(int /*replica_index*/) {
    if (cluster_.draw_boolean(0.7)) return;
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      if (cluster_.get_replica(index).node) crash_replica(index);
    }
  }

  void restore_old_disk(int replica_index) {
    if (has_disk_fault()) return;
    ++counts_.old_disk_count;
    stale_indexes_ = {replica_index};
    const std::vector<Disk>& copies = disk_copies_[replica_index];
    cluster_.restart_replica(replica_index, cluster_.draw_boolean(0.5)
                                                ? copies.back()
                                                : copies[cluster_.draw_number(copies.size())]);
  }

  void wipe_disk(int replica_index) {
    if (has_disk_fault()) return;
    ++counts_.empty_disk_count;
    stale_indexes_ = {replica_index};
    cluster_.restart_replica(replica_index, cluster_.make_empty_disk());
  }

  void copy_disks(int /*replica_index*/) {
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      disk_copies_[index].push_back(cluster_.get_replica(index).disk);
    }
  }

  // Returns the leader, once the shard is verified and its disks are copied; or -1.
  int prepare_forgotten_vote() {
    cluster_.unblock_links();
    std::ignore = cluster_.run_until([&] { return cluster_.is_converged(); }, 1s);
    update_stale_replica();
    copy_disks(0);
    return cluster_.find_leader();
  }

  // The former leader, unaware of its successor, meets a replica that has forgotten the successor.
  void forget_vote_for_leader(int voter) {
    const int leader = prepare_forgotten_vote();
    if (leader < 0) return;
    const int partner = draw_replica();
    cluster_.pause_replica(leader);
    cluster_.isolate_replica(leader);
    if (options_.voter_count > min_voter_count) cluster_.isolate_replica(partner);
    cluster_.run_for(400ms + cluster_.draw_duration(400ms));
    cluster_.unblock_links();
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      if (cluster_.get_status(index).term > cluster_.get_status(leader).term && index != voter) {
        cluster_.isolate_replica(index);
      }
    }
    restore_old_disk(voter);
    cluster_.resume_replica(leader);
    cluster_.run_for(draw_fault_duration());
    schedule_unblocking();
  }

  // A candidate holds one vote and stalls, while that voter forgets it and follows the old leader.
  void forget_vote_for_candidate(int voter) {
    const int leader = prepare_forgotten_vote();
    if (leader < 0) return;
    const Term term = cluster_.get_status(leader).term;
    std::optional<int> candidate;
    cluster_.set_filter([&](int source, int destination, const Message& message) {
      if (message.envelope.has_vote_grant() && !candidate) candidate = destination;
      return Term{message.envelope.term()} <= term || message.envelope.has_vote_grant() ||
             (destination == voter && source != leader);
    });
    transfer_leadership(leader);
    if (cluster_.run_until([&] { return candidate.has_value(); }, 300ms)) {
      cluster_.pause_replica(candidate.value_or(voter));
      restore_old_disk(voter);
      cluster_.run_for(300ms + cluster_.draw_duration(300ms));
    }
    cluster_.set_filter({});
    if (cluster_.draw_boolean(0.7)) split_network(candidate.value_or(voter));
    cluster_.resume_replica(candidate.value_or(voter));
  }

  [[nodiscard]] std::set<int> draw_replica_subset() {
    std::set<int> subset;
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      if (cluster_.draw_boolean(0.5)) subset.insert(index);
    }
    return subset;
  }

  void replace_running_replica(int replica_index) {
    if (has_disk_fault()) {
      if (cluster_.draw_boolean(0.2)) cluster_.crash_replica(cluster_.get_replaced_index());
      return;
    }
    ++counts_.replaced_process_count;
    has_replaced_process_ = true;
    stale_indexes_ = {replica_index};
    cluster_.route_to_replaced_process(draw_replica_subset());
    cluster_.replace_running_replica(replica_index);
    if (!copies_disks_) return;
    cluster_.restart_replica(replica_index,
                             cluster_.get_replica(cluster_.get_replaced_index()).disk);
  }

  // The replaced process and its successor are on different sides of a partition.
  void split_at_replaced_process(int /*replica_index*/) {
    const Replica& replaced = cluster_.get_replica(cluster_.get_replaced_index());
    if (!replaced.node) return;
    std::set<int> side = draw_replica_subset();
    side.erase(std::stoi(replaced.address));
    side.insert(cluster_.get_replaced_index());
    cluster_.route_to_replaced_process(side);
    cluster_.partition_network(side);
    schedule_unblocking();
  }

  // A majority of the disks is lost, while lagging_index lags. The disks are kept instead if only
  // they have the newest commit or term, because that loss is the documented one.
  void force_recovery(int lagging_index) {
    const int leader = prepare_forgotten_vote();
    if (leader < 0 || has_disk_fault() || !cluster_.is_converged()) return;
    const Membership membership = cluster_.get_replica(leader).node->get_membership();
    cluster_.isolate_replica(lagging_index);
    cluster_.propose_command("before the recovery");
    cluster_.run_for(draw_fault_duration());
    schedule_unblocking();

    std::vector<int> survivors;
    for (const Member& member : membership) {
      survivors.push_back(std::stoi(member.address));
      const auto& node = cluster_.get_replica(survivors.back()).node;
      if (!node || node->get_membership() != membership) return;
    }
    std::set<int> lost_indexes;
    while (lost_indexes.size() <= membership.size() / 2) {
      const int index = survivors[cluster_.draw_number(survivors.size())];
      lost_indexes.insert(index);
      std::erase(survivors, index);
    }
    if (std::ranges::none_of(survivors, [&](int index) { return has_current_disk(index); })) return;
    ++counts_.forced_recovery_count;
    stale_indexes_ = lost_indexes;
    for (const int index : survivors) cluster_.restart_replica(index);
    for (const int index : lost_indexes) {
      cluster_.get_replica(index).is_recovery_forced = true;
      cluster_.restart_replica(index, cluster_.make_empty_disk());
    }
  }

  [[nodiscard]] bool has_current_disk(int replica_index) {
    const Status status = cluster_.get_status(replica_index);
    return cluster_.get_replica(replica_index).disk.stored.term == get_highest_term() &&
           std::min(status.synced_index, status.commit_index) ==
               cluster_.get_checker().get_commit_index();
  }

  // Removes a member, adds a former one again, or starts a spare replica.
  void start_membership_change(int leader) {
    const int index = draw_any_replica();
    if (find_member(cluster_.get_replica(leader).node->get_membership(), std::to_string(index))) {
      remove_member(leader);
    } else if (cluster_.get_replica(index).node) {
      add_member(leader);
    } else {
      cluster_.start_replica(index);
    }
  }

  // The network splits at an entry of a membership change, before that entry is sent.
  // forgetful_index takes part on one side, and then restarts on the other with its earlier disk.
  void forget_membership_change(int forgetful_index) {
    const int leader = prepare_forgotten_vote();
    if (leader < 0 || has_disk_fault()) return;
    std::set<int> side = draw_replica_subset();
    side.insert(forgetful_index);
    const auto& node = cluster_.get_replica(leader).node;
    Membership membership = node->get_membership();
    int remaining_entry_count = draw_choice(random_, {1, 2, 2, 3});
    cluster_.set_filter([&](int, int, const Message&) {
      if (remaining_entry_count > 0 && node && node->get_membership() != membership) {
        membership = node->get_membership();
        --remaining_entry_count;
      }
      return remaining_entry_count > 0;
    });
    start_membership_change(leader);
    const bool has_changed = cluster_.run_until([&] { return remaining_entry_count == 0; }, 300ms);
    cluster_.set_filter({});
    if (!has_changed) return;
    ++counts_.forgotten_change_count;
    cluster_.partition_network(side);
    cluster_.run_for(cluster_.draw_duration(800ms));
    side.erase(forgetful_index);
    cluster_.partition_network(side);
    restore_old_disk(forgetful_index);
    cluster_.run_for(cluster_.draw_duration(800ms));
    schedule_unblocking();
  }

  void pause_replica(int replica_index) {
    cluster_.pause_replica(replica_index);
    cluster_.schedule_event(draw_fault_duration(),
                            [this, replica_index] { cluster_.resume_replica(replica_index); });
  }

  void slow_down_disk(int replica_index) {
    Replica& replica = cluster_.get_replica(replica_index);
    replica.sync_latency = 300ms;
    cluster_.schedule_event(draw_fault_duration(),
                            [this, &replica] { replica.sync_latency = options_.sync_latency; });
  }

  void schedule_unblocking() {
    cluster_.schedule_event(2 * draw_fault_duration(), [this, number = ++partition_count_] {
      if (number == partition_count_) cluster_.unblock_links();
    });
  }

  void split_network(int replica_index) {
    cluster_.unblock_links();
    std::uint64_t side = 1U << replica_index;
    if (cluster_.draw_boolean(0.5)) side |= 1U << draw_any_replica();
    const bool is_one_way = cluster_.draw_boolean(0.3);
    const std::uint64_t sources = cluster_.draw_boolean(0.5) ? side : ~side;
    for (int source = 0; source < cluster_.get_replica_count(); ++source) {
      for (int destination = 0; destination < cluster_.get_replica_count(); ++destination) {
        if ((sources >> source & 1U) == 0 || (sources >> destination & 1U) != 0) continue;
        cluster_.block_link(source, destination);
        if (!is_one_way) cluster_.block_link(destination, source);
      }
    }
    schedule_unblocking();
  }

  void block_one_link(int replica_index) {
    const int peer = draw_replica();
    if (cluster_.draw_boolean(0.7)) cluster_.block_link(replica_index, peer);
    if (cluster_.draw_boolean(0.7)) cluster_.block_link(peer, replica_index);
    schedule_unblocking();
  }

  void reset_connection(int replica_index) {
    cluster_.call_node(draw_any_replica(), [this, replica_index](Node& node) {
      node.handle_connection_lost(std::to_string(replica_index), cluster_.get_time());
    });
  }

  void add_member(int replica_index) {
    const int added_index = draw_any_replica();
    cluster_.start_replica(added_index);
    cluster_.call_node(replica_index, [added_index](Node& node) {
      std::ignore = node.add_member(std::to_string(added_index));
    });
  }

  void remove_member(int replica_index) {
    cluster_.call_node(replica_index, [this, address = std::to_string(draw_replica())](Node& node) {
      const Membership membership = node.get_membership();
      if (std::ranges::count_if(membership, &Member::is_voter) <= min_remaining_voter_count_)
        return;
      std::ignore = node.remove_member(address);
      if (node.get_membership() != membership) ++counts_.removal_count;
    });
  }

  void transfer_leadership(int replica_index) {
    cluster_.call_node(replica_index, [](Node& node) { node.transfer_leadership(); });
  }

  void save_checkpoint(int replica_index) { cluster_.save_checkpoint(replica_index); }

  void heal_cluster() {
    is_healed_ = true;
    cluster_.crash_replica(cluster_.get_replaced_index());
    cluster_.unblock_links();
    cluster_.network.loss_probability = 0;
    cluster_.network.delay_probability = 0;
    cluster_.run_for(1500ms);  // The longest crash, pause or slow disk ends.
  }

  // Returns how far the member with the shortest log is behind the longest log.
  [[nodiscard]] int get_backlog_entry_count() const {
    std::vector<int> last_indexes;
    for (const Member& member : cluster_.get_checker().get_membership()) {
      last_indexes.push_back(to_number(cluster_.get_status(std::stoi(member.address)).last_index));
    }
    return std::ranges::max(last_indexes) - std::ranges::min(last_indexes);
  }

  // Returns the count of the leader's members, and their lowest last index and applied index. A
  // join lowers both indexes, and is progress too. The leader's uncommitted membership may already
  // lack a replica, which then gets no entries.
  [[nodiscard]] std::tuple<std::size_t, LogIndex, LogIndex> get_slowest_progress() {
    const int leader = find_elected_leader();
    if (leader < 0) return {};
    std::vector<LogIndex> last_indexes;
    std::vector<LogIndex> applied_indexes;
    for (const Member& member : cluster_.get_replica(leader).node->get_membership()) {
      const int index = std::stoi(member.address);
      last_indexes.push_back(cluster_.get_status(index).last_index);
      applied_indexes.push_back(cluster_.get_replica(index).applied_index);
    }
    return {last_indexes.size(), std::ranges::min(last_indexes), std::ranges::min(applied_indexes)};
  }

  bool run_until_final_command() {
    const Instant backlog_start_time = cluster_.get_time() + healing_timeout;
    const Instant deadline =
        backlog_start_time + get_backlog_entry_count() * healing_timeout_per_entry;
    while (cluster_.get_time() < deadline) {
      const auto progress = get_slowest_progress();
      if (cluster_.run_until([&] { return is_final_command_applied(); },
                             std::min(max_stall_duration, deadline - cluster_.get_time()))) {
        return true;
      }
      const auto new_progress = get_slowest_progress();
      const std::size_t member_count = std::get<0>(new_progress);
      // The second entry of a removal follows the backlog before its first.
      const bool has_removed_member = member_count != 0 && member_count < std::get<0>(progress);
      if (cluster_.get_time() >= backlog_start_time && new_progress <= progress &&
          !has_removed_member)
        break;
    }
    return false;
  }

  bool is_final_command_applied() {
    if (!cluster_.is_converged()) return false;
    if (cluster_.get_checker().is_committed("final")) return true;
    cluster_.propose_command("final");
    return false;
  }

  void add_counts() {
    counts_.committed_entry_count += to_number(cluster_.get_checker().get_commit_index());
    counts_.term_count += to_number(get_highest_term());
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      counts_.restored_snapshot_count += cluster_.get_replica(index).restored_snapshot_count;
    }
  }

  std::string describe_replicas() {
    std::string text;
    for (int index = 0; index < cluster_.get_replica_count(); ++index) {
      const Replica& replica = cluster_.get_replica(index);
      if (!replica.node) continue;
      const Status status = replica.node->get_status();
      text += fmt::format("\n  {}: term {}, leader {}, verified {}, commit {}, last {}, members",
                          index, to_number(status.term), status.is_leader, status.is_verified,
                          to_number(status.commit_index), to_number(status.last_index));
      for (const Member& member : replica.node->get_membership()) {
        const bool is_replaced =
            member.id != cluster_.get_replica(std::stoi(member.address)).disk.id;
        text += fmt::format(" {}{}{}", member.address, member.is_voter ? "" : "(non-voter)",
                            is_replaced ? "(replaced)" : "");
      }
    }
    return text;
  }

  static constexpr std::array<Fault, 14> all_faults{
      &RandomSimulation::crash_replica,       &RandomSimulation::crash_all_replicas,
      &RandomSimulation::restore_old_disk,    &RandomSimulation::wipe_disk,
      &RandomSimulation::copy_disks,          &RandomSimulation::pause_replica,
      &RandomSimulation::slow_down_disk,      &RandomSimulation::split_network,
      &RandomSimulation::block_one_link,      &RandomSimulation::reset_connection,
      &RandomSimulation::add_member,          &RandomSimulation::remove_member,
      &RandomSimulation::transfer_leadership, &RandomSimulation::save_checkpoint};

  std::mt19937_64 random_;
  ClusterOptions options_;
  Cluster cluster_;
  SimulationCounts& counts_;
  std::vector<Fault> faults_;
  std::vector<std::vector<Disk>> disk_copies_;
  std::set<int> stale_indexes_;
  int min_remaining_voter_count_ = min_voter_count;
  int command_count_ = 0;
  int partition_count_ = 0;
  bool copies_disks_ = false;
  bool has_replaced_process_ = false;
  bool is_healed_ = false;
};

}  // namespace

std::string run_random_simulation(std::uint64_t seed, FaultMix mix, SimulationCounts& counts) {
  try {
    return RandomSimulation(seed, mix, counts).run_phases();
  } catch (const SafetyViolation& violation) {
    return violation.what();
  }
}

}  // namespace nimbara::raft
