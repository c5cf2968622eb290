#include "cli/world_watcher.h"

#include <fmt/format.h>

#include <fstream>
#include <iostream>

#include "world/saved_file.h"

namespace nimbara::cli {
namespace {

// Short, because Ctrl-C and later saves wait meanwhile. The next poll tries again.
constexpr Duration update_timeout = 3s;
constexpr std::string_view script_marker = "[script]";

}  // namespace

WorldWatcher::WorldWatcher(const LocalCluster& cluster, const net::Credentials& credentials)
    : directory_(cluster.get_directory().get_root()),
      updater_(cluster.get_deployment().list_shard_addresses(), credentials),
      seen_fingerprint_(world::get_source_fingerprint(directory_)) {
  if (!applies_files_) handled_fingerprint_ = seen_fingerprint_;
  for (const ProcessId id : cluster.get_process_ids(Role::simulation)) {
    const auto path = cluster.get_directory().get_log_file(get_process_name(id));
    log_offsets_[path] = std::filesystem::exists(path) ? std::filesystem::file_size(path) : 0;
  }
}

void WorldWatcher::poll() {
  saves_.read_events();
  apply_saved_files();
  wait_for_completion();
  print_script_output();
  std::cout.flush();
}

void WorldWatcher::apply_saved_files() {
  // The next poll applies them, unless they change again.
  if (levels_.take_file_change()) return handled_fingerprint_.clear();
  const std::string fingerprint = world::get_source_fingerprint(directory_);
  // An editor may rename a file before it writes the new one, or save several files at once.
  const bool is_stable = std::exchange(seen_fingerprint_, fingerprint) == fingerprint;
  if (!is_stable || fingerprint == handled_fingerprint_) return;
  if (!applies_files_) {
    handled_fingerprint_ = fingerprint;
    std::cout << fmt::format(
        "The world files have changed, but `up` started without {} and does not apply them. Once "
        "all of them are complete, run `nimbara apply {}`, or restart `up`.\n",
        world::main_file_name, directory_.string());
    return;
  }
  try {
    const world::SourceFiles files = world::read_source_files(directory_);
    if (world::get_source_fingerprint(directory_) != fingerprint) return;
    check_saves(files);
    warn_of_undetectable_writers(files);
    barrier_ = updater_.save_world(world::parse_world(files), levels_, update_timeout);
  } catch (const LogUnavailable& error) {
    barrier_.reset();  // That of the repeated update replaces it.
    return print_delay(error.what());
  } catch (const world::IncompleteSave& error) {
    return print_delay(error.what());
  } catch (const std::runtime_error& error) {
    std::cout << "The running world stays as it is, because " + std::string(error.what()) + '\n';
  }
  handled_fingerprint_ = fingerprint;
  last_unavailability_.clear();
}

void WorldWatcher::wait_for_completion() {
  if (!barrier_) return;
  try {
    updater_.wait_for_completion(*barrier_, update_timeout);
  } catch (const LogUnavailable& error) {
    return print_delay(error.what());
  }
  barrier_.reset();
  last_unavailability_.clear();
}

void WorldWatcher::check_saves(const world::SourceFiles& files) {
  saves_.read_events();
  for (const auto& [name, contents] : files) {
    const std::filesystem::path path = directory_ / name;
    saves_.watch_directory(path.parent_path());
    // Setting only the modification time to the present looks like a write that never ends.
    const auto checked = checked_files_.find(name);
    if (checked != checked_files_.end() && checked->second == contents) continue;
    if (saves_.is_being_written(path) && world::has_undetectable_writers(path))
      throw world::IncompleteSave(path.string() + " is still being written");
  }
  checked_files_ = files;
}

void WorldWatcher::warn_of_undetectable_writers(const world::SourceFiles& files) {
  std::vector<std::string> paths;
  for (const auto& [path, contents] : files) {
    if (world::has_undetectable_writers(directory_ / path) && warned_paths_.insert(path).second)
      paths.push_back(path);
  }
  if (paths.empty()) return;
  std::cout << fmt::format(
      "Warning: not all writers can be detected for files of another user or on a network file "
      "system: {}. A save from another machine that stalls for 2 s is applied in part, so replace "
      "these files by a rename.\n",
      fmt::join(paths, ", "));
}

void WorldWatcher::print_delay(const std::string& cause) {
  if (std::exchange(last_unavailability_, cause) == cause) return;
  std::cout << "Still applying the world files: " + cause + '\n';
}

void WorldWatcher::print_script_output() {
  for (auto& [path, offset] : log_offsets_) {
    std::ifstream file(path, std::ios::ate);
    if (!file) continue;
    if (std::cmp_less(std::streamoff(file.tellg()), offset)) offset = 0;  // It was truncated.
    file.seekg(static_cast<std::streamoff>(offset));
    bool is_script_entry = false;
    for (std::string line; std::getline(file, line) && !file.eof(); offset += line.size() + 1) {
      // A line without a timestamp continues the entry before it, as a stack trace does.
      const std::size_t marker_position = line.find(script_marker);
      if (line.starts_with('[')) is_script_entry = marker_position != std::string::npos;
      if (!is_script_entry) continue;
      std::cout << line.substr(marker_position == std::string::npos ? 0 : marker_position) + '\n';
    }
  }
}

}  // namespace nimbara::cli
