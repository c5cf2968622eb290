// Decides when the handlers of one partition run. Every cause of a handler is saved, in its root or
// as a message in the log, so all that this class holds is an index.
#pragma once

#include <deque>
#include <utility>

#include "simulation/field_updater.h"
#include "simulation/handler_costs.h"
#include "simulation/script_job.h"
#include "simulation/timer_queue.h"

namespace nimbara::simulation {

class ScriptSystem {
 public:
  ScriptSystem(SessionContext& context, PartitionWriter& writer)
      : context_(context), writer_(writer) {}

  // Call it after an adoption, a change or a reload.
  void refresh_root(const Object& root);
  // A contended root may leave before the next step, so its due timers run on arrival.
  void adopt_root(ObjectId id);
  void release_root(ObjectId id);
  void handle_reload() { fields_.queue_all_objects(); }
  [[nodiscard]] FieldUpdater& get_field_updater() { return fields_; }
  // Call it before the login, after which the client receives the character's state.
  void prepare_login(ObjectId character);
  // Call it before the handoff of a root.
  void save_timers(ObjectId id);
  // Returns false for a message that is not for a script.
  bool queue_message(const proto::Message& message);

  // Sets the refusal and the parties of an action. Returns whether it needs run_action.
  [[nodiscard]] bool prepare_action(ObjectId actor, bool is_privileged, game::ParsedAction& parsed);
  // Returns false if the handler waits. Otherwise `record_result` has completed the transaction.
  using ResultRecorder = std::function<void(game::Transaction&, proto::ActionResult)>;
  bool run_action(ObjectId actor, const proto::Input::Action& input,
                  const game::ParsedAction& parsed, Duration priority_advance,
                  const ResultRecorder& record_result);
  [[nodiscard]] bool has_waiting_action(ObjectId id) const { return action_jobs_.contains(id); }
  // Returns whether the actor's waiting action was undone for reading `party`.
  [[nodiscard]] bool is_awaiting_party(ObjectId actor, ObjectId party) const {
    const std::vector<ObjectId>& parties = action_jobs_.at(actor).get_pin().parties;
    return !parties.empty() && parties.back() == party;
  }
  // Call it when the actor's first action has its result, or is discarded.
  void finish_action(ObjectId actor) {
    action_jobs_.erase(actor);
    deferred_actors_.erase(actor);
  }

  // Both return whether a handler waited for the reply.
  bool handle_target_reply(const proto::TargetReply& reply);
  bool handle_key_reply(const proto::KeyReply& reply);
  // Repeats requests, and makes answered handlers due. Returns the actors whose action can rerun.
  [[nodiscard]] std::vector<ObjectId> poll_jobs();
  [[nodiscard]] Instant get_poll_time() const;
  // Without an order, returns whether a waiting handler or an unsaved zone change needs a member.
  [[nodiscard]] bool is_pinned(std::span<const ObjectId> members,
                               const proto::HandoffOrder* order = nullptr) const;
  void append_pins(std::vector<PartyPin*>& pins);
  [[nodiscard]] bool has_work(ObjectId id) const;
  [[nodiscard]] bool has_timers(ObjectId id) const { return timers_.has_timers(id); }

  // After a burst of slow handlers, further ones wait for the next poll. The node would otherwise
  // miss its heartbeats, and its successor would run the same unsaved handlers.
  [[nodiscard]] bool must_yield() const;
  void start_poll() { burst_time_ = {}; }

  // Call it in every poll, with the decrease of the partition's covered slot.
  void follow_clock(Duration slot_regression) {
    timers_.follow_clock(context_.get_world_time(), slot_regression);
  }
  // Both save the triggers of the characters that have changed zones, however late their handlers
  // run. Call one before and after each movement.
  void record_zone_changes();
  void record_zone_changes(std::span<const ObjectId> root_ids);
  // Finds the timers that are due in `slot`.
  void start_step(Slot slot);
  // Returns the time spent in handlers since the last call.
  [[nodiscard]] Duration finish_step(Duration skipped_time);
  [[nodiscard]] const HandlerCosts& get_costs() const { return costs_; }
  // These concern every handler but those of actions.
  [[nodiscard]] bool has_due_handlers() const {
    return can_run_due_handler() || fields_.has_queued_objects();
  }
  void run_slice();
  // Returns false if the root has no handler that can run now.
  bool run_next_handler(ObjectId id);

