// A latency starts at the scheduled send time, and p99 is by nearest rank, rounded up by at most
// 0.025%. An input is left out if the workload closed its session before the result, or if it waits
// for the limit on refusals. Each action type is a class; class `trade` is `accept_trade`, and
// `offer_trade` counts only toward stalls and rejections. JSON shows an infinite latency as the
// largest double.
//
// The metrics are:
// - move_latency_p99_ms, transaction_latency_p99_ms: Until the sender has the saved result.
// - observer_latency_p99_ms: Until a sampled client has a state that covers the input, if the actor
//   is in its near set in the round that saves it.
// - observer_excess_latency_p99_ms: The same, less half of the round trips of the actor's and the
//   observer's network profiles. It omits pairs without a round trip.
// - stall_max_ms: The longest input latency, or gap between updates of the client's moving
//   character. A requested close ends either.
// - login_latency_p99_ms: Until the result of the session's first move; includes logins during
//   setup.
// - generator_lag_p99_ms: The sum of the next two: what the bots add to a latency.
// - generator_send_lag_p99_ms: From an input's scheduled time until its write to the socket has
//   returned.
// - generator_stamp_lag_p99_ms: How long before its timestamp a frame may have arrived; 0 if the
//   kernel stamped it.
// - generator_decode_lag_p99_ms: From that timestamp until the bot has decoded the frame. No
//   latency contains it, but it delays acknowledgements and reactions.
// - inputs_sent_within_25ms_fraction, inputs_sent_within_250ms_fraction: Of the inputs that the
//   scenario schedules. One that a bot skips, or that its client library withholds, is unsent.
// - generator_cpu_cores_mean, generator_memory_peak_mib: The CPU time and resident memory of the
//   processes that run the bots, the fault injection and its proxy.
// - steering_step_fraction: The fraction of the saved steps of moving objects whose velocity
//   differs from that of the previous step.
// - clock_rate_min, clock_rate_mean, speed_ratio_max: Path length over commanded speed and wall
//   time, in consecutive 5 s intervals of each NPC and each steering player. An interval is dropped
//   if a door, the city's edge, a waypoint or the speed limit shortened a step.
// - view_completeness: 1 minus missed over required updates; view_audit.cpp defines them.
// - view_miss_count, view_miss_count:TIER, view_miss_count:TIER:CAUSE: The missed updates,
// including
//   those in fault windows; view_misses.h defines the causes.
// - view_age_max_ms: From saving a change of the near set until the client has it.
// - client_downlink_max_bytes_per_s: The highest 5 s mean of a client's message bytes.
// - saved_state_changes_per_s: Object versions that differ in more than tick and epoch.
// - log_bytes_per_movement_event: Serialized bytes of all records, without segment framing, per
//   movement row.
// - unjustified_rejection_fraction: Refusals without a cause, per issued transaction.
// - issued_transaction_count: Unprivileged actions; a trade counts once.
// - cross_owner_transaction_count, cross_owner_coupling_count: Those that succeeded across owners;
//   the second counts mount and grapple.
// - lost_acknowledged_transaction_count: Results without a saved transaction.
// - burst_outcome_mismatch_count: Burst repetitions with another success count than expected.
// - peak_planned_handoffs_per_s, handoffs_per_player_per_s, group_handoff_count: Roots that change
//   node by handoff: the most in any 1 s; per online player; groups with several members.
// - received_event_count: Game events that clients received, such as chat messages.
// - scripted_trade_count: Successful acceptances of a scripted offer.
// - district_crossing_count, district_crossing_p99_ms: Groups that were sealed for another shard;
//   the time from the seal's record to the import's.
// - writing_node_count_min: The fewest sessions that saved movement within one second.
// - false_takeover_count: Takeovers for a disconnection or timeout of a node that no fault targets.
// - leader_change_count: New leaders that saved a node's record, after an election or a transfer.
// - owned_object_count_at_kill: The target's roots at the fault, or at a reclaim's deadline.
// - object_recovery_max_ms: Until each of them has a live owner and, if moving, a new event. For a
//   node that keeps writing, its longest silence.
// - recovery_growth_ms: That of the second listed fault minus that of the first.
// - replica_rebuild_s: From a replica's restart until the harness sees it as a verified, current
//   voter.
// - replica_memory_peak_mib: The resident memory of the largest replica.
// - system_cpu_cores_mean, system_memory_peak_mib: CPU time and resident memory of all server
//   processes, read by the harness.
// - system_cpu_us_per_player_second: The CPU microseconds of all server processes per second,
//   divided by the mean number of online players. With the prefix gateway_, replica_, simulation_
//   or generator_ instead of system_, it covers only those processes.
// - gateway_memory_growth_mib, system_memory_growth_mib: The peak of the gateways, or of all
//   servers, minus their mean in baseline_window_s (default: the first 5 s).
// - history_cpu_cores_mean, history_memory_peak_mib, backup_cpu_cores_mean, backup_memory_peak_mib:
//   The same for the processes of operations, which the system's figures leave out.
// - data_directory_peak_mib: The size of the largest data directory, without the archive.
// - partition_count_ratio: Mean partitions that intersect zone, over the mean in the baseline
//   window.
// - peak_group_member_count, peak_zone_player_count: The largest group; the most online players,
//   sampled each second.
#include "tools/checker/driver/metrics.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "tools/checker/checks/partition_audit.h"
#include "tools/checker/checks/view_misses.h"
#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {
namespace {

constexpr std::size_t min_class_sample_count = 200;
constexpr double default_baseline_duration_s = 5;

enum class Reduction : std::uint8_t {
  p99,
  maximum,
  minimum,
  ratio,       // The sum of the values divided by the sum of the weights.
  complement,  // One minus the ratio.
  weight_sum,
  peak_per_second,
};

struct SampledMetric {
  std::string_view name;
  Series series;
  Reduction reduction;
  Scope summary_scope;
};

// clang-format off
constexpr std::array<SampledMetric, 48> sampled_metrics{{
    {"move_latency_p99_ms", Series::move_latency, Reduction::p99, Scope::steady},
    {"transaction_latency_p99_ms", Series::transaction_latency, Reduction::p99, Scope::steady},
    {"observer_latency_p99_ms", Series::observer_latency, Reduction::p99, Scope::steady},
    {"observer_excess_latency_p99_ms", Series::observer_excess_latency, Reduction::p99, Scope::steady},
    {"login_latency_p99_ms", Series::login_latency, Reduction::p99, Scope::steady},
    {"generator_send_lag_p99_ms", Series::generator_send_lag, Reduction::p99, Scope::all},
    {"generator_stamp_lag_p99_ms", Series::generator_stamp_lag, Reduction::p99, Scope::all},
    {"generator_decode_lag_p99_ms", Series::generator_decode_lag, Reduction::p99, Scope::all},
    {"inputs_sent_within_25ms_fraction", Series::inputs_over_25ms, Reduction::complement, Scope::all},
    {"inputs_sent_within_250ms_fraction", Series::inputs_over_250ms, Reduction::complement, Scope::all},
    {"generator_cpu_cores_mean", Series::generator_cpu_seconds, Reduction::ratio, Scope::all},
    {"generator_memory_peak_mib", Series::generator_memory, Reduction::maximum, Scope::all},
    {"steering_step_fraction", Series::steering_steps, Reduction::ratio, Scope::all},
    {"stall_max_ms", Series::stall, Reduction::maximum, Scope::all},
    {"clock_rate_min", Series::clock_rate, Reduction::minimum, Scope::steady},
    {"clock_rate_mean", Series::clock_rate, Reduction::ratio, Scope::steady},
    {"speed_ratio_max", Series::clock_rate, Reduction::maximum, Scope::steady},
    {"view_completeness", Series::view_misses, Reduction::complement, Scope::steady},
    {"view_age_max_ms", Series::view_age, Reduction::maximum, Scope::steady},
    {"client_downlink_max_bytes_per_s", Series::downlink, Reduction::maximum, Scope::all},
    {"client_downlink_mean_bytes_per_s", Series::downlink, Reduction::ratio, Scope::all},
    {"saved_state_changes_per_s", Series::state_changes, Reduction::ratio, Scope::steady},
    {"log_bytes_per_movement_event", Series::log_bytes, Reduction::ratio, Scope::all},
    {"system_cpu_cores_mean", Series::cpu_seconds, Reduction::ratio, Scope::all},
    {"replica_memory_peak_mib", Series::largest_replica_memory, Reduction::maximum, Scope::all},
    {"system_memory_peak_mib", Series::system_memory, Reduction::maximum, Scope::all},
    {"history_cpu_cores_mean", Series::history_cpu_seconds, Reduction::ratio, Scope::all},
    {"history_memory_peak_mib", Series::history_memory, Reduction::maximum, Scope::all},
    {"backup_cpu_cores_mean", Series::backup_cpu_seconds, Reduction::ratio, Scope::all},
    {"backup_memory_peak_mib", Series::backup_memory, Reduction::maximum, Scope::all},
    {"data_directory_peak_mib", Series::data_directory_size, Reduction::maximum, Scope::all},
    {"unjustified_rejection_fraction", Series::transactions, Reduction::ratio, Scope::all},
    {"issued_transaction_count", Series::transactions, Reduction::weight_sum, Scope::all},
    {"cross_owner_transaction_count", Series::cross_owner_transactions, Reduction::weight_sum, Scope::all},
    {"cross_owner_coupling_count", Series::cross_owner_couplings, Reduction::weight_sum, Scope::all},
    {"lost_acknowledged_transaction_count", Series::lost_transactions, Reduction::weight_sum, Scope::all},
    {"burst_outcome_mismatch_count", Series::burst_mismatches, Reduction::weight_sum, Scope::all},
    {"leader_change_count", Series::leader_changes, Reduction::weight_sum, Scope::all},
    {"false_takeover_count", Series::false_takeovers, Reduction::weight_sum, Scope::all},
    {"peak_planned_handoffs_per_s", Series::handoffs, Reduction::peak_per_second, Scope::all},
    {"group_handoff_count", Series::group_handoffs, Reduction::weight_sum, Scope::all},
    {"handoffs_per_player_per_s", Series::player_handoffs, Reduction::ratio, Scope::all},
    {"scripted_trade_count", Series::scripted_trades, Reduction::weight_sum, Scope::all},
    {"received_event_count", Series::received_events, Reduction::weight_sum, Scope::all},
    {"district_crossing_count", Series::district_crossings, Reduction::weight_sum, Scope::all},
    {"district_crossing_p99_ms", Series::district_crossings, Reduction::p99, Scope::steady},
    {"writing_node_count_min", Series::writing_nodes, Reduction::minimum, Scope::all},
    {"peak_group_member_count", Series::group_sizes, Reduction::maximum, Scope::all},
}};
// clang-format on

struct PlayerCostMetric {
  std::string_view name;
  Series series;
};

constexpr std::array<PlayerCostMetric, 5> player_cost_metrics{{
    {"system_cpu_us_per_player_second", Series::cpu_seconds},
    {"gateway_cpu_us_per_player_second", Series::gateway_cpu_seconds},
    {"replica_cpu_us_per_player_second", Series::replica_cpu_seconds},
    {"simulation_cpu_us_per_player_second", Series::simulation_cpu_seconds},
    {"generator_cpu_us_per_player_second", Series::generator_cpu_seconds},
}};

std::optional<double> reduce_summary(const SampleSummary& summary, Reduction reduction) {
  if (reduction == Reduction::weight_sum) return summary.weight_sum;
  if (reduction == Reduction::peak_per_second) return summary.get_peak_per_second();
  if (summary.weight_sum == 0) return std::nullopt;
  switch (reduction) {
    case Reduction::p99:
      return summary.get_percentile(0.99);
    case Reduction::maximum:
      return summary.max_value;
    case Reduction::minimum:
      return summary.min_value;
    case Reduction::complement:
      return std::max(0.0, 1 - summary.value_sum / summary.weight_sum);
    default:
      return summary.value_sum / summary.weight_sum;
  }
}

std::optional<double> reduce_samples(const CategorySummaries& selection, Reduction reduction) {
  return reduce_summary(pool_categories(selection), reduction);
}

// Keeps the value that is nearer to failing the query's limit.
void keep_worse(const Criterion& query, std::optional<double> value, std::optional<double>& worst) {
  if (!value) return;
  const bool is_lower_worse = query.min && !query.max;
  if (!worst || (is_lower_worse ? *value < *worst : *value > *worst)) worst = value;
}

// If no class has enough samples, they are pooled.
std::optional<double> reduce_worst_class(const CategorySummaries& selection, Reduction reduction,
                                         const Criterion& query) {
  std::optional<double> worst;
  for (const auto& [category, group] : selection) {
    if (group.count >= min_class_sample_count) {
      keep_worse(query, reduce_summary(group, reduction), worst);
    }
  }
  return worst ? worst : reduce_samples(selection, reduction);
}

std::string get_class_name(std::uint8_t category) {
  if (category == move_category) return "move";
  if (category == proto::Action::kAcceptTrade) return "trade";
  return std::string(get_action_name(static_cast<proto::Action::TypeCase>(category)));
}

void add_metric(MetricValues& values, const std::string& name, std::optional<double> value) {
  if (value) values[name] = *value;
}

}  // namespace

