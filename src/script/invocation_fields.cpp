// Custom fields and their migration.
#include <fmt/core.h>

#include <algorithm>

#include "game/objects.h"
#include "script/freezing.h"
#include "script/invocation.h"

namespace nimbara::script {
namespace {

const char* describe_type(proto::FieldDefinition::Type type) {
  constexpr const char* descriptions[] = {"a boolean", "an integer", "a number",
                                          "a string",  "an Object",  "a table"};
  return descriptions[std::min<std::size_t>(type, std::size(descriptions) - 1)];
}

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
  const auto table = std::ranges::find(bound_tables_, FieldKey{id, &field}, &BoundTable::key);
  if (table != bound_tables_.end()) {
    lua_rawgeti(state_, LUA_REGISTRYINDEX, table->reference);
    return;
  }
  push_value(state_, game::get_field(*transaction_.get_object(id).data, field));
  if (!lua_istable(state_, -1)) return;
  lua_pushvalue(state_, -1);
  bound_tables_.push_back({{id, &field}, luaL_ref(state_, LUA_REGISTRYINDEX)});
}

// Another value ends the binding of a table, which would otherwise overwrite it later.
void Invocation::write_field(ObjectId id, const std::string& name, int index) {
  const proto::FieldDefinition& field = get_field_definition(id, name);
  save_field(id, field, index);
  const auto table = std::ranges::find(bound_tables_, FieldKey{id, &field}, &BoundTable::key);
  if (table == bound_tables_.end()) return;
  lua_rawgeti(state_, LUA_REGISTRYINDEX, table->reference);
  if (lua_rawequal(state_, index, -1) == 0) {
    luaL_unref(state_, LUA_REGISTRYINDEX, table->reference);
    bound_tables_.erase(table);
  }
  lua_pop(state_, 1);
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
  for (const BoundTable& table : bound_tables_) {
    const auto& [id, field] = table.key;
    const Object* object = transaction_.get_store().find(id);
    if (object == nullptr) continue;
    static_cast<void>(migrate_object(id));
    lua_rawgeti(state_, LUA_REGISTRYINDEX, table.reference);
    save_field(id, *field, -1);
    lua_pop(state_, 1);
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

void Invocation::save_field(ObjectId id, const proto::FieldDefinition& field, int index) {
  proto::Value value = read_value(state_, index);
  if (!lua_isnil(state_, index) && !game::convert_to_field_type(field, value)) {
    raise_error(state_, fmt::format("field '{}' needs {}, not this {}", field.name(),
                                    describe_type(field.type()),
                                    value.has_object() ? "Object" : luaL_typename(state_, index)));
  }
  game::set_field(transaction_, id, field, value);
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
    save_field(object.id, field, -1);
    lua_pop(state_, 1);
  }
  lua_pop(state_, 1);
}

// The rollback may have undone the object's migration too.
void Invocation::refill_table(const BoundTable& table) {
  const auto& [id, field] = table.key;
  if (transaction_.get_store().find(id) == nullptr) return;
  static_cast<void>(migrate_object(id));
  lua_rawgeti(state_, LUA_REGISTRYINDEX, table.reference);
  const int bound = lua_gettop(state_);
  for (lua_pushnil(state_); lua_next(state_, bound) != 0; lua_pop(state_, 1)) {
    lua_pushvalue(state_, -2);
    lua_pushnil(state_);
    lua_rawset(state_, bound);
  }
  push_value(state_, game::get_field(*transaction_.get_object(id).data, *field));
  copy_entries(state_, bound + 1, bound);
  lua_pop(state_, 2);
}

}  // namespace nimbara::script
