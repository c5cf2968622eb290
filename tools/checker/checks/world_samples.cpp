#include "tools/checker/checks/world_samples.h"

#include <algorithm>

#include "tools/checker/checks/client_checks.h"

namespace nimbara::bench {
namespace {

constexpr Duration throughput_period = 100ms;
constexpr double bytes_per_mib = 1 << 20;

// In scope steady, a sample of the whole system is excluded by any fault window.
Sample make_system_sample(const RunContext& context, const Period& period, double value,
                          double weight = 1) {
  Sample sample = make_sample(context, period, value);
  sample.weight = static_cast<float>(weight);
  sample.is_steady = !context.overlaps_fault_window(period);
  return sample;
}

void collect_throughput(const RunContext& context, SampleSet& samples) {
  const std::vector<SavedBatch>& batches = context.timeline.batches;
  auto batch = std::ranges::lower_bound(batches, context.load.start, {}, &SavedBatch::time);
  for (Instant time = context.load.start; time < context.load.end; time += throughput_period) {
    const Period period{time, std::min(time + throughput_period, context.load.end)};
    double change_count = 0;
    double row_count = 0;
    double byte_count = 0;
    for (; batch != batches.end() && batch->time < period.end; ++batch) {
      change_count += batch->state_change_count;
      row_count += batch->movement_row_count;
      byte_count += static_cast<double>(batch->byte_count);
    }
    samples.add_sample(
        Series::state_changes,
        make_system_sample(context, period, change_count, to_seconds(period.get_duration())));
    samples.add_sample(Series::log_bytes,
                       make_system_sample(context, period, byte_count, row_count));
  }
}

void collect_handoffs(const RunContext& context, ObjectNumber number, SampleSet& samples) {
  const ObjectTimeline& object = context.timeline.objects[number];
  for (std::size_t index = 0; index < object.grants.size(); ++index) {
    if (!object.is_planned_handoff(index)) continue;
    const SavedGrant& grant = object.grants[index];
    Sample sample = make_system_sample(context, {grant.time, grant.time}, 1);
    sample.subject = number;
    sample.category = to_number(grant.cause);
    samples.add_sample(Series::handoffs, sample);
    if (grant.is_group_anchor) samples.add_sample(Series::group_handoffs, sample);
    sample.weight = 0;
    if (context.find_client(number) != nullptr) samples.add_sample(Series::player_handoffs, sample);
  }
}

void collect_district_crossings(const RunContext& context, SampleSet& samples) {
  for (const GroupTransit& transit : context.timeline.group_transits) {
    const auto& [seal_time, import_time] = transit.period;
    const Period period = get_excusable_period(seal_time, import_time);
    Sample sample =
        make_sample(context, period, get_latency_ms(seal_time, import_time), transit.first_member);
    sample.is_steady = !context.is_affected(transit.first_member, period);
    samples.add_sample(Series::district_crossings, sample);
  }
}

// Counts, for each whole second, the sessions that saved movement in it.
void collect_writing_nodes(const RunContext& context, SampleSet& samples) {
  const std::vector<SavedBatch>& batches = context.timeline.batches;
  auto batch = std::ranges::lower_bound(batches, context.load.start, {}, &SavedBatch::time);
  for (Instant time = context.load.start; time + 1s <= context.load.end; time += 1s) {
    HashSet<SessionId> sessions;
    for (; batch != batches.end() && batch->time < time + 1s; ++batch) {
      if (batch->movement_row_count > 0) sessions.insert(batch->session);
    }
    samples.add_sample(Series::writing_nodes,
                       make_system_sample(context, {time, time + 1s}, sessions.size()));
  }
}

void collect_online_seconds(const RunContext& context, const ClientFacts& client,
                            SampleSet& samples) {
  for (Instant time = context.load.start; time < context.load.end; time += 1s) {
    const BatchNumber batch = context.timeline.find_batch(time);
    if (!VersionCursor(context.timeline, client.character, batch).get_details().is_visible())
      continue;
    Sample sample = make_system_sample(context, {time, time}, 1);
    sample.subject = client.character;
    samples.add_sample(Series::online_players, sample);
    sample.value = 0;
    samples.add_sample(Series::player_handoffs, sample);
  }
}

// Samples the group of each object without a parent every second, and each new link's group.
void collect_group_sizes(const RunContext& context, ObjectNumber number, SampleSet& samples) {
  const Timeline& timeline = context.timeline;
  const auto add_size = [&](Instant time, BatchNumber batch) {
    Sample sample =
        make_system_sample(context, {time, time}, timeline.collect_group(number, batch).size());
    sample.subject = number;
    samples.add_sample(Series::group_sizes, sample);
  };
  int previous_link_count = 0;
  bool was_ever_linked = false;
  for (const VersionRun& run : timeline.objects[number].runs) {
    const int link_count = run.details->data.links_size();
    if (link_count > previous_link_count) {
      add_size(timeline.batches[run.first_batch].time, run.first_batch);
      was_ever_linked = true;
    }
    previous_link_count = link_count;
  }
  for (Instant time = context.load.start; was_ever_linked && time < context.load.end; time += 1s) {
    const BatchNumber batch = timeline.find_batch(time);
    if (VersionCursor(timeline, number, batch).get_details().public_state.parent() == 0) {
      add_size(time, batch);
    }
  }
}

void collect_moving_object(const RunContext& context, ObjectNumber number, SampleSet& samples) {
  const Instant time = context.load.start + context.load.get_duration() / 2;
  const VersionCursor version(context.timeline, number, context.timeline.find_batch(time));
  if (!version.is_moving()) return;
  samples.add_sample(Series::moving_objects, make_sample(context, {time, time}, 1, number));
  context.findings.add_coverage(Coverage::npc_movement, version.get_details().is_npc());
}

void collect_burst_mismatches(const RunContext& context, SampleSet& samples) {
  const std::vector<BurstOutcome> outcomes =
      count_burst_successes(context.history, context.timeline);
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const auto& expected_count = context.harness.bursts[index].expected_success_count;
    if (!expected_count || *expected_count == outcomes[index].success_count) continue;
    const Instant time = std::min(outcomes[index].start_time, context.load.end - 1ms);
    samples.add_sample(Series::burst_mismatches, make_system_sample(context, {time, time}, 1));
  }
}

void collect_operation_usage(const RunContext& context, std::string_view process_name,
                             Series cpu_series, Series memory_series, SampleSet& samples) {
  std::optional<std::pair<Instant, Duration>> previous;
  for (const ResourceSample& usage : context.harness.resource_samples) {
    for (const ResourceSample::ProcessUsage& process : usage.processes) {
      if (process.process.name != process_name) continue;
      samples.add_sample(
          memory_series,
          make_system_sample(context, {usage.time, usage.time},
                             static_cast<double>(process.resident_byte_count) / bytes_per_mib));
      if (previous) {
        const Period period{previous->first, usage.time};
        samples.add_sample(
            cpu_series,
            make_system_sample(context, period, to_seconds(process.cpu_time - previous->second),
                               to_seconds(period.get_duration())));
      }
      previous = {usage.time, process.cpu_time};
    }
  }
}

double sum_cpu_seconds(const ResourceSample& usage, Role role) {
  Duration cpu_time{};
  for (const ResourceSample::ProcessUsage& process : usage.processes) {
    if (process.process.role == role) cpu_time += process.cpu_time;
  }
  return to_seconds(cpu_time);
}

void collect_server_cpu(const RunContext& context, const ResourceSample& previous,
                        const ResourceSample& usage, SampleSet& samples) {
  const Period period{previous.time, usage.time};
  const double duration_s = to_seconds(period.get_duration());
  double total_s = 0;
  for (const auto& [role, series] : {std::pair{Role::gateway, Series::gateway_cpu_seconds},
                                     {Role::replica, Series::replica_cpu_seconds},
                                     {Role::simulation, Series::simulation_cpu_seconds}}) {
    const double cpu_s = sum_cpu_seconds(usage, role) - sum_cpu_seconds(previous, role);
    samples.add_sample(series, make_system_sample(context, period, cpu_s, duration_s));
    total_s += cpu_s;
  }
  samples.add_sample(Series::cpu_seconds, make_system_sample(context, period, total_s, duration_s));
}

void collect_resources(const RunContext& context, SampleSet& samples) {
  const ResourceSample* previous = nullptr;
  for (const ResourceSample& usage : context.harness.resource_samples) {
    double system_mib = 0;
    double data_mib = 0;
    double largest_replica_mib = 0;
    std::map<Role, double> role_mib;
    for (const ResourceSample::ProcessUsage& process : usage.processes) {
      if (process.process.role == Role::administrator) continue;
      const double resident_mib = static_cast<double>(process.resident_byte_count) / bytes_per_mib;
      system_mib += resident_mib;
      role_mib[process.process.role] += resident_mib;
      if (process.process.role == Role::replica)
        largest_replica_mib = std::max(largest_replica_mib, resident_mib);
      data_mib = std::max(data_mib, static_cast<double>(process.data_byte_count) / bytes_per_mib);
    }
    const Period instant{usage.time, usage.time};
    for (const auto& [series, mib] : {std::pair{Series::system_memory, system_mib},
                                      {Series::gateway_memory, role_mib[Role::gateway]},
                                      {Series::replica_memory, role_mib[Role::replica]},
                                      {Series::largest_replica_memory, largest_replica_mib},
                                      {Series::simulation_memory, role_mib[Role::simulation]},
                                      {Series::data_directory_size, data_mib}}) {
      samples.add_sample(series, make_system_sample(context, instant, mib));
    }
    if (previous != nullptr && usage.time <= context.load.end + throughput_period) {
      collect_server_cpu(context, *previous, usage, samples);
    }
    previous = &usage;
  }
}

}  // namespace

void collect_object_samples(const RunContext& context, ObjectNumber object, SampleSet& samples) {
  collect_handoffs(context, object, samples);
  collect_group_sizes(context, object, samples);
  collect_moving_object(context, object, samples);
  if (const ClientFacts* client = context.find_client(object))
    collect_online_seconds(context, *client, samples);
}

void collect_world_samples(const RunContext& context, SampleSet& samples) {
  collect_throughput(context, samples);
  collect_district_crossings(context, samples);
  collect_writing_nodes(context, samples);
  collect_burst_mismatches(context, samples);
  collect_resources(context, samples);
  collect_operation_usage(context, generator_process_name, Series::generator_cpu_seconds,
                          Series::generator_memory, samples);
  collect_operation_usage(context, history_process_name, Series::history_cpu_seconds,
                          Series::history_memory, samples);
  collect_operation_usage(context, backup_process_name, Series::backup_cpu_seconds,
                          Series::backup_memory, samples);
}

}  // namespace nimbara::bench
