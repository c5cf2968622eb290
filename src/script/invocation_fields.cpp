// Custom fields and their migration.
#include <fmt/core.h>

#include <algorithm>

#include "game/objects.h"
#include "script/freezing.h"
#include "script/invocation.h"

namespace nimbara::script {
namespace {

// In a migration nil stands for the default in the files, so it gets every other implicit value.
std::map<std::string, proto::Value> collect_migration_input(const proto::ObjectData& data,
                                                            const proto::TypeDefinition& type) {
  std::map<std::string, proto::Value> values = game::collect_saved_fields(data);
  for (const proto::TypeDefinition::RetiredField& retired : type.retired_fields()) {
    if (retired.last_version() >= data.state_version())
      values.try_emplace(retired.field().name(), game::get_implicit_value(retired.field()));
  }
  for (const proto::FieldDefinition& field : type.fields()) {
    if (field.has_changed_default())
      values.try_emplace(field.name(), game::get_implicit_value(field));
  }
  return values;
}

// A value that equals the default is not saved, but a migration must read it like any other. A
// field that is newer than `version` - 1 stays nil.
void insert_defaults(lua_State* state, int table_index, const proto::TypeDefinition& type,
                     std::uint32_t version) {
  for (const proto::FieldDefinition& field : type.fields()) {
    if (field.first_migration_version() == 0 || field.first_migration_version() > version) continue;
    push_string(state, field.name());
    const bool is_absent = lua_rawget(state, table_index) == LUA_TNIL;
    lua_pop(state, 1);
    if (!is_absent) continue;
    push_string(state, field.name());
    push_value(state, field.has_changed_default() ? field.changed_default()
                                                  : game::get_implicit_value(field));
    lua_rawset(state, table_index);
  }
}

}  // namespace

void Invocation::push_field(ObjectId id, const std::string& name) {
  const proto::FieldDefinition& field = get_field_definition(id, name);
  if (const BoundTables::Binding* binding = bound_tables_.find_binding({id, &field}))
    return bound_tables_.push_table(*binding);
  proto::Value value = game::get_field(*transaction_.get_object(id).data, field);
  push_value(state_, value);
  if (lua_istable(state_, -1)) bound_tables_.bind_first_read({id, &field}, std::move(value));
}

void Invocation::write_field(ObjectId id, const std::string& name, int index) {
  const proto::FieldDefinition& field = get_field_definition(id, name);
  proto::Value value = read_field_value(state_, field, index);
  game::set_field(transaction_, id, field, value);
  if (field.type() != proto::FieldDefinition::TYPE_TABLE) return;
  if (lua_isnil(state_, index)) {
    value = game::get_field(*transaction_.get_object(id).data, field);
    push_value(state_, value);
  } else {
    lua_pushvalue(state_, index);
  }
  bound_tables_.bind_assigned({id, &field}, std::move(value));
  lua_pop(state_, 1);
}

void Invocation::initialize_field(ObjectId id, const std::string& name, int index) {
  const proto::FieldDefinition& field = get_field_definition(id, name);
  game::set_field(transaction_, id, field, read_field_value(state_, field, index));
}

const proto::TypeDefinition* Invocation::migrate_object(ObjectId id) {
  const Object object = get_object(id);
  const proto::TypeDefinition* type = transaction_.get_content().find_type(object);
  if (type == nullptr) return nullptr;
  const std::uint32_t revision = game::get_server_state(*object.data).type_revision();
  if (revision > type->revision()) {
    host_->request_later_definition();
    wait_for_rerun();
  }
  if (object.data->state_version() < type->version()) run_migrations(object, *type);
  if (revision < type->revision()) game::relocate_fields(transaction_, id);
  return type;
}

void Invocation::save_bound_tables() {
  std::erase_if(bound_tables_.get_bindings(), [&](const BoundTables::Binding& binding) {
    return !transaction_.get_store().contains(binding.key.first);
  });
  for (BoundTables::Binding& binding : bound_tables_.get_bindings()) {
    const auto& [id, field] = binding.key;
    bound_tables_.push_table(binding);
    const proto::Value value = read_value(state_, -1);
    lua_pop(state_, 1);
    std::string bytes = value.SerializeAsString();
    if (bytes == binding.saved_value) continue;
    static_cast<void>(migrate_object(id));  // A rollback may have undone the migration.
    game::set_field(transaction_, id, *field, value);
    binding.saved_value = std::move(bytes);
  }
}

const proto::FieldDefinition& Invocation::get_field_definition(ObjectId id,
                                                               const std::string& name) {
  const proto::TypeDefinition* type = migrate_object(id);
  if (type == nullptr) {
    raise_error(state_,
                fmt::format("object {} has no type that the world defines, so it has no field '{}'",
                            to_number(id), name));
  }
  const proto::FieldDefinition* field = game::find_field(*type, name);
  if (field == nullptr)
    raise_error(state_, fmt::format("type '{}' has no field '{}'", type->name(), name));
  return *field;
}

// Without a migration the saved fields stay as they are, also those that the type has lost.
void Invocation::run_migrations(const Object& object, const proto::TypeDefinition& type) {
  std::span<const Handler> migrations = handlers_.find(HandlerType::migration, type.name());
  migrations = {
      std::ranges::upper_bound(migrations, object.data->state_version(), {}, &Handler::version),
      migrations.end()};
  transaction_.set_state_version(object.id, type.version());
  if (migrations.empty()) return;

  lua_newtable(state_);
  const int fields = lua_gettop(state_);
  for (const auto& [name, value] : collect_migration_input(*object.data, type)) {
    push_string(state_, name);
    push_value(state_, value);
    lua_rawset(state_, fields);
  }
  is_migrating_ = true;
  try {
    for (const Handler& migration : migrations) {
      insert_defaults(state_, fields, type, migration.version);
      lua_pushvalue(state_, fields);
      call_handlers({&migration, 1}, 1);
    }
  } catch (...) {
    is_migrating_ = false;
    throw;
  }
  is_migrating_ = false;
  game::clear_fields(transaction_, object.id);
  for (const proto::FieldDefinition& field : type.fields()) {
    push_string(state_, field.name());
    lua_rawget(state_, fields);
    game::set_field(transaction_, object.id, field, read_field_value(state_, field, -1));
    lua_pop(state_, 1);
  }
  lua_pop(state_, 1);
}

}  // namespace nimbara::script
