// The steps of `nimbara rehearse`: a benchmark on machines that the operator controls. Each throws
// std::runtime_error that names the cause.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tools/remote/bot_run.h"

namespace nimbara::bench {

// Every step of one rehearsal needs the same scenario and seed.
struct ScenarioSource {
  std::filesystem::path file;
  std::optional<std::uint64_t> seed;  // Replaces the scenario's seed.
};

struct PrepareOptions {
  ScenarioSource scenario;
  std::filesystem::path cluster_directory;
  std::vector<std::string> replica_addresses;
  std::vector<std::string> gateway_addresses;
  bool omits_data = false;  // format_rehearsal then writes it on each replica's machine.
};

// Creates a cluster directory with the scenario's city.
void prepare_rehearsal(const PrepareOptions& options);

struct FormatOptions {
  ScenarioSource scenario;
  std::filesystem::path cluster_directory;  // A copy of one that was prepared with omits_data.
  std::vector<std::size_t> replica_indexes;
};

// Writes the data directories of those replicas. Every machine writes the same log for a shard.
void format_rehearsal(const FormatOptions& options);

struct BotRunOptions {
  ScenarioSource scenario;
  std::filesystem::path cluster_directory;
  std::filesystem::path history_file;
  ShareOptions share;
};

// Runs the setup, the load and the drain, and saves the history. Handles SIGINT and SIGTERM.
void record_rehearsal(const BotRunOptions& options);

struct TargetOptions {
  ScenarioSource scenario;
  std::filesystem::path cluster_directory;
  std::string fault_name;
};

// Returns the names of the processes that a fault of the scenario would target now.
[[nodiscard]] std::vector<std::string> find_fault_targets(const TargetOptions& options);

struct CheckOptions {
  ScenarioSource scenario;
  std::vector<std::filesystem::path> history_files;  // The first supplies the reference clock.
  std::vector<std::filesystem::path> dump_files;
  std::filesystem::path fault_file;   // Empty for no faults.
  std::filesystem::path report_file;  // Empty for none.
  std::vector<std::filesystem::path> timing_files;
};

// Prints the report, and returns the exit code: 0 only for the verdict "pass".
[[nodiscard]] int check_rehearsal(const CheckOptions& options);

}  // namespace nimbara::bench
