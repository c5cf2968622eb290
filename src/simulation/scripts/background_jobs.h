// The jobs of one partition's background handlers, each for one call.
//
// The work per poll is bounded however many of them wait. A job that waits for a query is not
// polled. Of the others, only a limited number are active, and ask for their objects; the rest are
// queued by age. An active job without progress becomes stalled, and those take turns, so a shard
// that is down delays no other fetch.
#pragma once

#include "simulation/scripts/retry_schedule.h"
#include "simulation/scripts/script_job.h"

namespace nimbara::simulation {

class BackgroundJobs {
 public:
  // It adds to `due_ids` the root of each job that can proceed.
  BackgroundJobs(SessionContext& context, PartitionWriter& writer, PartyIndex& parties,
                 std::set<ObjectId>& due_ids)
      : context_(context), writer_(writer), parties_(parties), due_ids_(due_ids) {}

  // Returns the job of `call`, which starts if necessary. Run it, and then call one of the next
  // two.
  [[nodiscard]] ScriptJob& start_job(ObjectId root, const RetryKey& call,
                                     Duration priority_advance);
  void suspend_job(ObjectId root, const RetryKey& call);
  void erase_job(ObjectId root, const RetryKey& call) { erase_entry(entries_.find({root, call})); }
  void release_root(ObjectId root);
  [[nodiscard]] bool has_jobs(ObjectId root) const;

  // For a running call that would remove the cause of an older one. If the root has older jobs, the
  // call's next run waits for them, and it returns true.
  bool await_older_jobs(ObjectId root, const RetryKey& call);

  // A pass asks about each call that a root has. If it ends without running one, the jobs of all
  // other calls have lost their causes.
  void start_pass() { ++pass_number_; }
  // Returns whether `call` has a job whose next run would get no further.
  [[nodiscard]] bool is_waiting(ObjectId root, const RetryKey& call);
  void erase_jobs_without_cause(ObjectId root);

  // Returns whether a job waited for the reply.
  bool handle_target_reply(const proto::TargetReply& reply);
  // Call it when the root may have become available.
  void handle_arrival(ObjectId id);
  void handle_reload();
  void poll();
  [[nodiscard]] Instant get_poll_time() const;

 private:
  struct Entry;
  using Queue = std::map<std::uint64_t, Entry*>;  // By job number.

  struct Entry {
    std::optional<ScriptJob> job;
    bool is_ready = false;
    std::uint64_t pass_number = 0;
    Queue* queue = nullptr;  // One of the three below, if the job needs polls.
    ObjectId awaited_object{};
    Instant stall_time;
  };
  using Entries = std::map<std::pair<ObjectId, RetryKey>, Entry>;

  // Returns the root's entries.
  [[nodiscard]] std::ranges::subrange<Entries::iterator> find_entries(ObjectId root);
  Entries::iterator erase_entry(Entries::iterator entry);
  static void move_to_queue(Entry& entry, Queue* queue);
  void end_wait(Entry& entry);
  void mark_ready(Entry& entry);
  void activate_queued_jobs();
  void poll_stalled_jobs();

  SessionContext& context_;
  PartitionWriter& writer_;
  PartyIndex& parties_;
  std::set<ObjectId>& due_ids_;
  Entries entries_;
  Queue queued_jobs_;
  Queue active_jobs_;
  Queue stalled_jobs_;
  std::map<std::pair<ObjectId, std::uint64_t>, Entry*> waiters_;  // By object and job number.
  std::uint64_t pass_number_ = 0;
  std::uint64_t last_stalled_number_ = 0;
  Instant stalled_poll_time_;
};

}  // namespace nimbara::simulation
