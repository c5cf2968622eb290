// docs/internals/scenarios.md describes the tables.
#include "tools/harness/time_tables.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace nimbara::bench {
namespace {

constexpr std::string_view stage_prefix = "stage:";
constexpr std::string_view thread_prefix = "count:thread:";
constexpr std::string_view message_prefix = "received:";
constexpr std::array stage_names{"node_step",  "step",        "disk_write",    "commit",
                                 "frame_wait", "frame_round", "timer_lateness"};

enum class Pooling : std::uint8_t { sum, mean, maximum };

struct UsageColumn {
  const char* name;
  Pooling pooling;
  const char* counter = nullptr;  // The value is its increase per second, times `factor`.
  double factor = 1;
};

constexpr std::array<UsageColumn, 11> usage_columns{{
    {"user_cores", Pooling::sum, "count:user_us", 1e-6},
    {"kernel_cores", Pooling::sum, "count:kernel_us", 1e-6},
    {"cpu_wait_cores", Pooling::sum, "count:cpu_wait_us", 1e-6},
    {"busiest_thread_cores", Pooling::maximum},
    {"disk_percent", Pooling::mean},
    {"idle_percent", Pooling::mean},
    {"steal_percent", Pooling::mean},
    {"sent_packets_per_s", Pooling::sum, "count:packets_sent"},
    {"received_packets_per_s", Pooling::sum, "count:packets_received"},
    {"retransmissions_per_s", Pooling::sum, "count:packets_retransmitted"},
    {"sent_mb_per_s", Pooling::sum, "count:bytes_sent", 1e-6},
}};

std::optional<double> pool_values(const std::vector<double>& values, Pooling pooling) {
  if (values.empty()) return std::nullopt;
  if (pooling == Pooling::maximum) return std::ranges::max(values);
  const double sum = std::reduce(values.begin(), values.end());
  return pooling == Pooling::sum ? sum : sum / static_cast<double>(values.size());
}

}  // namespace

double find_percentile(std::vector<double>& values, double fraction) {
  const auto rank = static_cast<std::ptrdiff_t>(std::ceil(fraction * std::ssize(values)));
  const auto element = values.begin() + (rank - 1);
  std::ranges::nth_element(values, element);
  return *element;
}

TimeTables::TimeTables(Instant load_start_time, Instant load_end_time)
    : load_start_time_(load_start_time),
      load_duration_s_(to_seconds(load_end_time - load_start_time)) {}

bool TimeTables::add_line(const std::string& process_name, const TimingLine& line, Instant time) {
  if (line.type == "move" || line.type == "action" || line.type == "message") return false;
  const double time_ms = to_milliseconds(time - load_start_time_);
  if (time_ms < 0) return true;
  Process& process = processes_[process_name];
  const auto first_number = static_cast<double>(line.first_number);
  if (line.type == "timer" || line.type.starts_with(stage_prefix)) {
    const std::string name =
        line.type == "timer" ? "timer_lateness" : line.type.substr(stage_prefix.size());
    process.stages[name].push_back({time_ms, first_number / 1e3, line.second_number});
  } else if (is_during_load(time_ms)) {
    Totals& totals = process.totals[line.type];
    totals.first_sum += first_number;
    totals.second_sum += static_cast<double>(line.second_number);
  }
  return true;
}

void TimeTables::write_report(Report& report) const {
  write_stages(report);
  write_completions(report);
  write_usage(report);
  write_messages(report);
  std::erase_if(report.tables, [](const Table& table) { return table.rows.empty(); });
  for (Stall& stall : report.longest_stalls) explain_stall(stall);
}

bool TimeTables::is_during_load(double time_ms) const { return time_ms < load_duration_s_ * 1e3; }

std::vector<double> TimeTables::list_durations(const std::vector<StageSample>& samples) const {
  std::vector<double> durations_ms;
  for (const StageSample& sample : samples) {
    if (is_during_load(sample.end_ms)) durations_ms.push_back(sample.duration_ms);
  }
  return durations_ms;
}

// A replica that has led at any time of the load is a leader.
std::string TimeTables::get_role(const std::string& process_name) const {
  std::string role = process_name.substr(0, process_name.rfind('-'));
  if (role != "replica") return role;
  const auto& stages = processes_.at(process_name).stages;
  const auto commits = stages.find("commit");
  return commits == stages.end() || list_durations(commits->second).empty() ? "follower" : "leader";
}

