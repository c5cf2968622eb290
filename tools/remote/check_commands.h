// The steps of `nimbara rehearse` that check a run: in one process, or in one per shard and share.
// Each throws std::runtime_error that names the cause.
#pragma once

#include <vector>

#include "tools/remote/rehearsal_scenario.h"

namespace nimbara::bench {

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

// A part writes each of its messages to `exchange_directory` as RECIPIENT.SENDER.TOPIC, where the
// parts are "shard-N" and "share-N". It waits there for the files that it receives, and deletes
// them.
struct PartCheckOptions {
  CheckOptions evidence;  // That of the part. Share 0 has the faults, and shard 0 the timings.
  std::size_t index = 0;
  std::size_t share_count = 1;
  std::filesystem::path exchange_directory;
};

// Shard 0 prints the report and returns the exit code of check_rehearsal. The others return 0.
[[nodiscard]] int check_rehearsal_shard(const PartCheckOptions& options);
void check_rehearsal_share(const PartCheckOptions& options);

}  // namespace nimbara::bench