Metrics::Metrics(const RunContext& context, SummarySource get_summaries,
                 std::vector<FaultMeasurements> fault_measurements)
    : context_(context),
      get_summaries_(std::move(get_summaries)),
      fault_measurements_(std::move(fault_measurements)) {}

const CategorySummaries& Metrics::select_samples(Series series, const Criterion& query) const {
  return get_summaries_({series, query});
}

std::uint64_t Metrics::count_samples(Series series) const {
  return pool_categories(select_samples(series, {})).count;
}

std::optional<double> Metrics::evaluate_metric(const Criterion& query) const {
  const std::string& name = query.metric;
  if (const auto metric = std::ranges::find(sampled_metrics, name, &SampledMetric::name);
      metric != sampled_metrics.end()) {
    const CategorySummaries& selection = select_samples(metric->series, query);
    return query.per_action_class ? reduce_worst_class(selection, metric->reduction, query)
                                  : reduce_samples(selection, metric->reduction);
  }
  if (const auto metric = std::ranges::find(player_cost_metrics, name, &PlayerCostMetric::name);
      metric != player_cost_metrics.end()) {
    return evaluate_player_cost(metric->series, query);
  }
  if (name == "generator_lag_p99_ms") {
    const auto get_lag_ms = [&](Series series) {
      return reduce_samples(select_samples(series, query), Reduction::p99);
    };
    const std::optional<double> send_lag_ms = get_lag_ms(Series::generator_send_lag);
    const std::optional<double> stamp_lag_ms = get_lag_ms(Series::generator_stamp_lag);
    if (!send_lag_ms) return std::nullopt;
    return *send_lag_ms + stamp_lag_ms.value_or(0);
  }
  if (name == "peak_zone_player_count") {
    return reduce_samples(select_samples(Series::online_players, query),
                          Reduction::peak_per_second);
  }
  if (name == "owned_object_count_at_kill") {
    return evaluate_fault_metric(query, &FaultMeasurements::owned_object_count);
  }
  if (name == "object_recovery_max_ms") {
    return evaluate_fault_metric(query, &FaultMeasurements::object_recovery_ms);
  }
  if (name == "replica_rebuild_s") {
    return evaluate_fault_metric(query, &FaultMeasurements::replica_rebuild_s);
  }
  if (name == "recovery_growth_ms") return evaluate_recovery_growth(query);
  if (name == "gateway_memory_growth_mib")
    return evaluate_memory_growth(Series::gateway_memory, query);
  if (name == "system_memory_growth_mib")
    return evaluate_memory_growth(Series::system_memory, query);
  if (name == "partition_count_ratio") return evaluate_partition_ratio(query);
  return std::nullopt;
}

