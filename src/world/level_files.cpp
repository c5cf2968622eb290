#include "world/level_files.h"

#include <fmt/core.h>

#include "level/importer.h"
#include "level/level_codec.h"
#include "world/saved_file.h"
#include "world/validation_error.h"

namespace nimbara::world {
namespace {

namespace fs = std::filesystem;

std::string read_fingerprint(const fs::path& path) {
  std::error_code ignored_error;  // Both calls then return a constant.
  return fmt::format("{} {}", fs::file_size(path, ignored_error),
                     fs::last_write_time(path, ignored_error).time_since_epoch().count());
}

std::map<fs::path, std::string> refresh_fingerprints(std::map<fs::path, std::string> fingerprints) {
  for (auto& [path, fingerprint] : fingerprints) fingerprint = read_fingerprint(path);
  return fingerprints;
}

// Adds each file to `fingerprints` before it is read.
level::ImportedLevel import_watched_level(const fs::path& path, const fs::path& root_directory,
                                          std::map<fs::path, std::string>& fingerprints) {
  fingerprints[path] = read_fingerprint(path);
  level::LevelSource source = level::open_level_source(path, root_directory);
  source.read_resource = [&, read_file = source.read_resource](const std::string& relative_path) {
    const fs::path resource = path.parent_path() / relative_path;
    fingerprints.try_emplace(resource, read_fingerprint(resource));
    return read_file(relative_path);
  };
  return level::import_level(std::move(source));
}

// An export in progress explains a failure, and may have given a mixture of two versions.
void check_export_finished(const std::map<fs::path, std::string>& fingerprints) {
  for (const auto& [path, fingerprint] : fingerprints) {
    if (std::error_code error; fs::is_regular_file(path, error)) check_save_finished(path);
    if (read_fingerprint(path) != fingerprint)
      throw IncompleteSave(path.string() + " is still being written");
  }
}

}  // namespace

void LevelFiles::retain_files(const std::set<std::string>& files) {
  std::erase_if(imports_, [&](const auto& entry) { return !files.contains(entry.first); });
}

const LevelAssets& LevelFiles::import_file(const std::string& file) {
  Import& entry = imports_[file];
  if (entry.assets && refresh_fingerprints(entry.read_fingerprints) == entry.read_fingerprints)
    return *entry.assets;
  entry = {};
  std::optional<level::ImportedLevel> imported;
  std::string failure;
  try {
    imported = import_watched_level(directory_ / file, directory_, entry.read_fingerprints);
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  entry.seen_fingerprints = entry.read_fingerprints;
  check_export_finished(entry.read_fingerprints);
  if (!imported) throw InvalidWorld({{file, 0, failure}});
  LevelAssets result{.triangles = std::move(imported->geometry.collision_triangles)};
  for (const level::Triangle& triangle : result.triangles)
    result.collision_bounds.include_triangle(triangle);
  result.model = assets::split_asset(imported->level.get_bytes(), result.chunks);
  result.collision = assets::split_asset(level::encode_triangles(result.triangles), result.chunks);
  return entry.assets.emplace(std::move(result));
}

bool LevelFiles::take_file_change() {
  bool has_changed = false;
  for (auto& [file, entry] : imports_) {
    const Fingerprints fingerprints = refresh_fingerprints(entry.seen_fingerprints);
    has_changed |= std::exchange(entry.seen_fingerprints, fingerprints) != fingerprints;
  }
  return has_changed;
}

}  // namespace nimbara::world
