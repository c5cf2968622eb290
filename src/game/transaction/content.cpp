#include "game/transaction/content.h"

#include <algorithm>

#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

template <typename Named>
void sort_by_name(google::protobuf::RepeatedPtrField<Named>& elements) {
  std::sort(elements.pointer_begin(), elements.pointer_end(),
            [](const Named* left, const Named* right) { return left->name() < right->name(); });
}

template <typename Named>
const Named* find_by_name(const google::protobuf::RepeatedPtrField<Named>& elements,
                          std::string_view name) {
  const auto element = std::partition_point(
      elements.begin(), elements.end(), [&](const Named& other) { return other.name() < name; });
  return element != elements.end() && element->name() == name ? &*element : nullptr;
}

proto::Content parse_content(const std::string& bytes) {
  proto::Content message;
  if (!message.ParseFromString(bytes)) message.Clear();
  return message;
}

}  // namespace

Content::Content(proto::Content message)
    : message_(std::move(message)), has_weapons_(message_.has_weapons()) {
  sort_by_name(*message_.mutable_types());
  for (proto::TypeDefinition& type : *message_.mutable_types()) {
    sort_by_name(*type.mutable_fields());
    has_recent_transfers_ |= type.recent_transfer_count() > 0;
    has_movement_limits_ |= type.max_speed_mm_per_s() > 0 || type.can_fly();
    has_weapons_ |= type.public_state().weapon_damage() > 0;
  }
}

Content::Content(const proto::WorldDefinition& definition)
    : Content(parse_content(definition.content())) {}

const proto::TypeDefinition* Content::find_type(std::string_view name) const {
  return find_by_name(message_.types(), name);
}

const proto::TypeDefinition* Content::find_type(const Object& object) const {
  return message_.types().empty() ? nullptr : find_type(get_type_name(object));
}

std::string get_type_name(const Object& object) {
  if (get_kind(object) == proto::KIND_PLAYER_CHARACTER) return std::string(character_type_name);
  return get_public_state(*object.data).type_name();
}

const proto::FieldDefinition* find_field(const proto::TypeDefinition& type, std::string_view name) {
  return find_by_name(type.fields(), name);
}

}  // namespace nimbara::game
