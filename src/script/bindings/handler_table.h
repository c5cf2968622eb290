// The functions that the scripts register while they load.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "game/transaction/content.h"

struct lua_State;

namespace nimbara::script {

// ScriptState.FailedCall saves these numbers: only append.
enum class HandlerType : std::uint8_t {
  action,
  before_action,
  after_action,
  login,
  logout,
  zone_enter,
  zone_leave,
  create,
  timer,
  message,
  message_return,
  key_claim,
  migration,
  before_damage,
  incapacitation,
  movement_violation,
  before_login,
  before_character_delete,
  staff_return,
  eviction,
};

// Returns a text such as "on_timer('expire')".
[[nodiscard]] std::string describe_handler(HandlerType type, const std::string& name);

struct ActionOptions {
  bool is_privileged = false;
  bool allows_remote_target = false;
  bool allows_restrained_actor = false;
  bool allows_locked_target = false;
};

struct Handler {
  int reference = 0;  // In the Lua registry.
  ActionOptions options;
  std::uint32_t version = 0;  // The version of a migration.
  std::string creation_name;  // The name of an on_create, or "".
};

class HandlerTable {
 public:
  // Adds define_action and the like to the table at the top of the stack. They check the names of
  // types and zones against `content`, which must outlive the loading.
  void open_functions(lua_State* state, const game::Content& content);
  // Pushes a list of every handler.
  void push_all(lua_State* state) const;

  // Returns the unprivileged actions whose function can't receive a target, ascending.
  [[nodiscard]] const std::set<std::string>& get_untargeted_actions() const {
    return untargeted_actions_;
  }
  // In the order of registration; migrations ascend by version.
  [[nodiscard]] std::span<const Handler> find(HandlerType type, const std::string& name = {}) const;
  // Returns the distinct creation_name of the type's on_create handlers.
  [[nodiscard]] std::set<std::string> list_creation_names(const std::string& type_name) const;
  [[nodiscard]] bool has_any(HandlerType type) const;
  [[nodiscard]] bool has_named_creation() const { return has_named_creation_; }

 private:
  static int register_handler(lua_State* state);

  std::map<std::pair<HandlerType, std::string>, std::vector<Handler>> handlers_;
  std::set<std::string> untargeted_actions_;
  bool has_named_creation_ = false;
};

}  // namespace nimbara::script
