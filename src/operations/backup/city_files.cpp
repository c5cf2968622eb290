#include "operations/backup/city_files.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>
#include <sys/stat.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "core/toml_document.h"
#include "net/files.h"

namespace nimbara::backup {
namespace {

namespace fs = std::filesystem;

constexpr Duration city_file_read_timeout = 4s;
constexpr std::size_t max_city_file_count = 100'000;
constexpr int max_city_directory_depth = 32;  // Symbolic links may form a cycle.
constexpr std::uintmax_t max_secret_file_byte_count = std::size_t{1} << 20U;

constexpr std::array<std::string_view, 2> configuration_names{"cluster.toml", "login.toml"};
constexpr std::array<std::string_view, 3> top_world_names{"world.toml", ".gitignore",
                                                          ".luarc.json"};
// Every visible file below these belongs to the world.
constexpr std::array<std::string_view, 6> world_directory_names{"world", "scripts", "features",
                                                                "tests", "client",  "annotations"};
// A level and its resources may be in any other directory, except for these.
constexpr std::array<std::string_view, 8> data_directory_names{
    "archive", "backup", "console", "credentials", "data", "former", "history", "logs"};
constexpr std::array<std::string_view, 9> level_extensions{
    ".glb", ".gltf", ".bin", ".glbin", ".glbuf", ".png", ".jpg", ".jpeg", ".webp"};

bool is_among(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

bool is_world_file(const fs::path& path) {
  return is_among(top_world_names, path.native()) ||
         (!path.filename().native().starts_with('.') &&
          (is_among(world_directory_names, path.begin()->native()) ||
           is_among(level_extensions, boost::to_lower_copy(path.extension().native()))));
}

bool is_searched_directory(const fs::path& path) {
  const std::string name = path.filename();
  return !name.starts_with('.') && name != "node_modules" &&
         !is_among(data_directory_names, path.native());
}

using FileVisitor = std::function<void(const fs::path&, const struct stat&)>;

// Visits the world and configuration files, and each directory below `root` that has any. Returns
// whether `directory` has any. It omits an entry that has just been removed, or can't be searched.
bool visit_city_files(const fs::path& root, const fs::path& directory, const FileVisitor& visit) {
  if (std::distance(directory.begin(), directory.end()) > max_city_directory_depth) {
    throw std::runtime_error(fmt::format("{} has more than {} levels of directories", root.string(),
                                         max_city_directory_depth));
  }
  std::error_code error;
  const fs::directory_iterator entries(root / directory, error);
  if (error && error != std::errc::no_such_file_or_directory && !directory.empty() &&
      is_among(world_directory_names, directory.begin()->native())) {
    throw fs::filesystem_error("cannot list", root / directory, error);
  }
  bool has_files = false;
  for (const fs::directory_entry& entry : entries) {
    const fs::path path = directory / entry.path().filename();
    const bool is_selected = is_world_file(path) || is_configuration_file(path.native());
    if (!is_selected && entry.is_regular_file(error)) continue;
    struct stat status {};
    if (::stat(entry.path().c_str(), &status) != 0) continue;
    if (S_ISDIR(status.st_mode) ? is_searched_directory(path) && visit_city_files(root, path, visit)
                                : is_selected && S_ISREG(status.st_mode)) {
      visit(path, status);
      has_files = true;
    }
  }
  return has_files;
}

void write_file_parts(const std::string& path, std::string_view contents, BackupWriter& writer) {
  do {
    proto::BackupBlock block;
    block.mutable_file_part()->set_path(path);
    block.mutable_file_part()->set_data(std::string(contents.substr(0, block_byte_count)));
    contents.remove_prefix(block.file_part().data().size());
    writer.write_block(block);
  } while (!contents.empty());
}

// Returns whether each shard's index at `get_index` is at most that of `point`.
bool is_within_point(const BackupReader& file, const RestorePoint& point,
                     std::uint64_t (proto::BackupManifest::Shard::*get_index)() const) {
  return std::ranges::equal(
      file.get_manifest().shards(), point.last_indexes,
      [&](const auto& shard, LogIndex index) { return (shard.*get_index)() <= to_number(index); });
}

void collect_named_files(const toml::node& node, std::set<std::string>& paths) {
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) collect_named_files(element, paths);
  } else if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) {
      if (key.str().ends_with("_file") && value.is_string()) paths.insert(value.as_string()->get());
      // The claims of a role are free data.
      if (key != "claims") collect_named_files(value, paths);
    }
  }
}

}  // namespace