 private:
  // A message or an object costs the log more than the handler that creates it. Handlers past these
  // counts wait for the next step, so that they don't queue work ahead of other players' actions.
  static constexpr std::uint32_t max_action_id_count = 1'024;
  static constexpr std::uint32_t max_handler_id_count = 2'048;

  using Jobs = std::map<ObjectId, ScriptJob>;  // By root.
  using Handler = std::function<script::Outcome(game::Transaction&, script::Host&)>;
  using Committer = std::function<bool(const PartitionWriter::Rule&)>;
  // The character can't change its zones within `clearance` of `pose`.
  struct ZoneWatch {
    Pose pose;
    std::int64_t clearance = 0;  // Negative while a change is unsaved.

    [[nodiscard]] bool is_exceeded(const Pose& current_pose) const;
  };

  [[nodiscard]] bool can_run_due_handler() const;
  // The actions of `actor` wait for its first on_create. If later scripts have yet to run that, its
  // first action also waits for their on_login.
  void defer_first_action(ObjectId actor);
  // Returns false if the handler waits, or if `commit` fails. The last two parameters are for an
  // action.
  bool run_job(Jobs& jobs, ObjectId id, const Handler& handler, const Committer& commit,
               std::vector<ObjectId> parties = {}, Duration priority_advance = {});
  bool run_transaction(ObjectId id, const char* name, const Handler& handler);
  bool run_message(ObjectId id);
  // Counts the time since `start_time` as spent in handlers, and returns it.
  Duration record_spent_time(Instant start_time);
  bool save_state(ObjectId id, const char* name, const proto::ScriptState& state);
  // Makes the kept calls of a root in call_retry_times_ due, unless it is locked.
  void retry_kept_calls(ObjectId id);
  // For a locked character.
  void defer_zone_change(const Object& character);
  // Saves the triggers for the unsaved_poses_ of a character, and then for its present state.
  // Returns whether it has saved any.
  bool save_presence(ObjectId id);
  void save_postponed_timers(Duration skipped_time);
  // Returns whether `state` has changed.
  bool update_presence(const Object& root, proto::ScriptState& state);

  SessionContext& context_;
  PartitionWriter& writer_;
  Jobs action_jobs_;
  Jobs other_jobs_;                     // A root runs its other handlers one at a time.
  std::set<ObjectId> deferred_actors_;  // By must_yield.
  Instant deferral_time_;
  ObjectId last_actor_{};
  Duration burst_time_{};  // Spent in handlers since start_poll.
  std::set<ObjectId> due_ids_;
  ObjectId last_run_id_{};
  // They become due in the next step, so a handler that creates its own type can't hold up a step.
  std::set<ObjectId> new_ids_;
  std::set<ObjectId> reload_waiting_ids_;  // They have work for later scripts, so they stay live.
  std::multimap<ObjectId, ObjectId> retry_item_ids_;  // By root, as of start_step.
  // By root: when its kept calls run again, after a handler failed to read too large a group.
  std::map<ObjectId, Instant> call_retry_times_;
  TimerQueue timers_;
  Duration unsaved_skipped_time_{};      // Since postponed_ids_ was last filled.
  std::vector<ObjectId> postponed_ids_;  // The roots whose timers are to be saved next.
  HashMap<ObjectId, ZoneWatch> zone_watches_;
  // Copies of a character from when it may have changed zones while it was locked, oldest first.
  // Their poses and login epochs give the order of its triggers.
  std::map<ObjectId, std::vector<Object>> unsaved_poses_;
  HashMap<ObjectId, std::deque<proto::Message>> messages_;  // By target.
  std::set<MessageKey> message_keys_;
  Duration spent_time_{};
  // The objects and messages created since the last step: by each actor, and by the other handlers.
  std::map<ObjectId, std::uint32_t> action_id_counts_;
  std::uint32_t handler_id_count_ = 0;
  HandlerCosts costs_;
  FieldUpdater fields_{context_, writer_};
};

}  // namespace nimbara::simulation
