// Turns the QueryOptions of sdk/lua/nimbara.lua into a range of keys.
#pragma once

#include "protocol/index.pb.h"
#include "script/sandbox/sandbox.h"

namespace nimbara::script {

inline constexpr int max_query_entry_count = 100;

// Both read the options at stack index `index`, and raise a Lua error or throw game::Refusal.
[[nodiscard]] proto::IndexQuery read_index_query(lua_State* state, int index,
                                                 proto::IndexSchema schema);
[[nodiscard]] proto::IndexQuery read_online_query(lua_State* state, int index);

// Returns a query of the whole range, without max_entry_count.
[[nodiscard]] proto::IndexQuery make_online_query(const std::string& channel);

// Returns the part of `query` after `key`. No key widens the range.
[[nodiscard]] proto::IndexQuery continue_query(proto::IndexQuery query, const std::string& key);
// Returns the `cursor` option that continues a query after `key`.
[[nodiscard]] std::string encode_cursor(const std::string& key);

}  // namespace nimbara::script
