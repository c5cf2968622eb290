// Sends the console's actions as a service character, each exactly once.
//
// The log has an action with its sequence before it is sent, and its result before that is
// acknowledged. After a crash or a takeover the actions without a result are the client's backlog,
// and the character's owner drops a sequence that it has applied.
#pragma once

#include <functional>
#include <memory>

#include "operations/console/operation_log.h"

namespace nimbara::console {

// Runs on a thread of its own, and logs in when the first action needs it. Thread-safe.
class ActionSender {
 public:
  ActionSender(std::vector<std::string> gateway_addresses,
               std::function<std::string()> read_token_secret, OperationLog& log);
  ~ActionSender();

  // Inserts `operation`, which is sent once the log has it, and returns its id; or returns the id
  // of the operation that has its idempotency key. Throws ApiError, with nothing saved, if it is
  // not sent by `deadline`.
  [[nodiscard]] std::int64_t submit_operation(Operation operation, Instant deadline);
  // A login rolls back the operations that a forced recovery has lost. Throws like
  // submit_operation.
  void await_login(Instant deadline);
  // Returns the number of sent actions without a result, of at most max_action_window.
  [[nodiscard]] std::size_t get_in_flight_count() const;
  // Rethrows the error that has stopped the thread, if any.
  void check_running() const;

 private:
  class Implementation;

  std::int64_t await_submission(std::optional<Operation> operation, Instant deadline);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nimbara::console
