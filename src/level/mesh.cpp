#include "level/mesh.h"

#include <fmt/core.h>

#include "core/ids.h"

namespace nimbara::level {
namespace {

const Accessor* find_positions(const JsonElement& attributes, const AccessorTable& accessors) {
  const std::optional<JsonElement> index = attributes.find_member("POSITION");
  if (!index) return nullptr;
  const Accessor& positions = accessors.get_accessor(*index, "VEC3");
  for (const JsonElement& attribute : attributes.list_members()) {
    const std::size_t element_count = accessors.get_accessor(attribute).get_element_count();
    if (element_count == positions.get_element_count()) continue;
    attribute.throw_error(fmt::format("the accessor has {} elements, but POSITION has {}",
                                      element_count, positions.get_element_count()));
  }
  return &positions;
}

const Accessor* find_indices(const JsonElement& primitive, const AccessorTable& accessors) {
  const std::optional<JsonElement> index = primitive.find_member("indices");
  if (!index) return nullptr;
  const Accessor& indices = accessors.get_accessor(*index, "SCALAR");
  if (!indices.has_unsigned_integers()) index->throw_error("expected unsigned integer components");
  return &indices;
}

}  // namespace

bool has_morph_weights(const JsonElement& owner) {
  for (std::size_t index = 0; index < owner.count_items("weights"); ++index) {
    if (owner.get_item("weights", index).get_number() != 0) return true;
  }
  return false;
}

Mesh::Mesh(JsonElement definition, const AccessorTable& accessors, std::size_t material_count)
    : definition_(std::move(definition)), has_default_deformation_(has_morph_weights(definition_)) {
  for (std::size_t index = 0; index < definition_.count_items("primitives"); ++index) {
    const JsonElement primitive = definition_.get_item("primitives", index);
    const std::size_t mode = primitive.get_integer("mode", to_number(Mode::list));
    if (mode > to_number(Mode::fan)) primitive.throw_error(fmt::format("unknown mode {}", mode));
    if (const auto material = primitive.find_member("material")) {
      std::ignore = material->get_index(material_count);
    }
    const Accessor* positions = find_positions(primitive.get_member("attributes"), accessors);
    const Accessor* indices = find_indices(primitive, accessors);
    if (positions == nullptr || mode < to_number(Mode::list)) continue;

    const std::size_t vertex_count =
        (indices != nullptr ? indices : positions)->get_element_count();
    const bool is_list = mode == to_number(Mode::list);
    if (is_list && vertex_count % 3 != 0) {
      primitive.throw_error(
          fmt::format("the vertex count {} is not a multiple of 3", vertex_count));
    }
    if (vertex_count < 3) continue;
    const std::size_t triangle_count = is_list ? vertex_count / 3 : vertex_count - 2;
    primitives_.push_back({static_cast<Mode>(mode), triangle_count, positions, indices});
    triangle_count_ += triangle_count;
  }
}

std::array<std::size_t, 3> Mesh::get_corner_offsets(Mode mode, std::size_t index) {
  if (mode == Mode::strip) return {index, index + 1 + index % 2, index + 2 - index % 2};
  if (mode == Mode::fan) return {0, index + 1, index + 2};
  return {3 * index, 3 * index + 1, 3 * index + 2};
}

glm::dvec3 Mesh::read_vertex(const Primitive& primitive, std::size_t offset) const {
  const std::size_t index =
      primitive.indices == nullptr
          ? offset
          : static_cast<std::size_t>(primitive.indices->read_element(offset)[0]);
  if (index >= primitive.positions->get_element_count()) {
    definition_.throw_error(fmt::format("vertex index {} is out of range for {} vertices", index,
                                        primitive.positions->get_element_count()));
  }
  const Accessor::Element position = primitive.positions->read_element(index);
  return {position[0], position[1], position[2]};
}

void Mesh::visit_triangles(const std::function<void(const LocalTriangle&)>& visit) const {
  for (const Primitive& primitive : primitives_) {
    for (std::size_t index = 0; index < primitive.triangle_count; ++index) {
      const auto [first, second, third] = get_corner_offsets(primitive.mode, index);
      visit({read_vertex(primitive, first), read_vertex(primitive, second),
             read_vertex(primitive, third)});
    }
  }
}

}  // namespace nimbara::level
