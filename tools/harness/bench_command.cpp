#include "tools/harness/bench_command.h"

#include <fmt/core.h>

#include "tools/harness/dump_processes.h"
#include "tools/harness/interruption.h"
#include "tools/harness/local_run.h"
#include "tools/harness/process_timings.h"
#include "tools/harness/progress.h"
#include "tools/harness/run_directory.h"
#include "tools/harness/run_report.h"
#include "tools/harness/support.h"
#include "tools/scenario/parser.h"

namespace nimbara::bench {
namespace {

namespace fs = std::filesystem;

Scenario load_supported_scenario(const BenchOptions& options) {
  Scenario scenario = load_scenario(options.scenario_file);
  scenario.seed = options.seed.value_or(scenario.seed);
  check_support(scenario);
  for (const std::string& warning : list_speed_warnings(scenario))
    print_progress("warning", warning);
  return scenario;
}

Report check_outcome(const Scenario& scenario, const RunOutcome& outcome,
                     const fs::path& executable, const ClusterDirectory& directory) {
  DumpProcesses processes(executable, directory);
  std::vector<DumpStream> dumps;
  const std::size_t replica_count = directory.load_deployment().replica_addresses.size();
  dumps.reserve(replica_count);
  for (std::size_t index = 0; index < replica_count; ++index) {
    dumps.push_back(processes.start_dump(index));
  }
  Report report = check_run_with_progress(scenario, outcome.history, std::move(dumps));
  throw_if_interrupted();
  add_process_timings(outcome.history, outcome.timing_files, report);
  report.metrics["server_crash_count"] = static_cast<double>(outcome.crashes.size());
  if (!outcome.crashes.empty()) {
    report.verdict = RunVerdict::fail;
    report.errors = outcome.crashes;
    report.criteria.push_back({.level = "required",
                               .metric = "server_crash_count",
                               .value = outcome.crashes.size(),
                               .max = 0});
  }
  return report;
}

}  // namespace

int run_bench(const BenchOptions& options) {
  const InterruptionHandler interruption_handler;
  Workload workload(load_supported_scenario(options));
  const Scenario& scenario = workload.get_scenario();
  const RunDirectory run_directory(options.output_directory);
  const fs::path report_file = options.report_file.empty() && !options.output_directory.empty()
                                   ? options.output_directory / "report.json"
                                   : options.report_file;
  write_error_report("the run has not finished, or its process was killed", report_file);

  print_progress("setup", fmt::format("scenario {}, seed {}", scenario.name, scenario.seed));
  try {
    const fs::path executable = fs::canonical(options.executable);
    const ClusterDirectory directory(run_directory.get_path() / "cluster");
    const RunOutcome outcome =
        run_on_cluster(workload, executable, options.initial_executable, directory);
    if (!options.output_directory.empty()) {
      save_history(outcome.history, options.output_directory / "history.bin");
    }
    return output_report(check_outcome(scenario, outcome, executable, directory), report_file);
  } catch (const std::exception& error) {
    write_error_report(error.what(), report_file);
    throw;
  }
}

}  // namespace nimbara::bench
