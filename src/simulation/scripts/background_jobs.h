// The jobs of one partition's background handlers, each for one call.
//
// The work per poll is bounded however many of them wait. A job that waits for a query is not
// polled. Of those that wait for an object, only a limited number are active, and ask for it; the
// rest are queued. An active job without progress becomes stalled. The stalled jobs take turns, and
// so do those that wait for a search or a condition.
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
  void erase_job(ObjectId root, const RetryKey& call);  // It may be absent.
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
  // A root may have very many waiting messages, so passes ignore their jobs. Instead this returns
  // each one once when it can proceed.
  [[nodiscard]] std::vector<RetryKey> take_ready_messages(ObjectId root);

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

  using Key = std::pair<ObjectId, RetryKey>;

  // The jobs of which each poll examines a limited number.
  struct Rotation {
    Queue jobs;
    std::uint64_t last_number = 0;
  };

  struct Entry {
    const Key* key = nullptr;
    std::optional<ScriptJob> job;
    bool is_ready = false;
    std::uint64_t pass_number = 0;
    Queue* queue = nullptr;  // One of those below, if the job needs polls.
    ObjectId awaited_object{};
    Instant stall_time;
  };
  using Entries = std::map<Key, Entry>;

  // Returns the root's entries.
  [[nodiscard]] std::ranges::subrange<Entries::iterator> find_entries(ObjectId root);
  Entries::iterator erase_entry(Entries::iterator entry);
  static void move_to_queue(Entry& entry, Queue* queue);
  void end_wait(Entry& entry);
  void mark_ready(Entry& entry);
  void activate_queued_jobs();
  void poll_rotation(Rotation& rotation);

  SessionContext& context_;
  PartitionWriter& writer_;
  PartyIndex& parties_;
  std::set<ObjectId>& due_ids_;
  Entries entries_;
  Queue queued_jobs_;
  Queue active_jobs_;
  Rotation stalled_jobs_;
  Rotation searching_jobs_;
  Rotation conditional_jobs_;  // They wait for a condition or a definition.
  std::set<Key> ready_messages_;
  std::map<std::pair<ObjectId, std::uint64_t>, Entry*> waiters_;  // By object and job number.
  std::uint64_t pass_number_ = 0;
  bool activates_newest_job_ = false;  // For the next activation.
  Instant rotation_time_;
};

}  // namespace nimbara::simulation
