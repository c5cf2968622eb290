// The custom fields in an object's three state sections. A field without a saved value has
// FieldDefinition.default_value. The functions that take a Transaction& throw Refusal.
#pragma once

#include <map>

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Limits the size of the fields in one section.
inline constexpr std::size_t max_field_byte_count = 8'192;

// Returns an upper bound of the serialized size.
template <typename Message>
[[nodiscard]] std::size_t count_bytes(const google::protobuf::RepeatedPtrField<Message>& messages) {
  constexpr std::size_t framing_byte_count = 3;
  std::size_t count = 0;
  for (const Message& message : messages) count += message.ByteSizeLong() + framing_byte_count;
  return count;
}

[[nodiscard]] bool are_equal(const proto::Value& left, const proto::Value& right);
using nimbara::convert_to_field_type;
using nimbara::get_implicit_value;

[[nodiscard]] proto::Value get_field(const proto::ObjectData& data,
                                     const proto::FieldDefinition& field);
// `value` has the field's type, or is nil for the default in the world's files.
void set_field(Transaction& transaction, ObjectId id, const proto::FieldDefinition& field,
               const proto::Value& value);
// Includes the fields that the object's type no longer defines.
[[nodiscard]] std::map<std::string, proto::Value> collect_saved_fields(
    const proto::ObjectData& data);
struct FieldAssignment {
  const proto::FieldDefinition* field = nullptr;  // It may be of an earlier definition.
  proto::Value value;                             // As for set_field.
};
// Like set_field for each assignment, but saves each changed section once.
void set_fields(Transaction& transaction, ObjectId id,
                std::span<const FieldAssignment> assignments);
[[nodiscard]] bool fits_section_limits(const proto::ObjectData& data,
                                       std::span<const FieldAssignment> assignments);
// Requires fits_section_limits, and drops every other value. No value becomes more visible than the
// running definition allows.
void replace_fields(Transaction& transaction, ObjectId id,
                    std::span<const FieldAssignment> assignments);

// Completes a new object, which has only the values that differ from the defaults in the files.
void initialize_fields(const proto::TypeDefinition& type, proto::ObjectData& data);

// The functions below leave an object alone that was saved under a later revision of its type.

[[nodiscard]] bool needs_migration(const Content& content, const Object& object);
// Moves each value to the section of its field's visibility, and that of a removed field to the
// server section. No value becomes more visible before its migration.
void relocate_fields(Transaction& transaction, ObjectId id);
// Returns whether relocate_fields would change the object.
[[nodiscard]] bool needs_field_relocation(const Content& content, const Object& object);
// Calls relocate_fields for the items that `transaction` has given a new holder, and so new
// viewers. Returns those that were outdated; they may still need a migration or a retry.
[[nodiscard]] std::vector<ObjectId> relocate_fields_of_moved_items(Transaction& transaction);

}  // namespace nimbara::game
