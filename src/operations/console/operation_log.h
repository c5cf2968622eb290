// The log of what staff members and integrations did. It is also the table of idempotency keys and
// the backlog of the service character's actions, so one row has all three.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <vector>

#include "core/time.h"
#include "operations/console/database.h"
#include "operations/history/service/erasure_list.h"
#include "protocol/game.pb.h"

namespace nimbara::console {

inline constexpr auto success_result = "OK";
// The operation may have taken effect, and its result is lost.
inline constexpr auto unknown_result = "UNKNOWN";

// Returns "OK" for RESULT_OK, and so on.
[[nodiscard]] std::string get_result_name(std::int64_t code);

struct Operation {
  std::int64_t id = 0;
  std::int64_t time_us = 0;
  std::string staff_name;
  std::string command;
  std::string arguments;  // Canonical JSON.
  std::optional<std::string> idempotency_key;

  // These identify an action of the service character; otherwise `actor` is 0.
  ObjectId actor{};
  std::uint64_t action_sequence = 0;
  proto::Action action;
  bool is_accepted = false;  // A staff command has its action's result, and awaits its outcome.

  std::string result;  // Empty while it is pending.
  std::string detail;  // JSON, or empty.
  ObjectId object{};   // That the action created.
};

void to_json(nlohmann::json& json, const Operation& operation);

// Actions that a service character has applied and the database lacks, because it is new or an
// older copy. Their idempotency keys are lost.
struct OperationGap {
  std::int64_t id = 0;  // The id of the operation that records the gap.
  std::uint64_t action_count = 0;
};

[[nodiscard]] std::string describe_gap(const OperationGap& gap);

// Thread-safe. Each change is synced locally before its method returns, and a Replicator saves it
// in the log afterwards. Outside a term as the primary, an insertion throws ApiError, and any other
// change is ignored.
class OperationLog {
 public:
  // Without a Replicator there is one endless term, and each change counts as saved.
  explicit OperationLog(const std::filesystem::path& directory, bool has_replicator = false)
      : has_replicator_(has_replicator),
        term_(has_replicator ? 0 : 1),
        database_(open_database(directory)) {}

  // Returns the number of this process's term as the primary, or 0 outside one.
  [[nodiscard]] std::uint64_t get_term() const { return term_; }
  // The same, but it waits while the console starts, and throws ApiError instead of returning 0.
  [[nodiscard]] std::uint64_t await_term(Instant deadline);
  // Returns whether the console is the primary or a standby by `deadline`, and no longer starting.
  [[nodiscard]] bool await_role(Instant deadline);
  // Describes the other console that is the primary, or returns "".
  [[nodiscard]] std::string get_other_primary();
  // Waits until the log has every change so far. Returns false if the term or the waiting ends
  // first. With `confirms_term`, the log must accept a record that follows this call.
  [[nodiscard]] bool wait_until_saved(bool confirms_term = false);
  void read_database(const std::function<void(history::Database&)>& read);
  // Runs `write` in a transaction, unless there is no term.
  void write_as_primary(const std::function<void(history::Database&)>& write);

  // These are for the Replicator. A term begins with an empty outbox.
  void begin_term();
  void end_term();
  // Returns whether `primary` differs from that of the previous call.
  [[nodiscard]] bool enter_standby(const std::string& primary);
  // The log has the outbox up to `position`, and the operations up to `operation_id`.
  void mark_saved(std::int64_t position, std::int64_t operation_id);
  void wait_for_change(Duration timeout);

  [[nodiscard]] std::string get_service_account();

  // Sets the id and the time, and returns the id. Its idempotency key must be unused.
  std::int64_t insert_operation(const Operation& operation);
  void mark_accepted(std::int64_t id);
  // For a pending action that is sent again, because the world has lost its sequence.
  void renumber_action(std::int64_t id, std::uint64_t sequence);
  // Does nothing if the operation has a result. An empty `detail` keeps the saved one.
  void finish_operation(std::int64_t id, const std::string& result, const std::string& detail = {},
                        ObjectId object = {});

  // For a world whose service character is `actor`, and has applied no sequence from next_sequence
  // on. Marks the finished operations that it lacks as a restore does, which frees their keys.
  void roll_back_lost_operations(ObjectId actor, std::uint64_t next_sequence);

  [[nodiscard]] std::optional<Operation> find_by_key(const std::string& staff_name,
                                                     const std::string& idempotency_key);
  // Compares the staff name, the command and the arguments.
  [[nodiscard]] bool has_equal_operation(const Operation& operation, std::int64_t since_us);
  [[nodiscard]] Operation get_operation(std::int64_t id);
  // Returns the operation once the log has its result, or as pending at `deadline` or after
  // stop_waiting. Throws ApiError if the log lacks the operation then, or if the term has ended.
  [[nodiscard]] Operation wait_for_result(std::int64_t id, Instant deadline);
  void stop_waiting();
  // By action_sequence.
  [[nodiscard]] std::vector<Operation> list_pending();
  // Newest first. An empty `command` selects all.
  [[nodiscard]] std::vector<Operation> list_operations(std::int64_t before_id, std::size_t limit,
                                                       const std::string& command);

  // Returns whether an action has an idempotency key.
  [[nodiscard]] bool has_action_key();
  // Whether this process has searched a current state for the actions of other databases.
  [[nodiscard]] bool is_compared_with_others() const { return is_compared_with_others_; }
  void mark_compared_with_others() { is_compared_with_others_ = true; }
  // Returns whether an action or a gap of `actor` is recorded.
  [[nodiscard]] bool has_actor(ObjectId actor);
  // Records a gap if `actor` has used sequences up to `last_sequence` that no operation has.
  void detect_gap(ObjectId actor, std::uint64_t last_sequence);
  // Returns the gaps without a successful `acknowledge` operation, oldest first.
  [[nodiscard]] std::vector<OperationGap> list_open_gaps();
  // Returns whether a successful operation has `command` and `detail`.
  [[nodiscard]] bool has_outcome(const std::string& command, const std::string& detail);
  // Replaces the arguments of the operations that concern `characters`, also in the files' bytes.
  void erase_personal_data(const std::set<ObjectId>& characters, const history::ErasureList& list);
  // Saves the command, the arguments and the result of an inserted operation without an action.
  void update_operation(const Operation& operation);
  // Returns the characters that have an entry `erased`, or else those that have only `erase`.
  [[nodiscard]] std::set<ObjectId> list_erased_characters(bool is_reported);

 private:
  template <typename... Values>
  [[nodiscard]] std::vector<Operation> select_operations(const std::string& condition,
                                                         const Values&... values);

  std::int64_t insert_row(const Operation& operation);
  // Runs `statement` with `values`, unless there is no term.
  template <typename... Values>
  void update_rows(std::string_view statement, const Values&... values) {
    if (term_ == 0) return;
    database_.prepare(statement).run(values...);
    notify_change();
  }
  void notify_change();
  [[noreturn]] void throw_missing_term() const;

  const bool has_replicator_;
  std::mutex mutex_;
  std::condition_variable
      result_condition_;  // Also for a change of the term or the saved position.
  std::condition_variable change_condition_;
  bool has_new_change_ = false;      // Since the last wait_for_change.
  std::atomic<std::uint64_t> term_;  // It changes only under mutex_.
  std::uint64_t term_count_ = 0;
  std::string other_primary_;
  std::int64_t saved_position_ = 0;
  std::int64_t saved_operation_id_ = 0;
  bool is_stopping_ = false;
  std::atomic<bool> is_compared_with_others_ = false;
  history::Database database_;
};

}  // namespace nimbara::console
