// What `up` does for the developer of a world.
#pragma once

#include "cli/world_updater.h"
#include "operations/launcher/local_cluster.h"
#include "world/save_monitor.h"

namespace nimbara::cli {

// Applies the world files at first and after each save, and prints the output of scripts.
// If the directory has none at the start, as after a restore, it only reports the files that
// appear: it can't tell a copy in progress from a whole world, and a missing file would remove its
// scripts.
class WorldWatcher {
 public:
  // Create it before the nodes start: it skips their earlier output.
  WorldWatcher(const LocalCluster& cluster, const net::Credentials& credentials);

  // Prints failures, and then leaves the running version as it is.
  void poll();

 private:
  void apply_saved_files();
  void wait_for_completion();
  // Throws IncompleteSave.
  void check_saves(const world::SourceFiles& files);
  void warn_of_undetectable_writers(const world::SourceFiles& files);
  void print_delay(const std::string& cause);
  void print_script_output();

  std::filesystem::path directory_;
  WorldUpdater updater_;
  world::LevelBuilder levels_ = make_level_builder(directory_);
  bool applies_files_ = world::has_world_files(directory_);
  std::string seen_fingerprint_;     // At the previous poll.
  std::string handled_fingerprint_;  // Applied, refused or reported.
  // The barrier of a saved edit that is not in effect yet.
  std::optional<world::EditBarrier> barrier_;
  world::SaveMonitor saves_;
  world::SourceFiles checked_files_;  // The last ones that check_saves has accepted.
  std::set<std::string> warned_paths_;
  std::string last_unavailability_;
  std::map<std::filesystem::path, std::uintmax_t> log_offsets_;
};

}  // namespace nimbara::cli
