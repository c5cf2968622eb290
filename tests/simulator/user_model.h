// A sequential model of the rules over users, which reads only the saved records of a city.
#pragma once

#include "tests/simulator/user_city.h"

namespace nimbara {

// The reason of an `erase` command that follows the mark of an erasure without ends_ban.
inline constexpr const char* marked_erasure_reason = "marked";

struct UserModelReport {
  std::vector<std::string> violations;
  // How often the run has reached each rule.
  std::size_t confirmed_ban_count = 0;
  std::size_t banned_session_count = 0;
  std::size_t deletion_count = 0;
  std::size_t undeletion_count = 0;
  std::size_t erasure_count = 0;
  std::size_t login_count = 0;
  std::size_t replacement_count = 0;  // Of a session by another character's.
  std::size_t marked_erasure_count = 0;
};

// The city is quiet, and one service character has issued every staff command. It ignores
// the characters of the initial world.
[[nodiscard]] UserModelReport check_user_model(UserCity& city);

}  // namespace nimbara