void TimeTables::write_stages(Report& report) const {
  Table table{"Stages of the load, ms", {"p50", "p90", "p99", "max"}};
  for (const std::string name : stage_names) {
    std::vector<double> pooled_ms;
    for (const auto& [process_name, process] : processes_) {
      if (!process.stages.contains(name)) continue;
      std::vector<double> durations_ms = list_durations(process.stages.at(name));
      if (durations_ms.empty()) continue;
      MetricValues& values = report.processes[process_name];
      values[name + "_p50_ms"] = find_percentile(durations_ms, 0.5);
      values[name + "_p99_ms"] = find_percentile(durations_ms, 0.99);
      std::ranges::copy(durations_ms, std::back_inserter(pooled_ms));
    }
    if (pooled_ms.empty()) continue;
    Table::Row& row = table.rows.emplace_back(Table::Row{name});
    for (const double fraction : {0.5, 0.9, 0.99, 1.0})
      row.values.emplace_back(find_percentile(pooled_ms, fraction));
    const std::string prefix = name == "timer_lateness" ? name : "server_stage_" + name;
    report.metrics[prefix + "_p50_ms"] = find_percentile(pooled_ms, 0.5);
    report.metrics[prefix + "_p99_ms"] = find_percentile(pooled_ms, 0.99);
  }
  report.tables.push_back(std::move(table));
}

// Each slot's start is the median of the nodes' estimates.
std::map<std::uint64_t, double> TimeTables::find_slot_starts() const {
  std::map<std::uint64_t, std::vector<double>> estimates_ms;
  for (const auto& [name, process] : processes_) {
    if (!process.stages.contains("node_step")) continue;
    for (const StageSample& sample : process.stages.at("node_step"))
      estimates_ms[sample.slot].push_back(sample.end_ms - sample.duration_ms);
  }
  std::map<std::uint64_t, double> starts_ms;
  for (auto& [slot, times_ms] : estimates_ms) {
    const double start_ms = find_percentile(times_ms, 0.5);
    if (is_during_load(start_ms)) starts_ms[slot] = start_ms;
  }
  return starts_ms;
}

void TimeTables::write_completions(Report& report) const {
  const std::map<std::uint64_t, double> starts_ms = find_slot_starts();
  Table table{"Completion after the slot's start, ms",
              {"half", "90_percent", "last", "half_in_p99_slot", "90_percent_in_p99_slot",
               "last_in_p99_slot"}};
  for (const auto& [row_name, stage] : {std::pair{"nodes_stepped", "node_step"},
                                        {"leaders_committed", "commit"},
                                        {"gateways_sent", "frame_round"}}) {
    std::map<std::uint64_t, std::map<std::string, double>> delays_ms;  // By slot and process.
    for (const auto& [name, process] : processes_) {
      if (!process.stages.contains(stage)) continue;
      for (const StageSample& sample : process.stages.at(stage)) {
        const auto start = starts_ms.find(sample.slot);
        if (start == starts_ms.end()) continue;
        double& delay_ms = delays_ms[sample.slot][name];
        delay_ms = std::max(delay_ms, sample.end_ms - start->second);
      }
    }
    if (delays_ms.empty()) continue;
    constexpr std::array process_fractions{0.5, 0.9, 1.0};
    std::array<std::vector<double>, process_fractions.size()> series_ms;
    for (const auto& [slot, process_delays_ms] : delays_ms) {
      std::vector<double> values_ms;
      for (const auto& [name, delay_ms] : process_delays_ms) values_ms.push_back(delay_ms);
      for (std::size_t index = 0; index < process_fractions.size(); ++index)
        series_ms[index].push_back(find_percentile(values_ms, process_fractions[index]));
      const auto last = std::ranges::max_element(process_delays_ms, {},
                                                 [](const auto& entry) { return entry.second; });
      report.processes[last->first]["last_percent"] += 100 / static_cast<double>(delays_ms.size());
    }
    Table::Row& row = table.rows.emplace_back(Table::Row{row_name});
    for (const double slot_fraction : {0.5, 0.99}) {
      for (std::vector<double>& values_ms : series_ms)
        row.values.emplace_back(find_percentile(values_ms, slot_fraction));
    }
  }
  report.tables.push_back(std::move(table));
}

