// The triangles of a glTF mesh, in its local coordinates.
#pragma once

#include <cstdint>
#include <functional>
#include <glm/vec3.hpp>

#include "level/accessor.h"

namespace nimbara::level {

class Mesh {
 public:
  using LocalTriangle = std::array<glm::dvec3, 3>;

  // Refers to both arguments' data. Throws std::runtime_error for an invalid `definition`.
  Mesh(JsonElement definition, const AccessorTable& accessors, std::size_t material_count);

  // Reads no vertex. Points and lines do not count.
  [[nodiscard]] std::size_t get_triangle_count() const { return triangle_count_; }
  [[nodiscard]] bool has_default_deformation() const { return has_default_deformation_; }
  // Throws std::runtime_error for a vertex index that is out of range.
  void visit_triangles(const std::function<void(const LocalTriangle&)>& visit) const;

 private:
  enum class Mode : std::uint8_t { list = 4, strip = 5, fan = 6 };
  struct Primitive {
    Mode mode;
    std::size_t triangle_count;
    const Accessor* positions;
    const Accessor* indices;  // Null: the vertices are in order.
  };

  [[nodiscard]] static std::array<std::size_t, 3> get_corner_offsets(Mode mode, std::size_t index);
  [[nodiscard]] glm::dvec3 read_vertex(const Primitive& primitive, std::size_t offset) const;

  JsonElement definition_;
  std::vector<Primitive> primitives_;
  std::size_t triangle_count_ = 0;
  bool has_default_deformation_;
};

// Returns whether the node or mesh `owner` has a morph target weight other than 0.
[[nodiscard]] bool has_morph_weights(const JsonElement& owner);

}  // namespace nimbara::level
