// One loaded version of a world's scripts. Each run_* method is one transaction of its actor.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "game/actions/actions.h"
#include "script/bindings/failures.h"
#include "script/bindings/handler_table.h"
#include "script/bindings/host.h"
#include "script/bindings/saved_state.h"
#include "script/bindings/validation.h"
#include "script/runtime/presence.h"

namespace nimbara::script {

class Invocation;
class Sandbox;

struct Outcome {
  // The handler has asked the Host for something. Discard the transaction, and run it again later.
  bool must_rerun = false;
  // The cause must stay where it is. Discard the transaction, and retry after a delay.
  bool is_postponed = false;
  std::vector<ObjectId> parties;  // The roots that it has read or asked for.
  proto::ActionResult result;     // Without a sequence.
  std::string error;              // With RESULT_SCRIPT_ERROR: the message and the stack trace.
  std::string exceeded_limit;     // With RESULT_LIMIT_EXCEEDED: the script, the line and the limit.
  std::int64_t instruction_count = 0;
  std::set<ObjectId> migrated_ids;  // If it has exceeded a limit: the objects that it migrated.
  std::optional<Call> kept_call;    // After a first failure: the call that the transaction keeps.
  bool has_met_kept_create_call = false;  // It has failed in Invocation::require_writable.

  // Unlike other refusals, a limit is no decision of the script.
  [[nodiscard]] bool has_failed() const {
    return !error.empty() || result.code() == proto::RESULT_LIMIT_EXCEEDED;
  }
  // For the node's log and privileged tokens. It is empty unless the handler has failed.
  [[nodiscard]] const std::string& get_failure_message() const {
    return error.empty() ? exceeded_limit : error;
  }
};

// Unless the handler must rerun or is postponed, the transaction is to be committed. A failed
// handler leaves in it only the update of its cause, such as a timer, and a "script_error" event
// for an error.
class Runtime {
 public:
  explicit Runtime(const game::Content& content, std::uint64_t definition_version = 0);
  ~Runtime();

  // No handler may run unless this is empty.
  [[nodiscard]] const std::vector<LoadError>& get_load_errors() const { return load_errors_; }
  [[nodiscard]] const PresenceRules& get_presence_rules() const { return presence_rules_; }
  // Makes each later run of `handler`, a result of describe_handler, an error.
  void quarantine_handler(const std::string& handler, const std::string& rejection_detail) {
    quarantined_handlers_[handler] = rejection_detail;
  }

  // Returns whether the action is a script's, or has a hook.
  [[nodiscard]] bool is_scripted(const game::ParsedAction& parsed) const;
  // Sets the refusal and the parties of a script's action.
  void prepare_action(ObjectId actor, bool is_privileged, game::ParsedAction& parsed) const;
  [[nodiscard]] Outcome run_action(game::Transaction& transaction, Host& host,
                                   const game::ParsedAction& parsed, bool is_privileged);

  [[nodiscard]] bool has_handler(HandlerType type) const { return handlers_.has_any(type); }
  // `type` is before_login or before_character_delete.
  [[nodiscard]] Outcome run_login_hooks(game::Transaction& transaction, Host& host,
                                        HandlerType type, const proto::Value& claims);

  [[nodiscard]] bool needs_initialization(const Object& root,
                                          const proto::ScriptState& state) const;
  [[nodiscard]] Outcome run_initialization(game::Transaction& transaction, Host& host);
  // `index` is one of the actor's PresenceState.changes.
  [[nodiscard]] Outcome run_presence_change(game::Transaction& transaction, Host& host, int index);
  // Ends the oldest key claim of `claimant`, which is the actor or one of its contents.
  [[nodiscard]] Outcome run_claim_outcome(game::Transaction& transaction, Host& host,
                                          ObjectId claimant, bool is_granted);
  // Runs on_eviction for the actor, which is in a deleted instance, and then game::evict_group.
  [[nodiscard]] Outcome run_eviction(game::Transaction& transaction, Host& host);
  // `due_time_us` is that of `timer` after any postponement.
  [[nodiscard]] Outcome run_timer(game::Transaction& transaction, Host& host, const Timer& timer,
                                  std::int64_t due_time_us);
  // `message` is in the store, and has `payload`.
  [[nodiscard]] Outcome run_message(game::Transaction& transaction, Host& host,
                                    const proto::Message& message,
                                    const proto::MessagePayload::Script& payload);
  // `index` is one of the ScriptState.failed_calls of `id`, which is the actor or one of its items.
  [[nodiscard]] Outcome retry_call(game::Transaction& transaction, Host& host, ObjectId id,
                                   int index);
  // Runs the migrations of one edit. `id` is the actor or among its contents, and
  // game::needs_migration holds for it.
  [[nodiscard]] Outcome run_migration(game::Transaction& transaction, ObjectId id);

  [[nodiscard]] bool has_damage_hook() const;
  // Like game::receive_message for an attack, but before_damage decides about a hit.
  [[nodiscard]] Outcome run_attack(game::Transaction& transaction, Host& host,
                                   const proto::Message& message,
                                   const proto::MessagePayload::HealthChange& attack,
                                   std::span<const Vector3> path);
  // These run no handler. They save a call in its subject, for retry_call, if a script handles it.
  void queue_violation(game::Transaction& transaction, ObjectId character,
                       const proto::Value& description) const;
  // Call it after `transaction` has received `message`, which may be a staff return from the actor.
  void queue_staff_return(game::Transaction& transaction, const proto::Message& message) const;
  // Throws game::Refusal if a target would exceed max_incapacitation_call_count.
  void queue_incapacitations(game::Transaction& transaction) const;

 private:
  using Body = std::function<void(lua_State*, Invocation&, proto::ActionResult&)>;

  void queue_call(game::Transaction& transaction, HandlerType type, ObjectId subject,
                  const proto::Value& argument) const;
  void require_incapacitation_capacity(const game::Transaction& transaction) const;
  // Undoes the changes of `body` if it fails.
  [[nodiscard]] Outcome invoke(game::Transaction& transaction, Host* host, HandlerType type,
                               const std::string& name, const Body& body);
  // Returns whether the rate limit of `handler` has room for a script_error event.
  [[nodiscard]] bool admit_error_event(const game::Transaction& transaction,
                                       const std::string& handler);
  // `remove_cause`, if any, takes effect unless the handler fails.
  [[nodiscard]] Outcome invoke_call(game::Transaction& transaction, Host& host, const Call& call,
                                    const std::function<void()>& remove_cause = {});
  // Keeps `call` in its subject if it fails. It is postponed if it doesn't fit there.
  [[nodiscard]] Outcome run_call(game::Transaction& transaction, Host& host, Call call);
  [[nodiscard]] Outcome run_hooked_action(game::Transaction& transaction, Host& host,
                                          const game::ParsedAction& parsed);
  [[nodiscard]] Outcome run_script_action(game::Transaction& transaction, Host& host,
                                          const game::ParsedAction& parsed);

  std::unique_ptr<Sandbox> sandbox_;
  HandlerTable handlers_;
  std::vector<LoadError> load_errors_;
  PresenceRules presence_rules_;
  std::uint64_t definition_version_;
  std::map<std::string, std::string> quarantined_handlers_;
  std::map<std::string, std::int64_t> error_rate_times_us_;  // By handler.
};

}  // namespace nimbara::script