bool is_configuration_file(std::string_view path) { return is_among(configuration_names, path); }

bool is_world_directory(const storage::Path& cluster_directory, const storage::Path& directory) {
  // It reads no file system, so an unavailable volume does not prevent the start of `up`.
  const fs::path path = fs::absolute(directory).lexically_normal().lexically_relative(
      fs::absolute(cluster_directory).lexically_normal());
  return !path.empty() && is_among(world_directory_names, path.begin()->native());
}

bool is_inner_path(const storage::Path& path) {
  return path.has_filename() && path.is_relative() && path == path.lexically_normal() &&
         *path.begin() != ".." && path != ".";
}

CityFileExporter::CityFileExporter(storage::Path cluster_directory)
    : root_(std::move(cluster_directory)), thread_(root_.string(), city_file_read_timeout) {}

CityFileExporter::Snapshot CityFileExporter::read_snapshot(const storage::Path& root,
                                                           const Fingerprints& base,
                                                           Heartbeat& heartbeat) {
  Snapshot snapshot;
  std::uint64_t byte_count = 0;
  visit_city_files(root, {}, [&](const fs::path& path, const struct stat& status) {
    heartbeat.report_progress();
    // Unlike the modification time, no program can set it back.
    const std::int64_t time_ns = status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec;
    snapshot.change_time_us = std::max(snapshot.change_time_us, time_ns / 1'000);
    if (S_ISDIR(status.st_mode)) return;
    // Protobuf writes such a string, but refuses to parse the block that has it.
    if (!google::protobuf::internal::IsStructurallyValidUTF8(path.native())) {
      snapshot.omitted_path = path;
      return;
    }
    byte_count += status.st_size;
    if (byte_count > max_city_file_byte_count ||
        snapshot.fingerprints.size() == max_city_file_count) {
      throw std::runtime_error(fmt::format("{} has more than {} bytes or {} world files",
                                           root.string(), max_city_file_byte_count,
                                           max_city_file_count));
    }
    std::string fingerprint = fmt::format("{} {} {}", status.st_ino, status.st_size, time_ns);
    const auto exported = base.find(path);
    try {
      if (exported == base.end() || exported->second != fingerprint)
        snapshot.changed_files.emplace(path, net::read_file(root / path));
      snapshot.fingerprints.emplace(path, std::move(fingerprint));
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory) throw;
    }
  });
  return snapshot;
}

