#include "tools/harness/run_report.h"

#include <fmt/core.h>

#include <fstream>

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

}  // namespace

void check_output_file(const std::filesystem::path& path) { write_file(path, "", std::ios::app); }

void write_error_report(const std::string& error, const std::filesystem::path& report_file) {
  write_file(report_file, format_json({.verdict = RunVerdict::fail, .errors = {error}}),
             std::ios::trunc);
}

Report check_run_with_progress(const Scenario& scenario, const History& history,
                               std::vector<DumpStream> dumps) {
  Instant next_print_time;
  return check_run(scenario, history, std::move(dumps),
                   [&](std::string_view stage, double fraction) {
                     if (Instant::clock::now() < next_print_time) return;
                     next_print_time = Instant::clock::now() + check_progress_interval;
                     print_progress("check", fmt::format("{}: {:.0f}%", stage, fraction * 100));
                   });
}

int output_report(const Report& report, const std::filesystem::path& report_file) {
  fmt::print("{}", format_table(report));
  write_file(report_file, format_json(report), std::ios::trunc);
  return report.verdict == RunVerdict::pass ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace nimbara::bench
