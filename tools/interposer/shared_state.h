// What the harness shares with the library that it preloads into a server: one state directory per
// process, with the files named below.
#pragma once

#include <atomic>
#include <cstdint>

namespace nimbara::bench::interposer {

// Environment variables. The second is present only if the process must journal its writes.
inline constexpr const char* state_directory_variable = "NIMBARA_FAULT_STATE_DIRECTORY";
inline constexpr const char* data_directory_variable = "NIMBARA_FAULT_DATA_DIRECTORY";

// One Controls, mapped by both sides.
inline constexpr const char* controls_file_name = "controls";
// A directory with one file per inode that has unsynced writes, named by the inode number. Each
// write appends an UndoHeader and the bytes that it overwrites.
inline constexpr const char* undo_directory_name = "undo";
// A directory of hard links: the files of the data directory at its last sync.
inline constexpr const char* synced_names_directory_name = "synced_names";

struct Controls {
  std::atomic<bool> is_loaded;  // Set by the library.
  std::atomic<int> write_error_number;
  std::atomic<std::int64_t> sync_delay_ns;
  std::atomic<std::int64_t> wall_clock_offset_ns;
};

struct UndoHeader {
  std::uint64_t file_size = 0;  // Before the write.
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
};

}  // namespace nimbara::bench::interposer
