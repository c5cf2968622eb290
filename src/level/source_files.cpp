#include "level/source_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <fstream>

#include "level/json_element.h"
#include "level/limits.h"

namespace nimbara::level {
namespace {

namespace fs = std::filesystem;

// A world's directory also has credentials and saved data, which a downloaded model must not be
// able to copy into a level.
constexpr std::array<std::string_view, 7> resource_extensions{".bin", ".glbin", ".glbuf", ".png",
                                                              ".jpg", ".jpeg",  ".webp"};

std::string read_source_file(const fs::path& path, std::size_t preceding_byte_count) {
  if (!fs::exists(path)) throw std::runtime_error("the file does not exist");
  if (!fs::is_regular_file(path)) throw std::runtime_error("the path is not a regular file");
  const std::size_t byte_count = fs::file_size(path);
  check_limit("the source files' byte count", preceding_byte_count + byte_count,
              max_level_byte_count);
  std::string bytes(byte_count, '\0');
  std::ifstream stream(path, std::ios::binary);
  if (!stream.read(bytes.data(), std::ssize(bytes))) {
    throw std::system_error(stream.eof() ? EIO : errno, std::generic_category(),
                            "cannot read the file");
  }
  return bytes;
}

// Both arguments are canonical, so a symbolic link is checked by its target.
void check_resource_path(const fs::path& path, const fs::path& root_directory) {
  if (std::ranges::mismatch(root_directory, path).in1 != root_directory.end()) {
    throw std::runtime_error("the file is outside the directory " + root_directory.string());
  }
  const std::string extension = boost::to_lower_copy(path.extension().string());
  if (std::ranges::find(resource_extensions, extension) != resource_extensions.end()) return;
  throw std::runtime_error(fmt::format("the file extension is {}; expected one of {}",
                                       quote_text(extension),
                                       fmt::join(resource_extensions, ", ")));
}

fs::path get_parent_directory(const fs::path& file) {
  return fs::weakly_canonical((fs::current_path() / file).parent_path());
}

}  // namespace

LevelSource open_level_source(const fs::path& file, const fs::path& root_directory) {
  LevelSource source{read_source_file(file, 0)};
  source.read_resource =
      [directory = get_parent_directory(file), root = fs::canonical(root_directory),
       byte_count = source.bytes.size()](
          const std::string& relative_path) mutable -> std::optional<std::string> {
    const fs::path path = fs::weakly_canonical(directory / relative_path);
    check_resource_path(path, root);
    if (!fs::exists(path)) return std::nullopt;
    std::string bytes = read_source_file(path, byte_count);
    byte_count += bytes.size();
    return bytes;
  };
  return source;
}

fs::path find_root_directory(const fs::path& file) {
  fs::path parent = get_parent_directory(file);
  for (fs::path path = parent; path.has_relative_path(); path = path.parent_path()) {
    if (fs::exists(path / "world.toml")) return path;
  }
  return parent;
}

}  // namespace nimbara::level
