// Custom fields and their migration.
#include <fmt/core.h>

#include <algorithm>

#include "game/transaction/objects.h"
#include "script/bindings/invocation.h"
#include "script/bindings/migration.h"
#include "script/sandbox/freezing.h"

namespace nimbara::script {

void Invocation::push_field(ObjectId id, const std::string& name) {
  const proto::FieldDefinition& field = get_field_definition(id, migrate_object(id), name);
  if (BoundTables::Binding* binding = bound_tables_.find_binding({id, &field})) {
    binding->position = sandbox_.get_position();
    return bound_tables_.push_table(*binding);
  }
  proto::Value value = game::get_field(*transaction_.get_object(id).data, field);
  push_value(state_, value);
  if (!lua_istable(state_, -1)) return;
  digest_.add_bytes(value.SerializeAsString());
  bound_tables_.bind_first_read({id, &field}, std::move(value));
}

void Invocation::write_field(ObjectId id, const std::string& name, int index) {
  const proto::FieldDefinition& field = get_field_definition(id, migrate_object(id), name);
  const game::FieldAssignment assignment{&field, read_field_value(state_, field, index)};
  require_writable(id);
  game::set_fields(transaction_, id, {&assignment, 1});
  record_assignment(id, assignment, lua_absindex(state_, index));
}

void Invocation::write_fields(ObjectId id, const proto::Value::Table& table, int index) {
  if (table.fields().empty()) return;
  const proto::TypeDefinition* type = migrate_object(id);
  push_contents(state_, index);
  const auto push_field_value = [&](const std::string& name) {
    push_string(state_, name);
    lua_rawget(state_, -2);
    return lua_gettop(state_);
  };
  std::vector<game::FieldAssignment> assignments;
  assignments.reserve(table.fields().size());
  for (const proto::Field& entry : table.fields()) {
    const proto::FieldDefinition& field = get_field_definition(id, type, entry.name());
    assignments.push_back(
        {&field, read_field_value(state_, field, push_field_value(field.name()))});
    lua_pop(state_, 1);
  }
  require_writable(id);
  game::set_fields(transaction_, id, assignments);
  for (const game::FieldAssignment& assignment : assignments) {
    record_assignment(id, assignment, push_field_value(assignment.field->name()));
    lua_pop(state_, 1);
  }
  lua_pop(state_, 1);
}

void Invocation::record_assignment(ObjectId id, const game::FieldAssignment& assignment,
                                   int index) {
  assignments_.emplace_back(id, assignment.field);
  if (assignment.field->type() != proto::FieldDefinition::TYPE_TABLE) return;
  assignment_log_.record_assignment(AssignmentLog::Cause::assignment, *assignment.field, index);
  bound_tables_.record_assignment({id, assignment.field}, index, assignment.value);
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

void Invocation::unbind_removed_objects() {
  const auto is_removed = [&](const BoundTables::Binding& binding) {
    return !transaction_.get_store().contains(binding.key.first);
  };
  for (const BoundTables::Binding& binding : bound_tables_.get_bindings()) {
    if (!is_removed(binding)) continue;
    bound_tables_.push_table(binding);
    // Only a deleted object can have an invalid table, because the other removals save it first.
    if (try_read_value(state_, -1)) {
      assignment_log_.record_assignment(AssignmentLog::Cause::object_removal, *binding.key.second,
                                        lua_gettop(state_));
    }
    lua_pop(state_, 1);
  }
  std::erase_if(bound_tables_.get_bindings(), is_removed);
}

void Invocation::save_bound_tables(const std::function<bool(const Object&)>& is_read) {
  unbind_removed_objects();  // Those of a rollback, or of a built-in action.
  const ScriptPosition handler_position = sandbox_.default_position;
  for (BoundTables::Binding& binding : bound_tables_.get_bindings()) {
    const auto& [id, field] = binding.key;
    sandbox_.default_position = binding.position;
    bound_tables_.push_table(binding);
    const std::optional<proto::Value> value = is_read(transaction_.get_store().get(id))
                                                  ? read_field_value(state_, *field, -1)
                                                  : try_read_value(state_, -1);
    lua_pop(state_, 1);
    if (!value) continue;
    std::string bytes = value->SerializeAsString();
    if (bytes == binding.saved_value) continue;
    static_cast<void>(migrate_object(id));  // A rollback may have undone the migration.
    require_writable(id);
    game::set_field(transaction_, id, *field, *value);
    binding.saved_value = std::move(bytes);
  }
  sandbox_.default_position = handler_position;
}

void Invocation::finish_handler() {
  save_bound_tables([](const Object&) { return true; });
  if (const auto* assignment = assignment_log_.find_unsaved_write(bound_tables_)) {
    sandbox_.default_position = assignment->position;
    if (assignment->cause == AssignmentLog::Cause::object_removal) {
      raise_error(state_,
                  fmt::format("a table of field '{}' was changed after this line had sent, merged "
                              "or deleted its object; change the table earlier, or change "
                              "`nimbara.copy_table(...)` instead",
                              assignment->field->name()));
    }
    raise_error(
        state_,
        fmt::format("the table that this line assigned to field '{0}' was changed afterwards, but "
                    "the field has a copy; assign the table after its last change, change "
                    "`fields.{0}` instead, or assign `nimbara.copy_table(...)`",
                    assignment->field->name()));
  }
  assignment_log_.truncate_to(0);
}

const proto::FieldDefinition& Invocation::get_field_definition(ObjectId id,
                                                               const proto::TypeDefinition* type,
                                                               const std::string& name) {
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
