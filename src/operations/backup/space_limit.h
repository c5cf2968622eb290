// Keeps the directory of a continuous backup within a size, and its volume from filling up. It
// removes whole chains, oldest first, and never the newest one.
#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <optional>

#include "storage/file_system.h"

namespace nimbara::backup {

// Twice the free space at which the alert NimbaraDiskLow fires.
inline constexpr std::uint64_t replica_reserve_byte_count = 4'000'000'000;

struct SpaceLimits {
  std::uint64_t max_byte_count = std::numeric_limits<std::int64_t>::max();
  std::uint64_t min_free_byte_count = 0;
};

// Returns the bytes that the volume of `directory` has for this user.
[[nodiscard]] std::uint64_t read_available_byte_count(const storage::Path& directory);

class SpaceLimiter {
 public:
  using SpaceReader = std::function<std::uint64_t(const storage::Path&)>;

  SpaceLimiter(storage::FileSystem& file_system, storage::Path directory, SpaceLimits limits,
               SpaceReader read_available = read_available_byte_count);

  // Call it at the start, and after another component has removed files.
  void read_directory();
  // Also looks for deleted files of the newest chain.
  void add_increment(std::uint64_t number);

  // Returns whether the newest chain should end, so that it can be removed in time, or because it
  // has lost a file.
  [[nodiscard]] bool needs_full_file() const;
  // Returns the size of the newest full file, or 0.
  [[nodiscard]] std::uint64_t get_full_byte_count() const;
  // Removes chains until further files and temporary files of these sizes fit. Returns whether the
  // volume then keeps min_free_byte_count; max_byte_count does not limit the newest chain.
  [[nodiscard]] bool make_room(std::uint64_t file_byte_count = 0,
                               std::uint64_t temporary_byte_count = 0);
  // Explains a failure of make_room with these sizes in total.
  [[nodiscard]] std::string describe_shortage(std::uint64_t byte_count) const;

 private:
  struct Chain {
    std::vector<std::uint64_t> numbers;
    std::uint64_t full_byte_count = 0;
    std::uint64_t byte_count = 0;  // With the full file.
  };

  [[nodiscard]] storage::Path get_path(std::uint64_t number) const;
  void add_file(std::uint64_t number, bool is_full);
  [[nodiscard]] std::optional<storage::Path> find_deleted_file();
  void remove_oldest_chain();

  storage::FileSystem& file_system_;
  storage::Path directory_;
  SpaceLimits limits_;
  SpaceReader read_available_;
  std::deque<Chain> chains_;
  std::uint64_t byte_count_ = 0;   // Of all chains.
  std::size_t checked_index_ = 0;  // In the newest chain; find_deleted_file continues after it.
  bool is_chain_broken_ = false;
  // What they may take of the volume, as of the last make_room.
  std::uint64_t usable_byte_count_ = std::numeric_limits<std::uint64_t>::max();
};

}  // namespace nimbara::backup
