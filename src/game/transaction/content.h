// The parsed WorldDefinition.content, with lookups by name.
#pragma once

#include <string_view>

#include "objects/object.h"
#include "protocol/content.pb.h"

namespace nimbara::game {

inline constexpr std::string_view character_type_name = "character";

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

 private:
  proto::Content message_;
};

// Returns PublicState.type_name, or character_type_name for a character.
[[nodiscard]] std::string get_type_name(const Object& object);
// Returns nullptr if `type` has no such field.
[[nodiscard]] const proto::FieldDefinition* find_field(const proto::TypeDefinition& type,
                                                       std::string_view name);

}  // namespace nimbara::game
