// Converts a glTF export to a packed level: one self-contained .glb file, named by its SHA-256
// hash. The hash does not depend on the source's container, JSON formatting or asset.generator.
//
// - The JSON has sorted keys, one scene, one buffer and no file URI. It keeps glTF's axes, and the
//   names and extras of nodes, meshes and materials.
// - The buffer has the views of the accessors and then of the images, in the order of their first
//   use, each padded to 4 bytes.
// - The document has "extensions": {"NIMBARA_level": {"version": 1}}.
// - A solid node has "extensions": {"NIMBARA_level": {"collisionMesh": INDEX}}, and an invisible
//   node has no mesh. Names have no meaning in a packed level.
//
// The collision triangles depend only on these bytes. Their vertices are rounded to quanta, and
// triangles without area are dropped.
#pragma once

#include "level/source_files.h"

namespace nimbara::level {

// Packing is idempotent. Throws std::runtime_error for an invalid document, but leaves the
// validation of accessors, meshes and transforms to derive_geometry.
[[nodiscard]] std::string pack_gltf(LevelSource source);

}  // namespace nimbara::level