std::optional<double> Metrics::evaluate_fault_metric(
    const Criterion& query, std::optional<double> FaultMeasurements::*field) const {
  std::optional<double> worst;
  for (std::size_t index = 0; index < context_.faults.size(); ++index) {
    const InjectedFault& fault = *context_.faults[index].fault;
    if ((query.faults.empty() || has_name(query.faults, fault.name)) &&
        (!query.window_s || query.window_s->contains(context_.get_run_time_s(fault.start_time)))) {
      keep_worse(query, fault_measurements_[index].*field, worst);
    }
  }
  return worst;
}

std::optional<double> Metrics::evaluate_recovery_growth(const Criterion& query) const {
  if (query.faults.size() != 2) return std::nullopt;
  const auto get_recovery_ms = [&](const std::string& fault) {
    return evaluate_fault_metric({.faults = {fault}}, &FaultMeasurements::object_recovery_ms);
  };
  const std::optional<double> first_ms = get_recovery_ms(query.faults[0]);
  const std::optional<double> second_ms = get_recovery_ms(query.faults[1]);
  if (!first_ms || !second_ms || std::isinf(*first_ms)) return std::nullopt;
  return *second_ms - *first_ms;
}

std::optional<double> Metrics::evaluate_memory_growth(Series series, const Criterion& query) const {
  const Criterion baseline_query{
      .window_s = query.baseline_window_s.value_or(Range{0, default_baseline_duration_s})};
  const std::optional<double> baseline_mib =
      reduce_samples(select_samples(series, baseline_query), Reduction::ratio);
  const std::optional<double> peak_mib =
      reduce_samples(select_samples(series, {.faults = query.faults, .window_s = query.window_s}),
                     Reduction::maximum);
  if (!baseline_mib || !peak_mib) return std::nullopt;
  return *peak_mib - *baseline_mib;
}

