// One seeded run with random faults, followed by healing.
#pragma once

#include <cstdint>
#include <string>

namespace nimbara::raft {

struct SimulationCounts {
  std::uint64_t committed_entry_count = 0;
  std::uint64_t term_count = 0;
  std::uint64_t crash_count = 0;
  std::uint64_t old_disk_count = 0;
  std::uint64_t empty_disk_count = 0;
  std::uint64_t removal_count = 0;
  std::uint64_t restored_snapshot_count = 0;
  std::uint64_t replaced_process_count = 0;
  std::uint64_t forced_recovery_count = 0;
  std::uint64_t forgotten_change_count = 0;
};

enum class FaultMix : std::uint8_t {
  independent,
  // Adds sequences in which a replica forgets a vote, which independent faults rarely form.
  forgotten_votes,
  replaced_processes,  // Adds replacements whose former process keeps running.
  copied_disks,        // The same, but the new process starts on a copy of the disk.
  forced_recoveries,   // Adds losses of a majority of the disks.
  // Has 2 to 7 voters, and adds sequences in which a replica forgets a membership change.
  forgotten_changes,
};

// Returns the violation of safety or of progress, or an empty string. Adds to `counts`.
[[nodiscard]] std::string run_random_simulation(std::uint64_t seed, FaultMix mix,
                                                SimulationCounts& counts);

}  // namespace nimbara::raft
