#include "level/transform.h"

#include <glm/gtc/quaternion.hpp>
#include <glm/gtc/type_ptr.hpp>

#include "level/extensions.h"
#include "level/limits.h"

namespace nimbara::level {
namespace {

// Exporters round the components of a unit quaternion.
constexpr double quaternion_length_tolerance = 0.01;

struct Components {
  Accessor::Element translation{};
  Accessor::Element rotation{0, 0, 0, 1};
  Accessor::Element scale{1, 1, 1};
};

glm::dmat4 compose_transform(const Components& components, const JsonElement& node) {
  const auto [x, y, z, w] = components.rotation;
  const glm::dquat rotation(w, x, y, z);
  if (!(std::abs(glm::length(rotation) - 1) <= quaternion_length_tolerance)) {
    node.throw_error(fmt::format("the rotation has length {}; expected a unit quaternion",
                                 glm::length(rotation)));
  }
  return glm::translate(glm::dmat4(1), glm::make_vec3(components.translation.data())) *
         glm::scale(glm::mat4_cast(glm::normalize(rotation)),
                    glm::make_vec3(components.scale.data()));
}

// Returns `numbers` with the first `expected_count` replaced by the member `key`, if it exists.
template <typename Array>
Array read_numbers(const JsonElement& node, std::string_view key, std::size_t expected_count,
                   Array numbers) {
  if (!node.find_member(key)) return numbers;
  if (node.count_items(key) != expected_count) {
    node.throw_error(fmt::format("\"{}\" has {} numbers; expected {}", key, node.count_items(key),
                                 expected_count));
  }
  for (std::size_t index = 0; index < expected_count; ++index) {
    numbers[index] = node.get_item(key, index).get_number();
  }
  return numbers;
}

}  // namespace

glm::dmat4 read_node_transform(const JsonElement& node) {
  if (node.find_member("matrix")) {
    const auto numbers = read_numbers(node, "matrix", 16, std::array<double, 16>{});
    const glm::dvec4 last_row(numbers[3], numbers[7], numbers[11], numbers[15]);
    if (glm::distance(last_row, glm::dvec4(0, 0, 0, 1)) > 1e-5) {
      node.throw_error("the matrix is not affine; expected column-major order");
    }
    return {glm::dmat4x3(glm::make_mat4(numbers.data()))};
  }
  const Components defaults;
  return compose_transform({read_numbers(node, "translation", 3, defaults.translation),
                            read_numbers(node, "rotation", 4, defaults.rotation),
                            read_numbers(node, "scale", 3, defaults.scale)},
                           node);
}

std::vector<glm::dmat4> read_instance_transforms(const JsonElement& node,
                                                 const AccessorTable& accessors) {
  const std::optional<JsonElement> extension = node.find_extension(instancing_extension);
  if (!extension) return {glm::dmat4(1)};
  const JsonElement attributes = extension->get_member("attributes");
  const std::vector<JsonElement> members = attributes.list_members();
  if (members.empty()) attributes.throw_error("expected at least one attribute");
  const std::size_t instance_count = accessors.get_accessor(members.front()).get_element_count();
  check_limit("the mesh instance count", instance_count, max_mesh_instance_count);

  std::vector<Components> instances(instance_count);
  const auto read_attribute = [&](std::string_view key, std::string_view type, auto component) {
    const std::optional<JsonElement> attribute = attributes.find_member(key);
    if (!attribute) return;
    const Accessor& accessor = accessors.get_accessor(*attribute, type);
    if (accessor.get_element_count() != instance_count) {
      attribute->throw_error(fmt::format("the accessor has {} elements; expected {}",
                                         accessor.get_element_count(), instance_count));
    }
    for (std::size_t index = 0; index < instance_count; ++index) {
      instances[index].*component = accessor.read_element(index);
    }
  };
  read_attribute("TRANSLATION", "VEC3", &Components::translation);
  read_attribute("ROTATION", "VEC4", &Components::rotation);
  read_attribute("SCALE", "VEC3", &Components::scale);
  std::vector<glm::dmat4> transforms;
  transforms.reserve(instance_count);
  for (const Components& instance : instances)
    transforms.push_back(compose_transform(instance, node));
  return transforms;
}

}  // namespace nimbara::level
