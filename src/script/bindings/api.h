// The functions and properties of sdk/lua/nimbara.lua, other than those that register handlers.
#pragma once

#include "script/bindings/invocation.h"

namespace nimbara::script {

// Each adds its functions to the table at the top of the stack.
void open_object_functions(lua_State* state);
void open_item_functions(lua_State* state);
void open_event_functions(lua_State* state);
void open_access_functions(lua_State* state);
void open_query_functions(lua_State* state);
void open_spatial_functions(lua_State* state);
void open_level_functions(lua_State* state);
void open_instance_functions(lua_State* state);

// Sets the metatable of objects.
void open_object_properties(lua_State* state);
// The global pcall, which undoes the changes of a failed call.
int call_protected(lua_State* state);

[[nodiscard]] std::string_view get_kind_name(proto::Kind kind);
// Returns KIND_UNKNOWN for any other name.
[[nodiscard]] proto::Kind parse_kind(std::string_view name);

void push_position(lua_State* state, const Pose& pose);
// Reads the id or the name of an instance. Nil is the city.
[[nodiscard]] InstanceId read_instance(lua_State* state, int index);
// Ends the handler if `instance` may be a copy of whose creation the node has yet to learn.
void await_instance(lua_State* state, InstanceId instance);
// Reads a Position, or takes the pose of an object's root.
[[nodiscard]] Pose read_pose(lua_State* state, int index);
// Like read_pose, for the destination of a placement. It calls await_instance.
[[nodiscard]] Pose read_destination(lua_State* state, int index);
// Refuses an amount that is negative, or above the balance of `payer`.
[[nodiscard]] std::int64_t read_payment(lua_State* state, int index, const Object& payer);
// Applies the `name` and `fields` of ObjectOptions, which are at `index` and the next one.
void apply_object_options(lua_State* state, ObjectId id, int index);
// Pushes the BuiltInAction of a hook.
void push_action(lua_State* state, const proto::Action& action, ObjectId created);

}  // namespace nimbara::script
