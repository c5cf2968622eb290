#include "tools/harness/run_report.h"

#include <fmt/core.h>

#include <fstream>

#include "protocol/codec/stage_timers.h"
#include "tools/harness/progress.h"

namespace nimbara::bench {
namespace {

constexpr Duration check_progress_interval = 2s;

void write_file(const std::filesystem::path& path, const std::string& text,
                std::ios::openmode mode) {
  if (path.empty()) return;
  std::ofstream file(path, mode);
  if (!(file << text << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

// The servers' own figures, of the worst shard. No criterion can name them, since the checker
// trusts no server.
void add_stage_metrics(const proto::Status& status, Report& report) {
  for (const proto::Status::StageLatency& stage : status.stages()) {
    const std::string prefix = "server_stage_" + get_stage_name(stage.stage());
    for (const auto& [suffix, value_us] :
         {std::pair{"_p50_ms", stage.p50_us()}, {"_p99_ms", stage.p99_us()}}) {
      double& value_ms = report.metrics[prefix + suffix];
      value_ms = std::max(value_ms, value_us / 1e3);
    }
  }
}

}  // namespace

void check_output_file(const std::filesystem::path& path) { write_file(path, "", std::ios::app); }

void write_error_report(const std::string& error, const std::filesystem::path& report_file) {
  write_file(report_file, format_json({.verdict = RunVerdict::fail, .errors = {error}}),
             std::ios::trunc);
}

Report check_run_with_progress(const Scenario& scenario, const History& history,
                               std::vector<DumpStream> dumps) {
  Instant next_print_time;
  Report report =
      check_run(scenario, history, std::move(dumps), [&](std::string_view stage, double fraction) {
        if (Instant::clock::now() < next_print_time) return;
        next_print_time = Instant::clock::now() + check_progress_interval;
        print_progress("check", fmt::format("{}: {:.0f}%", stage, fraction * 100));
      });
  for (const proto::Status& status : history.harness.final_reads) add_stage_metrics(status, report);
  return report;
}

int output_report(const Report& report, const std::filesystem::path& report_file) {
  fmt::print("{}", format_table(report));
  write_file(report_file, format_json(report), std::ios::trunc);
  return report.verdict == RunVerdict::pass ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace nimbara::bench
