// The parsed WorldDefinition.content, with lookups by name.
#pragma once

#include <string_view>

#include "objects/object.h"
#include "protocol/codec/field_values.h"

namespace nimbara::game {

using nimbara::character_type_name;

class Content {
 public:
  Content() = default;
  // Sorts the types and their fields by name.
  explicit Content(proto::Content message);
  // The result is empty if definition.content does not parse.
  explicit Content(const proto::WorldDefinition& definition);

  [[nodiscard]] const proto::Content& get_message() const { return message_; }
  // Both return nullptr if the world defines no such type.
  [[nodiscard]] const proto::TypeDefinition* find_type(std::string_view name) const;
  [[nodiscard]] const proto::TypeDefinition* find_type(const Object& object) const;
  // Returns whether any type has a recent_transfer_count.
  [[nodiscard]] bool has_recent_transfers() const { return has_recent_transfers_; }
  // Returns whether any type has a max_speed_mm_per_s or can_fly.
  [[nodiscard]] bool has_movement_limits() const { return has_movement_limits_; }
  // Returns whether a type or a placement has, or has had, a weapon_damage.
  [[nodiscard]] bool has_weapons() const { return has_weapons_; }

 private:
  proto::Content message_;
  bool has_recent_transfers_ = false;
  bool has_movement_limits_ = false;
  bool has_weapons_ = false;
};

// Returns PublicState.type_name, or character_type_name for a character.
[[nodiscard]] std::string get_type_name(const Object& object);
// Returns nullptr if `type` has no such field.
[[nodiscard]] const proto::FieldDefinition* find_field(const proto::TypeDefinition& type,
                                                       std::string_view name);

}  // namespace nimbara::game
