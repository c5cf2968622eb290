// Starts child processes that die with this process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace nimbara {

struct SpawnRequest {
  std::vector<std::string> arguments;              // The first is the executable's path.
  std::map<std::string, std::string> environment;  // Added to that of this process.
  std::vector<int> cpus;                           // Empty inherits the affinity.
  std::filesystem::path log_file;                  // Appended to by stdout and stderr.
  // Runs this process's program, also if an upgrade has replaced the file of the first argument.
  bool is_own_program = false;
};

// Linux sends the parent-death signal when the spawning thread ends, so the spawner has a thread of
// its own. Its destruction kills the children.
class ProcessSpawner {
 public:
  ProcessSpawner();
  ~ProcessSpawner();

  // Throws std::system_error if the executable can't be started.
  [[nodiscard]] pid_t spawn_process(const SpawnRequest& request);

 private:
  struct Thread;
  std::unique_ptr<Thread> thread_;
};

}  // namespace nimbara
