// Conversions between Lua values and the engine's. They raise a Lua error for an unfit value.
#pragma once

#include "core/geometry.h"
#include "protocol/content.pb.h"
#include "protocol/object.pb.h"
#include "protocol/value.pb.h"
#include "script/sandbox/sandbox.h"

namespace nimbara::script {

void push_value(lua_State* state, const proto::Value& value);
// The result is within max_value_depth and max_value_byte_count, and parses after serialization.
// An error starts with `subject`, such as "field 'bills'".
[[nodiscard]] proto::Value read_value(lua_State* state, int index, std::string_view subject = {});
// Returns no value where read_value raises an error or exceeds a limit of values.
[[nodiscard]] std::optional<proto::Value> try_read_value(lua_State* state, int index);
[[nodiscard]] std::string describe_field(const proto::FieldDefinition& field);
// Like read_value, and requires nil or the type of `field`.
[[nodiscard]] proto::Value read_field_value(lua_State* state, const proto::FieldDefinition& field,
                                            int index);

// An object is a light userdata whose address is the id. Id 0 is nil.
void push_object(lua_State* state, ObjectId id);
[[nodiscard]] ObjectId read_object_id(lua_State* state, int index);

template <typename Ids>
void push_objects(lua_State* state, const Ids& ids) {
  lua_createtable(state, static_cast<int>(std::size(ids)), 0);
  for (lua_Integer index = 0; const auto id : ids) {
    push_object(state, ObjectId{id});
    lua_rawseti(state, -2, ++index);
  }
}

// Requires UTF-8 of at most `max_byte_count` bytes.
[[nodiscard]] std::string read_text(lua_State* state, int index, std::size_t max_byte_count);
// Like read_text, for the name of a handler, an event, a channel or a key. It can't be empty.
[[nodiscard]] std::string read_name(lua_State* state, int index);
// Requires a number between the two limits.
[[nodiscard]] double read_number(lua_State* state, int index, const char* name, double minimum,
                                 double maximum);

// Requires nil, or a table with no key but `names`. Pushes the value of each name, and returns the
// stack index of the first.
int push_options(lua_State* state, int index, std::initializer_list<const char*> names);

// A refusal is the error value that ends a handler with a result code instead of a script error.
[[noreturn]] void raise_refusal(lua_State* state, const proto::ActionResult& result);
[[nodiscard]] std::optional<proto::ActionResult> find_refusal(lua_State* state, int index);

}  // namespace nimbara::script
