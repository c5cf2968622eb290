#include "log/failover/voter_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "protocol/codec/slow_machine.h"

namespace nimbara {
namespace {

using shard::log_timing;

// Smaller differences occur inside one site.
constexpr Duration min_excess_distance = 10ms;
constexpr Duration starved_leader_delay = 1s;  // Such a leader polls too rarely for a rating.
constexpr Duration max_early_successor_lateness = max_successor_lateness / 4;
constexpr double max_candidate_cpu_wait_share = 0.5;
constexpr std::size_t min_voter_count = 3;  // The followers need a link to each other.
constexpr int smoothed_comparison_count = 50;
constexpr int deviation_factor = 3;

}  // namespace

VoterMonitor::VoterMonitor(Environment& environment, raft::Node& node, std::string address,
                           LinkProber::SendProbe send_probe,
                           std::function<Duration(Instant)> get_stage_lateness,
                           std::function<shard::PeerDistance(Instant)> measure_distance)
    : environment_(environment),
      node_(node),
      address_(std::move(address)),
      prober_(environment, std::move(send_probe)),
      get_stage_lateness_(std::move(get_stage_lateness)),
      measure_distance_(std::move(measure_distance)) {}

void VoterMonitor::handle_probe(const std::string& address, const proto::LinkProbe& probe) {
  const auto voter = voters_.find(address);
  if (voter == voters_.end()) return;
  const Instant now = environment_.get_time();
  prober_.handle_probe(address, probe, now);
  voter->second.report = probe;
  voter->second.report_time = now;
  if (Term{probe.transfer().term()} > transfer_term_) adopt_transfer(probe.transfer(), now);
  if (probe.starved_term() != 0 && Term{probe.starved_term()} == node_.get_status().term &&
      probe.is_candidate() && !lacks_peers(voter->second, now)) {
    std::ignore = node_.transfer_leadership(raft::Successor::most_advanced_then_resign, address);
  }
}

void VoterMonitor::handle_cpu_wait(const std::string& address, Duration cpu_wait, Instant now) {
  const auto voter = voters_.find(address);
  if (voter == voters_.end()) return;
  if (!voter->second.starvation.has_recent_wait(now)) voter->second.first_wait_time = now;
  voter->second.starvation.record_cpu_wait(now, cpu_wait);
  if (address != node_.get_leader_address() || !voter->second.starvation.is_starved(now)) return;
  rotation_.record_slow_leader(node_.get_status().term, starved_leader_delay, now);
  if (rotation_.is_replacement_futile(starved_leader_delay) ||
      !has_unstarved_candidate(now, now - voter->second.first_wait_time)) {
    return;
  }
  if (const Term term = node_.get_status().term; term != starved_term_) {
    if (starvation_backoff_.is_holding(now)) return;
    starvation_backoff_.start_hold(now, starvation_backoff_.get_next_hold(now));
    starved_term_ = term;
    spdlog::warn("the leader {} waits for a CPU, and another voter does not; starting an election",
                 address);
  }
  if (needs_leader_vote(now)) return report_.set_starved_term(to_number(starved_term_));
  node_.suspect_leader(now);
}

Instant VoterMonitor::poll(LogIndex applied_index) {
  const Instant now = environment_.get_time();
  const Instant deadline = prober_.poll(report_, now);
  if (now < comparison_time_) return deadline;
  if (now - comparison_time_ >= log_timing.comparison_interval) late_comparison_time_ = now;
  comparison_time_ = now + log_timing.comparison_interval;
  const raft::Status status = node_.get_status();
  update_voters();
  if (voters_.empty()) return deadline;
  update_report(status, applied_index, now);
  compare_distances(now);
  comparison_ = {rank_voters(now)};
  compare_voters(comparison_->ratings, now);
  if (const Voter& self = voters_.at(address_);
      status.can_propose && self.detector.should_move_work() &&
      !transfer_backoff_.is_holding(now) &&
      !rotation_.is_replacement_futile(1us * self.description->delay_us())) {
    comparison_->slow_leader_delay = 1us * self.description->delay_us();
  }
  return deadline;
}

void VoterMonitor::suspend_candidacy() {
  const Instant now = environment_.get_time();
  report_.set_is_candidate(false);
  if (candidacy_backoff_.is_holding(now)) return;
  candidacy_backoff_.start_hold(now, candidacy_backoff_.get_next_hold(now));
}

void VoterMonitor::describe_slow_machines(proto::Status& status) const {
  for (const auto& [address, voter] : voters_) {
    if (voter.description) *status.add_slow_machines() = *voter.description;
  }
}

void VoterMonitor::update_voters() {
  std::vector<std::string> addresses;
  for (const raft::Member& member : node_.get_membership()) {
    if (member.is_voter) addresses.push_back(member.address);
  }
  if (addresses.size() < min_voter_count || std::ranges::count(addresses, address_) == 0) {
    addresses.clear();
  }
  std::erase_if(voters_,
                [&](const auto& entry) { return std::ranges::count(addresses, entry.first) == 0; });
  for (const std::string& address : addresses) voters_.try_emplace(address);
  std::erase(addresses, address_);
  prober_.set_peers(addresses);
}

// A replica with a slow disk, or with a backlog to apply, would make the transfer slow. One that is
// short of CPU time looks faster than the leader only because it has less work.
void VoterMonitor::update_report(const raft::Status& status, LogIndex applied_index, Instant now) {
  const raft::Status earlier_status = std::exchange(compared_status_, status);
  report_.set_is_candidate(status.is_verified && !candidacy_backoff_.is_holding(now) &&
                           prober_.get_cpu_wait_share() <= max_candidate_cpu_wait_share &&
                           status.synced_index >= earlier_status.last_index &&
                           applied_index >= earlier_status.commit_index);
  report_.set_lateness_us(
      to_microseconds(std::max(prober_.get_lateness(), get_stage_lateness_(now))));
  const shard::PeerDistance distance = measure_distance_(now);
  report_.set_peer_distance_us(to_microseconds(distance.round_trip_sum));
  report_.set_peer_role_count(distance.role_count);
  report_.clear_quorum_delay_us();
  if (const std::optional<Duration> delay = prober_.get_quorum_delay(now)) {
    report_.set_quorum_delay_us(to_microseconds(*delay));
  }
  if (now >= announcement_end_time_) report_.clear_transfer();
  if (const auto leader = voters_.find(node_.get_leader_address());
      leader == voters_.end() || !leader->second.starvation.has_recent_wait(now)) {
    report_.clear_starved_term();
  }
  Voter& self = voters_.at(address_);
  self.report = report_;
  self.report_time = now;
}

bool VoterMonitor::lacks_peers(const Voter& voter, Instant now) const {
  return std::ranges::any_of(std::views::values(voters_), [&](const Voter& other) {
    return other.report.peer_role_count() > voter.report.peer_role_count() &&
           now - other.report_time <= log_timing.voter_report_timeout;
  });
}

// A voter that lacks the gateways or the nodes has no distance, and is not near them.
void VoterMonitor::compare_distances(Instant now) {
  const auto get_distance = [&](const Voter& voter) -> Duration {
    return lacks_peers(voter, now) ? 0us : 1us * voter.report.peer_distance_us();
  };
  Duration min_distance = Duration::max();
  Duration max_distance{};
  for (const auto& [address, voter] : voters_) {
    const Duration distance = get_distance(voter);
    if (distance == Duration{} || now - voter.report_time > log_timing.voter_report_timeout)
      continue;
    min_distance = std::min(min_distance, distance);
    max_distance = std::max(max_distance, distance);
  }
  for (auto& [address, voter] : voters_) {
    const Duration distance = get_distance(voter);
    const Duration excess = (distance == Duration{} ? max_distance : distance) - min_distance;
    if (excess < min_excess_distance) voter.near_time = now;
    voter.excess_distance = now - voter.near_time < log_timing.distance_onset ? Duration{} : excess;
  }
}

std::vector<VoterMonitor::Rating> VoterMonitor::rank_voters(Instant now) const {
  std::vector<Rating> ratings;
  for (const auto& [address, voter] : voters_) {
    if (!voter.report.has_quorum_delay_us() ||
        now - voter.report_time > log_timing.voter_report_timeout)
      continue;
    ratings.push_back({1us * voter.report.quorum_delay_us() + 1us * voter.report.lateness_us() +
                           voter.excess_distance,
                       address, voter.report.is_candidate() && !lacks_peers(voter, now)});
  }
  std::ranges::sort(ratings);
  return ratings;
}

// A voter without a rating has too few samples of its lateness. The tail of a starved voter dips
// below the limit by chance, so it must have stayed there.
bool VoterMonitor::has_unstarved_candidate(Instant now, Duration starvation_duration) const {
  const Duration max_lateness = starvation_duration < log_timing.full_tail_duration
                                    ? max_early_successor_lateness
                                    : max_successor_lateness;
  // Then the round trip to a majority has too few samples, and no voter has a rating.
  if (needs_leader_vote(now)) {
    return voters_.contains(address_) && is_unstarved(voters_.at(address_), now, max_lateness) &&
           now - comparison_time_ < log_timing.comparison_interval &&
           now - late_comparison_time_ >= log_timing.full_tail_duration;
  }
  return std::ranges::any_of(rank_voters(now), [&](const Rating& rating) {
    return is_unstarved(voters_.at(rating.address), now, max_lateness);
  });
}

bool VoterMonitor::needs_leader_vote(Instant now) const {
  const auto running_count = std::ranges::count_if(voters_, [&](const auto& entry) {
    return entry.first != node_.get_leader_address() &&
           now - entry.second.report_time <= log_timing.voter_report_timeout;
  });
  return 2 * running_count <= std::ssize(voters_);
}

bool VoterMonitor::is_unstarved(const Voter& voter, Instant now, Duration max_lateness) const {
  return voter.report.is_candidate() && !voter.starvation.has_recent_wait(now) &&
         1us * voter.report.lateness_us() <= max_lateness &&
         now - voter.late_report_time >= log_timing.full_tail_duration;
}

// When every machine has random stalls, one of them is the fastest by chance. The reference is
// therefore the upper end of the range in which the fastest has recently been.
void VoterMonitor::compare_voters(const std::vector<Rating>& ratings, Instant now) {
  Duration peer_delay{};
  if (!ratings.empty()) {
    const Duration best_delay = ratings.front().delay;
    const Duration error = best_delay - best_delay_mean_.value_or(best_delay);
    best_delay_mean_ = best_delay_mean_.value_or(best_delay) + error / smoothed_comparison_count;
    best_delay_deviation_ +=
        (std::chrono::abs(error) - best_delay_deviation_) / smoothed_comparison_count;
    peer_delay = *best_delay_mean_ + deviation_factor * std::max(best_delay_deviation_, error);
  }
  for (auto& [address, voter] : voters_) {
    if (1us * voter.report.lateness_us() > max_successor_lateness)
      voter.late_report_time = voter.report_time;
    const auto rating = std::ranges::find(ratings, address, &Rating::address);
    const Duration delay = rating == ratings.end() ? peer_delay : rating->delay;
    voter.detector.compare_delays(now, delay, peer_delay);
    const bool is_leader = address == node_.get_leader_address();
    if (is_leader && voter.detector.is_slow())
      rotation_.record_slow_leader(compared_status_.term, delay, now);
    // A follower at another site than the nodes is no slow machine.
    if (voter.detector.should_move_work() &&
        (is_leader || voter.excess_distance == Duration{} ||
         1us * voter.report.lateness_us() > max_successor_lateness)) {
      proto::SlowMachine& machine =
          voter.description ? *voter.description : voter.description.emplace();
      machine.set_role(proto::SlowMachine::ROLE_REPLICA);
      machine.set_name(address);
      machine.set_delay_us(to_microseconds(delay));
      machine.set_peer_delay_us(to_microseconds(peer_delay));
      machine.set_lateness_us(voter.report.lateness_us());
    } else if ((!voter.detector.is_slow() || voter.excess_distance > Duration{}) &&
               now >= voter.min_description_end_time) {
      voter.description.reset();
    }
  }
}

void VoterMonitor::announce_transfer(const std::string& successor_address) {
  const Instant now = environment_.get_time();
  proto::SlowLeaderTransfer& transfer = *report_.mutable_transfer();
  transfer.set_term(to_number(compared_status_.term));
  transfer.set_hold_ms(transfer_backoff_.get_next_hold(now) / 1ms);
  *transfer.mutable_leader() = *voters_.at(address_).description;
  transfer.mutable_leader()->set_action("leadership transfer to " + successor_address);
  spdlog::warn("{}", describe_slow_machine(transfer.leader()));
  announcement_end_time_ = now + log_timing.transfer_announcement;
  adopt_transfer(transfer, now);
}

void VoterMonitor::adopt_transfer(const proto::SlowLeaderTransfer& transfer, Instant now) {
  transfer_term_ = Term{transfer.term()};
  transfer_backoff_.start_hold(now, 1ms * transfer.hold_ms());
  const auto voter = voters_.find(transfer.leader().name());
  if (voter == voters_.end()) return;
  rotation_.record_slow_leader(transfer_term_, 1us * transfer.leader().delay_us(), now);
  voter->second.description = transfer.leader();
  voter->second.min_description_end_time = now + log_timing.transfer_announcement;
}

}  // namespace nimbara
