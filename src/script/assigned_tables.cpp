#include "script/assigned_tables.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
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

AssignedTables::Savepoint AssignedTables::create_savepoint() {
  const int top = lua_gettop(state_);
  luaL_checkstack(state_, LUA_MINSTACK, nullptr);
  std::vector<std::size_t> digests;
  for (const Assignment& assignment : assignments_) {
    if (assignment.reference == LUA_NOREF || !push_table(assignment)) lua_pushnil(state_);
    const bool is_complete = digest_value(top + 1, 0, digests.emplace_back());
    lua_settop(state_, top);
    if (!is_complete) return {assignments_.size(), std::nullopt};
  }
  return {assignments_.size(), std::move(digests)};
}

void AssignedTables::roll_back(const Savepoint& savepoint) {
  assignments_.resize(savepoint.assignment_count);
  const Savepoint current = create_savepoint();
  if (!savepoint.digests || !current.digests) {
    ++rollback_count_;
    return;
  }
  for (std::size_t index = 0; index < assignments_.size(); ++index) {
    if ((*savepoint.digests)[index] != (*current.digests)[index])
      assignments_[index].has_failed_write = true;
  }
}

bool AssignedTables::digest_value(int index, int depth, std::size_t& digest) {
  constexpr std::int64_t bytes_per_value = 32;
  if (--remaining_digest_work_ < 0 || depth > max_value_depth) return false;
  const int type = lua_type(state_, index);
  boost::hash_combine(digest, type);
  if (type == LUA_TSTRING) {
    const std::string_view text = get_string(state_, index);
    remaining_digest_work_ -= std::ssize(text) / bytes_per_value;
    boost::hash_combine(digest, std::hash<std::string_view>{}(text));
  } else if (lua_isinteger(state_, index) != 0) {
    boost::hash_combine(digest, lua_tointeger(state_, index));
  } else {
    boost::hash_combine(digest, lua_tonumber(state_, index));
    boost::hash_combine(digest, lua_toboolean(state_, index));
    boost::hash_combine(digest, lua_topointer(state_, index));
  }
  if (type != LUA_TTABLE) return true;
  luaL_checkstack(state_, LUA_MINSTACK, nullptr);
  const int key = lua_gettop(state_) + 1;
  for (lua_pushnil(state_); lua_next(state_, index) != 0; lua_pop(state_, 1)) {
    if (!digest_value(key, depth + 1, digest) || !digest_value(key + 1, depth + 1, digest))
      return false;
  }
  return true;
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
