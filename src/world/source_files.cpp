#include "world/source_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "net/files.h"
#include "world/saved_file.h"
#include "world/validation_error.h"

namespace nimbara::world {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t max_total_byte_count = 64U << 20U;

// Editors keep lock files and backups under names that start with a dot.
bool is_visible_file(const fs::path& path, std::string_view directory, std::string_view extension) {
  return *path.begin() == directory && boost::iequals(path.extension().native(), extension) &&
         std::ranges::none_of(path, [](const fs::path& part) { return part.native()[0] == '.'; });
}

// Returns whether `path` is in features/NAME/tests/.
bool is_in_feature_tests(const fs::path& path) {
  return std::distance(path.begin(), path.end()) > 3 && *std::next(path.begin(), 2) == "tests";
}

bool is_feature_file(const fs::path& path, std::string_view extension) {
  return is_visible_file(path, "features", extension) && !is_in_feature_tests(path);
}

bool is_test_file(const fs::path& path) {
  return is_visible_file(path, "tests", ".lua") ||
         (is_visible_file(path, "features", ".lua") && is_in_feature_tests(path));
}

std::set<std::string> list_paths(const fs::path& directory,
                                 std::initializer_list<const char*> subdirectory_names,
                                 bool (*is_included)(const fs::path&)) {
  std::set<std::string> paths;
  for (const char* name : subdirectory_names) {
    const fs::path subdirectory = directory / name;
    if (!fs::is_directory(subdirectory)) continue;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(
             subdirectory, fs::directory_options::follow_directory_symlink)) {
      const fs::path path = entry.path().lexically_relative(directory);
      if (is_included(path)) paths.insert(path);
    }
  }
  return paths;
}

std::set<std::string> list_source_paths(const fs::path& directory) {
  std::set<std::string> paths = list_paths(
      directory, {"world", "scripts", "features"},
      [](const fs::path& path) { return is_definition_file(path) || is_script_file(path); });
  paths.emplace(main_file_name);
  return paths;
}

SourceFiles read_files(const fs::path& directory, const std::set<std::string>& paths) {
  SourceFiles files;
  std::vector<ValidationError> errors;
  std::uintmax_t total_byte_count = 0;
  for (const std::string& path : paths) {
    try {
      total_byte_count += fs::file_size(directory / path);
      if (total_byte_count > max_total_byte_count) {
        errors.push_back(
            {path, 0, fmt::format("the world files exceed {} bytes", max_total_byte_count)});
        break;
      }
      files[path] = read_saved_file(directory / path);
    } catch (const std::system_error& error) {
      errors.push_back({path, 0, "cannot read the file: " + error.code().message()});
    }
  }
  if (!errors.empty()) throw InvalidWorld(std::move(errors));
  return files;
}

}  // namespace

bool has_world_files(const fs::path& directory) { return fs::exists(directory / main_file_name); }

bool is_definition_file(const fs::path& relative_path) {
  return relative_path == main_file_name || is_visible_file(relative_path, "world", ".toml") ||
         is_feature_file(relative_path, ".toml");
}

bool is_script_file(const fs::path& relative_path) {
  return is_visible_file(relative_path, "scripts", ".lua") ||
         is_feature_file(relative_path, ".lua");
}

SourceFiles read_source_files(const fs::path& directory) {
  if (!has_world_files(directory)) {
    throw std::runtime_error(fmt::format("{} does not exist; `nimbara init` creates world files",
                                         (directory / main_file_name).string()));
  }
  return read_files(directory, list_source_paths(directory));
}

SourceFiles read_test_files(const fs::path& directory) {
  return read_files(directory, list_paths(directory, {"tests", "features"}, is_test_file));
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
