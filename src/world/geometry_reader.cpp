#include "world/geometry_reader.h"

#include <fmt/format.h>

#include "game/transaction/constants.h"
#include "protocol/codec/conversions.h"

namespace nimbara::world {
namespace {

constexpr double heading_units_per_degree = 65'536.0 / 360;

// Returns no coordinate unless `node` is an array of lengths within max_coordinate_m.
std::vector<std::int32_t> parse_coordinates(const toml::node& node) {
  if (!node.is_array()) return {};
  std::vector<std::int32_t> coordinates;
  for (const toml::node& element : *node.as_array()) {
    const std::optional<double> length_m = to_finite_number(element);
    if (!length_m || std::abs(*length_m) > max_coordinate_m) return {};
    coordinates.push_back(to_quanta(*length_m));
  }
  return coordinates;
}

std::optional<Rectangle> read_rectangle(Section& section, std::string_view key) {
  section.require_key(key);
  const toml::node* node = section.find_node(key);
  if (node == nullptr) return std::nullopt;
  const std::vector<std::int32_t> edges = parse_coordinates(*node);
  if (edges.size() == 4 && edges[0] < edges[2] && edges[1] < edges[3]) {
    return Rectangle{edges[0], edges[1], edges[2], edges[3]};
  }
  section.report(key, fmt::format("expected [min_x, min_y, max_x, max_y] in metres from -{0} to "
                                  "{0}, with each minimum below its maximum",
                                  max_coordinate_m));
  return std::nullopt;
}

}  // namespace

GeometryReader::GeometryReader(const proto::WorldDefinition& definition,
                               const proto::Content& content)
    : bounds_(from_proto(definition.bounds())), terrain_(std::in_place, definition) {
  if (!definition.levels().empty()) allow_negative_heights();
  for (const proto::Content::Instance& instance : content.instances())
    add_instance(instance.name(), instance.id());
}

void GeometryReader::read_bounds(Section& section, proto::WorldDefinition& definition) {
  bounds_ = read_rectangle(section, "bounds_m");
  if (bounds_) *definition.mutable_bounds() = to_proto(*bounds_);
}

void GeometryReader::add_instance(const std::string& name, std::uint32_t id) {
  instance_names_.push_back(name);
  instance_ids_.push_back(id);
}

void GeometryReader::allow_negative_heights() { min_height_ = -to_quanta(game::max_altitude_m); }

std::uint32_t GeometryReader::read_instance(Section& section) const {
  return instance_ids_[section.read_choice("instance", "instance", instance_names_).value_or(0)];
}

proto::Rectangle GeometryReader::read_area(Section& section) const {
  const std::optional<Rectangle> area = read_rectangle(section, "area_m");
  if (!area) return {};
  if (bounds_ && !(bounds_->contains({area->min_x, area->min_y}) &&
                   bounds_->contains({area->max_x - 1, area->max_y - 1}))) {
    section.report("area_m", "the area is not inside " + describe_bounds());
  }
  return to_proto(*area);
}

proto::Pose GeometryReader::read_pose(Section& section) const {
  proto::Pose pose;
  section.require_key("position_m");
  if (const toml::node* node = section.find_node("position_m")) {
    if (const auto position = parse_position(section, "position_m", *node)) {
      *pose.mutable_position() = *position;
    }
  }
  const double heading_degrees = section.read_number("heading_degrees", {-360, 360}).value_or(0);
  pose.set_heading(
      static_cast<std::uint16_t>(std::lround(heading_degrees * heading_units_per_degree)));
  pose.set_instance(read_instance(section));
  return pose;
}

proto::Pose GeometryReader::read_outdoor_pose(Section& section) const {
  proto::Pose message = read_pose(section);
  if (!terrain_ || !message.has_position()) return message;
  const Pose pose = from_proto(message);
  bool is_inside = false;
  terrain_->visit_buildings(pose, {}, [&](ObjectId /*id*/, const game::Box& box) {
    // The box is relative to the position.
    is_inside = is_inside || (std::max(box.min.x, box.min.y) < 0 &&
                              std::min({box.max.x, box.max.y, box.max.z}) > 0);
  });
  if (is_inside) section.report("position_m", "the position is inside a building, which is solid");
  return message;
}

std::vector<proto::Vector3> GeometryReader::read_positions(Section& section,
                                                           std::string_view key) const {
  const toml::node* node = section.find_node(key);
  if (node == nullptr) return {};
  if (!node->is_array()) {
    section.report(key, "expected an array of positions, such as [[1, 2], [3, 4]]");
    return {};
  }
  std::vector<proto::Vector3> positions;
  for (const toml::node& element : *node->as_array()) {
    if (const auto position = parse_position(section, key, element)) positions.push_back(*position);
  }
  return positions;
}

std::optional<proto::Vector3> GeometryReader::parse_position(Section& section, std::string_view key,
                                                             const toml::node& node) const {
  const std::vector<std::int32_t> coordinates = parse_coordinates(node);
  if (coordinates.size() != 2 && coordinates.size() != 3) {
    section.report(key, fmt::format("expected [x, y] or [x, y, z] in metres from -{0} to {0}",
                                    max_coordinate_m));
    return std::nullopt;
  }
  const Vector3 position{coordinates[0], coordinates[1],
                         coordinates.size() == 3 ? coordinates[2] : 0};
  if (bounds_ && game::clamp_position(*bounds_, min_height_, position) != position) {
    section.report(key,
                   fmt::format("[{:g}, {:g}, {:g}] is outside {} or the altitudes {:g} to {}",
                               to_meters(position.x), to_meters(position.y), to_meters(position.z),
                               describe_bounds(), to_meters(min_height_), game::max_altitude_m));
    return std::nullopt;
  }
  return to_proto(position);
}

std::string GeometryReader::describe_bounds() const {
  const Rectangle bounds = bounds_.value_or(Rectangle{});
  return fmt::format("bounds_m [{:g}, {:g}, {:g}, {:g}]", to_meters(bounds.min_x),
                     to_meters(bounds.min_y), to_meters(bounds.max_x), to_meters(bounds.max_y));
}

}  // namespace nimbara::world
