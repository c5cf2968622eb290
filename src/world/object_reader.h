// Types, placements and the new character in world files.
#pragma once

#include <set>

#include "world/field_reader.h"
#include "world/geometry_reader.h"
#include "world/type_sections.h"
#include "world/world.h"

namespace nimbara::world {

// Read every type before the first placement.
class ObjectReader {
 public:
  explicit ObjectReader(const GeometryReader& geometry);

  [[nodiscard]] proto::TypeDefinition read_type(TypeSections& sections);
  [[nodiscard]] Placement read_placement(Section& section);
  [[nodiscard]] proto::ObjectData read_new_character(Section& section);
  // Returns the highest door_width_mm that it has read.
  [[nodiscard]] std::uint32_t get_max_door_width_mm() const { return max_door_width_mm_; }

 private:
  // Returns nullptr after a mistake, which is reported.
  [[nodiscard]] const proto::TypeDefinition* find_type(Section& section) const;
  void read_properties(Section& section, proto::Kind kind, proto::PublicState& state);
  void read_route(Section& section, const proto::Object& npc, proto::Route& route) const;
  void read_state(Section& section, const proto::TypeDefinition& type, proto::Object& object);
  void read_unique_key(Section& section, proto::ObjectData& data);
  void read_items(Section& section, ObjectId holder, std::size_t depth, Placement& placement);

  const GeometryReader& geometry_;
  // Parallel. The built-in kinds come first, as types without a name.
  std::vector<std::string> type_names_;
  std::vector<proto::TypeDefinition> types_;
  std::set<std::string> unique_keys_;
  std::uint32_t max_door_width_mm_ = 0;
};

}  // namespace nimbara::world
