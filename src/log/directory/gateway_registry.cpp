#include "log/directory/gateway_registry.h"

#include <spdlog/spdlog.h>

#include <set>

#include "coordinator/area_planner.h"
#include "coordinator/gateway_planner.h"
#include "protocol/codec/addresses.h"
#include "protocol/codec/area_keys.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr Duration plan_interval = 500ms;
// A new leader waits for every gateway's report, so that no client moves because of it.
constexpr Duration first_plan_delay = 1'500ms;
constexpr Duration sample_interval = 5ms;
constexpr Duration report_timeout = 3s;
constexpr Duration vacancy_duration = 20s;  // Outlasts a restart.
constexpr Duration min_area_lifetime = 5s;  // Clients need this long to follow a change.
// The sessions of a failed gateway count twice until its report expires.
constexpr Duration imbalance_tolerance = report_timeout + 2 * plan_interval;
// While the sessions grow by this factor per imbalance_tolerance, an imbalance may be only the
// order of the logins.
constexpr double max_steady_growth = 1.25;
// The median delay of two gateways is that of one of them, and no measure of the city's.
constexpr std::size_t min_paced_gateway_count = 3;

// `message` is a GatewayReport or an entry of a GatewayDirectory.
AreaStarts read_area_starts(const auto& message) {
  AreaStarts starts;
  for (int index = 0; index < std::min(message.shards_size(), message.area_starts_size()); ++index)
    starts[message.shards(index)] = message.area_starts(index);
  return starts;
}

// Returns the sessions in tiles that the area from `start` does not touch. `starts` has those of
// the district's areas.
double count_misplaced_sessions(const proto::GatewayReport::Load& load, std::uint64_t start,
                                const std::set<std::uint64_t>& starts) {
  const auto next_start = starts.upper_bound(start);
  double count = 0;
  for (int index = 0; index < std::min(load.tiles_size(), load.tile_session_counts_size());
       ++index) {
    const std::uint64_t key = get_first_area_key(load.tiles(index));
    if (key + keys_per_tile <= start || (next_start != starts.end() && key >= *next_start))
      count += load.tile_session_counts(index);
  }
  return count;
}

}  // namespace

GatewayRegistry::GatewayRegistry(const Authority& authority, PeerTable& peers, Instant now)
    : authority_(authority), peers_(peers), plan_time_(now + first_plan_delay) {}

void GatewayRegistry::handle_report(ConnectionId connection, const std::string& bytes,
                                    Instant now) {
  proto::GatewayReport report;
  if (!report.ParseFromString(bytes) || report.address().empty() ||
      report.address().size() > max_gateway_address_byte_count) {
    return peers_.refuse(connection,
                         fmt::format("a GatewayReport needs an address of 1 to {} bytes",
                                     max_gateway_address_byte_count));
  }
  slow_gateways_.record_report(connection, report, now);
  if (report.is_unadvertised()) return record_unadvertised_load(connection, report, now);
  if (report.is_leaving()) return remove_gateway(report.address(), now);
  // A gateway past the limit still serves the clients that dial it.
  if (gateways_.size() == max_gateway_count && !gateways_.contains(report.address())) return;
  const auto [entry, is_new] = gateways_.try_emplace(report.address());
  Gateway& gateway = entry->second;
  if (is_new) gateway.area_starts = read_area_starts(report);
  if (auto vacancy = vacancies_.extract(report.address()))
    gateway.area_starts.merge(vacancy.mapped().area_starts);
  const proto::GatewayDirectory::Entry& next = report.next_gateway();
  if (is_new && entries_.empty() && !next.address().empty() && !gateways_.contains(next.address()))
    add_vacancy(next.address(), read_area_starts(next), now);
  if (is_new && report.is_contended()) pacer_.record_contention(now);
  if (std::exchange(gateway.connection, connection) != connection) gateway.has_directory = false;
  gateway.report_time = now;
  gateway.report = std::move(report);
}

// Only the report of a main thread to shard 0 has a load.
void GatewayRegistry::record_unadvertised_load(ConnectionId connection,
                                               const proto::GatewayReport& report, Instant now) {
  if (report.loads().empty()) return;
  UnadvertisedGateway& gateway = unadvertised_gateways_[connection];
  gateway.report_time = now;
  // Such gateways may have equal names.
  gateway.load = {std::to_string(to_number(connection)), report.max_thread_delay_us() * 1us};
  gateway.load.session_count = report.loads(0).session_count();
}