MetricValues TimeTables::measure_usage(const Process& process) const {
  MetricValues values;
  for (const auto& [type, totals] : process.totals) {
    const double rate = totals.first_sum / load_duration_s_;
    if (type == "idle" || type == "steal") {
      values[type + "_percent"] = 100 * totals.first_sum / totals.second_sum;
    } else if (type.starts_with(thread_prefix)) {
      values["busiest_thread_cores"] = std::max(values["busiest_thread_cores"], rate / 1e6);
    }
    for (const UsageColumn& column : usage_columns) {
      if (column.counter != nullptr && type == column.counter)
        values[column.name] = rate * column.factor;
    }
  }
  if (process.stages.contains("disk_write")) {
    const std::vector<double> durations_ms = list_durations(process.stages.at("disk_write"));
    values["disk_percent"] =
        100 * std::reduce(durations_ms.begin(), durations_ms.end()) / (load_duration_s_ * 1e3);
  }
  return values;
}

void TimeTables::write_usage(Report& report) const {
  std::map<std::string, std::map<std::string, std::vector<double>>> role_values;
  std::map<std::string, std::vector<double>> thread_cores;  // By role and thread name.
  for (const auto& [name, process] : processes_) {
    const std::string role = get_role(name);
    for (const auto& [column, value] : measure_usage(process)) {
      report.processes[name][column] = value;
      role_values[role][column].push_back(value);
    }
    for (const auto& [type, totals] : process.totals) {
      constexpr double min_listed_core_count = 0.01;
      const double core_count = totals.first_sum / load_duration_s_ / 1e6;
      if (!type.starts_with(thread_prefix) || core_count < min_listed_core_count) continue;
      const std::size_t name_end = type.find_first_of(":0123456789", thread_prefix.size());
      thread_cores[role + ' ' + type.substr(0, name_end).substr(thread_prefix.size())].push_back(
          core_count);
    }
  }
  Table roles{"Roles"};
  for (const UsageColumn& column : usage_columns) roles.columns.emplace_back(column.name);
  for (auto& [role, values] : role_values) {
    Table::Row& row = roles.rows.emplace_back(Table::Row{role});
    for (const UsageColumn& column : usage_columns)
      row.values.push_back(pool_values(values[column.name], column.pooling));
  }
  report.tables.push_back(std::move(roles));
  Table threads{"Threads above 0.01 core", {"count", "total_cores", "max_cores"}};
  for (const auto& [name, cores] : thread_cores) {
    threads.rows.push_back({name,
                            {static_cast<double>(cores.size()), pool_values(cores, Pooling::sum),
                             pool_values(cores, Pooling::maximum)}});
  }
  report.tables.push_back(std::move(threads));
}

void TimeTables::write_messages(Report& report) const {
  std::map<std::string, Totals> totals_by_row;
  for (const auto& [name, process] : processes_) {
    const std::string role = get_role(name);
    for (const auto& [type, totals] : process.totals) {
      if (!type.starts_with(message_prefix)) continue;
      Totals& sums = totals_by_row[role + " from " + type.substr(message_prefix.size())];
      sums.first_sum += totals.first_sum;
      sums.second_sum += totals.second_sum;
    }
  }
  Table table{"Messages between servers, at least 1 per second", {"count_per_s", "kb_per_s"}};
  for (const auto& [name, totals] : totals_by_row) {
    if (totals.first_sum < load_duration_s_) continue;
    table.rows.push_back(
        {name, {totals.first_sum / load_duration_s_, totals.second_sum / load_duration_s_ / 1e3}});
  }
  report.tables.push_back(std::move(table));
}

// Names the stage that overlaps the stall for the longest time. The files don't say which gateway
// and node served the player, so that is a coincidence in time, and no proof.
void TimeTables::explain_stall(Stall& stall) const {
  const double start_ms = stall.start_s * 1e3;
  double longest_overlap_ms = 0;
  std::string description;
  for (const auto& [name, process] : processes_) {
    for (const auto& [stage, samples] : process.stages) {
      for (const StageSample& sample : samples) {
        const double overlap_ms = std::min(sample.end_ms, start_ms + stall.duration_ms) -
                                  std::max(sample.end_ms - sample.duration_ms, start_ms);
        if (overlap_ms <= longest_overlap_ms) continue;
        longest_overlap_ms = overlap_ms;
        description = fmt::format("{} of {} took {:.0f} ms", stage, name, sample.duration_ms);
      }
    }
  }
  constexpr double min_explaining_fraction = 0.25;
  stall.cause += longest_overlap_ms >= min_explaining_fraction * stall.duration_ms
                     ? description
                     : "no stage of a server covers a quarter of it";
}

}  // namespace nimbara::bench
