#include "script/assigned_tables.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "script/values.h"

namespace nimbara::script {
namespace {

// Pops a Lua value, and returns no value if read_value rejects it. A limit is still an error.
std::optional<proto::Value> pop_valid_value(lua_State* state) {
  proto::Value value;
  const lua_CFunction convert_value = [](lua_State* call_state) {
    *static_cast<proto::Value*>(lua_touserdata(call_state, 2)) = read_value(call_state, 1);
    return 0;
  };
  lua_pushcfunction(state, convert_value);
  lua_insert(state, -2);
  lua_pushlightuserdata(state, &value);
  const int status = lua_pcall(state, 2, 0, 0);
  if (status == LUA_OK) return value;
  if (status != LUA_ERRRUN || Sandbox::get(state).is_aborted()) lua_error(state);
  lua_pop(state, 1);
  return std::nullopt;
}

}  // namespace

void AssignedTables::record_assignment(const BoundTables::FieldKey& key, int index,
                                       const proto::Value& value) {
  if (!value.has_list() || !value.list().elements().empty() || find_tracked(index).has_value()) {
    if (lua_istable(state_, index)) exclude_reachable(index);
    if (!assignments_.empty()) assignments_.push_back({.key = key});
    return;
  }
  set_tracked(index, true);
  push_run_table(state_, RunTable::assignment_sources);
  lua_pushvalue(state_, index);
  record_save({.key = key, .reference = luaL_ref(state_, -2)}, value);
  lua_pop(state_, 1);
}

void AssignedTables::record_save(Assignment assignment, const proto::Value& value) {
  assignment.saved_value = value.SerializeAsString();
  assignments_.push_back(std::move(assignment));
}

void AssignedTables::exclude_reachable(int index) {
  luaL_checkstack(state_, LUA_MINSTACK, nullptr);
  set_tracked(index, false);
  for (lua_pushnil(state_); lua_next(state_, index) != 0; lua_pop(state_, 1)) {
    if (lua_istable(state_, -1)) exclude_reachable(lua_gettop(state_));
  }
}

AssignedTables::Savepoint AssignedTables::create_savepoint() {
  Savepoint savepoint;
  savepoint.reserve(assignments_.size());
  for (const Assignment& assignment : assignments_)
    savepoint.push_back(serialize_table(assignment));
  return savepoint;
}

void AssignedTables::roll_back(const Savepoint& savepoint) {
  assignments_.resize(savepoint.size());
  for (std::size_t index = 0; index < savepoint.size(); ++index) {
    if (!savepoint[index] || savepoint[index] != serialize_table(assignments_[index]))
      assignments_[index].has_failed_write = true;
  }
}

std::vector<AssignedTables::Assignment> AssignedTables::collect_assignments(
    const std::function<bool(ObjectId)>& is_selected) const {
  std::vector<Assignment> last_assignments;
  std::set<BoundTables::FieldKey> keys;
  for (const Assignment& assignment : assignments_ | std::views::reverse) {
    if (is_selected(assignment.key.first) && keys.insert(assignment.key).second &&
        assignment.reference != LUA_NOREF)
      last_assignments.push_back(assignment);
  }
  std::ranges::reverse(last_assignments);
  return last_assignments;
}

std::optional<proto::Value> AssignedTables::read_table(const Assignment& assignment) {
  return push_table(assignment) ? pop_valid_value(state_) : std::nullopt;
}

std::optional<std::string> AssignedTables::serialize_table(const Assignment& assignment) {
  if (!push_table(assignment)) return "";
  const std::optional<proto::Value> value = pop_valid_value(state_);
  return value ? std::optional(value->SerializeAsString()) : std::nullopt;
}

bool AssignedTables::push_table(const Assignment& assignment) {
  if (assignment.reference == LUA_NOREF) return false;
  luaL_checkstack(state_, LUA_MINSTACK, nullptr);
  push_run_table(state_, RunTable::assignment_sources);
  lua_rawgeti(state_, -1, assignment.reference);
  lua_remove(state_, -2);
  const int table = lua_gettop(state_);
  lua_pushnil(state_);
  const bool has_contents = lua_next(state_, table) != 0 && find_tracked(table).value_or(false);
  lua_settop(state_, has_contents ? table : table - 1);
  return has_contents;
}

void AssignedTables::set_tracked(int index, bool is_tracked) {
  push_run_table(state_, RunTable::assignment_sources);
  lua_pushvalue(state_, index);
  lua_pushboolean(state_, is_tracked ? 1 : 0);
  lua_rawset(state_, -3);
  lua_pop(state_, 1);
}

std::optional<bool> AssignedTables::find_tracked(int index) {
  push_run_table(state_, RunTable::assignment_sources);
  lua_pushvalue(state_, index);
  std::optional<bool> is_tracked;
  if (lua_rawget(state_, -2) != LUA_TNIL) is_tracked = lua_toboolean(state_, -1) != 0;
  lua_pop(state_, 2);
  return is_tracked;
}

}  // namespace nimbara::script