Instant GatewayRegistry::poll(Instant now) {
  slow_gateways_.compare_gateways(now);
  const auto is_empty = [&] { return gateways_.empty() && unadvertised_gateways_.empty(); };
  if (is_empty()) return Instant::max();
  const Instant sample_time = sample_characters(now);
  // Logins wait for the first directory, so it must have the areas.
  if (entries_.empty() && is_sampling()) plan_time_ = std::max(plan_time_, sample_time);
  if (now < plan_time_) return std::min(plan_time_, sample_time);
  // The reports may be waiting for a leader that was paused.
  const bool was_paused = now - std::exchange(plan_time_, now + plan_interval) > plan_interval;
  if (was_paused) {
    for (auto& [address, gateway] : gateways_) gateway.report_time = now;
  } else {
    std::erase_if(unadvertised_gateways_, [&](const auto& entry) {
      return now - entry.second.report_time > report_timeout;
    });
  }
  for (auto entry = gateways_.begin(); entry != gateways_.end();) {
    const auto& [address, gateway] = *entry++;
    if (now - gateway.report_time > report_timeout) remove_gateway(address, now);
  }
  std::erase_if(vacancies_, [&](const auto& entry) { return now >= entry.second.end_time; });
  if (is_empty()) return Instant::max();
  if (!gateways_.empty()) {
    assign_districts();
    assign_areas(now);
  }
  send_directory(pacer_.plan_limits(collect_loads(), now));
  return plan_time_;
}

// A new leader of a divided city needs no sample, because the reports have the areas.
bool GatewayRegistry::is_sampling() const {
  const auto has_area = [](const auto& entry) {
    const auto& starts = entry.second.area_starts;
    return !starts.empty() && starts.begin()->second != 0;
  };
  return gateways_.size() >= coordinator::min_area_count && !characters_.is_complete() &&
         !std::ranges::all_of(gateways_, has_area);
}

Instant GatewayRegistry::sample_characters(Instant now) {
  if (gateways_.size() < coordinator::min_area_count || characters_.is_complete())
    return Instant::max();
  if (now >= sample_time_) {
    const bool is_needed = is_sampling();
    if (is_needed) characters_.advance_sample();
    sample_time_ = now + (is_needed ? sample_interval : plan_interval);
  }
  return sample_time_;
}

void GatewayRegistry::remove_gateway(const std::string& address, Instant now) {
  auto gateway = gateways_.extract(address);
  if (gateway) add_vacancy(gateway.key(), std::move(gateway.mapped().area_starts), now);
}

void GatewayRegistry::add_vacancy(const std::string& address, AreaStarts area_starts, Instant now) {
  std::erase_if(area_starts, [](const auto& entry) { return entry.second == 0; });
  vacancies_[address] = {std::move(area_starts), now + vacancy_duration};
}

// A new gateway of the district needs an area, so it ends the vacancies.
bool GatewayRegistry::hold_vacancies(std::uint32_t shard, const std::vector<std::uint64_t>& starts,
                                     Instant now) {
  const bool is_complete = std::ranges::count(starts, 0) == 0;
  Instant end_time = Instant::min();
  for (auto& [address, vacancy] : vacancies_) {
    if (!is_complete) vacancy.area_starts.erase(shard);
    if (vacancy.area_starts.contains(shard)) end_time = std::max(end_time, vacancy.end_time);
  }
  if (end_time == Instant::min()) return false;
  // The preceding gateway would otherwise have two areas for the imbalance_tolerance.
  area_schedules_[shard].change_time = std::min(end_time, now + imbalance_tolerance);
  return true;
}

void GatewayRegistry::assign_districts() {
  const std::size_t shard_count = get_shard_count(*authority_.get_metadata().definition);
  coordinator::GatewayPlan plan;
  plan.player_counts.resize(shard_count);
  plan.gateways.resize(shard_count);
  for (const auto& [address, gateway] : gateways_) {
    for (const auto& [shard, start] : gateway.area_starts) {
      if (shard < shard_count) plan.gateways[shard].insert(plan.hosts.size());
    }
    for (const proto::GatewayReport::Load& load : gateway.report.loads()) {
      if (load.shard() >= shard_count) continue;
      plan.player_counts[load.shard()] +=
          coordinator::weigh_sessions(load.session_count(), load.visible_object_count());
    }
    plan.hosts.emplace_back(get_host(address));
  }
  coordinator::improve_gateway_plan(plan);
  std::size_t index = 0;
  for (auto& [address, gateway] : gateways_) {
    const auto previous_starts = gateway.area_starts;
    std::vector<std::uint32_t> shards;
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      if (!plan.gateways[shard].contains(index)) continue;
      shards.push_back(shard);
      gateway.area_starts.try_emplace(shard);
    }
    std::erase_if(gateway.area_starts, [&](const auto& entry) {
      return !std::ranges::binary_search(shards, entry.first);
    });
    if (gateway.area_starts != previous_starts) {
      spdlog::info("gateway {} serves districts {}", address, fmt::join(shards, ", "));
    }
    ++index;
  }
}

