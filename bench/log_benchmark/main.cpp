// Measures fenced, synced writes to three replicas of the log, or of Valkey. See
// bench/peers/README.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "bench/log_benchmark/load.h"
#include "tools/harness/core_plan.h"
#include "tools/harness/run_directory.h"

namespace nimbara::bench {
namespace {

void add_load_options(CLI::App& app, LoadOptions& options) {
  app.add_option("--executable", options.server_executable, "nimbara or valkey-server")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--writers", options.writer_count)->check(CLI::Range(1, 1'000));
  app.add_option("--objects-per-writer", options.objects_per_writer, "Events per batch")
      ->check(CLI::Range(1, 65'536));
  app.add_option("--rate", options.events_per_s, "Events per second; 0 saturates the system")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--aligned", options.is_aligned, "Paced writers send together instead of in turn");
  app.add_option("--pipeline-depth", options.pipeline_depth,
                 "Uncommitted batches of a saturating writer")
      ->check(CLI::Range(1, 64));
  app.add_option("--warmup", options.warmup_s, "Seconds")->check(CLI::Range(0.0, 3'600.0));
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::Range(0.1, 3'600.0));
}

int run_benchmark(int argument_count, char** arguments) {
  CLI::App app("Measures fenced, synced writes to three replicas, and prints a JSON object.");
  app.option_defaults()->always_capture_default();
  std::string system;
  LoadOptions options;
  std::size_t valkey_event_byte_count = 32;
  app.add_option("system", system)->required()->check(CLI::IsMember({"nimbara", "valkey"}));
  add_load_options(app, options);
  app.add_option("--valkey-event-bytes", valkey_event_byte_count)->check(CLI::Range(3, 1'024));
  CLI11_PARSE(app, argument_count, arguments);

  const CorePlan cores({}, get_available_cpus());
  const ScopedAffinity affinity(cores.get_generator_cpus());
  const RunDirectory directory;
  options.server_cpus = cores.get_system_cpus();
  options.data_directory = directory.get_path() / "cluster";
  options.server_executable = std::filesystem::absolute(options.server_executable);
  const LoadResult result = system == "nimbara" ? run_nimbara_load(options)
                                                : run_valkey_load(options, valkey_event_byte_count);
  fmt::print("{}\n", format_result(options, result));
  return 0;
}

}  // namespace
}  // namespace nimbara::bench

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return nimbara::bench::run_benchmark(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "log_benchmark: %s\n", error.what());
    return 1;
  }
}