std::optional<double> Metrics::evaluate_player_cost(Series series, const Criterion& query) const {
  const std::optional<double> core_count =
      reduce_samples(select_samples(series, query), Reduction::ratio);
  const SampleSummary player_seconds =
      pool_categories(select_samples(Series::online_players, query));
  if (!core_count || player_seconds.count == 0) return std::nullopt;
  const double mean_player_count = static_cast<double>(player_seconds.count) /
                                   static_cast<double>(player_seconds.time_counts.size());
  return *core_count * 1e6 / mean_player_count;
}

std::optional<double> Metrics::evaluate_partition_ratio(const Criterion& query) const {
  const auto zone = context_.harness.zones.find(query.zone);
  const auto get_mean_count = [&](Range window) {
    return get_mean_partition_count(
        context_.timeline, zone == context_.harness.zones.end() ? nullptr : &zone->second,
        {context_.get_instant(window.min), context_.get_instant(window.max)});
  };
  const double baseline_count =
      get_mean_count(query.baseline_window_s.value_or(Range{0, default_baseline_duration_s}));
  if (baseline_count == 0) return std::nullopt;
  return get_mean_count(
             query.window_s.value_or(Range{0, context_.get_run_time_s(context_.load.end)})) /
         baseline_count;
}

void Metrics::summarize_run(Report& report) const {
  const auto add_query = [&](const std::string& name, const Criterion& query) {
    add_metric(report.metrics, name, evaluate_metric(query));
  };
  for (const SampledMetric& metric : sampled_metrics) {
    Criterion query{.metric = std::string(metric.name),
                    .scope = metric.summary_scope,
                    .per_action_class = metric.name.ends_with("latency_p99_ms")};
    add_query(query.metric, query);
    if (metric.reduction != Reduction::p99 || query.scope != Scope::steady) continue;
    query.scope = Scope::all;
    add_query(query.metric + "_all_samples", query);
  }
  for (const std::string name : {"generator_lag_p99_ms", "object_recovery_max_ms",
                                 "replica_rebuild_s", "gateway_memory_growth_mib"}) {
    add_query(name, {.metric = name});
  }
  for (const PlayerCostMetric& metric : player_cost_metrics) {
    add_query(std::string(metric.name), {.metric = std::string(metric.name)});
  }
  add_query("view_completeness_all_samples", {.metric = "view_completeness"});
  add_query("steady_stall_max_ms", {.metric = "stall_max_ms", .scope = Scope::steady});
  for (const auto& [zone, circles] : context_.harness.zones) {
    for (const std::string name : {"client_downlink_mean_bytes_per_s", "peak_zone_player_count"}) {
      add_query(fmt::format("{}:{}", name, zone), {.metric = name, .zone = zone});
    }
  }
  double& switch_count = report.metrics["gateway_switch_count"];
  double& load_switch_count = report.metrics["gateway_switch_count_during_load"];
  double& skipped_count = report.metrics["skipped_action_count"];
  for (const ClientHistory& client : context_.history.clients) {
    for (const ConnectionEvent& event : client.connection_events) {
      if (event.type != ConnectionEventType::gateway_switched) continue;
      ++switch_count;
      if (event.time < context_.history.harness.load_start_time) continue;
      ++load_switch_count;
      if (!event.detail.empty())
        ++report.metrics["gateway_switch_count_during_load:" + event.detail];
    }
    skipped_count += static_cast<double>(client.skipped_action_count);
  }
  summarize_action_classes(report);
  summarize_checkpoints(report);
  summarize_view_misses(report);
  summarize_faults(report);
  summarize_resources(report);
  summarize_stalls(report);
}

