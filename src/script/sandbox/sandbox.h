// A Lua state that runs code only within a Budget. Lua is compiled as C++, so its errors unwind
// through C++ frames as exceptions.
#pragma once

#include <functional>
#include <lua.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "script/sandbox/limits.h"

namespace nimbara::script {

class Invocation;

// What lua_pcall returns after it has caught a C++ exception that is no Lua error.
inline constexpr int exception_status = -1;
inline constexpr const char* exception_message = "the server threw a C++ exception";

struct Failure {
  std::string message;
  std::string traceback;
  // The position of the innermost frame of a script; empty and 0 if there is none.
  std::string file;
  int line = 0;
};

struct ScriptPosition {
  const char* file = nullptr;  // Null if it is unknown. It lives as long as the script's functions.
  int line = 0;
};

class Sandbox {
 public:
  Sandbox();
  ~Sandbox();
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;

  [[nodiscard]] static Sandbox& get(lua_State* state) {
    return **static_cast<Sandbox**>(lua_getextraspace(state));
  }
  // For calls that allocate nothing; any other needs `run`.
  [[nodiscard]] lua_State* get_state() const { return state_; }

  void reset_budget(const Budget& budget);
  // Calls `body` in protected mode. After a failure the error value is the only one on the stack.
  [[nodiscard]] std::optional<Failure> run(const std::function<void(lua_State*)>& body);

  // Raises an error if the budget has fewer instructions or no CPU time left, or after an abort.
  void consume_instructions(std::int64_t instruction_count);
  // For slow work that was charged in advance; charge calls it only once per 100 instructions.
  void check_cpu_time();
  [[nodiscard]] std::int64_t get_remaining_instruction_count() const {
    return remaining_.instruction_count;
  }
  // Raises an error that pcall passes on. It holds until reset_budget.
  [[noreturn]] void abort(std::string_view message);
  [[nodiscard]] bool is_aborted() const { return !abort_message_.empty(); }

  // Returns the position of the innermost frame of a script, or else `default_position`.
  [[nodiscard]] ScriptPosition get_position() const;
  // Returns "FILE:LINE: message" for that position.
  [[nodiscard]] std::string add_position(std::string_view message) const;

  Invocation* invocation = nullptr;  // Null while the scripts load.
  // The code that the engine works for before and after a handler's call. reset_budget clears it.
  ScriptPosition default_position;

 private:
  static void* allocate(void* context, void* block, std::size_t old_size, std::size_t new_size);
  static int describe_error(lua_State* state);
  static void count_instructions(lua_State* state, lua_Debug* frame);
  [[noreturn]] void raise_abort();
  void refuse_allocation(const void* block, std::string_view message);

  Budget budget_;
  Budget remaining_;
  std::chrono::steady_clock::time_point interval_start_time_;
  std::optional<Duration> cpu_deadline_;
  std::int64_t unchecked_instruction_count_ = 0;  // Charged since check_cpu_time.
  bool is_running_ = false;
  std::string abort_message_;
  Failure failure_;
  lua_State* state_;
  lua_State* spare_thread_;  // Its stack has room when that of state_ can't grow.
};

// Tables that last until the next Sandbox::reset_budget.
enum class RunTable : std::uint8_t {
  metatables,
  sorted_keys,
  bound_tables,
  savepoint_snapshots,
  first_read_snapshots,
  assignment_sources
};
// Pushes the table and returns true, or pushes nil if the run has none yet.
bool find_run_table(lua_State* state, RunTable table);
void push_run_table(lua_State* state, RunTable table);

// Raises an error with the position of the calling script.
[[noreturn]] void raise_error(lua_State* state, std::string_view message);

inline void push_string(lua_State* state, std::string_view text) {
  lua_pushlstring(state, text.data(), text.size());
}

// Requires a string argument. The view is valid while the value is on the stack.
[[nodiscard]] inline std::string_view get_string(lua_State* state, int index) {
  std::size_t size = 0;
  const char* text = luaL_checklstring(state, index, &size);
  return {text, size};
}

}  // namespace nimbara::script
