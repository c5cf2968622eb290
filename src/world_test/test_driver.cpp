#include "world_test/test_driver.h"

#include <fmt/core.h>

#include <sstream>

#include "auth/claims_value.h"
#include "script/bindings/api.h"
#include "script/bindings/libraries.h"
#include "script/bindings/library_support.h"
#include "world_test/action_reader.h"

namespace nimbara::world_test {
namespace {

using script::get_string;
using script::push_object;
using script::push_string;
using script::read_object_id;

constexpr std::string_view test_api_source =
#include "world_test/test_api.inc"
    ;
// The CPU time includes that of the city.
constexpr script::Budget test_budget{200'000'000, 1 << 30, 5min};
constexpr double max_clock_advance_s = 86'400;
constexpr double max_wall_clock_shift_s = 366 * 86'400;

// The first two arguments are the account and the further claims.
TokenClaims read_claims(lua_State* state) {
  return {.account = script::read_name(state, 1),
          .json = format_claims(script::read_value(state, 2, "claims"))};
}

void push_chunk(lua_State* state, std::string_view source, const std::string& name) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  if (source.starts_with(byte_order_mark)) source.remove_prefix(byte_order_mark.size());
  if (luaL_loadbufferx(state, source.data(), source.size(), name.c_str(), "t") != LUA_OK)
    lua_error(state);
}

Duration read_duration(lua_State* state, double max_seconds) {
  return std::chrono::round<Duration>(
      std::chrono::duration<double>(script::read_number(state, 1, "seconds", 0, max_seconds)));
}

int get_id(lua_State* state) {
  lua_pushinteger(state, static_cast<lua_Integer>(to_number(read_object_id(state, 1))));
  return 1;
}

int set_object_metatable(lua_State* state) {
  lua_pushlightuserdata(state, nullptr);
  lua_pushvalue(state, 1);
  lua_setmetatable(state, -2);
  return 0;
}

// Returns "FILE:LINE: message", and a line for each calling frame of a file.
std::string describe_failure(const script::Failure& failure) {
  const std::string position = fmt::format("{}:{}", failure.file, failure.line);
  std::string text = failure.message;
  if (!failure.file.empty() && !text.starts_with(position)) text = position + ": " + text;
  std::istringstream frames(failure.traceback);
  for (std::string frame; std::getline(frames >> std::ws, frame);) {
    const std::string caller = frame.substr(0, frame.find(": in "));
    if (caller != position && caller.find(".lua:") != std::string::npos)
      text += "\ncalled from " + caller;
  }
  return text;
}

}  // namespace

std::vector<std::string> TestDriver::list_tests(const std::string& path) {
  std::vector<std::string> names;
  visit_tests(path, [&](lua_State* state) {
    for (; lua_rawgeti(state, -1, std::ssize(names) + 1) != LUA_TNIL; lua_pop(state, 2)) {
      lua_getfield(state, -1, "name");
      names.emplace_back(get_string(state, -1));
    }
  });
  return names;
}

void TestDriver::run_test(const std::string& path, std::size_t test_index, std::uint64_t seed) {
  city_.emplace(suite_.world, suite_.chunks, seed);
  visit_tests(path, [&](lua_State* state) {
    lua_rawgeti(state, -1, static_cast<lua_Integer>(test_index) + 1);
    lua_getfield(state, -1, "run");
    lua_call(state, 0, 0);
  });
}

void TestDriver::visit_tests(const std::string& path, const std::function<void(lua_State*)>& body) {
  sandbox_.reset_budget(test_budget);
  const auto failure = sandbox_.run([&](lua_State* state) {
    script::open_libraries(state);
    lua_register(state, "pcall", script::call_protected);
    script::open_library_support(state);
    push_chunk(state, test_api_source, "=test");
    push_engine(state);
    push_string(state, path);
    lua_pushinteger(state, suite_.world.definition.tick_hz());
    lua_call(state, 3, 1);
    body(state);
  });
  if (failure) throw std::runtime_error(describe_failure(*failure));
}

template <int (TestDriver::*Method)(lua_State*)>
int TestDriver::call_method(lua_State* state) {
  try {
    return (static_cast<TestDriver*>(lua_touserdata(state, lua_upvalueindex(1)))->*Method)(state);
  } catch (const std::runtime_error& error) {
    script::raise_error(state, error.what());
  }
}

