// The files that a gateway offers for download. Any thread may call the methods.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

namespace nimbara {

using FileContents = std::shared_ptr<const std::string>;

struct DownloadFile {
  static constexpr std::string_view immutable_fields =
      "Cache-Control: public, max-age=31536000, immutable";

  FileContents contents;       // Null while the file is being loaded.
  FileContents gzip_contents;  // Null unless compression is worthwhile.
  // Both refer to constants. The header fields are separated by CR LF.
  std::string_view content_type;
  std::string_view header_fields = immutable_fields;
};

class DownloadCatalog {
 public:
  enum class Group : std::uint8_t { levels, game_page, client_files };
  // By the URL path below the gateway's address, such as "levels/HASH.glb".
  using Files = std::map<std::string, DownloadFile, std::less<>>;

  void replace_files(Group group, Files files) {
    const std::lock_guard lock(mutex_);
    groups_.at(static_cast<std::size_t>(group)).swap(files);
  }

  [[nodiscard]] std::optional<DownloadFile> find_file(std::string_view path) const {
    const std::lock_guard lock(mutex_);
    for (const Files& files : groups_) {
      if (const auto entry = files.find(path); entry != files.end()) return entry->second;
    }
    return std::nullopt;
  }

 private:
  mutable std::mutex mutex_;
  std::array<Files, 3> groups_;
};

}  // namespace nimbara
