#include "world/client_files.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>

#include "assets/client_directory.h"
#include "world/saved_file.h"

namespace nimbara::world {
namespace {

namespace fs = std::filesystem;

bool is_ignored(const fs::path& name) { return name.native()[0] == '.' || name == "node_modules"; }

std::string check_file(const std::string& path, std::uintmax_t byte_count) {
  if (byte_count > assets::max_client_file_byte_count) {
    return fmt::format("the file has {} bytes; the limit is {}", byte_count,
                       assets::max_client_file_byte_count);
  }
  if (path.size() > assets::max_client_path_byte_count ||
      !google::protobuf::internal::IsStructurallyValidUTF8(path)) {
    return fmt::format("expected a UTF-8 path of at most {} bytes",
                       assets::max_client_path_byte_count);
  }
  return "";
}

}  // namespace

bool is_in_client_directory(const fs::path& relative_path) {
  const std::vector<fs::path> parts(relative_path.begin(), relative_path.end());
  return (parts.size() > 1 && parts[0] == "client") ||
         (parts.size() > 3 && parts[0] == "features" && parts[2] == "client");
}

assets::ChunkMap ClientFiles::add_files(World& world) {
  const Listing listing = *(seen_listing_ = list_files());
  std::erase_if(files_, [&](const auto& entry) { return !listing.contains(entry.first); });
  std::uintmax_t byte_count = 0;
  for (const auto& [path, status] : listing)
    byte_count += status.error.empty() ? status.byte_count : 0;
  if (listing.size() > assets::max_client_file_count ||
      byte_count > assets::max_client_directory_byte_count) {
    throw InvalidWorld(
        {{"client", 0,
          fmt::format("there are {} client files with {} bytes; the limits are {} and {}",
                      listing.size(), byte_count, assets::max_client_file_count,
                      assets::max_client_directory_byte_count)}});
  }
  std::vector<ValidationError> errors;
  for (const auto& [path, status] : listing) {
    try {
      read_file(path, status);
    } catch (const IncompleteSave&) {
      throw;
    } catch (const std::runtime_error& error) {
      errors.push_back({path, 0, error.what()});
    }
  }
  // An export of several files may have given a mixture of two versions.
  if (list_files() != listing) throw IncompleteSave("the client files are still being written");
  if (!errors.empty()) throw InvalidWorld(std::move(errors));
  for (const proto::TypeDefinition& type : world.content.types()) check_appearance(type, errors);
  if (!errors.empty()) throw InvalidWorld(std::move(errors));

  world.definition.clear_client_directory();
  if (files_.empty()) return {};
  proto::ClientDirectory& client_directory = *world.definition.mutable_client_directory();
  assets::ChunkMap chunks;
  for (const auto& [path, file] : files_) {
    proto::ClientDirectory::File& entry = *client_directory.add_files();
    entry.set_path(path);
    *entry.mutable_asset() = file.asset;
    chunks.insert(file.chunks.begin(), file.chunks.end());
  }
  client_directory.set_hash(assets::encode_hash(assets::hash_client_files(client_directory)));
  return chunks;
}

bool ClientFiles::take_file_change() {
  if (!seen_listing_) return false;
  const Listing listing = list_files();
  return std::exchange(*seen_listing_, listing) != listing;
}

ClientFiles::Listing ClientFiles::list_files() const {
  Listing listing;
  list_directory("client", listing);
  std::error_code ignored_error;  // read_source_files reports an unreadable directory.
  for (const auto& feature : fs::directory_iterator(directory_ / "features", ignored_error)) {
    const fs::path name = feature.path().filename();
    if (!is_ignored(name)) list_directory("features" / name / "client", listing);
  }
  return listing;
}

// Everybody can download these files, and a link could lead to credentials.
void ClientFiles::list_directory(const fs::path& relative_path, Listing& listing) const try {
  static const FileStatus link_status{
      .error = "client files are public, so a symbolic link is refused; copy its target"};
  const fs::path directory = directory_ / relative_path;
  if (!fs::is_directory(directory)) return;
  if (fs::is_symlink(directory)) {
    listing[relative_path] = link_status;
    return;
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const fs::path path = relative_path / entry.path().filename();
    if (is_ignored(path.filename())) continue;
    if (entry.is_directory()) {
      list_directory(path, listing);
    } else if (assets::find_file_format(path.native()) != nullptr) {
      listing[path] = entry.is_symlink() ? link_status
                                         : FileStatus{entry.file_size(), entry.last_write_time(),
                                                      check_file(path, entry.file_size())};
    }
  }
} catch (const fs::filesystem_error& error) {
  listing[error.path1().lexically_relative(directory_)] = {.error = "cannot read the file: " +
                                                                    error.code().message()};
}

void ClientFiles::read_file(const std::string& path, const FileStatus& status) {
  if (!status.error.empty()) throw std::runtime_error(status.error);
  if (const auto entry = files_.find(path); entry != files_.end() && entry->second.status == status)
    return;
  const std::string bytes = read_saved_file(directory_ / path);
  File file{.status = status};
  if (assets::find_file_format(path)->use == assets::FileFormat::Use::model)
    file.model = summarize_model(bytes);
  file.asset = assets::split_asset(bytes, file.chunks);
  files_[path] = std::move(file);
}

std::string ClientFiles::suggest_path(const std::string& path) const {
  std::vector<std::string> paths;
  for (const auto& [other_path, file] : files_) {
    if (assets::find_file_format(other_path) == assets::find_file_format(path))
      paths.push_back(other_path);
  }
  return paths.empty() ? "" : suggest_name(path, paths);
}

void ClientFiles::check_appearance(const proto::TypeDefinition& type,
                                   std::vector<ValidationError>& errors) const {
  const proto::Appearance& appearance = type.appearance();
  const auto check_path = [&](const std::string& key, const std::string& path) {
    if (path.empty() || files_.contains(path)) return;
    errors.push_back({path, 0,
                      fmt::format("types.{}.{} names this file, but it is missing{}", type.name(),
                                  key, suggest_path(path))});
  };
  check_path("model", appearance.model_path());
  check_path("icon", appearance.icon_path());
  for (const auto& sound : appearance.sounds()) check_path("sounds." + sound.key(), sound.value());
  const auto file = files_.find(appearance.model_path());
  if (file == files_.end()) return;
  for (const std::string& part_path : file->second.model.part_paths) {
    const std::string path = (fs::path(file->first).parent_path() / part_path).lexically_normal();
    if (files_.contains(path)) continue;
    errors.push_back({file->first, 0,
                      fmt::format("the model uses \"{}\", which is not a client file{}", path,
                                  suggest_path(path))});
  }
  const auto check_names = [&](const char* key, const auto& entries, const char* noun,
                               const std::vector<std::string>& names) {
    for (const proto::Appearance::Entry& entry : entries) {
      if (std::ranges::count(names, entry.value()) > 0) continue;
      errors.push_back(
          {file->first, 0,
           fmt::format("types.{}.{}.{} is \"{}\", but the model has no such {}{}", type.name(), key,
                       entry.key(), entry.value(), noun, suggest_name(entry.value(), names))});
    }
  };
  check_names("clips", appearance.clips(), "animation", file->second.model.animation_names);
  check_names("attachments", appearance.attachments(), "node", file->second.model.node_names);
}

}  // namespace nimbara::world
