#include "coordinator/node_pool.h"

#include <algorithm>
#include <cmath>

namespace nimbara::coordinator {
namespace {

// A district asks for nodes above the first, and gives them up below the second.
constexpr double receiver_utilization = 0.5;
constexpr double donor_utilization = 0.4;
constexpr double max_load = 1e6;

constexpr Duration first_report_timeout = 1s;
constexpr Duration arrival_timeout = 10s;
// A district without nodes stands still, so it does not wait long for one that may have failed.
constexpr Duration urgent_arrival_timeout = 1s;
// A district without nodes gets this many moved nodes within move_retention, and no new node while
// as many are overdue.
constexpr std::size_t max_unconfirmed_node_count = 2;
constexpr Duration move_retention = 20s;
// A node asks the pool again after 10 s, and may then get the same district.
constexpr Duration overdue_retention = 9s;
constexpr Duration max_report_age_for_placement = 10s;
constexpr Duration max_report_age_for_move = 2s;
constexpr Duration shortage_delay = 2s;
constexpr Duration excess_delay = 10s;

void update_start_time(std::optional<Instant>& start_time, bool condition, Instant now) {
  start_time = condition ? std::optional{start_time.value_or(now)} : std::nullopt;
}

bool has_lasted(const std::optional<Instant>& start_time, Duration delay, Instant now) {
  return start_time && now - *start_time >= delay;
}

bool is_recent(const std::optional<Instant>& report_time, Instant now) {
  return report_time && now - *report_time < max_report_age_for_move;
}

}  // namespace

std::int64_t get_required_node_count(double load, double utilization) {
  const double busy_count = load > 0 ? std::ceil(std::min(load, max_load) / utilization) : 1;
  return std::llround(busy_count + std::ceil(busy_count / 10));
}

std::int64_t NodePool::District::get_node_count() const {
  return report.node_count() + std::ssize(arriving_nodes);
}

std::int64_t NodePool::District::get_surplus() const {
  const std::int64_t surplus =
      get_node_count() - get_required_node_count(report.load(), receiver_utilization);
  return takes_surplus || surplus < 0 ? surplus : INT32_MAX;
}

NodePool::NodePool(std::size_t shard_count, std::uint64_t first_nonce, Instant now)
    : districts_(shard_count), last_nonce_(first_nonce), start_time_(now) {}

proto::NodeMoves NodePool::handle_report(ShardId shard, const proto::DistrictReport& report,
                                         Instant now) {
  District& district = districts_.at(to_number(shard));
  district.report = report;
  district.report_time = now;
  for (const std::uint64_t nonce : report.arrived_nonces()) district.arriving_nodes.erase(nonce);
  const Duration timeout = report.node_count() == 0 ? urgent_arrival_timeout : arrival_timeout;
  std::erase_if(district.arriving_nodes, [&](const auto& entry) {
    if (now - entry.second.placement_time < timeout) return false;
    handle_overdue_arrival(district, entry.second);
    return true;
  });
  const auto expire_times = [&](std::vector<Instant>& times, Duration retention) {
    std::erase_if(times,
                  [&](Instant time) { return report.node_count() > 0 || now - time >= retention; });
  };
  expire_times(district.overdue_placement_times, overdue_retention);
  expire_times(district.move_times, move_retention);
  update_start_time(district.shortage_start_time, district.get_surplus() < 0, now);
  return plan_moves(district, now);
}

std::map<ShardId, proto::NodeMoves> NodePool::plan_urgent_moves(Instant now) {
  std::map<ShardId, proto::NodeMoves> moves;
  for (District& receiver : districts_) {
    if (receiver.get_node_count() > 0 || !is_recent(receiver.report_time, now) ||
        receiver.move_times.size() >= max_unconfirmed_node_count) {
      continue;
    }
    District* donor = find_donor(now);
    if (donor == nullptr) break;
    add_move(*donor, receiver, now, moves[get_shard(*donor)]);
  }
  return moves;
}

std::optional<ShardId> NodePool::place_node(std::uint64_t nonce, Instant now) {
  for (District& district : districts_) {
    if (district.arriving_nodes.contains(nonce)) return add_arrival(district, nonce, {now});
  }
  const auto has_reported = [](const District& district) {
    return district.report_time.has_value();
  };
  if (now - start_time_ < first_report_timeout && !std::ranges::all_of(districts_, has_reported)) {
    return std::nullopt;
  }
  District* receiver = find_receiver(now, NodeSource::new_node);
  if (receiver == nullptr) return std::nullopt;
  return add_arrival(*receiver, nonce, {now});
}

// The shards of a new city start at different times, so the pool's start counts as a report.
NodePool::District* NodePool::find_receiver(Instant now, NodeSource source) {
  const bool is_move = source == NodeSource::donor;
  const Duration max_age = is_move ? max_report_age_for_move : max_report_age_for_placement;
  const auto get_rank = [](const District& district) {
    return std::pair{district.get_node_count() > 0, district.get_surplus()};
  };
  District* receiver = nullptr;
  for (District& district : districts_) {
    if (now - district.report_time.value_or(start_time_) >= max_age) continue;
    const auto& unconfirmed = is_move ? district.move_times : district.overdue_placement_times;
    if (unconfirmed.size() >= max_unconfirmed_node_count) continue;
    if (receiver == nullptr || get_rank(district) < get_rank(*receiver)) receiver = &district;
  }
  return receiver;
}

ShardId NodePool::add_arrival(District& district, std::uint64_t nonce, const Arrival& arrival) {
  district.arriving_nodes[nonce] = arrival;
  return get_shard(district);
}

// An order is lost if the donor's leader fails. No node dials the receiver then.
void NodePool::handle_overdue_arrival(District& receiver, const Arrival& arrival) {
  District* donor = arrival.donor ? &districts_[to_number(*arrival.donor)] : nullptr;
  const bool has_reported = donor != nullptr && donor->report_time > arrival.placement_time;
  if (donor == nullptr || (has_reported && donor->report.node_count() <= arrival.donor_node_count))
    return receiver.overdue_placement_times.push_back(arrival.placement_time);
  if (!has_reported) donor->report.set_movable_node_count(0);
  const auto move = std::ranges::find(receiver.move_times, arrival.placement_time);
  if (move != receiver.move_times.end()) receiver.move_times.erase(move);
}

ShardId NodePool::get_shard(const District& district) const {
  return ShardId{static_cast<std::uint32_t>(&district - districts_.data())};
}

NodePool::District* NodePool::find_donor(Instant now) {
  District* donor = nullptr;
  for (District& district : districts_) {
    const bool can_give = is_recent(district.report_time, now) &&
                          district.report.node_count() > 1 &&
                          district.report.movable_node_count() > 0;
    if (can_give && (donor == nullptr || district.get_surplus() > donor->get_surplus()))
      donor = &district;
  }
  return donor;
}

void NodePool::add_move(District& donor, District& receiver, Instant now, proto::NodeMoves& moves) {
  donor.report.set_node_count(donor.report.node_count() - 1);
  donor.report.set_movable_node_count(donor.report.movable_node_count() - 1);
  if (receiver.report.node_count() == 0) receiver.move_times.push_back(now);
  proto::Placement& placement = *moves.add_placements();
  placement.set_nonce(++last_nonce_);
  placement.set_shard(to_number(
      add_arrival(receiver, last_nonce_, {now, get_shard(donor), donor.report.node_count()})));
}

proto::NodeMoves NodePool::plan_moves(District& donor, Instant now) {
  proto::NodeMoves moves;
  District* receiver = find_receiver(now, NodeSource::donor);
  if (receiver == nullptr) return moves;
  const std::int64_t tolerated_excess = std::max<std::int64_t>(2, donor.get_node_count() / 4);
  update_start_time(donor.excess_start_time,
                    donor.get_surplus() - receiver->get_surplus() > tolerated_excess, now);
  const bool is_balancing = has_lasted(donor.excess_start_time, excess_delay, now);
  const std::int64_t kept_count = get_required_node_count(donor.report.load(), donor_utilization);

  while (donor.report.movable_node_count() > 0 && receiver != nullptr && receiver != &donor) {
    const bool is_short = receiver->get_surplus() < 0 &&
                          has_lasted(receiver->shortage_start_time, shortage_delay, now);
    const bool is_uneven = is_balancing && donor.get_surplus() - receiver->get_surplus() > 1;
    if (donor.report.node_count() <= kept_count || (!is_short && !is_uneven)) break;
    add_move(donor, *receiver, now, moves);
    receiver = find_receiver(now, NodeSource::donor);
  }
  return moves;
}

}  // namespace nimbara::coordinator
