// An upper bound of the sequences that the histories of a cluster directory have issued. Its file
// is outside the history directory, so a rebuilt history exceeds them whatever the wall clock
// shows.
#pragma once

#include <cstdint>
#include <filesystem>

namespace nimbara::history {

// An error of the file is only logged, because the wall clock is normally a bound too.
class SequenceLimit {
 public:
  explicit SequenceLimit(std::filesystem::path file);

  // Returns the limit that the file had at the construction, or 0.
  [[nodiscard]] std::uint64_t get_initial_limit() const { return initial_limit_; }
  // Call it before `sequence` becomes visible.
  void reserve_sequence(std::uint64_t sequence);

 private:
  std::filesystem::path file_;
  std::uint64_t initial_limit_;
  std::uint64_t limit_ = initial_limit_;
};

[[nodiscard]] inline std::filesystem::path get_sequence_limit_file(
    const std::filesystem::path& cluster_directory) {
  return cluster_directory / "sequence_limit.txt";
}

}  // namespace nimbara::history
