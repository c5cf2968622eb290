// One run of a handler: its view of the world, and the state that ends with it.
#pragma once

#include <set>

#include "game/transaction/custom_fields.h"
#include "script/bindings/assignment_log.h"
#include "script/bindings/bound_tables.h"
#include "script/bindings/handler_table.h"
#include "script/bindings/host.h"
#include "script/bindings/read_digest.h"
#include "script/bindings/replay_offsets.h"
#include "script/bindings/saved_state.h"
#include "script/bindings/values.h"

namespace nimbara::script {

// Methods that take no lua_State may still raise Lua errors, and throw game::Refusal.
class Invocation {
 public:
  // `host` is null for a migration alone, which can't use the API.
  Invocation(Sandbox& sandbox, const HandlerTable& handlers, game::Transaction& transaction,
             Host* host, std::uint64_t definition_version);
  ~Invocation();
  Invocation(const Invocation&) = delete;
  Invocation& operator=(const Invocation&) = delete;

  // Raises an error while the scripts load.
  [[nodiscard]] static Invocation& get(lua_State* state);
  // Runs `function`, raises its game::Refusal as a Lua error, and charges for its changes.
  int call_guarded(const std::function<int()>& function);
  // Pushes the function. Errors without a position of their own get that of its definition.
  void push_handler(const Handler& handler);
  // Calls each handler with the `argument_count` values at the top of the stack, and pops them.
  void call_handlers(std::span<const Handler> handlers, int argument_count);

  [[nodiscard]] game::Transaction& get_transaction() { return transaction_; }
  [[nodiscard]] Host& get_host() { return *host_; }
  [[nodiscard]] const HandlerTable& get_handlers() const { return handlers_; }
  [[nodiscard]] std::uint64_t draw_random_number();
  [[nodiscard]] std::uint64_t get_definition_version() const { return definition_version_; }
  // Saves the state of a root that this handler has given work, which earlier scripts leave alone.
  void save_script_state(ObjectId root, proto::ScriptState state);

  // `bind` adds each result to it. A function that returns a table adds that table's source.
  [[nodiscard]] ReadDigest& get_digest() { return digest_; }
  // `request` identifies the query, so that no later one shares its answer.
  [[nodiscard]] RunPrefix start_query(std::string_view request);
  // As Host::hold_input. `name` distinguishes the inputs of one type.
  template <typename Value>
  [[nodiscard]] Value hold_input(std::string_view name, const std::function<HeldValue()>& read,
                                 const std::optional<ReadScope>& scope = {}) {
    digest_.add_bytes(name);
    digest_.add_number(HeldValue(std::in_place_type<Value>).index());
    return std::get<Value>(host_->hold_input(digest_.get_value(), read, scope));
  }
  // Returns the pose that the script sees. Built-in rules use the present one.
  [[nodiscard]] Pose read_root_pose(const Object& root);
  // Like read_root_pose, for a pose from which the script can derive a placement.
  [[nodiscard]] Pose read_root_coordinates(const Object& root);
  [[nodiscard]] ReplayOffsets& get_replay_offsets() { return replay_offsets_; }

  // The queries of an on_create wait for no other, because those waits could form cycles.
  void mark_as_creation() { is_creation_ = true; }
  // Returns IndexQuery.awaits_creation for a query of the type.
  [[nodiscard]] bool must_await_creation(const std::string& type_name) const {
    return !is_creation_ && !handlers_.find(HandlerType::create, type_name).empty();
  }

  // From now on, require_writable fails while the actor has a kept on_create.
  void protect_initialization() { is_initialization_protected_ = true; }
  // Call it before a change of a field or a property, which a retry of on_create could overwrite.
  void require_writable(ObjectId id);
  [[nodiscard]] bool has_met_kept_create_call() const { return has_met_kept_create_call_; }

