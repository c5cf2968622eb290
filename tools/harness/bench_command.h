// The entry point of `nimbara bench`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace nimbara::bench {

struct BenchOptions {
  std::filesystem::path scenario_file;
  std::optional<std::uint64_t> seed;  // Replaces the scenario's seed.
  std::filesystem::path report_file;  // Empty: report.json in output_directory, if that is given.
  // Keeps the cluster's data and logs. Empty: a temporary directory, deleted at exit.
  std::filesystem::path output_directory;
  std::filesystem::path executable;  // The nimbara binary to start.
  // Unless empty, each server's first start uses this binary, so that its restart upgrades it.
  std::filesystem::path initial_executable;
};

// Runs the scenario and returns the exit code: 0 only for the verdict "pass". Handles SIGINT and
// SIGTERM while it runs. Throws std::runtime_error, after it has stopped every process that it
// started, if the scenario is invalid, setup fails or a signal arrives.
[[nodiscard]] int run_bench(const BenchOptions& options);

}  // namespace nimbara::bench
