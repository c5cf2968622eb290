#include "protocol/codec/type_lineage.h"

#include <fmt/core.h>

#include <algorithm>

namespace nimbara {
namespace {

using proto::FieldDefinition;
using proto::TypeDefinition;

bool continues_field(const FieldDefinition& previous, const FieldDefinition& field) {
  const bool is_widened = previous.type() == FieldDefinition::TYPE_INTEGER &&
                          field.type() == FieldDefinition::TYPE_NUMBER;
  return (previous.type() == field.type() || is_widened) &&
         previous.default_value().SerializeAsString() ==
             field.default_value().SerializeAsString() &&
         previous.former_settings_size() <= field.former_settings_size();
}

}  // namespace

TypesByName read_all_types(const proto::WorldDefinition& definition) {
  proto::Content content;
  TypesByName types_by_name;
  if (!content.ParseFromString(definition.content())) return types_by_name;
  for (auto* types : {content.mutable_types(), content.mutable_retired_types()}) {
    for (TypeDefinition& type : *types) types_by_name[type.name()].Swap(&type);
  }
  return types_by_name;
}

std::vector<TypeDefinition::RetiredField> list_all_fields(const TypeDefinition& type) {
  std::vector fields(type.retired_fields().begin(), type.retired_fields().end());
  for (const FieldDefinition& field : type.fields()) {
    *fields.emplace_back().mutable_field() = field;
    fields.back().set_last_version(type.version());
  }
  return fields;
}

std::string find_missing_history(const TypeDefinition& current, const TypeDefinition& replacement) {
  if (replacement.version() < current.version())
    return fmt::format("version {} of types.{}", current.version(), current.name());
  std::map<std::string, std::vector<FieldDefinition>> fields_by_name;
  for (const auto& entry : list_all_fields(replacement))
    fields_by_name[entry.field().name()].push_back(entry.field());
  for (const auto& entry : list_all_fields(current)) {
    const FieldDefinition& previous = entry.field();
    const auto is_successor = [&](const auto& field) { return continues_field(previous, field); };
    if (std::ranges::any_of(fields_by_name[previous.name()], is_successor)) continue;
    return fmt::format("a former type or default of types.{}.fields.{}", current.name(),
                       previous.name());
  }
  if (replacement.revision() < current.revision())
    return fmt::format("a change of visibility in types.{}", current.name());
  return {};
}

std::string find_missing_history(const proto::WorldDefinition& current,
                                 const proto::WorldDefinition& replacement) {
  const TypesByName types = read_all_types(replacement);
  for (const auto& [name, previous] : read_all_types(current)) {
    const auto type = types.find(name);
    if (type == types.end()) return "types." + name;
    std::string description = find_missing_history(previous, type->second);
    if (!description.empty()) return description;
  }
  return {};
}

}  // namespace nimbara