void TestDriver::push_engine(lua_State* state) {
  const luaL_Reg functions[] = {
      {"compile_file", call_method<&TestDriver::compile_file>},
      {"log_in", call_method<&TestDriver::log_in>},
      {"create_character", call_method<&TestDriver::create_character>},
      {"delete_character", call_method<&TestDriver::delete_character>},
      {"log_out", call_method<&TestDriver::log_out>},
      {"perform_action", call_method<&TestDriver::perform_action>},
      {"take_events", call_method<&TestDriver::take_events>},
      {"take_script_errors", call_method<&TestDriver::take_script_errors>},
      {"advance_clock", call_method<&TestDriver::advance_clock>},
      {"shift_wall_clock", call_method<&TestDriver::shift_wall_clock>},
      {"get_placement", call_method<&TestDriver::get_placement>},
      {"get_root", call_method<&TestDriver::get_root>},
      {"get_elapsed_seconds", call_method<&TestDriver::get_elapsed_seconds>},
      {"get_id", get_id},
      {"set_object_metatable", set_object_metatable},
      {}};
  lua_newtable(state);
  lua_pushlightuserdata(state, this);
  luaL_setfuncs(state, functions, 1);
}

TestCity& TestDriver::get_city() {
  if (!city_) throw std::runtime_error("the city exists only inside the function of a test");
  return *city_;
}

int TestDriver::compile_file(lua_State* state) {
  const std::string path(get_string(state, 1));
  const auto& scripts = suite_.world.content.scripts();
  const auto script = std::ranges::find(scripts, path, &proto::Script::name);
  if (script == scripts.end() && !suite_.test_files.contains(path)) return 0;
  push_chunk(state, script == scripts.end() ? suite_.test_files.at(path) : script->source(),
             "@" + path);
  return 1;
}

int TestDriver::log_in(lua_State* state) {
  TokenClaims claims = read_claims(state);
  claims.is_privileged = get_string(state, 3) != "player";
  claims.is_service = get_string(state, 3) == "service";
  const ObjectId character = lua_isnoneornil(state, 4) ? ObjectId{} : read_object_id(state, 4);
  push_object(state, get_city().log_in(std::move(claims), character));
  return 1;
}

int TestDriver::create_character(lua_State* state) {
  proto::CharacterRequest request;
  request.mutable_create()->set_name(script::read_name(state, 3));
  push_object(
      state,
      ObjectId{get_city().request_characters(read_claims(state), request).created_character()});
  return 1;
}

int TestDriver::delete_character(lua_State* state) {
  proto::CharacterRequest request;
  request.set_delete_character(to_number(read_object_id(state, 3)));
  get_city().request_characters(read_claims(state), request);
  return 0;
}

int TestDriver::log_out(lua_State* state) {
  get_city().log_out(read_object_id(state, 1));
  return 0;
}

int TestDriver::perform_action(lua_State* state) {
  const proto::ActionResult result = get_city().perform_action(
      read_object_id(state, 1), read_action(script::read_value(state, 2)));
  proto::Value detail;
  detail.ParseFromString(result.detail());
  push_string(state, proto::ResultCode_Name(result.code()));
  script::push_value(state, detail);
  push_object(state, ObjectId{result.object()});
  return 3;
}

int TestDriver::take_events(lua_State* state) {
  const std::vector<GameEvent> events = get_city().take_events(read_object_id(state, 1));
  lua_newtable(state);
  for (lua_Integer index = 0; const GameEvent& event : events) {
    lua_newtable(state);
    push_string(state, event.name);
    lua_setfield(state, -2, "name");
    script::push_value(state, event.payload);
    lua_setfield(state, -2, "payload");
    event.channel.empty() ? lua_pushnil(state) : push_string(state, event.channel);
    lua_setfield(state, -2, "channel");
    lua_rawseti(state, -2, ++index);
  }
  return 1;
}

int TestDriver::take_script_errors(lua_State* state) {
  lua_newtable(state);
  for (lua_Integer index = 0; const std::string& error : std::exchange(log_.errors, {})) {
    push_string(state, error);
    lua_rawseti(state, -2, ++index);
  }
  return 1;
}

int TestDriver::get_elapsed_seconds(lua_State* state) {
  lua_pushnumber(state, to_seconds(get_city().get_elapsed_time()));
  return 1;
}

int TestDriver::advance_clock(lua_State* state) {
  get_city().advance_clock(read_duration(state, max_clock_advance_s));
  return 0;
}

int TestDriver::shift_wall_clock(lua_State* state) {
  get_city().shift_wall_clock(read_duration(state, max_wall_clock_shift_s));
  return 0;
}

int TestDriver::get_placement(lua_State* state) {
  push_object(state, get_city().get_placement(std::string(get_string(state, 1))));
  return 1;
}

int TestDriver::get_root(lua_State* state) {
  push_object(state, get_city().get_root(read_object_id(state, 1)));
  return 1;
}

}  // namespace nimbara::world_test
