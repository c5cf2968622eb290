// Where the time of a load went, from the servers' timing files alone.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "tools/checker/evidence/report.h"
#include "tools/harness/timing_file.h"

namespace nimbara::bench {

// By nearest rank. Reorders `values`, which must not be empty.
[[nodiscard]] double find_percentile(std::vector<double>& values, double fraction);

class TimeTables {
 public:
  TimeTables(Instant load_start_time, Instant load_end_time);

  // `process_name` is ROLE-INDEX. Returns false for a line that needs the clients' history.
  bool add_line(const std::string& process_name, const TimingLine& line, Instant time);
  // Fills report.tables, adds to its metrics and processes, and completes the causes of its stalls.
  void write_report(Report& report) const;

 private:
  struct StageSample {
    double end_ms = 0;  // Since the start of the load.
    double duration_ms = 0;
    std::uint64_t slot = 0;
  };
  struct Totals {
    double first_sum = 0;
    double second_sum = 0;
  };
  struct Process {
    std::map<std::string, std::vector<StageSample>> stages;  // Also after the load.
    std::map<std::string, Totals> totals;                    // By the type of line.
  };

  [[nodiscard]] bool is_during_load(double time_ms) const;
  [[nodiscard]] std::vector<double> list_durations(const std::vector<StageSample>& samples) const;
  [[nodiscard]] std::string get_role(const std::string& process_name) const;
  [[nodiscard]] MetricValues measure_usage(const Process& process) const;
  [[nodiscard]] std::map<std::uint64_t, double> find_slot_starts() const;
  void write_stages(Report& report) const;
  void write_completions(Report& report) const;
  void write_usage(Report& report) const;
  void write_messages(Report& report) const;
  void explain_stall(Stall& stall) const;

  Instant load_start_time_;
  double load_duration_s_;
  std::map<std::string, Process> processes_;
};

}  // namespace nimbara::bench
