#include "script/sandbox/sandbox.h"

#include <array>
#include <cstdlib>
#include <ctime>
#include <utility>

#include "core/check.h"

namespace nimbara::script {
namespace {

constexpr int hook_instruction_count = 100;
// Reading the CPU time is a system call, so it is read only once per this much real time.
constexpr Duration cpu_time_read_interval = 5ms;
constexpr std::size_t string_overhead_byte_count = 25;  // Lua's header and the terminator.

std::array<char, 6> run_table_keys{};  // By RunTable. Their addresses are keys in the registry.

// Unlike real time, it doesn't advance while the process is paused or preempted.
Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Returns false if no script is on the call stack.
bool find_script_frame(lua_State* state, lua_Debug& frame) {
  for (int level = 0; lua_getstack(state, level, &frame) != 0; ++level) {
    lua_getinfo(state, "Sl", &frame);
    if (frame.source[0] == '@') return true;
  }
  return false;
}

std::string format_message(ScriptPosition position, std::string_view message) {
  if (position.file == nullptr) return std::string(message);
  return fmt::format("{}:{}: {}", position.file, position.line, message);
}

// Names the running library or API function if it is charged for many instructions at once.
std::string describe_charge(lua_State* state, std::int64_t instruction_count) {
  lua_Debug frame;
  if (instruction_count <= hook_instruction_count || lua_getstack(state, 0, &frame) == 0) return "";
  lua_getinfo(state, "n", &frame);
  if (frame.name == nullptr || std::string_view(frame.namewhat) == "metamethod") return "";
  return fmt::format("; this call of '{}' counts as {}", frame.name, instruction_count);
}

[[noreturn]] void raise_text(lua_State* state, std::string_view text) {
  luaL_checkstack(state, 1, nullptr);  // The results of a call may have filled the frame.
  push_string(state, text);
  lua_error(state);
  __builtin_unreachable();
}

int call_body(lua_State* state) {
  const auto& body = *static_cast<std::function<void(lua_State*)>*>(lua_touserdata(state, 1));
  lua_settop(state, 0);
  body(state);
  return 0;
}

}  // namespace

Sandbox::Sandbox() : state_(lua_newstate(allocate, this)) {
  NIMBARA_CHECK(state_ != nullptr, "no memory for a Lua state");
  *static_cast<Sandbox**>(lua_getextraspace(state_)) = this;
  spare_thread_ = lua_newthread(state_);
  luaL_ref(state_, LUA_REGISTRYINDEX);
}

Sandbox::~Sandbox() { lua_close(state_); }

void Sandbox::reset_budget(const Budget& budget) {
  budget_ = budget;
  remaining_ = budget;
  abort_message_.clear();
  default_position = {};
  interval_start_time_ = std::chrono::steady_clock::now();
  cpu_deadline_.reset();
  unchecked_instruction_count_ = 0;
  for (const char& key : run_table_keys) {
    lua_pushboolean(spare_thread_, 0);
    lua_rawsetp(spare_thread_, LUA_REGISTRYINDEX, &key);
  }
  lua_sethook(state_, count_instructions, LUA_MASKCOUNT, hook_instruction_count);
}

void Sandbox::count_instructions(lua_State* state, lua_Debug* /*frame*/) {
  get(state).consume_instructions(hook_instruction_count);
}

void Sandbox::check_cpu_time() {
  unchecked_instruction_count_ = 0;
  if (std::chrono::steady_clock::now() - interval_start_time_ < cpu_time_read_interval) return;
  interval_start_time_ = std::chrono::steady_clock::now();
  const Duration cpu_time = get_thread_cpu_time();
  if (!cpu_deadline_) cpu_deadline_ = cpu_time + budget_.cpu_time;
  if (cpu_time > *cpu_deadline_)
    abort(fmt::format("the script exceeds the limit of {} ms of CPU time", budget_.cpu_time / 1ms));
}

std::optional<Failure> Sandbox::run(const std::function<void(lua_State*)>& body) {
  failure_ = {};
  lua_settop(state_, 0);
  lua_pushcfunction(state_, describe_error);
  lua_pushcfunction(state_, call_body);
  lua_pushlightuserdata(state_, const_cast<std::function<void(lua_State*)>*>(&body));
  is_running_ = true;
  const int status = lua_pcall(state_, 1, 0, 1);
  is_running_ = false;
  if (status == LUA_OK && !is_aborted()) return std::nullopt;
  lua_remove(state_, 1);
  lua_settop(state_, 1);
  if (status == exception_status && !is_aborted()) abort_message_ = exception_message;
  // Lua calls no message handler for a failed allocation.
  if (failure_.message.empty()) {
    failure_.message = is_aborted() ? abort_message_ : add_position("the stack overflowed");
  }
  return std::move(failure_);
}

void Sandbox::consume_instructions(std::int64_t instruction_count) {
  if (is_aborted()) raise_abort();
  if (instruction_count > remaining_.instruction_count) {
    abort(fmt::format("the script exceeds the limit of {} instructions{}",
                      budget_.instruction_count, describe_charge(state_, instruction_count)));
  }
  if (instruction_count <= 0) return;
  remaining_.instruction_count -= instruction_count;
  unchecked_instruction_count_ += instruction_count;
  if (unchecked_instruction_count_ >= hook_instruction_count) check_cpu_time();
}

void Sandbox::abort(std::string_view message) {
  if (!is_aborted()) abort_message_ = add_position(message);
  raise_abort();
}

void Sandbox::raise_abort() { raise_text(state_, abort_message_); }

ScriptPosition Sandbox::get_position() const {
  lua_Debug frame;
  if (!find_script_frame(state_, frame)) return default_position;
  return {frame.source + 1, frame.currentline};
}

std::string Sandbox::add_position(std::string_view message) const {
  return format_message(get_position(), message);
}

// An existing `block` may be Lua's stack, whose frames are invalid while it is resized.
void Sandbox::refuse_allocation(const void* block, std::string_view message) {
  if (is_aborted()) return;
  abort_message_ = format_message(block == nullptr ? get_position() : default_position, message);
}

// For a new block, `old_size` is the type of the Lua value.
void* Sandbox::allocate(void* context, void* block, std::size_t old_size, std::size_t new_size) {
  if (new_size == 0) {
    std::free(block);
    return nullptr;
  }
  Sandbox& sandbox = *static_cast<Sandbox*>(context);
  const std::size_t previous_size = block == nullptr ? 0 : old_size;
  if (sandbox.is_running_ && new_size > previous_size) {
    if (block == nullptr && old_size == LUA_TSTRING &&
        new_size > max_string_byte_count + string_overhead_byte_count) {
      sandbox.refuse_allocation(
          block, fmt::format("a string exceeds the limit of {} bytes", max_string_byte_count));
      return nullptr;
    }
    if (new_size - previous_size >
        static_cast<std::size_t>(sandbox.remaining_.allocated_byte_count)) {
      sandbox.refuse_allocation(block,
                                fmt::format("the script exceeds the limit of {} allocated bytes",
                                            sandbox.budget_.allocated_byte_count));
      return nullptr;
    }
    sandbox.remaining_.allocated_byte_count -= static_cast<std::int64_t>(new_size - previous_size);
  }
  return std::realloc(block, new_size);
}

// The message handler. A refusal, which is the only userdata that is raised, needs no description.
int Sandbox::describe_error(lua_State* state) {
  Sandbox& sandbox = get(state);
  Failure& failure = sandbox.failure_;
  if (lua_type(state, 1) == LUA_TUSERDATA && !sandbox.is_aborted()) return 1;
  failure.message = lua_isstring(state, 1) != 0
                        ? std::string(get_string(state, 1))
                        : fmt::format("an error value of type {}", luaL_typename(state, 1));
  if (lua_Debug frame; find_script_frame(state, frame)) {
    failure.file = frame.source + 1;
    failure.line = frame.currentline;
  }
  luaL_traceback(state, state, nullptr, 1);
  failure.traceback = get_string(state, -1);
  lua_settop(state, 1);
  return 1;
}

bool find_run_table(lua_State* state, RunTable table) {
  return lua_rawgetp(state, LUA_REGISTRYINDEX, &run_table_keys[static_cast<int>(table)]) ==
         LUA_TTABLE;
}

void push_run_table(lua_State* state, RunTable table) {
  if (find_run_table(state, table)) return;
  lua_newtable(state);
  lua_copy(state, -1, -2);
  lua_rawsetp(state, LUA_REGISTRYINDEX, &run_table_keys[static_cast<int>(table)]);
}

void raise_error(lua_State* state, std::string_view message) {
  raise_text(state, Sandbox::get(state).add_position(message));
}

}  // namespace nimbara::script
