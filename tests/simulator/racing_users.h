// Users whose logins, cancellations, creations, deletions, bans, allowlistings and erasures race.
#pragma once

#include "tests/simulator/user_model.h"

namespace nimbara {

class RacingUsers {
 public:
  // The world must have it as a script.
  static constexpr const char* login_script = R"(
    nimbara.before_login(function(character, claims)
      nimbara.emit_event("login_check", {}, {character = character})
      if claims.is_refused then nimbara.refuse("refused by its claims") end
    end))";

  // Waits for the logins of the staff and of the user whose further logins are all refused.
  explicit RacingUsers(UserCity& city);

  void start_operation();
  // Call it after the faults have ended. Completes the erasures, ends every session, and returns
  // the violations.
  [[nodiscard]] std::vector<std::string> finish_operations();

 private:
  UserClient* start_staff_login();
  void send_command(ObjectId target, const std::string& command, const char* reason = "spam");
  void start_login(const std::string& account, ObjectId character);
  // Does what a console does after the marks of shard 0.
  void erase_marked_characters();
  [[nodiscard]] std::string describe_unsettled_users();
  std::uint64_t draw_index(std::uint64_t count);

  UserCity& city_;
  UserClient* staff_;
  std::vector<ObjectId> steady_characters_;
  UserClient* steady_client_;
  std::map<std::uint64_t, std::vector<ObjectId>> characters_;  // By user.
  std::vector<const UserClient*> logins_;
  std::vector<const UserClient*> refused_logins_;
};

}  // namespace nimbara
