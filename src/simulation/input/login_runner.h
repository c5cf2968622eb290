// Runs the transactions that change a login, with the scripts that may refuse them.
#pragma once

#include <map>

#include "simulation/scripts/script_system.h"

namespace nimbara::simulation {

class LoginRunner {
 public:
  LoginRunner(SessionContext& context, PartitionWriter& writer, ScriptSystem& scripts)
      : context_(context), writer_(writer), scripts_(scripts) {}

  // `input` is a revocation, a cancellation, a user's copy, a login at the character's login_epoch,
  // or otherwise a logout. It may have no effect; its sender repeats it.
  void apply_input(ObjectId id, const proto::Input& input);
  // Returns the logins whose handlers have waited, and can run again.
  [[nodiscard]] std::vector<proto::Input> poll_waiting_logins();

 private:
  struct WaitingLogin {
    proto::Input input;
    Instant repetition_deadline;  // Without a repetition by then, its client has left.
  };

  void cancel_login(ObjectId id, const proto::Input& input);
  void revoke_ticket(ObjectId id, const proto::Input::Revocation& revocation);
  void end_login(ObjectId id);
  [[nodiscard]] bool has_expired(std::int64_t expiry_world_time_us) const;
  // Returns the login whose hooks wait, or null.
  [[nodiscard]] const proto::Input::Login* find_waiting_login(ObjectId id) const;
  void record_waiting_login(ObjectId id, const proto::Input& input);
  void apply_login(ObjectId id, const proto::Input& input);
  // Returns false if the login must be dropped.
  [[nodiscard]] bool prepare_character(ObjectId id, const proto::Input::Login& login);
  [[nodiscard]] bool finish_creation(ObjectId id);
  void run_hooks(ObjectId id, const proto::Input& input);
  void run_rule(game::Transaction& transaction, const proto::Input::Login& login);

  SessionContext& context_;
  PartitionWriter& writer_;
  ScriptSystem& scripts_;
  std::map<ObjectId, WaitingLogin> waiting_logins_;  // Outdated without a login job.
};

}  // namespace nimbara::simulation
