#include "script/bindings/migration.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "index/saved_fields.h"
#include "script/bindings/invocation.h"
#include "script/bindings/value_checks.h"
#include "script/bindings/values.h"

namespace nimbara::script {
namespace {

constexpr int max_undeclared_field_count = 16;

// A field, and the versions of its type that had it.
struct VersionedField {
  proto::FieldDefinition definition;
  std::uint32_t first_version = 0;
  std::uint32_t last_version = 0;

  [[nodiscard]] bool is_in_version(std::uint32_t version) const {
    return first_version <= version && version <= last_version;
  }
};

// Returns the current and the retired fields, with the settings that they had when the type reached
// `version`.
std::vector<VersionedField> collect_fields(const proto::TypeDefinition& type,
                                           std::uint64_t version) {
  std::vector<VersionedField> fields;
  const auto add_field = [&](proto::FieldDefinition field, std::uint32_t last_version) {
    const auto settings =
        std::ranges::lower_bound(field.former_settings(), version, {},
                                 &proto::FieldDefinition::FormerSettings::last_version);
    if (settings != field.former_settings().end()) {
      field.set_type(settings->type());
      field.set_visibility(settings->visibility());
      field.clear_changed_default();
      if (settings->has_changed_default())
        *field.mutable_changed_default() = settings->changed_default();
    }
    const std::uint32_t first_version =
        field.first_migration_version() == 0 ? last_version : field.first_migration_version() - 1;
    // A new field has its first default, also if release 0.3.0 has recorded no settings.
    if (first_version >= version) field.clear_changed_default();
    fields.push_back({std::move(field), first_version, last_version});
  };
  for (const proto::FieldDefinition& field : type.fields()) add_field(field, type.version());
  for (const proto::TypeDefinition::RetiredField& retired : type.retired_fields())
    add_field(retired.field(), retired.last_version());
  return fields;
}

std::uint32_t get_next_version(const proto::TypeDefinition& type, std::uint32_t version) {
  const auto next = std::ranges::upper_bound(type.former_versions(), version);
  std::uint32_t next_version = next == type.former_versions().end() ? type.version() : *next;
  // Release 0.3.0 has saved no former_versions, but its fields name some of them.
  const auto add_version = [&](std::uint32_t other) {
    if (other > version) next_version = std::min(next_version, other);
  };
  const auto add_first_version = [&](const proto::FieldDefinition& field) {
    if (field.first_migration_version() != 0) add_version(field.first_migration_version() - 1);
  };
  std::ranges::for_each(type.fields(), add_first_version);
  for (const proto::TypeDefinition::RetiredField& retired : type.retired_fields()) {
    add_version(retired.last_version());
    add_first_version(retired.field());
  }
  return next_version;
}

// Does nothing if the table at the top of the stack has `name`.
void insert_value(lua_State* state, const std::string& name, const proto::Value& value) {
  push_string(state, name);
  const bool is_absent = lua_rawget(state, -2) == LUA_TNIL;
  lua_pop(state, 1);
  if (!is_absent) return;
  push_string(state, name);
  push_value(state, value);
  lua_rawset(state, -3);
}

// Edits the table at the top of the stack. `previous_version` is that of the migration that has
// edited it last, or 0.
void call_migration(lua_State* state, const Handler& migration,
                    std::span<const VersionedField> fields, std::uint32_t previous_version) {
  // A value that equals the first default is not saved, but a migration reads it like any other.
  for (const VersionedField& field : fields) {
    if (!field.is_in_version(migration.version - 1)) continue;
    // After another migration to the same version, the name belongs to the field's successor.
    const auto is_successor = [&](const VersionedField& other) {
      return &other != &field && other.definition.name() == field.definition.name() &&
             other.is_in_version(migration.version);
    };
    if (previous_version == migration.version && std::ranges::any_of(fields, is_successor))
      continue;
    const bool was_left_nil = field.first_version < previous_version;
    insert_value(state, field.definition.name(),
                 was_left_nil && field.definition.has_changed_default()
                     ? field.definition.changed_default()
                     : game::get_implicit_value(field.definition));
  }
  Sandbox::get(state).invocation->push_handler(migration);
  lua_pushvalue(state, -2);
  lua_call(state, 1, 0);
}

// Saves the table at the top of the stack. If its values don't fit the fields of `version`, fails
// if `is_required`, and otherwise returns false.
bool save_values(lua_State* state, game::Transaction& transaction, const Object& object,
                 std::span<const VersionedField> fields, std::uint32_t version, bool is_required) {
  std::vector<game::FieldAssignment> assignments;
  for (const VersionedField& field : fields) {
    if (!field.is_in_version(version)) continue;
    push_string(state, field.definition.name());
    const bool is_nil = lua_rawget(state, -2) == LUA_TNIL;
    proto::Value value = is_required ? read_field_value(state, field.definition, -1)
                                     : read_value(state, -1, describe_field(field.definition));
    lua_pop(state, 1);
    if (!is_nil && !game::convert_to_field_type(field.definition, value)) return false;
    assignments.push_back({&field.definition, std::move(value)});
  }
  if (!game::fits_section_limits(*object.data, assignments)) {
    game::require_within_limit(!is_required,
                               "after its migration to version {}, the fields of one visibility of "
                               "object {} exceed the limit of {} bytes",
                               version, to_number(object.id), game::max_field_byte_count);
    return false;
  }
  transaction.set_state_version(object.id, version);
  game::replace_fields(transaction, object.id, assignments);
  return true;
}

// Adds the values to the table at the top of the stack whose fields were declared while `object`
// was dormant.
void insert_declared_values(lua_State* state, const Object& object,
                            const proto::TypeDefinition& type) {
  proto::ServerState server_state = game::get_server_state(*object.data);
  if (server_state.undeclared_fields().empty()) return;
  const std::uint32_t version = object.data->state_version();
  for (const VersionedField& field : collect_fields(type, version + 1ULL)) {
    for (proto::Field& saved : *server_state.mutable_undeclared_fields()) {
      if (saved.name() == field.definition.name() && field.is_in_version(version) &&
          game::convert_to_field_type(field.definition, *saved.mutable_value()))
        insert_value(state, saved.name(), saved.value());
    }
  }
}

// Replaces ServerState.undeclared_fields with those of the table at the top of the stack. `object`
// has the state before the migration.
void save_undeclared_values(lua_State* state, game::Transaction& transaction, const Object& object,
                            const proto::TypeDefinition& type) {
  const Object migrated = transaction.get_object(object.id);
  std::set<std::string> names;
  if (migrated.data->state_version() == type.version()) {
    for (lua_pushnil(state); lua_next(state, -2) != 0; lua_pop(state, 1)) {
      if (lua_type(state, -2) == LUA_TSTRING && is_utf8(get_string(state, -2)))
        names.emplace(get_string(state, -2));
    }
    for (const VersionedField& field : collect_fields(type, type.version()))
      names.erase(field.definition.name());
    for (const auto& [name, value] : game::collect_saved_fields(*object.data)) names.erase(name);
  }
  proto::ServerState server_state = game::get_server_state(*migrated.data);
  auto& fields = *server_state.mutable_undeclared_fields();
  if (names.empty() && fields.empty()) return;
  fields.Clear();
  for (const std::string& name : names | std::views::take(max_undeclared_field_count)) {
    push_string(state, name);
    lua_rawget(state, -2);
    if (std::optional<proto::Value> value = try_read_value(state, -1)) {
      proto::Field& field = *fields.Add();
      field.set_name(name);
      *field.mutable_value() = std::move(*value);
      if (game::count_bytes(fields) > game::max_field_byte_count) fields.RemoveLast();
    }
    lua_pop(state, 1);
  }
  transaction.set_state(object.id, server_state);
}

}  // namespace

void run_migration_step(lua_State* state, game::Transaction& transaction, ObjectId id,
                        const proto::TypeDefinition& type, std::span<const Handler> migrations) {
  const Object object = transaction.get_object(id);
  std::uint32_t version = object.data->state_version();
  auto migration = std::ranges::upper_bound(migrations, version, {}, &Handler::version);
  version = get_next_version(type, version);
  // Without a migration the saved fields stay as they are, also those that the type has lost.
  // A migration may rely on on_create, which a service character has not run.
  if (migration == migrations.end() || migration->version > version ||
      (is_service_character(*object.data) && game::collect_saved_fields(*object.data).empty()))
    return transaction.set_state_version(id, version);

  lua_newtable(state);
  for (const auto& [name, value] : game::collect_saved_fields(*object.data))
    insert_value(state, name, value);
  insert_declared_values(state, object, type);
  // Values that don't fit a version would have failed in a live object too. A later edit may be the
  // correction, so they pass on to it.
  for (std::uint32_t previous_version = 0;; version = get_next_version(type, version)) {
    const std::vector<VersionedField> fields = collect_fields(type, version);
    for (; migration != migrations.end() && migration->version <= version; ++migration)
      call_migration(state, *migration, fields,
                     std::exchange(previous_version, migration->version));
    if (save_values(state, transaction, object, fields, version, /*is_required=*/false)) break;
    if (save_values(state, transaction, object, collect_fields(type, version + 1ULL), version,
                    /*is_required=*/version == type.version()))
      break;
  }
  save_undeclared_values(state, transaction, object, type);
  lua_pop(state, 1);
}

}  // namespace nimbara::script
