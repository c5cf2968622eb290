// The report's `processes` has these figures for each server over the load, faults included:
// - client_to_node_move_p50_ms, _p99_ms: From a bot's send until this node has the move, for a
//   sixteenth of the moves. The gateway and the leader hold moves until shortly before the step.
// - client_to_node_action_p50_ms, _p99_ms: The same for every action.
// - gateway_to_client_p50_ms, _p99_ms: From this gateway's send of a frame until its arrival, for a
//   sixteenth of the sampled bots' frames.
// time_tables.cpp describes the others.
#include "tools/harness/process_timings.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/containers.h"
#include "tools/harness/time_tables.h"

namespace nimbara::bench {
namespace {

using NumberPair = std::pair<std::uint64_t, std::uint64_t>;
using DurationSeries = std::map<std::string, std::vector<double>>;  // In ms, by metric prefix.

struct ProcessTimings {
  DurationSeries series;
  std::optional<Duration> clock_error;
};

// When a server sent or received one message.
struct ServerEvent {
  Instant time;
  ProcessTimings* process = nullptr;
  int occurrence_count = 0;  // `time` and `process` are those of the earliest.
};
using ServerEvents = HashMap<NumberPair, ServerEvent>;

void add_percentiles(DurationSeries& series, MetricValues& values) {
  for (auto& [prefix, durations_ms] : series) {
    values[prefix + "_p50_ms"] = find_percentile(durations_ms, 0.5);
    values[prefix + "_p99_ms"] = find_percentile(durations_ms, 0.99);
  }
}

class TimingJoin {
 public:
  explicit TimingJoin(const HarnessRecord& harness)
      : harness_(harness), tables_(harness.load_start_time, harness.load_end_time) {}

  void read_file(const std::filesystem::path& path) {
    const std::string name = path.stem();
    ProcessTimings& process = processes_[name];
    const ClockSample& clock = harness_.clock_samples.at(0);
    process.clock_error = read_timing_file(path, [&](const TimingLine& line) {
      const Instant time =
          clock.time + std::chrono::microseconds(line.wall_time_us - clock.wall_time_us);
      if (!tables_.add_line(name, line, time))
        add_entry(process, line.type, time, {line.first_number, line.second_number});
    });
  }

  void join_client(const ClientHistory& client) {
    const auto join_inputs = [&](const auto& inputs, const std::string& type) {
      const ServerEvents& events = events_by_type_[type];
      const std::string prefix = "client_to_node_" + type;
      for (const auto& input : inputs) {
        const auto event = events.find({to_number(client.character), input.sequence});
        if (event == events.end() || !is_during_load(input.send_time)) continue;
        event->second.process->series[prefix].push_back(
            to_milliseconds(event->second.time - input.send_time));
      }
    };
    join_inputs(client.moves, "move");
    join_inputs(client.actions, "action");
    const ServerEvents& events = events_by_type_["message"];
    for (const FrameTiming& frame : client.frame_timings) {
      const auto event = events.find({frame.message_fingerprint, 0});
      if (event == events.end() || event->second.occurrence_count > 1 ||
          !is_during_load(frame.time)) {
        continue;
      }
      event->second.process->series["gateway_to_client"].push_back(
          to_milliseconds(frame.time - event->second.time));
    }
  }

  void write_report(Report& report) {
    DurationSeries pooled_series;
    for (auto& [name, process] : processes_) {
      MetricValues& values = report.processes[name];
      add_percentiles(process.series, values);
      if (process.clock_error) values["clock_error_ms"] = to_milliseconds(*process.clock_error);
      for (const auto& [prefix, durations] : process.series) {
        std::ranges::copy(durations, std::back_inserter(pooled_series[prefix]));
      }
    }
    add_percentiles(pooled_series, report.metrics);
    tables_.write_report(report);
  }

 private:
  [[nodiscard]] bool is_during_load(Instant time) const {
    return time >= harness_.load_start_time && time < harness_.load_end_time;
  }

  void add_entry(ProcessTimings& process, const std::string& type, Instant time,
                 NumberPair numbers) {
    ServerEvent& event = events_by_type_[type][numbers];
    if (++event.occurrence_count > 1 && event.time <= time) return;
    event.time = time;
    event.process = &process;
  }

  const HarnessRecord& harness_;
  TimeTables tables_;
  std::map<std::string, ProcessTimings> processes_;
  std::map<std::string, ServerEvents> events_by_type_;
};

}  // namespace

void add_process_timings(const History& history, const std::vector<std::filesystem::path>& files,
                         Report& report) {
  TimingJoin join(history.harness);
  for (const std::filesystem::path& file : files) join.read_file(file);
  for (const ClientHistory& client : history.clients) join.join_client(client);
  join.write_report(report);
}

}  // namespace nimbara::bench
