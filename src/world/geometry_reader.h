// Positions, areas and instances in world files, whose lengths are in metres.
#pragma once

#include "game/space/terrain.h"
#include "protocol/content.pb.h"
#include "world/section.h"

namespace nimbara::world {

inline constexpr double max_coordinate_m = 500'000;

class GeometryReader {
 public:
  GeometryReader() = default;
  // For positions in a world that exists.
  GeometryReader(const proto::WorldDefinition& definition, const proto::Content& content);

  // Until `bounds_m` is read, every coordinate is in bounds.
  void read_bounds(Section& section, proto::WorldDefinition& definition);
  void add_instance(const std::string& name, std::uint32_t id);
  // From then on, positions may be below z = 0.
  void allow_negative_heights();
  // From then on, read_outdoor_pose reports positions inside buildings.
  void set_buildings(const proto::WorldDefinition& definition) { terrain_.emplace(definition); }

  // Reads `instance`; the default is the city.
  [[nodiscard]] std::uint32_t read_instance(Section& section) const;
  // Reads the required `area_m`.
  [[nodiscard]] proto::Rectangle read_area(Section& section) const;
  // Both read the required `position_m`, `heading_degrees` and `instance`.
  [[nodiscard]] proto::Pose read_pose(Section& section) const;
  [[nodiscard]] proto::Pose read_outdoor_pose(Section& section) const;
  [[nodiscard]] std::vector<proto::Vector3> read_positions(Section& section,
                                                           std::string_view key) const;

 private:
  [[nodiscard]] std::optional<proto::Vector3> parse_position(Section& section, std::string_view key,
                                                             const toml::node& node) const;
  [[nodiscard]] std::string describe_bounds() const;

  std::optional<Rectangle> bounds_;
  std::int32_t min_height_ = 0;
  std::vector<std::string> instance_names_{"city"};
  std::vector<std::uint32_t> instance_ids_{0};
  std::optional<game::Terrain> terrain_;
};

}  // namespace nimbara::world
