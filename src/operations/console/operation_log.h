// The log of what staff members and integrations did. It is also the table of idempotency keys and
// the outbox of the service character's actions, so one commit saves all three.
#pragma once

#include <atomic>
#include <condition_variable>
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

// Thread-safe. Each change is synced before its method returns.
class OperationLog {
 public:
  explicit OperationLog(const std::filesystem::path& directory)
      : database_(open_database(directory)) {}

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
  // Returns the operation once it has a result, or as it is at `deadline` or after stop_waiting.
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
  // Returns the characters that have an entry `erase`, but no entry `erased`.
  [[nodiscard]] std::set<ObjectId> list_unreported_erasures();

 private:
  template <typename... Values>
  [[nodiscard]] std::vector<Operation> select_operations(const std::string& condition,
                                                         const Values&... values);

  std::int64_t insert_row(const Operation& operation);

  std::mutex mutex_;
  std::condition_variable result_condition_;
  bool is_stopping_ = false;
  std::atomic<bool> is_compared_with_others_ = false;
  history::Database database_;
};

}  // namespace nimbara::console