std::string CityFileExporter::export_files(BackupWriter& writer, proto::BackupManifest& manifest) {
  if (root_.empty()) return "";
  Snapshot snapshot;
  std::string error_text;
  try {
    snapshot = thread_.run_task(
        [root = root_, base = manifest.is_full() ? Fingerprints()
                                                 : exported_fingerprints_.value_or(Fingerprints())](
            Heartbeat& heartbeat) { return read_snapshot(root, base, heartbeat); });
    if (!snapshot.omitted_path.empty()) {
      error_text = fmt::format("the backup omits {}, because its path is not UTF-8; rename it",
                               (root_ / snapshot.omitted_path).string());
    }
  } catch (const std::runtime_error& error) {
    // The list is then empty, because `up` would apply outdated files to a restored world.
    error_text = fmt::format("{}, so the backup has no world files", error.what());
  }
  if (manifest.is_full() || needs_list_ || snapshot.fingerprints != exported_fingerprints_) {
    for (const auto& [path, contents] : snapshot.changed_files)
      write_file_parts(path, contents, writer);
    proto::BackupBlock block;
    block.mutable_file_list()->set_change_time_us(snapshot.change_time_us);
    for (const auto& [path, fingerprint] : snapshot.fingerprints)
      block.mutable_file_list()->add_paths(path);
    writer.write_block(block);
    manifest.set_has_file_list(true);
  }
  needs_list_ = manifest.is_full() && exported_fingerprints_ &&
                snapshot.fingerprints != exported_fingerprints_;
  if (needs_list_) {
    std::erase_if(*exported_fingerprints_, [&](const auto& entry) {
      const auto current = snapshot.fingerprints.find(entry.first);
      return current == snapshot.fingerprints.end() || current->second != entry.second;
    });
  } else {
    exported_fingerprints_ = std::move(snapshot.fingerprints);
  }
  return error_text;
}

CityFiles extract_city_files(const std::vector<BackupChain>& chains, const RestorePoint& point,
                             std::optional<std::int64_t> time_us) {
  using Shard = proto::BackupManifest::Shard;
  CityFiles files;
  for (const BackupReader& file : list_continued_files(chains, point.chain_index)) {
    if (!is_within_point(file, point, &Shard::start_index)) break;
    if (!file.get_manifest().has_file_list()) continue;
    CityFiles changed_files;
    proto::BackupBlock::FileList list;
    file.read_blocks([&](const proto::BackupBlock& block) {
      if (block.has_file_part())
        changed_files[block.file_part().path()] += block.file_part().data();
      if (block.has_file_list()) list = block.file_list();
    });
    if (!is_within_point(file, point, &Shard::end_index) &&
        (!time_us || list.change_time_us() > *time_us)) {
      break;
    }
    changed_files.merge(files);
    files.clear();
    for (const std::string& path : list.paths()) {
      if (!is_inner_path(path) || !(is_world_file(path) || is_configuration_file(path)) ||
          !files.insert(changed_files.extract(path)).inserted) {
        throw DamagedFileError(
            fmt::format("{} lists an invalid or missing world file", file.get_path().string()),
            file.get_path());
      }
    }
  }
  return files;
}

std::set<std::string> list_named_files(std::string_view configuration) {
  std::set<std::string> paths;
  collect_named_files(parse_toml_document(configuration), paths);
  return paths;
}

proto::BackupSecrets read_secret_files(const storage::Path& cluster_directory) {
  const fs::path root = fs::absolute(cluster_directory).lexically_normal();
  std::set<std::string> paths;
  for (const std::string_view name : configuration_names) {
    try {
      if (fs::exists(root / name)) paths.merge(list_named_files(net::read_file(root / name)));
    } catch (const toml::parse_error& error) {
      throw std::runtime_error(fmt::format("{}: line {}: {}", (root / name).string(),
                                           error.source().begin.line, error.description()));
    }
  }
  for (const char* role : {"gateway", "administrator", "login", "voice"}) {
    for (const char* name : {"fullchain.pem", "privkey.pem"})
      paths.insert(fmt::format("credentials/{}/tls/{}", role, name));
  }
  proto::BackupSecrets secrets;
  for (const std::string& name : paths) {
    const fs::path file = (root / name).lexically_normal();
    if (!fs::is_regular_file(file)) continue;
    if (fs::file_size(file) > max_secret_file_byte_count) {
      throw std::runtime_error(
          fmt::format("{} has more than {} bytes", file.string(), max_secret_file_byte_count));
    }
    const fs::path path = file.lexically_relative(root);
    (*secrets.mutable_files())[is_inner_path(path) ? path : "external" / file.relative_path()] =
        net::read_file(file);
  }
  return secrets;
}

}  // namespace nimbara::backup
