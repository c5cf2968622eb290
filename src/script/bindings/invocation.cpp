// Calls and the lookup of objects. invocation_fields.cpp has the custom fields.
#include "script/bindings/invocation.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "script/bindings/failures.h"

namespace nimbara::script {
namespace {

constexpr std::int64_t call_cost = 20;
constexpr std::int64_t operation_cost = 100;
constexpr std::size_t bytes_per_instruction = 8;

}  // namespace

Invocation::Invocation(Sandbox& sandbox, const HandlerTable& handlers,
                       game::Transaction& transaction, Host* host, std::uint64_t definition_version)
    : sandbox_(sandbox),
      state_(sandbox.get_state()),
      handlers_(handlers),
      transaction_(transaction),
      host_(host),
      definition_version_(definition_version),
      parties_{transaction.get_actor_id()} {
  sandbox_.invocation = this;
  sandbox_.reset_budget(handler_budget);
}

Invocation::~Invocation() { sandbox_.invocation = nullptr; }

Invocation& Invocation::get(lua_State* state) {
  Invocation* invocation = Sandbox::get(state).invocation;
  if (invocation == nullptr || invocation->is_migrating_) {
    raise_error(state,
                "this works only inside a handler, not while a script loads or in a migration");
  }
  return *invocation;
}

int Invocation::call_guarded(const std::function<int()>& function) {
  sandbox_.consume_instructions(call_cost);
  proto::ActionResult result;
  try {
    const int result_count = function();
    const auto& operations = transaction_.get_record().operations();
    bool has_removal = false;
    for (; charged_operation_count_ < operations.size(); ++charged_operation_count_) {
      const proto::Operation& operation = operations[charged_operation_count_];
      has_removal |= operation.has_delete_object() || operation.has_send_message();
      sandbox_.consume_instructions(
          operation_cost +
          static_cast<std::int64_t>(operation.ByteSizeLong() / bytes_per_instruction));
    }
    if (has_removal) unbind_removed_objects();
    return result_count;
  } catch (const game::Refusal& refusal) {
    result.set_code(refusal.code);
    digest_.add_number(refusal.code);
    if (refusal.code == proto::RESULT_LIMIT_EXCEEDED) {
      proto::Value message;
      message.set_text(sandbox_.add_position(refusal.cause.empty() ? "the change exceeds a limit"
                                                                   : refusal.cause));
      result.set_detail(message.SerializeAsString());
    }
  }
  // The transaction has applied its operations again, to undo the refused one.
  if (result.code() == proto::RESULT_LIMIT_EXCEEDED)
    sandbox_.consume_instructions(operation_cost * transaction_.get_savepoint().operation_count);
  raise_refusal(state_, result);
}

void Invocation::push_handler(const Handler& handler) {
  lua_rawgeti(state_, LUA_REGISTRYINDEX, handler.reference);
  lua_pushvalue(state_, -1);
  lua_Debug function;
  lua_getinfo(state_, ">S", &function);
  if (function.source[0] == '@')
    sandbox_.default_position = {function.source + 1, function.linedefined};
}

void Invocation::call_handlers(std::span<const Handler> handlers, int argument_count) {
  const int first_argument = lua_gettop(state_) - argument_count + 1;
  for (const Handler& handler : handlers) {
    push_handler(handler);
    for (int index = 0; index < argument_count; ++index)
      lua_pushvalue(state_, first_argument + index);
    lua_call(state_, argument_count, 0);
    if (assignment_log_.get_size() > 0) finish_handler();
  }
  lua_pop(state_, argument_count);
}

// SplitMix64.
std::uint64_t Invocation::draw_random_number() {
  if (!random_state_) random_state_ = host_->get_random_seed();
  std::uint64_t bits = *random_state_ += 0x9E3779B97F4A7C15U;
  bits = (bits ^ (bits >> 30U)) * 0xBF58476D1CE4E5B9U;
  bits = (bits ^ (bits >> 27U)) * 0x94D049BB133111EBU;
  return bits ^ (bits >> 31U);
}

void Invocation::save_script_state(ObjectId root, proto::ScriptState state) {
  raise_definition_version(state, definition_version_);
  set_script_state(transaction_, root, std::move(state));
}

RunPrefix Invocation::start_query(std::string_view request) {
  digest_.add_bytes(request);
  return {digest_.get_value(), transaction_.has_new_ids()};
}

Pose Invocation::read_root_pose(const Object& root) {
  transaction_.record_pose_read(root.id);
  digest_.add_number(transaction_.is_new_id(root.id) ? 0 : to_number(root.id));
  digest_.add_number(host_->get_pose_version(root.id));
  const auto pose = hold_input<Pose>("", [&] { return root.pose; });
  digest_.add_pose(pose);
  return pose;
}

Pose Invocation::read_root_coordinates(const Object& root) {
  const Pose pose = read_root_pose(root);
  replay_offsets_.record_read(transaction_.get_store().collect_group(root),
                              root.pose.position - pose.position);
  return pose;
}

void Invocation::require_writable(ObjectId id) {
  if (id != transaction_.get_actor_id() || !std::exchange(is_initialization_protected_, false) ||
      !has_kept_create_call(get_script_state(transaction_.get_actor())))
    return;
  has_met_kept_create_call_ = true;
  sandbox_.abort(
      fmt::format("on_create of object {} has failed, and its retry could overwrite this change; "
                  "correct on_create",
                  to_number(id)));
}

const Object* Invocation::find_object(ObjectId id) {
  const ObjectStore& store = transaction_.get_store();
  const Object* object = store.find(id);
  if (object != nullptr) {
    const proto::ObjectData& data = *object->data;
    sandbox_.consume_instructions(static_cast<std::int64_t>(
        (data.public_state().size() + data.controller_state().size() + data.server_state().size()) /
        bytes_per_instruction));
    if (std::ranges::count(parties_, store.get_root(*object).id) > 0) return object;
  }
  // The handler has created, deleted or sent a touched object.
  const auto& touched_objects = transaction_.get_editor().get_touched_objects();
  sandbox_.consume_instructions(std::ssize(touched_objects) / 4);
  const auto touched = std::ranges::find(
      touched_objects, object == nullptr ? id : store.get_root(*object).id, &TouchedObject::id);
  if (touched != touched_objects.end() && (object == nullptr || !touched->before)) return object;
  // A failed call has undone its creation.
  if (object == nullptr && transaction_.is_new_id(id)) return nullptr;
  add_party(id);
  const bool is_absent = object == nullptr || (object->is_root() && host_->is_locked(*object));
  if (is_absent && host_->request_object(id)) wait_for_rerun();
  return !is_absent && object->is_root() ? object : nullptr;
}

Object Invocation::get_object(ObjectId id) {
  const Object* object = find_object(id);
  if (object == nullptr) throw game::Refusal{proto::RESULT_UNKNOWN_TARGET};
  return *object;
}

Object Invocation::read_root(int index) {
  Object object = read_object(index);
  game::require(object.is_root(), proto::RESULT_WRONG_KIND);
  return object;
}

void Invocation::wait_for_rerun() {
  must_rerun_ = !sandbox_.is_aborted();
  sandbox_.abort("the handler waits for a rerun");
}

void Invocation::add_party(ObjectId id) {
  if (std::ranges::count(parties_, id) > 0) return;
  if (parties_.size() == max_party_count) {
    sandbox_.abort(fmt::format("the handler reads more than {} objects, not counting their items",
                               max_party_count));
  }
  parties_.push_back(id);
}

void Invocation::attempt_call(const std::function<bool()>& call) {
  save_bound_tables([](const Object&) { return false; });
  const game::Transaction::Savepoint savepoint = transaction_.get_savepoint();
  const BoundTables::Savepoint table_savepoint = bound_tables_.create_savepoint();
  const std::size_t assignment_count = assignment_log_.get_size();
  const std::size_t assigned_field_count = assignments_.size();
  if (!call()) {
    assignments_.resize(assigned_field_count);
    digest_.add_bytes("failure");
    assignment_log_.truncate_to(assignment_count);
    roll_back(savepoint);
    bound_tables_.roll_back(table_savepoint);
  }
  bound_tables_.release_savepoint(table_savepoint);
}

void Invocation::roll_back(game::Transaction::Savepoint savepoint) {
  const game::Transaction::Savepoint current = transaction_.get_savepoint();
  if (current != savepoint) {
    sandbox_.consume_instructions(operation_cost * current.operation_count);
    // The script may still have references to the objects that the call created.
    transaction_.reserve_used_ids();
    transaction_.roll_back(savepoint);
    charged_operation_count_ = savepoint.operation_count;
  }
}

}  // namespace nimbara::script
