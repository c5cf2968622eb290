// A data directory on a MemoryFileSystem, with small segments.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "simulator/memory_file_system.h"
#include "storage/data_directory.h"
#include "storage/files.h"

namespace nimbara::storage {

inline constexpr std::uint64_t test_replica_id = 0x1234;

inline std::string make_payload(LogPosition position) {
  return fmt::format("{:->{}}/{}", to_number(position.index), to_number(position.index) % 90 + 1,
                     to_number(position.term));
}

inline LogPosition make_position(std::uint64_t index, std::uint64_t term = 1) {
  return {LogIndex{index}, Term{term}};
}

struct TestDisk {
  TestDisk() {
    file_system.create_directory("/data");
    store_checkpoint({});
    writer = directory.create_log(test_replica_id);
  }

  void store_checkpoint(LogPosition position) const {
    directory.write_checkpoint(position.index,
                               encode_checkpoint({position, "metadata", make_payload(position)}));
  }

  // Syncs each entry separately.
  void append_entries(std::uint64_t first, std::uint64_t last, std::uint64_t term = 1) const {
    for (std::uint64_t index = first; index <= last; ++index) {
      const LogPosition position = make_position(index, term);
      writer->add_entry(position, 0, make_payload(position));
      writer->sync(LogIndex{});
    }
  }

  // Reopens the log, and returns the checkpoint's position followed by those of the later entries,
  // whose payloads it checks.
  std::vector<LogPosition> recover_positions() {
    RecoveredLog log = directory.recover_log(test_replica_id);
    writer = std::move(log.writer);
    hard_state = log.contents.hard_state;
    std::vector positions{decode_checkpoint(log.checkpoint_bytes, "checkpoint").position};
    SegmentReader reader = directory.make_reader(test_replica_id);
    for (const EntryLocation& entry : log.contents.get_entries_after(positions.front().index)) {
      EXPECT_EQ(entry.position.index, get_successor(positions.back().index));
      EXPECT_EQ(reader.read_entry(entry).payload, make_payload(entry.position));
      positions.push_back(entry.position);
    }
    return positions;
  }

  std::vector<std::uint64_t> list_files(std::string_view extension) {
    return list_numbered_files(file_system, "/data", extension);
  }

  MemoryFileSystem file_system;
  DataDirectory directory{file_system, {"/data", "/archive", 400, 1'000}};
  std::unique_ptr<LogWriter> writer;
  std::string hard_state;
};

}  // namespace nimbara::storage