void GatewayRegistry::assign_areas(Instant now) {
  std::map<std::uint32_t, coordinator::TileSessionCounts> session_counts;
  std::map<std::uint32_t, std::vector<std::uint64_t>> district_starts;
  for (const auto& [address, gateway] : gateways_) {
    for (const auto& [shard, start] : gateway.area_starts) district_starts[shard].push_back(start);
    for (const proto::GatewayReport::Load& load : gateway.report.loads()) {
      for (int index = 0; index < std::min(load.tiles_size(), load.tile_session_counts_size());
           ++index) {
        session_counts[load.shard()][load.tiles(index)] += load.tile_session_counts(index);
      }
    }
  }
  for (auto& [shard, starts] : district_starts) {
    if (hold_vacancies(shard, starts, now)) continue;
    const std::vector<std::uint64_t> previous_starts = starts;
    coordinator::plan_areas(session_counts[shard], starts);
    if (ShardId{shard} == directory_shard)
      coordinator::predict_areas(session_counts[shard], characters_.get_counts(), starts);
    auto& [change_time, former_count] =
        area_schedules_.try_emplace(shard, AreaSchedule{now + imbalance_tolerance}).first->second;
    const double session_count = coordinator::count_sessions(session_counts[shard]);
    if (starts == previous_starts || session_count > max_steady_growth * former_count) {
      change_time = std::max(change_time, now + imbalance_tolerance);
      former_count = session_count;
    }
    // A gateway without an area gets no clients, so it does not wait.
    const bool is_complete = std::ranges::count(previous_starts, 0) == 0;
    if (starts == previous_starts || (is_complete && now < change_time)) continue;
    change_time = now + min_area_lifetime;
    spdlog::info("district {} has new areas for its {} gateways", shard, starts.size());
    auto start = starts.begin();
    for (auto& [address, gateway] : gateways_) {
      if (gateway.area_starts.contains(shard)) gateway.area_starts[shard] = *start++;
    }
  }
}

std::vector<coordinator::GatewayLoad> GatewayRegistry::collect_loads() const {
  std::map<std::uint32_t, std::set<std::uint64_t>> district_starts;
  for (const auto& [address, gateway] : gateways_) {
    for (const auto& [shard, start] : gateway.area_starts) district_starts[shard].insert(start);
  }
  std::vector<coordinator::GatewayLoad> result;
  for (const auto& [address, gateway] : gateways_) {
    coordinator::GatewayLoad& sum = result.emplace_back(
        coordinator::GatewayLoad{address, gateway.report.max_thread_delay_us() * 1us});
    for (const proto::GatewayReport::Load& load : gateway.report.loads()) {
      const auto area = gateway.area_starts.find(load.shard());
      sum.session_count += load.session_count();
      sum.misplaced_session_count +=
          area == gateway.area_starts.end()
              ? load.session_count()
              : count_misplaced_sessions(load, area->second, district_starts[load.shard()]);
    }
  }
  for (const auto& [connection, gateway] : unadvertised_gateways_) result.push_back(gateway.load);
  return result;
}

void GatewayRegistry::send_directory(const proto::MoveLimits& limits) {
  std::map<std::string, const AreaStarts*> area_starts;
  for (const auto& [address, gateway] : gateways_) area_starts[address] = &gateway.area_starts;
  for (const auto& [address, vacancy] : vacancies_) {
    if (!vacancy.area_starts.empty()) area_starts[address] = &vacancy.area_starts;
  }
  proto::GatewayDirectory directory;
  for (const auto& [address, starts] : area_starts) {
    proto::GatewayDirectory::Entry& entry = *directory.add_gateways();
    if (gateways_.contains(address)) entry.set_address(address);
    for (const auto& [shard, start] : *starts) {
      entry.add_shards(shard);
      entry.add_area_starts(start);
    }
  }
  const std::string former_entries = std::exchange(entries_, directory.SerializeAsString());
  directory.clear_gateways();
  *directory.mutable_move_limits() = limits;
  const std::string former_limits = std::exchange(limits_, directory.SerializeAsString());
  const bool has_new_entries = entries_ != former_entries;
  proto::FromReplica message;
  for (auto& [address, gateway] : gateways_) {
    const bool needs_entries = !std::exchange(gateway.has_directory, true) || has_new_entries;
    if (!needs_entries && limits_ == former_limits) continue;
    message.set_gateway_directory(needs_entries ? entries_ + limits_ : limits_);
    peers_.send(gateway.connection, message);
  }
  if (gateways_.size() + unadvertised_gateways_.size() < min_paced_gateway_count &&
      std::ranges::none_of(unadvertised_gateways_,
                           [](const auto& entry) { return entry.second.has_limits; }))
    return;
  message.set_gateway_directory(limits_);
  for (auto& [connection, gateway] : unadvertised_gateways_) {
    if (!std::exchange(gateway.has_limits, true) || limits_ != former_limits)
      peers_.send(connection, message);
  }
}

}  // namespace nimbara::shard
