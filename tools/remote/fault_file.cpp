#include "tools/remote/fault_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "tools/harness/resource_sampler.h"
#include "tools/remote/clock_alignment.h"
#include "tools/scenario/table_reader.h"

namespace nimbara::bench {
namespace {

constexpr Bounds unix_time_bounds{0, 9e9};

ProcessIdentity parse_target(const TableReader& table, const std::string& name) {
  std::uint32_t index = 0;
  std::from_chars(name.data() + (name.rfind('-') + 1), name.data() + name.size(), index);
  for (const Role role : {Role::replica, Role::simulation, Role::gateway}) {
    if (name == get_process_name({role, index})) return get_identity({role, index});
  }
  table.fail("targets",
             fmt::format("expected replica-N, simulation-N or gateway-N, not \"{}\"", name));
}

std::optional<Instant> read_time(const TableReader& table, std::string_view key,
                                 const HarnessRecord& harness) {
  std::optional<double> unix_time_s;
  table.read(key, unix_time_s, unix_time_bounds);
  if (!unix_time_s) return std::nullopt;
  return convert_wall_time(harness.clock_samples.front(), *unix_time_s);
}

Duration read_duration(const TableReader& table, std::string_view key) {
  double duration_s = 0;
  table.read(key, duration_s);
  return from_seconds(duration_s);
}

void read_times(const TableReader& table, const HarnessRecord& harness, InjectedFault& fault) {
  fault.start_time = read_time(table, "start_time", harness).value_or(Instant{});
  fault.end_time = read_time(table, "end_time", harness).value_or(fault.start_time);
  fault.restart_time = read_time(table, "restart_time", harness);
  fault.start_uncertainty = read_duration(table, "start_uncertainty_s");
  fault.notice = read_duration(table, "notice_s");
  if (fault.start_time < harness.load_start_time || fault.start_time > harness.drain_end_time) {
    table.fail("start_time",
               fmt::format("is {:.3f} s after the start of the load; expected 0 to {:.3f} s",
                           to_seconds(fault.start_time - harness.load_start_time),
                           to_seconds(harness.drain_end_time - harness.load_start_time)));
  }
  if (fault.end_time < fault.start_time) table.fail("end_time", "is before start_time");
  if (fault.restart_time && *fault.restart_time < fault.start_time) {
    table.fail("restart_time", "is before start_time");
  }
}

void require_action_keys(const TableReader& table, FaultAction action) {
  switch (action) {
    case FaultAction::step_wall_clock:
      table.fail("action", "step_wall_clock is not supported on several machines");
    case FaultAction::add_simulation_nodes:
      return;
    case FaultAction::kill:
    case FaultAction::power_loss:
    case FaultAction::wipe_disk:
      return table.require_keys({"targets"});
    case FaultAction::reclaim:
      return table.require_keys({"targets", "end_time", "notice_s"});
    default:
      return table.require_keys({"targets", "end_time"});
  }
}

void add_leader_observations(const std::vector<LeaderSample>& samples, InjectedFault& fault) {
  std::vector<std::uint32_t> replica_indexes;
  for (const ProcessIdentity& target : fault.targets) {
    if (target.role == Role::replica) replica_indexes.push_back(target.index);
  }
  if (replica_indexes.empty()) return;
  std::map<ShardId, bool> is_leader_targeted;
  for (const LeaderSample& sample : samples) {
    if (sample.reply_time <= fault.start_time) {
      is_leader_targeted[sample.shard] =
          std::ranges::count(replica_indexes, sample.leader_index) > 0;
    } else if (fault.restart_time && sample.request_time >= *fault.restart_time) {
      for (const auto index : sample.in_sync_replica_indexes) std::erase(replica_indexes, index);
      if (!replica_indexes.empty()) continue;
      fault.rebuilt_time = sample.reply_time;
      break;
    }
  }
  for (const auto& [shard, is_targeted] : is_leader_targeted) {
    fault.includes_log_leader |= is_targeted;
  }
}

InjectedFault read_fault(const TableReader& table, const HarnessRecord& harness) {
  table.require_keys({"name", "action", "start_time"});
  FaultAction action{};
  table.read("action", action);
  require_action_keys(table, action);
  InjectedFault fault{.type = action};
  table.read("name", fault.name);
  table.read("exceeds_single_failure", fault.exceeds_single_failure);
  std::vector<std::string> target_names;
  table.read("targets", target_names);
  for (const std::string& name : target_names) {
    if (std::ranges::count(target_names, name) > 1) table.fail("targets", "repeats " + name);
    fault.targets.push_back(parse_target(table, name));
  }
  read_times(table, harness, fault);
  add_leader_observations(harness.leader_samples, fault);
  return fault;
}

}  // namespace

std::vector<InjectedFault> parse_fault_file(std::string_view text, const HarnessRecord& harness) {
  const toml::table document = parse_toml(text);
  const TableReader root(document, "", {"faults"});
  std::vector<InjectedFault> faults;
  for (const TableReader& table : root.get_tables(
           "faults", {"name", "action", "targets", "start_time", "start_uncertainty_s", "end_time",
                      "restart_time", "notice_s", "exceeds_single_failure"})) {
    faults.push_back(read_fault(table, harness));
  }
  std::ranges::stable_sort(faults, {}, &InjectedFault::start_time);
  return faults;
}

}  // namespace nimbara::bench
