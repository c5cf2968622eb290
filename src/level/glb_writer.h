// Writes meshes of one colour each as a .glb file.
#pragma once

#include <span>
#include <string>

#include "level/geometry.h"

namespace nimbara::level {

struct ColoredMesh {
  std::string name;                 // May have a collision marker.
  std::array<double, 3> color{};    // Linear red, green and blue.
  std::vector<Triangle> triangles;  // At least one.
};

// Each mesh becomes one node. The file has no normals, so renderers shade each triangle flat.
[[nodiscard]] std::string write_glb(std::span<const ColoredMesh> meshes);

}  // namespace nimbara::level
