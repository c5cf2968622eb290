#include "script/bindings/read_digest.h"

#include <bit>
#include <boost/container_hash/hash.hpp>

namespace nimbara::script {

void ReadDigest::add_number(std::uint64_t number) { boost::hash_combine(value_, number); }

void ReadDigest::add_bytes(std::string_view bytes) {
  add_number(std::hash<std::string_view>{}(bytes));
}

void ReadDigest::add_pose(const Pose& pose) {
  add_number(to_number(pose.instance));
  for (const std::int32_t coordinate : {pose.position.x, pose.position.y, pose.position.z})
    add_number(static_cast<std::uint32_t>(coordinate));
  add_number(pose.heading);
}

void ReadDigest::add_lua_value(lua_State* state, int index) {
  const int type = lua_type(state, index);
  add_number(type);
  if (type == LUA_TBOOLEAN) {
    add_number(lua_toboolean(state, index));
  } else if (type == LUA_TLIGHTUSERDATA) {
    add_id(std::bit_cast<std::uint64_t>(lua_touserdata(state, index)));
  } else if (lua_isinteger(state, index) != 0) {
    add_id(lua_tointeger(state, index));
  } else if (type == LUA_TNUMBER) {
    add_number(std::bit_cast<std::uint64_t>(lua_tonumber(state, index)));
  } else if (type == LUA_TSTRING) {
    std::size_t byte_count = 0;
    const char* bytes = lua_tolstring(state, index, &byte_count);
    add_bytes({bytes, byte_count});
  }
}

void ReadDigest::add_lua_elements(lua_State* state, int index) {
  if (!lua_istable(state, index)) return;
  const int table = lua_absindex(state, index);
  for (lua_Integer number = 1; lua_rawgeti(state, table, number) != LUA_TNIL; ++number) {
    add_lua_value(state, -1);
    lua_pop(state, 1);
  }
  lua_pop(state, 1);
}

void ReadDigest::add_id(std::uint64_t number) {
  add_number(transaction_.is_new_id(ObjectId{number}) ? ~std::uint64_t{0} >> 1U : number);
}

}  // namespace nimbara::script
