// The steps of `nimbara rehearse` that run a benchmark on machines that the operator controls. Each
// throws std::runtime_error that names the cause.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tools/remote/bot_run.h"
#include "tools/remote/rehearsal_scenario.h"

namespace nimbara::bench {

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

}  // namespace nimbara::bench
