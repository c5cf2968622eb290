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
  explicit ObjectReader(const GeometryReader& geometry, ReferenceReader read_reference = {});

  [[nodiscard]] proto::TypeDefinition read_type(TypeSections& sections);
  [[nodiscard]] Placement read_placement(Section& section);
  [[nodiscard]] proto::ObjectData read_new_character(Section& section);
  // Returns the highest door_width_mm that it has read.
  [[nodiscard]] std::uint32_t get_max_door_width_mm() const { return max_door_width_mm_; }

  // The parts of read_placement, for objects outside the world's files.
  void add_type(const proto::TypeDefinition& type);
  [[nodiscard]] bool has_type(std::string_view name) const {
    return std::ranges::count(type_names_, name) > 0;
  }
  // Returns nullptr after an error, which is reported.
  [[nodiscard]] const proto::TypeDefinition* find_type(Section& section) const;
  // Returns the root and its contents, which are numbered from 1. A character may lack a pose.
  [[nodiscard]] Placement read_root(Section& section, const proto::TypeDefinition& type);
  // Appends the item's stacks and contents, and returns the number of stacks.
  std::size_t read_item(Section& section, ObjectId holder, std::size_t depth, Placement& placement);

 private:
  void read_properties(Section& section, proto::Kind kind, proto::PublicState& state);
  void read_route(Section& section, const proto::Object& npc, proto::Route& route) const;
  void read_state(Section& section, const proto::TypeDefinition& type, proto::Object& object);
  void read_unique_key(Section& section, proto::ObjectData& data);
  // Both add the size of their objects to `byte_count`, and add no more once it exceeds the limit.
  void read_items(Section& section, ObjectId holder, std::size_t depth, Placement& placement,
                  std::size_t& byte_count);
  std::size_t read_stacks(Section& section, ObjectId holder, std::size_t depth,
                          Placement& placement, std::size_t& byte_count);

  const GeometryReader& geometry_;
  ReferenceReader read_reference_;
  // Parallel. The built-in kinds come first, as types without a name.
  std::vector<std::string> type_names_;
  std::vector<proto::TypeDefinition> types_;
  std::set<std::string> unique_keys_;
  std::uint32_t max_door_width_mm_ = 0;
};

}  // namespace nimbara::world