void Metrics::summarize_resources(Report& report) const {
  constexpr double max_period_count = 30;
  const double duration_s = context_.get_run_time_s(context_.load.end);
  const double period_s = std::max(10.0, std::ceil(duration_s / max_period_count));
  for (int index = 0; index * period_s < duration_s; ++index) {
    const Criterion query{.window_s = Range{index * period_s, (index + 1) * period_s}};
    MetricValues& values = report.resources.emplace_back(MetricValues{{"at_s", index * period_s}});
    for (const auto& [series, name] : {std::pair{Series::replica_memory, "replica_memory_mib"},
                                       {Series::simulation_memory, "simulation_memory_mib"},
                                       {Series::gateway_memory, "gateway_memory_mib"},
                                       {Series::data_directory_size, "data_directory_mib"}}) {
      add_metric(values, name, reduce_samples(select_samples(series, query), Reduction::maximum));
    }
    add_metric(values, "cpu_cores",
               reduce_samples(select_samples(Series::cpu_seconds, query), Reduction::ratio));
  }
}

void Metrics::summarize_stalls(Report& report) const {
  constexpr std::size_t max_stall_count = 5;
  const SampleSummary summary = pool_categories(select_samples(Series::stall, {}));
  std::vector<Sample> samples;
  std::ranges::copy(std::views::values(summary.peaks), std::back_inserter(samples));
  std::ranges::sort(samples, {}, &Sample::time_s);
  while (!samples.empty() && report.longest_stalls.size() < max_stall_count) {
    const Sample sample = std::ranges::max(samples, {}, &Sample::value);
    const double end_s = sample.time_s + sample.value / 1e3;
    std::erase_if(samples, [&](const Sample& other) {
      return other.time_s <= end_s && other.time_s + other.value / 1e3 >= sample.time_s;
    });
    const ClientHistory& client = *context_.find_client(sample.subject)->history;
    Stall& stall = report.longest_stalls.emplace_back(
        Stall{sample.time_s, sample.value, to_number(client.character),
              sample.category == 0 ? "own_update" : get_class_name(sample.category),
              sample.is_steady ? "" : "a fault affects it; "});
    for (const ConnectionEvent& event : client.connection_events) {
      const double time_s = context_.get_run_time_s(event.time);
      if (event.type != ConnectionEventType::gateway_switched || time_s < sample.time_s ||
          time_s > end_s) {
        continue;
      }
      stall.cause += fmt::format("switch to gateway-{} ({}); ", event.gateway_index, event.detail);
      break;
    }
  }
}

