// Reads the client files of a world directory; see assets/client_directory.h.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "assets/asset.h"
#include "world/model_summary.h"
#include "world/validation_error.h"
#include "world/world.h"

namespace nimbara::world {

// Returns whether `relative_path` is below client/ or features/NAME/client/.
[[nodiscard]] bool is_in_client_directory(const std::filesystem::path& relative_path);

// Keeps each file's chunks until that file changes.
class ClientFiles {
 public:
  explicit ClientFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Sets world.definition.client_directory, checks the types' appearances against it, and returns
  // its chunks. Throws InvalidWorld or IncompleteSave.
  [[nodiscard]] assets::ChunkMap add_files(World& world);
  // Returns whether a file was added, removed or saved since the last call of either method. It is
  // false before the first add_files.
  [[nodiscard]] bool take_file_change();

 private:
  struct FileStatus {
    std::uintmax_t byte_count = 0;
    std::filesystem::file_time_type write_time;
    std::string error;  // Why it can't be served.
    bool operator==(const FileStatus&) const = default;
  };
  using Listing = std::map<std::string, FileStatus>;  // By the path in the world directory.
  struct File {
    FileStatus status;
    proto::Asset asset;
    assets::ChunkMap chunks;
    ModelSummary model;
  };

  [[nodiscard]] Listing list_files() const;
  void list_directory(const std::filesystem::path& relative_path, Listing& listing) const;
  void read_file(const std::string& path, const FileStatus& status);
  [[nodiscard]] std::string suggest_path(const std::string& path) const;
  void check_appearance(const proto::TypeDefinition& type,
                        std::vector<ValidationError>& errors) const;

  std::filesystem::path directory_;
  std::optional<Listing> seen_listing_;
  std::map<std::string, File> files_;
};

}  // namespace nimbara::world
