#include "script/assigned_tables.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace nimbara::script {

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
  assignment.rollback_count = rollback_count_;
  assignments_.push_back(std::move(assignment));
}

void AssignedTables::exclude_reachable(int index) {
  luaL_checkstack(state_, LUA_MINSTACK, nullptr);
  set_tracked(index, false);
  for (lua_pushnil(state_); lua_next(state_, index) != 0; lua_pop(state_, 1)) {
    if (lua_istable(state_, -1)) exclude_reachable(lua_gettop(state_));
  }
}

void AssignedTables::roll_back(std::size_t size) {
  assignments_.resize(size);
  ++rollback_count_;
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

bool AssignedTables::push_table(const Assignment& assignment) {
  push_run_table(state_, RunTable::assignment_sources);
  lua_rawgeti(state_, -1, assignment.reference);
  lua_remove(state_, -2);
  if (find_tracked(lua_gettop(state_)).value_or(false)) return true;
  lua_pop(state_, 1);
  return false;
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
