#include "placement/controller.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <numeric>

#include "placement/load_balancer.h"
#include "protocol/codec/area_keys.h"

namespace nimbara::placement {
namespace {

constexpr Duration comparison_interval = 50ms;
// A new leader waits for every gateway's report, so that no client moves because of it.
constexpr Duration first_plan_delay = 1'500ms;
constexpr Duration report_timeout = 3s;
constexpr Duration max_report_delay = 1s;
constexpr Duration cpu_time_constant = 2s;
constexpr double min_available_cpu_share = 0.1;
// The restart of a gateway within this time moves only its own clients.
constexpr Duration vacancy_duration = 20s;
// While the total load changes by this fraction within that time, an imbalance may be only the
// order of the logins.
constexpr double max_steady_change = 0.15;
constexpr Duration steady_duration = 3s;

// With two gateways, each must be ready to mirror the whole district.
constexpr std::size_t min_divided_gateway_count = 3;
// The views of a single crowd share their cells, so ranges would move its clients for nothing.
constexpr std::size_t min_divided_cell_count = 16;
// Below this load per gateway, moves cost little, and the sessions don't predict later ones.
constexpr double min_divided_load = 16;
constexpr double min_predicted_load = 2 * min_divided_load;

bool is_divisible(const LoadMap& loads, std::size_t gateway_count, double min_mean_load) {
  return gateway_count >= min_divided_gateway_count &&
         loads.get_cell_count() >= min_divided_cell_count &&
         loads.get_total_load() >= min_mean_load * static_cast<double>(gateway_count);
}

}  // namespace

Controller::Controller(CityModel* city, Sender send_directive, Instant now)
    : city_(city),
      send_directive_(std::move(send_directive)),
      balancing_time_(now + first_plan_delay) {}

void Controller::handle_report(ConnectionId connection, proto::PlacementReport report,
                               Instant now) {
  // Unadvertised gateways may have equal names.
  const std::string name =
      report.is_unadvertised() ? fmt::format("#{}", to_number(connection)) : report.address();
  if (report.is_leaving()) return remove_gateway(name, now);
  // A gateway past the limit still serves the clients that dial it.
  if (gateways_.size() == max_gateway_count && !gateways_.contains(name)) return;
  if (city_ != nullptr) adopt_table(report.table());
  if (gateways_.empty()) first_report_time_ = now;
  const auto [entry, is_new] = gateways_.try_emplace(name);
  GatewayState& gateway = entry->second;
  if (is_new)
    gateway.healthy_time = gateway.balanced_time = gateway.report_time = vacancy_end_time_ = now;
  if (std::exchange(gateway.connection, connection) != connection) {
    gateway.table_version = 0;
    gateway.sent_directive.reset();
  }
  const double weight =
      1 - std::exp(-to_seconds(now - gateway.report_time) / to_seconds(cpu_time_constant));
  gateway.report_time = now;
  gateway.report = std::move(report);
  const auto& costs = gateway.report.cell_costs();
  const double load = has_range_role(gateway) ? std::reduce(costs.begin(), costs.end(), 0.0)
                                              : gateway.report.session_count();
  gateway.stolen_share = std::lerp(gateway.stolen_share, gateway.report.stolen_share(), weight);
  const double available_share = std::max(1 - gateway.stolen_share, min_available_cpu_share);
  gateway.cpu_share =
      std::lerp(gateway.cpu_share, gateway.report.cpu_share() / available_share, weight);
  gateway.served_load = std::lerp(gateway.served_load, load, weight);
  send_directive(gateway, /*is_repeated=*/false, now);
}

Instant Controller::poll(Instant now) {
  if (gateways_.empty()) return Instant::max();
  if (now < comparison_time_) return comparison_time_;
  // The reports may be waiting for a leader that was paused.
  if (now - std::exchange(comparison_time_, now + comparison_interval) > max_report_delay / 2) {
    resume_time_ = now;
    return comparison_time_;
  }
  remove_silent_gateways(now);
  slow_gateways_.compare_gateways(gateways_, now);
  const bool is_due = now >= balancing_time_;
  const bool has_balanced = city_ != nullptr && plan_placement(is_due, now) && is_due;
  if (has_balanced) balancing_time_ = now + balancing_interval;
  for (auto& [name, gateway] : gateways_)
    send_directive(gateway, has_balanced && gateway.departure_fraction > 0, now);
  return comparison_time_;
}

void Controller::describe_slow_machines(proto::Status& status) const {
  for (const auto& [name, gateway] : gateways_) {
    if (gateway.health == Health::healthy || resume_time_ - gateway.report_time > report_timeout)
      continue;
    proto::SlowMachine& machine = *status.add_slow_machines();
    machine.set_role(proto::SlowMachine::ROLE_GATEWAY);
    machine.set_name(gateway.report.address());
    machine.set_delay_us(gateway.report.min_delay_us());
    machine.set_peer_delay_us(to_microseconds(gateway.peer_delay));
    machine.set_lateness_us(gateway.report.lateness_us());
    if (!gateway.has_lost_clients) continue;
    machine.set_action(gateway.is_starved ? "clients switched, because its CPU time is stolen"
                                          : "clients switched");
  }
}

// The gateways have the table of the former leader. A late one may have a table that this leader
// has never seen, so only its version counts.
void Controller::adopt_table(const proto::PlacementTable& table) {
  if (table.version() <= table_.version()) return;
  if (has_planned_) return table_.set_version(table.version() + 1);
  const auto get_address = [&](std::uint32_t index) {
    return std::cmp_less(index, table.gateways_size())
               ? table.gateways(static_cast<int>(index)).address()
               : std::string();
  };
  std::vector<RangeTable::Range> ranges;
  for (const proto::PlacementTable::Range& range : table.ranges()) {
    if (ranges.empty() ? range.start() != 0 : range.start() <= ranges.back().start) return;
    ranges.push_back({range.start(), get_address(range.owner()), get_address(range.standby())});
  }
  ranges_ = RangeTable(std::move(ranges));
  table_ = table;
  usable_gateways_.clear();
  for (const auto& gateway : table.gateways()) usable_gateways_.push_back(gateway.address());
}

void Controller::remove_silent_gateways(Instant now) {
  for (auto entry = gateways_.begin(); entry != gateways_.end();) {
    const auto& [name, gateway] = *entry++;
    if (get_silence(gateway, now) > report_timeout) remove_gateway(std::string(name), now);
  }
}

void Controller::remove_gateway(const std::string& name, Instant now) {
  if (gateways_.erase(name) > 0) vacancy_end_time_ = now + vacancy_duration;
}

bool Controller::divide_city(const std::vector<std::string>& usable_gateways) {
  const std::size_t count = usable_gateways.size();
  if (loads_.get_total_load() >= min_divided_load * static_cast<double>(count)) {
    if (ranges_.is_empty() &&
        (city_->has_districts() || is_divisible(loads_, count, min_divided_load)))
      ranges_ = RangeTable(loads_, usable_gateways);
    return true;
  }
  // The first logins then reach their final gateways, also if those have started in turn.
  const std::map<std::string, double> owners = ranges_.sum_loads(loads_);
  const bool has_new_gateway = std::ranges::any_of(usable_gateways, [&](const std::string& name) {
    return !owners.contains(name) && gateways_.at(name).hold_duration == Duration{};
  });
  const bool has_lost_owner = loads_.get_cell_count() == 0 && owners.size() > count;
  if (!(has_new_gateway || has_lost_owner) ||
      (count < min_divided_gateway_count && !city_->has_districts()))
    return true;
  const LoadMap* prediction = city_->predict_loads();
  if (prediction == nullptr) return false;
  if (city_->has_districts() || is_divisible(*prediction, count, min_predicted_load))
    ranges_ = RangeTable(*prediction, usable_gateways);
  return true;
}

// The leader's own backlog or link delays all reports, which then expire and return in turn. The
// clients of a gateway that has really failed are also in their standbys' reports already.
bool Controller::are_reports_overdue(Instant now) const {
  const auto is_late = [&](const auto& entry) {
    return get_silence(entry.second, now) > max_report_delay;
  };
  const auto is_missing = [&](const std::string& name) { return !gateways_.contains(name); };
  return std::ranges::any_of(gateways_, is_late) ||
         (now < first_report_time_ + report_timeout &&
          std::ranges::any_of(usable_gateways_, is_missing));
}

// A failure or an evacuation changes the table at once, and all else once per balancing_interval.
bool Controller::plan_placement(bool balances_load, Instant now) {
  if (!has_planned_ && !balances_load) {
    if (ranges_.is_empty() && gateways_.size() >= min_divided_gateway_count)
      std::ignore = city_->predict_loads();  // Starts the reads.
    return false;
  }
  if (are_reports_overdue(now)) return false;
  std::vector<std::string> usable_gateways;
  for (const auto& [name, gateway] : gateways_) {
    if (!gateway.report.is_unadvertised() && gateway.health != Health::evacuating)
      usable_gateways.push_back(name);
  }
  if (!balances_load && usable_gateways == usable_gateways_) return true;
  if (usable_gateways.empty()) {
    if (balances_load) balance_load(now);
    return true;
  }
  measure_loads();
  const std::vector<RangeTable::Range> former_ranges = ranges_.get_ranges();
  if (!divide_city(usable_gateways) && !has_planned_) return false;
  if (ranges_.get_ranges() != former_ranges)
    spdlog::info("the city has new areas for its {} gateways", usable_gateways.size());
  ranges_.repair_ranges(loads_, usable_gateways);
  usable_gateways_ = std::move(usable_gateways);
  if (balances_load) balance_load(now);
  publish_table();
  return true;
}

void Controller::measure_loads() {
  CellCosts costs;
  for (const auto& [name, gateway] : gateways_) {
    const proto::PlacementReport& report = gateway.report;
    for (int index = 0; index < std::min(report.cells_size(), report.cell_costs_size()); ++index) {
      if (report.cells(index) < area_cell_count && report.cell_costs(index) > 0)
        costs.emplace_back(report.cells(index), report.cell_costs(index));
    }
  }
  loads_ = LoadMap(std::move(costs));
}

void Controller::balance_load(Instant now) {
  std::map<std::string, double> range_loads = ranges_.sum_loads(loads_);
  std::vector<GatewayState*> owners;
  std::vector<GatewayState*> others;
  double session_count = 0;
  for (auto& [name, gateway] : gateways_) {
    gateway.departure_fraction = 0;
    gateway.refuses_arrivals = false;
    gateway.load = has_range_role(gateway) ? range_loads[name] : gateway.report.session_count();
    session_count += gateway.report.session_count();
    (has_range_role(gateway) ? owners : others).push_back(&gateway);
  }
  if (std::abs(session_count - steady_load_) > max_steady_change * steady_load_) {
    steady_load_ = session_count;
    steady_time_ = now + steady_duration;
  }
  const bool is_steady = now >= std::max(steady_time_, vacancy_end_time_);
  if (!owners.empty()) LoadBalancer(owners, is_steady, now).move_ranges(loads_, ranges_);
  if (!others.empty()) LoadBalancer(others, is_steady, now).set_departure_fractions();
}

bool Controller::has_range_role(const GatewayState& gateway) const {
  return !gateway.report.is_unadvertised() && !ranges_.is_empty();
}

void Controller::publish_table() {
  proto::PlacementTable table;
  table.set_version(table_.version());
  std::map<std::string, std::uint32_t> indexes;
  for (const auto& [name, gateway] : gateways_) {
    if (gateway.report.is_unadvertised()) continue;
    indexes[name] = table.gateways_size();
    proto::PlacementTable::Gateway& entry = *table.add_gateways();
    entry.set_address(name);
    entry.set_is_slow(gateway.health != Health::healthy);
  }
  for (const RangeTable::Range& range : ranges_.get_ranges()) {
    proto::PlacementTable::Range& entry = *table.add_ranges();
    entry.set_start(range.start);
    entry.set_owner(indexes.at(range.owner));
    entry.set_standby(indexes.at(range.standby.empty() ? range.owner : range.standby));
  }
  if (!std::exchange(has_planned_, true) ||
      table.SerializeAsString() != table_.SerializeAsString()) {
    table_ = std::move(table);
    table_.set_version(table_.version() + 1);
  }
}

void Controller::send_directive(GatewayState& gateway, bool is_repeated, Instant now) {
  const bool is_advertised = city_ != nullptr && !gateway.report.is_unadvertised();
  proto::PlacementDirective directive;
  directive.set_is_table_pending(is_advertised && !has_planned_ &&
                                 static_cast<double>(city_->count_characters()) >=
                                     min_predicted_load * min_divided_gateway_count);
  directive.set_is_slow(gateway.health != Health::healthy);
  directive.set_is_evacuating(gateway.health == Health::evacuating);
  directive.set_refuses_arrivals(gateway.health == Health::evacuating || gateway.refuses_arrivals ||
                                 (city_ == nullptr && now < gateway.hold_end_time));
  directive.set_departure_fraction(static_cast<float>(gateway.departure_fraction));
  std::string bytes = directive.SerializeAsString();
  const bool needs_table =
      is_advertised && has_planned_ && gateway.table_version != table_.version();
  if (!needs_table && !is_repeated && gateway.sent_directive == bytes) return;
  gateway.sent_directive = std::move(bytes);
  if (needs_table) {
    *directive.mutable_table() = table_;
    gateway.table_version = table_.version();
  }
  send_directive_(gateway.connection, directive);
}

}  // namespace nimbara::placement