  // Ends the handler if the object may be elsewhere. A held object is found only after its root,
  // because the log can't locate one, and the answer must not depend on the owner.
  [[nodiscard]] const Object* find_object(ObjectId id);
  // Like find_object, and refuses with RESULT_UNKNOWN_TARGET.
  [[nodiscard]] Object get_object(ObjectId id);
  [[nodiscard]] Object read_object(int index) { return get_object(read_object_id(state_, index)); }
  [[nodiscard]] Object read_root(int index);
  // Ends the handler after a request to the Host.
  [[noreturn]] void wait_for_rerun();
  [[nodiscard]] bool must_rerun() const { return must_rerun_; }
  // The roots that the handler has read, and the ids that it did not find.
  [[nodiscard]] std::vector<ObjectId>& get_parties() { return parties_; }

  // These three migrate the object first, and relocate its fields. A table that push_field returns
  // stays bound to its field, so that `object.fields.list[1] = 2` is saved.
  void push_field(ObjectId id, const std::string& name);
  void write_field(ObjectId id, const std::string& name, int index);
  // Assigns the values of the Lua table at `index`, whose keys are the names in `table`.
  void write_fields(ObjectId id, const proto::Value::Table& table, int index);
  [[nodiscard]] const proto::TypeDefinition* migrate_object(ObjectId id);
  [[nodiscard]] std::set<ObjectId>& get_migrated_ids() { return migrated_ids_; }
  // Runs one step of migrate_object.
  void advance_version(ObjectId id, const proto::TypeDefinition& type);
  [[nodiscard]] bool is_migrating() const { return is_migrating_; }
  // The assigned fields, also those whose value has not changed. A null field is the object's name.
  [[nodiscard]] std::vector<BoundTables::FieldKey>& get_assignments() { return assignments_; }
  // Call it before a rule reads or copies the objects for which `is_read` is true. The table of any
  // other may be invalid for now, such as a sequence with a gap, and then stays unsaved.
  void save_bound_tables(const std::function<bool(const Object&)>& is_read);
  // Saves the bound tables, and raises an error if a write to an assigned table is not saved. Call
  // it when a handler has returned.
  void finish_handler();
  // Undoes the changes of `call`, also those to bound tables, if it returns false.
  void attempt_call(const std::function<bool()>& call);

 private:
  void add_party(ObjectId id);
  // `type` is the result of migrate_object.
  [[nodiscard]] const proto::FieldDefinition& get_field_definition(
      ObjectId id, const proto::TypeDefinition* type, const std::string& name);
  // Binds the table at `index`, which was assigned to a field.
  void record_assignment(ObjectId id, const game::FieldAssignment& assignment, int index);
  // Moves the tables of sent, merged and deleted objects from bound_tables_ to assignment_log_.
  void unbind_removed_objects();
  void roll_back(game::Transaction::Savepoint savepoint);

  Sandbox& sandbox_;
  lua_State* state_;
  const HandlerTable& handlers_;
  game::Transaction& transaction_;
  Host* host_;
  std::uint64_t definition_version_;
  std::optional<std::uint64_t> random_state_;
  ReadDigest digest_{transaction_};
  bool must_rerun_ = false;
  bool is_migrating_ = false;
  bool is_creation_ = false;
  bool is_initialization_protected_ = false;
  bool has_met_kept_create_call_ = false;
  std::vector<ObjectId> parties_;
  std::set<ObjectId> migrated_ids_;
  std::vector<BoundTables::FieldKey> assignments_;
  ReplayOffsets replay_offsets_;
  BoundTables bound_tables_{state_};
  AssignmentLog assignment_log_{state_};
  int charged_operation_count_ = 0;
};

// Adapts a function of the API to lua_CFunction.
template <int (*Function)(lua_State*, Invocation&)>
int bind(lua_State* state) {
  Invocation& invocation = Invocation::get(state);
  const int result_count = invocation.call_guarded([&] { return Function(state, invocation); });
  for (int index = -result_count; index < 0; ++index)
    invocation.get_digest().add_lua_value(state, index);
  return result_count;
}

}  // namespace nimbara::script
