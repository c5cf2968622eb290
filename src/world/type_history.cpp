#include "world/type_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "protocol/codec/type_lineage.h"

namespace nimbara::world {
namespace {

using proto::FieldDefinition;
using proto::TypeDefinition;

constexpr std::size_t max_history_byte_count = 2U << 20U;

void check_versions(const TypeDefinition& previous, const TypeDefinition& type) {
  if (type.version() < previous.version()) {
    throw std::runtime_error(fmt::format(
        "types.{}.version is {}, but objects are saved with version {}. A version can't decrease; "
        "to undo a migration, raise the version and migrate back",
        type.name(), type.version(), previous.version()));
  }
  const auto has_migration = [&](std::uint64_t version) {
    return std::ranges::binary_search(type.migration_versions(), version);
  };
  for (const std::uint32_t version : previous.migration_versions()) {
    if (has_migration(version)) continue;
    throw std::runtime_error(
        fmt::format("define_migration(\"{}\", {}) was removed, but dormant objects may still need "
                    "it. Restore it",
                    type.name(), version));
  }
  for (std::uint64_t version = previous.version() + 1ULL; version <= type.version(); ++version) {
    if (has_migration(version)) continue;
    throw std::runtime_error(fmt::format(
        "types.{0}.version is {1}, but no script has define_migration(\"{0}\", {2}). Add it, "
        "with an empty function if no saved value changes",
        type.name(), type.version(), version));
  }
}

// Returns false if `field` has another type than `previous`, and so starts a new history.
bool inherit_default(const FieldDefinition& previous, FieldDefinition& field) {
  const bool is_widened = previous.type() == FieldDefinition::TYPE_INTEGER &&
                          field.type() == FieldDefinition::TYPE_NUMBER;
  if (previous.type() != field.type() && !is_widened) return false;
  const proto::Value edited_default = game::get_implicit_value(field);
  *field.mutable_default_value() = previous.default_value();
  if (!game::are_equal(edited_default, game::get_implicit_value(field)))
    *field.mutable_changed_default() = edited_default;
  return true;
}

// Records the settings of `previous`, a field of a type with `version`, if `field` is the first to
// change them since the type reached that version.
void inherit_settings(const FieldDefinition& previous, std::uint32_t version,
                      FieldDefinition& field) {
  auto& history = *field.mutable_former_settings() = previous.former_settings();
  const bool has_changed = previous.type() != field.type() ||
                           previous.visibility() != field.visibility() ||
                           !game::are_equal(previous.changed_default(), field.changed_default());
  if (!has_changed || (!history.empty() && history.rbegin()->last_version() == version)) return;
  FieldDefinition::FormerSettings& settings = *history.Add();
  settings.set_last_version(version);
  settings.set_type(previous.type());
  settings.set_visibility(previous.visibility());
  if (previous.has_changed_default())
    *settings.mutable_changed_default() = previous.changed_default();
}

void inherit_history(const TypeDefinition& previous, TypeDefinition& type) {
  check_versions(previous, type);
  *type.mutable_former_versions() = previous.former_versions();
  if (type.version() > previous.version()) type.add_former_versions(previous.version());
  // The fields whose values an object of the previous version has.
  std::map<std::string, FieldDefinition> saved_fields;
  for (const FieldDefinition& field : previous.fields()) saved_fields[field.name()] = field;
  for (const TypeDefinition::RetiredField& retired : previous.retired_fields()) {
    if (retired.last_version() == previous.version()) {
      saved_fields[retired.field().name()] = retired.field();
    } else {
      *type.add_retired_fields() = retired;
    }
  }

  bool is_new_revision = type.version() != previous.version();
  for (FieldDefinition& field : *type.mutable_fields()) {
    const auto saved = saved_fields.find(field.name());
    if (saved == saved_fields.end()) {
      // The last migration may have written it as an undeclared field.
      is_new_revision = is_new_revision || !type.migration_versions().empty();
      const auto has_name = [&](const auto& retired) {
        return retired.field().name() == field.name();
      };
      if (std::ranges::none_of(type.retired_fields(), has_name)) continue;
      throw std::runtime_error(
          fmt::format("types.{}.fields.{} was dropped by a migration, but dormant objects may "
                      "still have its old values. Choose another name",
                      type.name(), field.name()));
    }
    is_new_revision = is_new_revision || saved->second.visibility() != field.visibility() ||
                      saved->second.type() != field.type();
    if (inherit_default(saved->second, field)) {
      inherit_settings(saved->second, previous.version(), field);
      field.set_first_migration_version(saved->second.first_migration_version());
      if (field.first_migration_version() == 0 && type.version() > previous.version())
        field.set_first_migration_version(previous.version() + 1);
      saved_fields.erase(saved);
    } else if (type.version() == previous.version()) {
      throw std::runtime_error(
          fmt::format("types.{0}.fields.{1} has another type than its saved values. Raise "
                      "types.{0}.version and convert them in a migration, or choose another name",
                      type.name(), field.name()));
    }
  }

  for (const auto& [name, field] : saved_fields) {
    is_new_revision = is_new_revision || field.visibility() != FieldDefinition::VISIBILITY_SERVER;
    TypeDefinition::RetiredField& retired = *type.add_retired_fields();
    *retired.mutable_field() = field;
    retired.mutable_field()->set_visibility(FieldDefinition::VISIBILITY_SERVER);
    inherit_settings(field, previous.version(), *retired.mutable_field());
    retired.set_last_version(previous.version());
  }
  type.set_revision(previous.revision() + (is_new_revision ? 1 : 0));
}

// One of the two descends from the other, unless a release up to 0.3.0 has edited a type whose
// history shard 0 had lost. The fields of only the older one are then retired.
TypeDefinition merge_type(TypeDefinition newer, TypeDefinition older) {
  if (find_missing_history(older, newer).empty()) return newer;
  if (find_missing_history(newer, older).empty()) return older;
  if (newer.version() < older.version()) newer.Swap(&older);
  std::set<std::string> names;
  for (const auto& entry : list_all_fields(newer)) names.insert(entry.field().name());
  for (const auto& entry : list_all_fields(older)) {
    if (!names.contains(entry.field().name())) *newer.add_retired_fields() = entry;
  }
  newer.set_revision(std::max(newer.revision(), older.revision()) + 1);
  const std::string description = find_missing_history(older, newer);
  if (description.empty()) return newer;
  throw std::runtime_error(fmt::format(
      "the shards disagree on {}, so saved values would change. Restore the city from a backup",
      description));
}

}  // namespace

void merge_type_history(const proto::WorldDefinition& other, proto::Content& current) {
  TypesByName other_types = read_all_types(other);
  for (auto* types : {current.mutable_types(), current.mutable_retired_types()}) {
    for (TypeDefinition& type : *types) {
      if (const auto entry = other_types.extract(type.name()))
        type = merge_type(type, entry.mapped());
    }
  }
  for (const auto& [name, type] : other_types) *current.add_retired_types() = type;
}

void inherit_type_history(const proto::Content& current, proto::Content& edited,
                          proto::ChangeDefinition& change) {
  const std::size_t edited_byte_count = edited.ByteSizeLong();
  std::map<std::string, const TypeDefinition*> previous_types;
  for (const auto* types : {&current.types(), &current.retired_types()}) {
    for (const TypeDefinition& type : *types) previous_types[type.name()] = &type;
  }
  std::map<std::string, const TypeDefinition*> types;
  for (TypeDefinition& type : *edited.mutable_types()) {
    if (const auto previous = previous_types.extract(type.name()))
      inherit_history(*previous.mapped(), type);
    types[type.name()] = &type;
  }
  for (const auto& [name, type] : previous_types) *edited.add_retired_types() = *type;
  if (edited.ByteSizeLong() > edited_byte_count + max_history_byte_count) {
    throw std::runtime_error(
        fmt::format("the removed types, removed fields and former defaults would exceed {} bytes",
                    max_history_byte_count));
  }

  const auto initialize_object = [&](proto::ObjectData& data) {
    const auto type = types.find(game::get_public_state(data).type_name());
    if (type != types.end()) game::initialize_fields(*type->second, data);
  };
  initialize_object(*change.mutable_definition()->mutable_new_character());
  for (proto::Object& object : *change.mutable_new_objects())
    initialize_object(*object.mutable_data());
}

}  // namespace nimbara::world