void Metrics::summarize_action_classes(Report& report) const {
  for (const auto& [series, prefix] :
       {std::pair{Series::move_latency, "sender"}, std::pair{Series::transaction_latency, "sender"},
        std::pair{Series::observer_latency, "observer"}}) {
    for (const auto& [category, group] : select_samples(series, {.scope = Scope::steady})) {
      MetricValues& values = report.action_classes[get_class_name(category)];
      values[fmt::format("{}_sample_count", prefix)] = static_cast<double>(group.count);
      values[fmt::format("{}_p50_ms", prefix)] = group.get_percentile(0.5);
      values[fmt::format("{}_p99_ms", prefix)] = group.get_percentile(0.99);
    }
  }
  for (const Series series : {Series::move_latency, Series::transaction_latency}) {
    for (const auto& [category, group] : select_samples(series, {})) {
      report.action_classes[get_class_name(category)]["input_count"] =
          static_cast<double>(group.count);
    }
  }
  for (const auto& [category, group] :
       select_samples(Series::observer_latency, {.scope = Scope::all})) {
    MetricValues& values = report.action_classes[get_class_name(category)];
    values["observer_sample_count_all_samples"] = static_cast<double>(group.count);
    values["observer_p99_ms_all_samples"] = group.get_percentile(0.99);
  }
}

