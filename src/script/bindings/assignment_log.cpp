#include "script/bindings/assignment_log.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "core/planted_bugs.h"

namespace nimbara::script {
namespace {

// Calls `visit` with the absolute index of the value at `index` and of each one in it that is a
// table. The value has no cycle.
template <typename Visitor>
void visit_tables(lua_State* state, int index, const Visitor& visit) {
  if (!lua_istable(state, index)) return;
  luaL_checkstack(state, LUA_MINSTACK, nullptr);
  visit(index);
  for (lua_pushnil(state); lua_next(state, index) != 0; lua_pop(state, 1))
    visit_tables(state, lua_gettop(state), visit);
}

// Encodes the key and the value at the top of the stack. Different entries have different bytes.
void append_entry(lua_State* state, std::string& bytes) {
  const auto append = [&](char tag, auto scalar) {
    bytes += tag;
    bytes.append(reinterpret_cast<const char*>(&scalar), sizeof scalar);
  };
  for (const int index : {-2, -1}) {
    const int type = lua_type(state, index);
    if (type == LUA_TSTRING) {
      append('s', lua_rawlen(state, index));
      bytes += get_string(state, index);
    } else if (lua_isinteger(state, index) != 0) {
      append('i', lua_tointeger(state, index));
    } else if (type == LUA_TNUMBER) {
      append('n', lua_tonumber(state, index));
    } else if (type == LUA_TBOOLEAN) {
      append('b', lua_toboolean(state, index));
    } else {
      append(static_cast<char>(type), lua_topointer(state, index));
    }
  }
}

}  // namespace

void AssignmentLog::record_assignment(Cause cause, const proto::FieldDefinition& field, int index) {
  if (!lua_istable(state_, index)) return;
  Assignment assignment{cause, &field, Sandbox::get(state_).get_position(), {}};
  push_run_table(state_, RunTable::assignment_sources);
  const int sources = lua_gettop(state_);
  visit_tables(state_, index, [&](int table) {
    if (table != index && is_bug_planted("ignore_nested_assigned_table")) return;
    TableContents& contents = assignment.tables.emplace_back();
    contents.address = lua_topointer(state_, table);
    for (lua_pushnil(state_); lua_next(state_, table) != 0; lua_pop(state_, 1)) {
      append_entry(state_, contents.entries);
      contents.end_offsets.push_back(contents.entries.size());
    }
    // This reference also keeps another table from getting the address.
    lua_pushvalue(state_, table);
    lua_rawsetp(state_, sources, contents.address);
  });
  lua_pop(state_, 1);
  assignments_.push_back(std::move(assignment));
}

const AssignmentLog::Assignment* AssignmentLog::find_unsaved_write(BoundTables& bound_tables) {
  if (assignments_.empty()) return nullptr;
  std::set<const void*> saved_tables;
  for (const BoundTables::Binding& binding : bound_tables.get_bindings()) {
    bound_tables.push_table(binding);
    visit_tables(state_, lua_gettop(state_),
                 [&](int table) { saved_tables.insert(lua_topointer(state_, table)); });
    lua_pop(state_, 1);
  }
  for (const Assignment& assignment : assignments_ | std::views::reverse) {
    for (const TableContents& contents : assignment.tables) {
      if (saved_tables.contains(contents.address)) continue;
      if (has_changed(contents)) return &assignment;
      if (assignment.cause == Cause::assignment) saved_tables.insert(contents.address);
    }
  }
  return nullptr;
}

// It stops at the first new entry, so the size of `contents` limits its work.
bool AssignmentLog::has_changed(const TableContents& contents) {
  std::vector<std::string_view> entries;
  for (std::size_t start = 0; const std::size_t end : contents.end_offsets) {
    entries.push_back(std::string_view(contents.entries).substr(start, end - start));
    start = end;
  }
  std::ranges::sort(entries);  // A key that was added and removed may have changed their order.
  luaL_checkstack(state_, LUA_MINSTACK, nullptr);
  const int top = lua_gettop(state_);
  push_run_table(state_, RunTable::assignment_sources);
  lua_rawgetp(state_, -1, contents.address);
  std::size_t entry_count = 0;
  std::string entry;
  bool has_new_entry = false;
  for (lua_pushnil(state_); !has_new_entry && lua_next(state_, -2) != 0; lua_pop(state_, 1)) {
    entry.clear();
    append_entry(state_, entry);
    has_new_entry = !std::ranges::binary_search(entries, std::string_view(entry));
    ++entry_count;
  }
  lua_settop(state_, top);
  return has_new_entry || entry_count != entries.size();
}

}  // namespace nimbara::script
