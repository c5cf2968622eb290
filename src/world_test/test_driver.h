// The Lua state of one test, which is outside the city. test_api.lua builds the API on its
// functions.
#pragma once

#include "script/sandbox/sandbox.h"
#include "world_test/script_log.h"
#include "world_test/test_city.h"
#include "world_test/test_runner.h"

namespace nimbara::world_test {

// Both methods throw std::runtime_error with the file and line of a failure. Call one, once.
class TestDriver {
 public:
  TestDriver(const TestSuite& suite, ScriptLog& log) : suite_(suite), log_(log) {}

  // Returns the names of the tests that the file `path` defines.
  [[nodiscard]] std::vector<std::string> list_tests(const std::string& path);
  // Runs one of them in a new city.
  void run_test(const std::string& path, std::size_t test_index, std::uint64_t seed);

 private:
  // Runs the file, and then `body` with the sequence of its tests at the top of the stack.
  void visit_tests(const std::string& path, const std::function<void(lua_State*)>& body);
  void push_engine(lua_State* state);
  template <int (TestDriver::*Method)(lua_State*)>
  static int call_method(lua_State* state);
  [[nodiscard]] TestCity& get_city();

  // The functions of the table `engine`.
  int compile_file(lua_State* state);
  int log_in(lua_State* state);
  int create_character(lua_State* state);
  int delete_character(lua_State* state);
  int log_out(lua_State* state);
  int perform_action(lua_State* state);
  int take_events(lua_State* state);
  int take_script_errors(lua_State* state);
  int get_elapsed_seconds(lua_State* state);
  int advance_clock(lua_State* state);
  int shift_wall_clock(lua_State* state);
  int get_placement(lua_State* state);
  int get_root(lua_State* state);

  const TestSuite& suite_;
  ScriptLog& log_;
  std::optional<TestCity> city_;
  script::Sandbox sandbox_;
};

}  // namespace nimbara::world_test
