// Schedules the handlers of one partition. Every cause of a handler is saved, in the object that it
// concerns or as a message in the log, so all that this class and its members hold is an index.
#pragma once

#include "simulation/scripts/claim_source.h"
#include "simulation/scripts/conversion_source.h"
#include "simulation/scripts/creation_source.h"
#include "simulation/scripts/eviction_source.h"
#include "simulation/scripts/kept_call_source.h"
#include "simulation/scripts/message_source.h"
#include "simulation/scripts/presence_source.h"
#include "simulation/scripts/script_action_runner.h"
#include "simulation/scripts/timer_source.h"

namespace nimbara::simulation {

class ScriptSystem {
 public:
  ScriptSystem(SessionContext& context, PartitionWriter& writer)
      : context_(context), writer_(writer) {}
  ScriptSystem(const ScriptSystem&) = delete;
  ScriptSystem& operator=(const ScriptSystem&) = delete;

  [[nodiscard]] FieldUpdater& get_field_updater() { return fields_; }
  [[nodiscard]] const FieldUpdater& get_field_updater() const { return fields_; }
  [[nodiscard]] JobRunner& get_jobs() { return jobs_; }
  [[nodiscard]] const JobRunner& get_jobs() const { return jobs_; }
  [[nodiscard]] ScriptActionRunner& get_actions() { return actions_; }
  [[nodiscard]] PresenceSource& get_presence() { return presence_; }
  [[nodiscard]] TimerSource& get_timers() { return timers_; }
  [[nodiscard]] const TimerSource& get_timers() const { return timers_; }
  [[nodiscard]] MessageSource& get_messages() { return messages_; }

  // Call it after an adoption, a change or a reload.
  void refresh_root(const Object& root);
  // Call it after an adoption or an unlock. A contended root may leave before the next step, so its
  // due timers run on arrival.
  void adopt_root(ObjectId id);
  // Call it after the first refresh_root of an adopted root.
  void examine_wake(const Object& root);
  void release_root(ObjectId id);
  void handle_reload();
  // Returns whether the root must stay live.
  [[nodiscard]] bool has_work(ObjectId id) const;

  // Call it before the login, after which the client receives the character's state. Returns false
  // while the login must wait for the character's eviction.
  [[nodiscard]] bool prepare_login(ObjectId character);
  // Like ScriptActionRunner::prepare_action, and the action waits for the actor's first on_create.
  [[nodiscard]] bool prepare_action(ObjectId actor, bool is_privileged, game::ParsedAction& parsed);
  void handle_key_reply(const proto::KeyReply& reply) { claims_.handle_key_reply(reply); }

  // Finds the handlers that are due in `slot`.
  void start_step(Slot slot);
  // Returns the time spent in handlers since the last call.
  [[nodiscard]] Duration finish_step(Duration skipped_time);
  // has_due_handlers, run_slice and run_next_handler exclude the handlers of actions.
  [[nodiscard]] bool has_due_handlers() const {
    return can_run_due_handler() || fields_.has_queued_objects();
  }
  void run_slice();
  // Returns false if the root has no handler that can run now.
  bool run_next_handler(ObjectId id);

 private:
  [[nodiscard]] bool can_run_due_handler() const;
  [[nodiscard]] RootScriptState parse_state(const Object& root) const;
  [[nodiscard]] Progress run_first_source(const Object& root);

  SessionContext& context_;
  PartitionWriter& writer_;
  std::set<ObjectId> due_ids_;
  ObjectId last_run_id_{};
  FieldUpdater fields_{context_, writer_};
  RetrySchedule retries_{context_.environment};
  JobRunner jobs_{context_, writer_, fields_, retries_, due_ids_};
  BackgroundJobs& background_jobs_ = jobs_.get_background_jobs();
  ScriptActionRunner actions_{context_, writer_, jobs_, retries_};

  HandlerContext shared_{context_, writer_, jobs_, retries_, due_ids_};
  ConversionSource conversions_{shared_};
  CreationSource creations_{shared_};
  EvictionSource evictions_{shared_};
  PresenceSource presence_{shared_};
  KeptCallSource kept_calls_{shared_};
  ClaimSource claims_{shared_};
  TimerSource timers_{shared_};
  MessageSource messages_{shared_};
  // In descending priority.
  std::array<HandlerSource*, 8> sources_{&conversions_, &creations_, &evictions_, &presence_,
                                         &kept_calls_,  &claims_,    &timers_,    &messages_};
};

}  // namespace nimbara::simulation
