#include "level/importer.h"

#include "level/json_element.h"
#include "level/packer.h"

namespace nimbara::level {

ImportedLevel import_level(LevelSource source) {
  PackedGltf packed = pack_gltf(std::move(source));
  LevelGeometry geometry = derive_geometry(packed.bytes);
  ImportedLevel result{Level(std::move(packed.bytes)), std::move(geometry)};
  for (const std::string& path : packed.missing_image_paths) {
    result.warnings.push_back("the image " + quote_text(path) +
                              " does not exist, so the level omits its texture");
  }
  return result;
}

ImportedLevel import_level_file(const std::filesystem::path& file,
                                const std::filesystem::path& root_directory) {
  try {
    return import_level(open_level_source(file, root_directory));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(file.string() + ": " + error.what());
  }
}

}  // namespace nimbara::level
