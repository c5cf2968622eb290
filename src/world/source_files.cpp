#include "world/source_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "net/files.h"
#include "world/mistake.h"
#include "world/saved_file.h"

namespace nimbara::world {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t max_total_byte_count = 64U << 20U;

// Editors keep lock files and backups under names that start with a dot.
bool is_visible_file(const fs::path& path, std::string_view directory, std::string_view extension) {
  return *path.begin() == directory && boost::iequals(path.extension().native(), extension) &&
         std::ranges::none_of(path, [](const fs::path& part) { return part.native()[0] == '.'; });
}

std::set<std::string> list_source_paths(const fs::path& directory) {
  std::set<std::string> paths{std::string(main_file_name)};
  for (const fs::path& subdirectory : {directory / "world", directory / "scripts"}) {
    if (!fs::is_directory(subdirectory)) continue;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(
             subdirectory, fs::directory_options::follow_directory_symlink)) {
      const fs::path path = entry.path().lexically_relative(directory);
      if (is_definition_file(path) || is_script_file(path)) paths.insert(path);
    }
  }
  return paths;
}

}  // namespace

bool has_world_files(const fs::path& directory) { return fs::exists(directory / main_file_name); }

bool is_definition_file(const fs::path& relative_path) {
  return relative_path == main_file_name || is_visible_file(relative_path, "world", ".toml");
}

bool is_script_file(const fs::path& relative_path) {
  return is_visible_file(relative_path, "scripts", ".lua");
}

SourceFiles read_source_files(const fs::path& directory) {
  if (!has_world_files(directory)) {
    throw std::runtime_error(fmt::format("{} does not exist; `nimbara init` creates world files",
                                         (directory / main_file_name).string()));
  }
  SourceFiles files;
  std::vector<Mistake> mistakes;
  std::uintmax_t total_byte_count = 0;
  for (const std::string& path : list_source_paths(directory)) {
    try {
      total_byte_count += fs::file_size(directory / path);
      if (total_byte_count > max_total_byte_count) {
        mistakes.push_back(
            {path, 0, fmt::format("the world files exceed {} bytes", max_total_byte_count)});
        break;
      }
      files[path] = read_saved_file(directory / path);
    } catch (const std::system_error& error) {
      mistakes.push_back({path, 0, "cannot read the file: " + error.code().message()});
    }
  }
  if (!mistakes.empty()) throw InvalidWorld(std::move(mistakes));
  return files;
}

std::string get_source_fingerprint(const fs::path& directory) {
  std::string fingerprint;
  try {
    for (const std::string& path : list_source_paths(directory)) {
      fingerprint += fmt::format("{} {} {}\n", path, fs::file_size(directory / path),
                                 fs::last_write_time(directory / path).time_since_epoch().count());
    }
  } catch (const fs::filesystem_error& error) {
    fingerprint += error.what();
  }
  return fingerprint;
}

SourceFiles get_starter_files() {
  return {
#include "world/starter_files.inc"
  };
}

void write_source_files(const fs::path& directory, const SourceFiles& files) {
  for (const auto& [path, contents] : files) net::write_new_file(directory / path, contents, 0644);
}

}  // namespace nimbara::world
