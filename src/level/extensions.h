// The glTF versions and extensions that a level may use.
#pragma once

#include "level/json_element.h"

namespace nimbara::level {

inline constexpr const char* instancing_extension = "EXT_mesh_gpu_instancing";
inline constexpr const char* webp_extension = "EXT_texture_webp";
// Marks a packed level. It has "version" in the document and "collisionMesh" in each solid node.
inline constexpr const char* level_extension = "NIMBARA_level";
inline constexpr std::size_t level_format_version = 1;

// Throws std::runtime_error if `document` requires an unsupported version or extension.
void check_compatibility(const JsonElement& document);

// Also rewrites the lists of extensions. An unknown extension could refer to a URI, or to a buffer
// view that packing renumbers.
void remove_unsupported_extensions(nlohmann::json& document);

}  // namespace nimbara::level
