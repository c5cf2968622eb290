// The report's `processes` has these figures for each server over the load, faults included:
// - timer_lateness_p50_ms, _p99_ms: From a timer's due time until the event loop runs it.
// - steal_percent: The share of the time of the process's CPUs that the hypervisor withheld.
// - client_to_node_move_p50_ms, _p99_ms: From a bot's send until this node has the move, for a
//   sixteenth of the moves. The gateway and the leader hold moves until shortly before the step.
// - client_to_node_action_p50_ms, _p99_ms: The same for every action.
// - gateway_to_client_p50_ms, _p99_ms: From this gateway's send of a frame until its arrival, for a
//   sixteenth of the sampled bots' frames.
#include "tools/harness/process_timings.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>

#include "core/containers.h"

namespace nimbara::bench {
namespace {

using NumberPair = std::pair<std::uint64_t, std::uint64_t>;
using DurationSeries = std::map<std::string, std::vector<Duration>>;  // By metric prefix.

struct ProcessTimings {
  DurationSeries series;
  double stolen_tick_count = 0;
  double total_tick_count = 0;
  std::optional<Duration> clock_error;
};

// When a server sent or received one message.
struct ServerEvent {
  Instant time;
  ProcessTimings* process = nullptr;
  int occurrence_count = 0;  // `time` and `process` are those of the earliest.
};
using ServerEvents = HashMap<NumberPair, ServerEvent>;

// By nearest rank.
void add_percentiles(DurationSeries& series, MetricValues& values) {
  for (auto& [prefix, durations] : series) {
    std::ranges::sort(durations);
    for (const auto& [name, fraction] : {std::pair{"p50", 0.5}, {"p99", 0.99}}) {
      const auto rank = static_cast<std::size_t>(std::ceil(fraction * durations.size()));
      values[fmt::format("{}_{}_ms", prefix, name)] = to_milliseconds(durations[rank - 1]);
    }
  }
}

class TimingJoin {
 public:
  explicit TimingJoin(const HarnessRecord& harness) : harness_(harness) {}

  void read_file(const std::filesystem::path& path) {
    std::ifstream file(path);
    if (!file) {
      throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
    }
    ProcessTimings& process = processes_[path.stem()];
    std::int64_t clock_offset_us = 0;
    std::istringstream fields;
    std::string line;
    // A kill leaves a partial line: at the end of the file, or followed by the restart's '#'.
    for (int line_number = 1; std::getline(file, line) && !file.eof(); ++line_number) {
      if (line.ends_with('#')) continue;
      fields.clear();
      fields.str(line);
      std::string type;
      std::int64_t wall_time_us = 0;
      NumberPair numbers;
      if (!(fields >> type >> wall_time_us >> numbers.first >> numbers.second)) {
        throw std::runtime_error(fmt::format("{}: line {}: expected a type and three integers",
                                             path.string(), line_number));
      }
      if (type == "clock") {
        clock_offset_us = static_cast<std::int64_t>(numbers.first) - wall_time_us;
        process.clock_error = std::max<Duration>(process.clock_error.value_or(Duration{}),
                                                 std::chrono::microseconds(numbers.second));
        continue;
      }
      wall_time_us += clock_offset_us;
      const ClockSample& clock = harness_.clock_samples.at(0);
      add_entry(process, type,
                clock.time + std::chrono::microseconds(wall_time_us - clock.wall_time_us), numbers);
    }
  }

  void join_client(const ClientHistory& client) {
    const auto join_inputs = [&](const auto& inputs, const std::string& type) {
      const ServerEvents& events = events_by_type_[type];
      const std::string prefix = "client_to_node_" + type;
      for (const auto& input : inputs) {
        const auto event = events.find({to_number(client.character), input.sequence});
        if (event == events.end() || !is_during_load(input.send_time)) continue;
        event->second.process->series[prefix].push_back(event->second.time - input.send_time);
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
      event->second.process->series["gateway_to_client"].push_back(frame.time - event->second.time);
    }
  }

  void write_report(Report& report) {
    DurationSeries pooled_series;
    for (auto& [name, process] : processes_) {
      MetricValues& values = report.processes[name];
      add_percentiles(process.series, values);
      if (process.clock_error) values["clock_error_ms"] = to_milliseconds(*process.clock_error);
      if (process.total_tick_count > 0) {
        values["steal_percent"] = 100 * process.stolen_tick_count / process.total_tick_count;
      }
      for (const auto& [prefix, durations] : process.series) {
        std::ranges::copy(durations, std::back_inserter(pooled_series[prefix]));
      }
    }
    add_percentiles(pooled_series, report.metrics);
  }

 private:
  [[nodiscard]] bool is_during_load(Instant time) const {
    return time >= harness_.load_start_time && time < harness_.load_end_time;
  }

  void add_entry(ProcessTimings& process, const std::string& type, Instant time,
                 NumberPair numbers) {
    if (type == "timer") {
      if (!is_during_load(time)) return;
      process.series["timer_lateness"].emplace_back(std::chrono::microseconds(numbers.first));
    } else if (type == "steal") {
      if (!is_during_load(time)) return;
      process.stolen_tick_count += static_cast<double>(numbers.first);
      process.total_tick_count += static_cast<double>(numbers.second);
    } else {
      ServerEvent& event = events_by_type_[type][numbers];
      if (++event.occurrence_count > 1 && event.time <= time) return;
      event.time = time;
      event.process = &process;
    }
  }

  const HarnessRecord& harness_;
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
