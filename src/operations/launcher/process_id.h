// Identifies one process of a cluster directory.
#pragma once

#include <compare>
#include <string>

#include "net/credentials.h"

namespace nimbara {

struct ProcessId {
  Role role = Role::replica;  // replica, simulation, gateway, voice, or as in console_process.
  std::size_t index = 0;      // From 0, per role.
  auto operator<=>(const ProcessId&) const = default;
};

inline constexpr ProcessId console_process{Role::administrator, 0};
inline constexpr ProcessId login_process{Role::administrator, 1};  // It gets no such credential.
inline constexpr ProcessId backup_process{Role::administrator, 5};

// Returns "replica-0", "simulation-3", ...: the name of the log file and the node_name of a node.
[[nodiscard]] inline std::string get_process_name(ProcessId id) {
  if (id == console_process) return "console";
  if (id == login_process) return "login";
  if (id == backup_process) return "backup";
  return net::get_role_name(id.role) + "-" + std::to_string(id.index);
}

}  // namespace nimbara
