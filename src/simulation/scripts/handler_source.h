// The interface between ScriptSystem and each kind of cause of a background handler.
#pragma once

#include "simulation/scripts/job_runner.h"

namespace nimbara::simulation {

// A root's parsed server section. It is valid until the next transaction.
struct RootScriptState {
  ObjectId id{};
  proto::ServerState saved;
  bool is_up_to_date = false;  // No later version of the scripts has written it.
};

enum class Progress : std::uint8_t {
  idle,      // The source has nothing to run now, so the next one is asked.
  advanced,  // It has run a handler, or saved something.
  waiting,   // It has run a handler that now waits. The root's other calls continue.
  blocked,   // The root's other background handlers must wait.
};

// What the sources of one partition share.
struct HandlerContext {
  SessionContext& session;
  PartitionWriter& writer;
  JobRunner& jobs;
  RetrySchedule& retries;
  std::set<ObjectId>& due_ids;  // The roots for which run_next_handler is to be called.
};

class HandlerSource {
 public:
  explicit HandlerSource(const HandlerContext& shared)
      : context_(shared.session),
        writer_(shared.writer),
        jobs_(shared.jobs),
        retries_(shared.retries),
        due_ids_(shared.due_ids) {}
  virtual ~HandlerSource() = default;

  // Called after an adoption, a change or a reload. It runs no transaction.
  virtual void refresh_root(const Object& root, const RootScriptState& state) = 0;
  virtual void release_root(ObjectId /*id*/) {}
  virtual void start_step(Slot /*slot*/) {}
  // Returns whether the root must stay live although it is not due.
  [[nodiscard]] virtual bool has_work(ObjectId /*id*/) const { return false; }
  // The root is in the store and not locked, and scripts are loaded.
  [[nodiscard]] virtual Progress run_next_handler(const RootScriptState& state) = 0;

 protected:
  // Null without scripts.
  [[nodiscard]] script::Runtime* get_runtime() const { return context_.scripts.get_runtime(); }
  [[nodiscard]] bool is_loaded(std::uint64_t definition_version) const {
    return definition_version <= context_.scripts.get_definition_version();
  }
  // Ask it for each call that may run, until one does. It keeps the call's job alive.
  [[nodiscard]] bool is_waiting(ObjectId root, const RetryKey& call) {
    return jobs_.get_background_jobs().is_waiting(root, call);
  }
  JobResult run_handler(ObjectId root, const char* name, const RetryKey& call,
                        const JobRunner::Handler& handler);
  // For a handler that saves its own failure, in a timer or as a kept call.
  [[nodiscard]] Progress run_once(ObjectId root, const char* name, const RetryKey& call,
                                  const JobRunner::Handler& handler);
  // For a handler whose cause stays unchanged unless it completes. Schedules the retry of `key`.
  [[nodiscard]] Progress run_with_retry(ObjectId root, const char* name, const RetryKey& key,
                                        const JobRunner::Handler& handler,
                                        Duration max_delay = script::max_retry_delay);

  SessionContext& context_;
  PartitionWriter& writer_;
  JobRunner& jobs_;
  RetrySchedule& retries_;
  std::set<ObjectId>& due_ids_;
};

}  // namespace nimbara::simulation
