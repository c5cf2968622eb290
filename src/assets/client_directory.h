// The files of a world that gateways serve to the game page: client/** and features/NAME/client/**.
//
//   play/files/DIRECTORY_HASH/manifest.json   {PATH: FILE_HASH, ...}
//   play/files/FILE_HASH/PATH                 it stays cached while other files change
//   play/files/DIRECTORY_HASH/PATH            for scripts and style sheets, whose relative URLs
//                                             then lead to files of the same version
#pragma once

#include "assets/hash.h"
#include "core/download_catalog.h"
#include "protocol/object.pb.h"

namespace nimbara::assets {

inline constexpr std::size_t max_client_file_count = 2'048;
inline constexpr std::size_t max_client_file_byte_count = std::size_t{64} << 20U;
inline constexpr std::size_t max_client_directory_byte_count = std::size_t{256} << 20U;
inline constexpr std::size_t max_client_path_byte_count = 256;

struct FileFormat {
  enum class Use : std::uint8_t { code, model, image, sound, other };
  std::string_view extension;
  std::string_view content_type;
  Use use = Use::other;
  bool is_compressible = false;
};

// Returns null if files with the extension of `path` are not served. It ignores letter case.
[[nodiscard]] const FileFormat* find_file_format(std::string_view path);
// Returns a text such as ".glb, .gltf".
[[nodiscard]] std::string list_extensions(FileFormat::Use use);

[[nodiscard]] Hash hash_client_files(const proto::ClientDirectory& directory);

// Compresses `contents` if that suits the format of `path`, and saves at least a tenth.
[[nodiscard]] DownloadFile make_download_file(std::string_view path, std::string contents);

}  // namespace nimbara::assets