void Metrics::summarize_view_misses(Report& report) const {
  double& total_count = report.metrics["view_miss_count"];
  for (const auto& [category, group] : select_samples(Series::classified_view_misses, {})) {
    const double count = reduce_summary(group, Reduction::weight_sum).value_or(0);
    const std::string tier_metric =
        fmt::format("view_miss_count:{}", view_tier_names.at(category / miss_cause_names.size()));
    const std::string_view cause = miss_cause_names.at(category % miss_cause_names.size());
    total_count += count;
    report.metrics[tier_metric] += count;
    report.metrics[fmt::format("{}:{}", tier_metric, cause)] = count;
  }
}

void Metrics::summarize_checkpoints(Report& report) const {
  for (const auto& [is_during_checkpoint, group] :
       get_summaries_({Series::move_latency, {.scope = Scope::steady}, true})) {
    add_metric(report.metrics,
               is_during_checkpoint != 0 ? "move_latency_during_checkpoints_p99_ms"
                                         : "move_latency_outside_checkpoints_p99_ms",
               reduce_summary(group, Reduction::p99));
  }
}

void Metrics::summarize_faults(Report& report) const {
  for (const InjectedFault& fault : context_.harness.faults) {
    FaultResult& result = report.faults.emplace_back(FaultResult{fault.name, "skipped"});
    const auto span = std::ranges::find(context_.faults, &fault, &FaultSpan::fault);
    if (span == context_.faults.end()) continue;
    result.status = fault.has_trigger_timed_out ? "not_exercised" : "injected";
    const double start_s = context_.get_run_time_s(fault.start_time);
    result.metrics["at_s"] = start_s;
    // The window tells this injection from others of the same name.
    Criterion query{.metric = "stall_max_ms",
                    .faults = {fault.name},
                    .window_s = Range{start_s - 1, context_.get_run_time_s(span->window.end)}};
    add_metric(result.metrics, "stall_max_ms", evaluate_metric(query));
    query.scope = Scope::steady;
    add_metric(result.metrics, "unaffected_stall_max_ms", evaluate_metric(query));
    const FaultMeasurements& measurements = fault_measurements_[span - context_.faults.begin()];
    add_metric(result.metrics, "owned_object_count_at_kill", measurements.owned_object_count);
    add_metric(result.metrics, "object_recovery_max_ms", measurements.object_recovery_ms);
    add_metric(result.metrics, "replica_rebuild_s", measurements.replica_rebuild_s);
  }
}

}  // namespace nimbara::bench
