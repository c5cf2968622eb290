#include "level/importer.h"

#include "level/packer.h"

namespace nimbara::level {

ImportedLevel import_level(LevelSource source) {
  std::string bytes = pack_gltf(std::move(source));
  LevelGeometry geometry = derive_geometry(bytes);
  return {Level(std::move(bytes)), std::move(geometry)};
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
