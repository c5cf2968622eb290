// Applies players' inputs to the characters of one partition, each exactly once.
#pragma once

#include <map>

#include "game/actions/actions.h"
#include "simulation/input/action_wait_tracker.h"
#include "simulation/input/login_runner.h"
#include "simulation/input/target_prefetcher.h"
#include "simulation/scripts/script_system.h"

namespace nimbara::simulation {

class InputProcessor {
 public:
  InputProcessor(SessionContext& context, PartitionWriter& writer, ScriptSystem& scripts)
      : context_(context), writer_(writer), scripts_(scripts) {}

  [[nodiscard]] ControllerTable& get_controllers() { return controllers_; }
  [[nodiscard]] LoginRunner& get_logins() { return logins_; }
  void adopt_character(const Object& character);
  // Call it after a transaction has changed a root.
  void refresh_character(const Object& character, bool is_repositioned);
  // Call it before the handoff of a root.
  void save_wait(ObjectId id) { wait_tracker_.save_wait(id); }
  // Returns the unapplied inputs of a root that was handed off.
  void release_character(ObjectId id);

  // True while players' actions wait so long for CPU time that the steps must yield theirs.
  [[nodiscard]] bool is_overloaded(Instant now) const { return now < overload_end_time_; }
  // Runs a turn of the FairQueue. Returns false if `id` is no character of this partition.
  bool run_turn(ObjectId id);
  // Returns whether handle_input would apply `input` as a login now. Gateways repeat a login.
  [[nodiscard]] bool is_login_applicable(const proto::Input& input) const;
  // Both return false if they concern no character of this partition.
  bool handle_input(proto::Input& input);
  bool handle_target_reply(const proto::TargetReply& reply);
  void record_unreachable_target(ObjectId id) { wait_tracker_.record_unreachable_target(id); }
  // Runs the waiting actions whose parties have arrived, and renews the answered requests of the
  // rest. It also sheds late actions.
  void retry_waiting_actions();
  // Returns when retry_waiting_actions has work.
  [[nodiscard]] Instant get_retry_time() const;
  // Returns whether a member's action has waited longer than the action behind `order`.
  [[nodiscard]] bool has_older_request(std::span<const ObjectId> members,
                                       const proto::HandoffOrder& order) const;
  // Returns whether a waiting action needs a member, and is older than the one behind `order`.
  [[nodiscard]] bool is_pinned(std::span<const ObjectId> members,
                               const proto::HandoffOrder& order) const;
  void append_pins(std::vector<PartyPin*>& pins);
  [[nodiscard]] const TargetPrefetcher& get_prefetcher() const { return prefetcher_; }
  // Runs the actions of a character that was locked. Returns its deferred login or logout.
  [[nodiscard]] std::optional<proto::Input> resume_character(ObjectId id);

  // Call it once per step. Removes expired offers, logs out silent characters, and returns those
  // that can become dormant. A suspended group takes no steps, which would count its silence.
  [[nodiscard]] std::vector<ObjectId> expire_characters(
      const std::function<bool(const Object& steering_root)>& is_suspended);
  // For a period in which inputs could not arrive.
  // Games have followed `clock_rate_permille` during it.
  void discount_stall(Duration duration, std::uint32_t clock_rate_permille);
  // A refused report among each character's next second of moves is no violation.
  void excuse_moves();

 private:
  // The next action waits for a party that is in another partition.
  struct TargetWait {
    PartyPin pin;          // Its priority is the wait's first world time, less the advance.
    ObjectId requester{};  // TargetRequest.actor.
    ObjectId target{};
    std::unique_ptr<TargetRequester::Request> request;  // For `target`.
    Instant check_time;
    std::optional<proto::TargetReply> deferred_reply;  // It has arrived while the actor was locked.
    Pose actor_pose;
    double actor_path_length = 0;    // In quanta, since the start of the wait.
    bool needs_exact_range = false;  // A reply could not tell whether the target is in range.
    std::uint64_t job_count = 0;     // As for JobRunner::is_reserved.

    [[nodiscard]] bool is_answered_by(const proto::TargetReply& reply) const {
      return request != nullptr && request->get_number() == reply.request_number();
    }
  };

  // `input` is as in LoginRunner::apply_input.
  void change_login(ObjectId id, Controller& controller, const proto::Input& input);
  // For a login or logout of a locked character.
  void defer_login(const Object& character, Controller& controller, proto::Input& input);
  void discard_inputs(ObjectId id, Controller& controller);
  void accept_move(const Object& character, Controller& controller, proto::Input& input);
  void accept_action(const Object& character, Controller& controller, proto::Input& input);
  void run_actions(ObjectId id, Controller& controller, const proto::TargetReply* reply,
                   bool is_admitted = false);
  // Queues the character for a turn of `action`, which is its first.
  void queue_action(ObjectId id, const proto::Input::Action& action);
  void examine_late_actions();
  // Returns whether to shed `action`, which is the character's first. It may slow the clock.
  [[nodiscard]] bool decide_shedding(ObjectId id, const proto::Input::Action& action);
  // Returns whether the first action of a locked character has timed out.
  bool await_unlock(ObjectId id, const Controller& controller);
  void erase_actions(ObjectId id, Controller& controller);
  [[nodiscard]] ActionWaitTracker::Dependency get_dependency(ObjectId id) const;
  // Returns false if the action must wait for a party.
  bool resolve_parties(ObjectId id, const Controller& controller, game::ParsedAction& parsed,
                       const proto::TargetReply* reply);
  // Returns false if the action must wait for the doors that may block its reach. After
  // party_timeout it sets parsed.refusal instead.
  bool load_doors(ObjectId id, game::ParsedAction& parsed);
  // Likewise, for a built-in action whose actor or party a waiting handler has reserved.
  bool await_reservations(ObjectId id, game::ParsedAction& parsed);
  [[nodiscard]] bool is_party_missing(ObjectId id, const game::ParsedAction& parsed,
                                      ObjectId party) const;
  // Returns true if the reply decides the action, and has prepared `parsed` accordingly.
  bool apply_reply(const proto::TargetReply& reply, TargetWait& wait,
                   game::ParsedAction& parsed) const;
  TargetWait& update_wait(ObjectId id, const game::ParsedAction& parsed);
  // Returns by how much the requests of the character's next action count as older.
  [[nodiscard]] Duration get_priority_advance(ObjectId id) const;
  void suspend_wait(ObjectId id);
  void request_party(ObjectId id, const Controller& controller, const game::ParsedAction& parsed,
                     TargetWait& wait);
  [[nodiscard]] ObjectId choose_requester(ObjectId id, const game::ParsedAction& parsed) const;
  // Returns false if a script's handler waits, or the action needs a stopped loan.
  bool execute_action(ObjectId id, const proto::Input::Action& input,
                      const game::ParsedAction& parsed, bool is_scripted = false);

  SessionContext& context_;
  PartitionWriter& writer_;
  ScriptSystem& scripts_;
  ControllerTable controllers_;
  Duration step_interval_ = context_.step_duration;  // Between the latest two steps.
  // How far a game that follows the reported clock rate has got ahead of the steps.
  Duration game_clock_lead_{};
  Instant overload_end_time_;
  Instant examination_time_;              // Of the next search for late actions.
  std::map<ObjectId, TargetWait> waits_;  // By character.
  ActionWaitTracker wait_tracker_{context_, writer_,
                                  std::bind_front(&InputProcessor::get_dependency, this)};
  LoginRunner logins_{context_, writer_, scripts_};
  TargetPrefetcher prefetcher_{context_, writer_, scripts_.get_actions(), controllers_};
};

}  // namespace nimbara::simulation
