// The live part of a benchmark: setup, load, faults and drain on real processes.
#pragma once

#include <filesystem>

#include "operations/launcher/deployment.h"
#include "tools/bots/workload.h"

namespace nimbara::bench {

struct RunOutcome {
  History history;
  // One message per server process that exited although no fault asked for that.
  std::vector<std::string> crashes;
  std::vector<std::filesystem::path> timing_files;
};

// Creates a cluster in `directory`, which must be absent or empty, and runs the workload on it.
// Every process has stopped when it returns or throws. Throws std::runtime_error if the setup
// fails or a signal interrupts the run. `initial_executable` is as in BenchOptions.
[[nodiscard]] RunOutcome run_on_cluster(Workload& workload, const std::filesystem::path& executable,
                                        const std::filesystem::path& initial_executable,
                                        const ClusterDirectory& directory);

}  // namespace nimbara::bench
