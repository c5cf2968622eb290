#include "script/bindings/bound_tables.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "script/sandbox/iteration.h"
#include "script/sandbox/limits.h"

namespace nimbara::script {
namespace {

// Lua has one kind of empty table, which read_value converts to a list.
void convert_empty_tables(proto::Value& value) {
  if (value.has_table() && value.table().fields().empty()) value.mutable_list();
  if (value.has_list()) {
    for (proto::Value& element : *value.mutable_list()->mutable_elements())
      convert_empty_tables(element);
  } else if (value.has_table()) {
    for (proto::Field& field : *value.mutable_table()->mutable_fields())
      convert_empty_tables(*field.mutable_value());
  }
}

}  // namespace

void TableSnapshots::append_reachable(int depth) {
  if (depth == max_value_depth) {
    Sandbox::get(state_).abort(fmt::format(
        "the table of a field nests more than {} tables, or contains itself", max_value_depth));
  }
  luaL_checkstack(state_, LUA_MINSTACK, nullptr);
  const int table = lua_gettop(state_);
  push_run_table(state_, storage_);
  const auto append_top = [&] { lua_rawseti(state_, table + 1, ++size_); };
  lua_pushvalue(state_, table);
  append_top();
  for (lua_pushnil(state_); lua_next(state_, table) != 0; append_top()) {
    Sandbox::get(state_).consume_instructions(1);
    lua_pushvalue(state_, -2);
    append_top();
  }
  lua_pushnil(state_);
  append_top();
  for (lua_pushnil(state_); lua_next(state_, table) != 0;)
    lua_istable(state_, -1) ? append_reachable(depth + 1) : lua_pop(state_, 1);
  lua_settop(state_, table - 1);
}

void TableSnapshots::restore_tables(lua_Integer offset) {
  push_run_table(state_, storage_);
  const int storage = lua_gettop(state_);
  const int table = storage + 1;
  for (; offset < size_; lua_settop(state_, storage)) {
    Sandbox::get(state_).consume_instructions(1);
    lua_rawgeti(state_, storage, ++offset);
    for (lua_Integer index = offset + 1; lua_rawgeti(state_, storage, index) != LUA_TNIL;
         index += 2) {
      if (lua_rawget(state_, table) == LUA_TNIL) discard_sorted_keys(state_, table);
      lua_pop(state_, 1);
    }
    lua_pop(state_, 1);
    for (lua_pushnil(state_); lua_next(state_, table) != 0; lua_pop(state_, 1)) {
      lua_pushvalue(state_, -2);
      lua_pushnil(state_);
      lua_rawset(state_, table);
    }
    while (lua_rawgeti(state_, storage, ++offset) != LUA_TNIL) {
      lua_rawgeti(state_, storage, ++offset);
      lua_rawset(state_, table);
    }
  }
  lua_pop(state_, 1);
}

BoundTables::Binding* BoundTables::find_binding(const FieldKey& key) {
  const auto binding = std::ranges::find(bindings_, key, &Binding::key);
  return binding == bindings_.end() ? nullptr : &*binding;
}

void BoundTables::push_table(const Binding& binding) {
  push_run_table(state_, RunTable::bound_tables);
  lua_rawgeti(state_, -1, binding.reference);
  lua_remove(state_, -2);
}

void BoundTables::bind_first_read(const FieldKey& key, proto::Value value) {
  bindings_.push_back(make_binding(key, std::move(value)));
  if (savepoint_count_ == 0) return;
  const auto last_assignment = std::ranges::find(assigned_keys_ | std::views::reverse, key);
  first_reads_.push_back(
      {bindings_.back(), static_cast<std::size_t>(assigned_keys_.rend() - last_assignment)});
  lua_pushvalue(state_, -1);
  first_read_snapshots_.append_reachable();
}

void BoundTables::record_assignment(const FieldKey& key, int index, const proto::Value& value) {
  if (Binding* binding = find_binding(key)) {
    push_table(*binding);
    const bool is_bound_table = lua_rawequal(state_, index, -1) != 0;
    lua_pop(state_, 1);
    if (is_bound_table) {
      binding->saved_value = value.SerializeAsString();
      return;
    }
    bindings_.erase(bindings_.begin() + (binding - bindings_.data()));
  }
  if (savepoint_count_ > 0) assigned_keys_.push_back(key);
}

BoundTables::Savepoint BoundTables::create_savepoint() {
  Savepoint savepoint{bindings_, snapshots_.get_size(), first_reads_.size(),
                      first_read_snapshots_.get_size(), assigned_keys_.size()};
  for (const Binding& binding : bindings_) {
    push_table(binding);
    snapshots_.append_reachable();
  }
  ++savepoint_count_;
  return savepoint;
}

void BoundTables::roll_back(const Savepoint& savepoint) {
  snapshots_.restore_tables(savepoint.snapshot_offset);
  first_read_snapshots_.restore_tables(savepoint.first_read_offset);
  bindings_ = savepoint.bindings;
  assigned_keys_.resize(savepoint.assignment_count);
  std::erase_if(first_reads_, [&](const FirstRead& read) {
    return read.assignment_count > savepoint.assignment_count;
  });
  for (const FirstRead& read : std::span(first_reads_).subspan(savepoint.first_read_count))
    bindings_.push_back(read.binding);
}

void BoundTables::release_savepoint(const Savepoint& savepoint) {
  snapshots_.truncate_to(savepoint.snapshot_offset);
  --savepoint_count_;
}

BoundTables::Binding BoundTables::make_binding(const FieldKey& key, proto::Value value) {
  convert_empty_tables(value);
  push_run_table(state_, RunTable::bound_tables);
  lua_pushvalue(state_, -2);
  const int reference = luaL_ref(state_, -2);
  lua_pop(state_, 1);
  return {key, reference, value.SerializeAsString(), Sandbox::get(state_).get_position()};
}

}  // namespace nimbara::script
