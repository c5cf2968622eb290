// The harness's side of tools/interposer: disk and clock faults below one server's system calls.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "tools/interposer/shared_state.h"

namespace nimbara::bench {

// The controls apply to every incarnation of the process. Methods throw std::system_error.
class InterposerControl {
 public:
  // Creates `state_directory`, which must be on the file system of `data_directory`. An empty
  // `data_directory` turns the journal of unsynced writes off.
  InterposerControl(std::filesystem::path state_directory, std::filesystem::path data_directory);

  // Returns the variables that make a child process load the library.
  [[nodiscard]] std::map<std::string, std::string> get_environment() const;
  [[nodiscard]] interposer::Controls& get_controls() const { return *controls_; }

  // Both require that the process has exited.
  // Reverts every write that no sync of its file followed, and every creation, rename and removal
  // that no sync of the data directory followed. Returns the number of reverted writes.
  std::size_t discard_unsynced_changes() const;
  // Forgets the unsynced changes.
  void clear_journal() const;

 private:
  void restore_synced_names() const;

  std::filesystem::path state_directory_;
  std::filesystem::path data_directory_;
  std::shared_ptr<interposer::Controls> controls_;
};

}  // namespace nimbara::bench
