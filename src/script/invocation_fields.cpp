// Custom fields and their migration.
#include <fmt/core.h>

#include <algorithm>

#include "game/objects.h"
#include "script/invocation.h"
#include "script/migration.h"

namespace nimbara::script {

void Invocation::push_field(ObjectId id, const std::string& name) {
  const proto::FieldDefinition& field = get_field_definition(id, name);
  if (const BoundTables::Binding* binding = bound_tables_.find_binding({id, &field}))
    return bound_tables_.push_table(*binding);
  proto::Value value = game::get_field(*transaction_.get_object(id).data, field);
  push_value(state_, value);
  if (!lua_istable(state_, -1)) return;
  assigned_tables_.exclude_reachable(lua_gettop(state_));
  bound_tables_.bind_first_read({id, &field}, std::move(value));
}

void Invocation::write_field(ObjectId id, const std::string& name, int index) {
  const proto::FieldDefinition& field = get_field_definition(id, name);
  const proto::Value value = read_field_value(state_, field, index);
  require_writable(id);
  game::set_field(transaction_, id, field, value);
  if (field.type() != proto::FieldDefinition::TYPE_TABLE) return;
  assigned_tables_.record_assignment({id, &field}, lua_absindex(state_, index), value);
  bound_tables_.record_assignment({id, &field}, lua_absindex(state_, index), value);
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
  if (object.data->state_version() < type->version()) migrated_ids_.insert(id);
  while (transaction_.get_store().get(id).data->state_version() < type->version())
    advance_version(id, *type);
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
    std::string bytes = value.SerializeAsString();
    if (bytes != binding.saved_value || assigned_tables_.get_size() > 0)
      assigned_tables_.exclude_reachable(lua_gettop(state_));
    lua_pop(state_, 1);
    if (bytes == binding.saved_value) continue;
    static_cast<void>(migrate_object(id));  // A rollback may have undone the migration.
    require_writable(id);
    game::set_field(transaction_, id, *field, value);
    binding.saved_value = std::move(bytes);
  }
}

void Invocation::save_item_tables(ObjectId item) {
  const ObjectStore& store = transaction_.get_store();
  save_assigned_tables([&](ObjectId id) {
    while (id != item && id != ObjectId{} && store.contains(id)) id = store.get(id).holder;
    return id == item;
  });
}

// A later handler of the transaction must not read the outdated copy.
void Invocation::finish_handler() {
  save_bound_tables();
  for (const BoundTables::FieldKey& key :
       save_assigned_tables([&](ObjectId id) { return transaction_.get_store().contains(id); })) {
    std::erase_if(bound_tables_.get_bindings(),
                  [&](const BoundTables::Binding& binding) { return binding.key == key; });
  }
  assigned_tables_.clear_assignments();
}

std::vector<BoundTables::FieldKey> Invocation::save_assigned_tables(
    const std::function<bool(ObjectId)>& is_selected) {
  std::vector<BoundTables::FieldKey> changed_keys;
  for (const AssignedTables::Assignment& assignment :
       assigned_tables_.collect_assignments(is_selected)) {
    if (!assigned_tables_.push_table(assignment)) continue;
    const proto::Value value = read_value(state_, -1);
    lua_pop(state_, 1);
    const bool is_empty = value.has_list() && value.list().elements().empty();
    if (is_empty || value.SerializeAsString() == assignment.saved_value) continue;
    const auto& [id, field] = assignment.key;
    const proto::Value saved = game::get_field(*transaction_.get_object(id).data, *field);
    if (game::are_equal(value, saved)) continue;
    if (saved.SerializeAsString() != assignment.saved_value ||
        assigned_tables_.may_have_failed_write(assignment)) {
      raise_error(
          state_,
          fmt::format(
              "a table was changed after it was assigned to field '{}', and "
              "that field was changed too or a failed pcall may have changed the table; assign "
              "the table after its last change",
              field->name()));
    }
    game::set_field(transaction_, id, *field, value);
    assigned_tables_.record_save(assignment, value);
    changed_keys.push_back(assignment.key);
  }
  return changed_keys;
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

void Invocation::advance_version(ObjectId id, const proto::TypeDefinition& type) {
  is_migrating_ = true;
  try {
    run_migration_step(state_, transaction_, id, type,
                       handlers_.find(HandlerType::migration, type.name()));
  } catch (...) {
    is_migrating_ = false;
    throw;
  }
  is_migrating_ = false;
  game::relocate_fields(transaction_, id);
}

}  // namespace nimbara::script
