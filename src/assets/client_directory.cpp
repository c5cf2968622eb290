#include "assets/client_directory.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <boost/algorithm/string/predicate.hpp>
#include <vector>

namespace nimbara::assets {
namespace {

using Use = FileFormat::Use;

constexpr auto formats = std::to_array<FileFormat>({
    {".js", "text/javascript; charset=utf-8", Use::code, true},
    {".mjs", "text/javascript; charset=utf-8", Use::code, true},
    {".css", "text/css; charset=utf-8", Use::code, true},
    {".json", "application/json", Use::other, true},
    {".glb", "model/gltf-binary", Use::model, true},
    {".gltf", "model/gltf+json", Use::model, true},
    {".bin", "application/octet-stream", Use::other, true},
    {".svg", "image/svg+xml", Use::image, true},
    {".png", "image/png", Use::image},
    {".jpg", "image/jpeg", Use::image},
    {".jpeg", "image/jpeg", Use::image},
    {".webp", "image/webp", Use::image},
    {".gif", "image/gif", Use::image},
    {".wav", "audio/wav", Use::sound, true},
    {".mp3", "audio/mpeg", Use::sound},
    {".m4a", "audio/mp4", Use::sound},
    {".ogg", "audio/ogg", Use::sound},
    {".opus", "audio/ogg", Use::sound},
    {".ttf", "font/ttf", Use::other, true},
    {".woff", "font/woff"},
    {".woff2", "font/woff2"},
});

std::string compress_with_gzip(std::string_view bytes) {
  namespace io = google::protobuf::io;
  std::string compressed;
  io::StringOutputStream output(&compressed);
  io::GzipOutputStream gzip(&output);
  io::CodedOutputStream(&gzip).WriteRaw(bytes.data(), static_cast<int>(bytes.size()));
  gzip.Close();
  return compressed;
}

}  // namespace

const FileFormat* find_file_format(std::string_view path) {
  for (const FileFormat& format : formats) {
    if (boost::iends_with(path, format.extension)) return &format;
  }
  return nullptr;
}

std::string list_extensions(FileFormat::Use use) {
  std::vector<std::string_view> extensions;
  for (const FileFormat& format : formats) {
    if (format.use == use) extensions.push_back(format.extension);
  }
  return fmt::to_string(fmt::join(extensions, ", "));
}

Hash hash_client_files(const proto::ClientDirectory& directory) {
  std::string listing;
  for (const proto::ClientDirectory::File& file : directory.files())
    listing += file.path() + '\0' + file.asset().hash();
  return compute_hash(listing);
}

DownloadFile make_download_file(std::string_view path, std::string contents) {
  const FileFormat* format = find_file_format(path);
  DownloadFile file{.content_type = format ? format->content_type : "application/octet-stream"};
  if (format != nullptr && format->is_compressible) {
    std::string compressed = compress_with_gzip(contents);
    compressed.shrink_to_fit();
    if (10 * compressed.size() <= 9 * contents.size())
      file.gzip_contents = std::make_shared<const std::string>(std::move(compressed));
  }
  file.contents = std::make_shared<const std::string>(std::move(contents));
  return file;
}

}  // namespace nimbara::assets
