// The methods of OperationLog for its terms as the primary, and for the progress of the outbox.
#include "core/check.h"
#include "operations/console/api_error.h"
#include "operations/console/operation_log.h"

namespace nimbara::console {

bool OperationLog::await_role(Instant deadline) {
  std::unique_lock lock(mutex_);
  const auto has_role = [&] { return term_ != 0 || !other_primary_.empty(); };
  result_condition_.wait_until(lock, deadline, [&] { return has_role() || is_stopping_; });
  return has_role();
}

std::uint64_t OperationLog::await_term(Instant deadline) {
  std::ignore = await_role(deadline);
  const std::lock_guard lock(mutex_);
  if (term_ == 0) throw_missing_term();
  return term_;
}

void OperationLog::throw_missing_term() const {
  throw ApiError(ErrorStatus::unavailable,
                 other_primary_.empty()
                     ? "the console is starting, and has yet to reach the leader of shard 0"
                     : "this console is a standby; the primary is " + other_primary_);
}

std::string OperationLog::get_other_primary() {
  const std::lock_guard lock(mutex_);
  return other_primary_;
}

bool OperationLog::wait_until_saved(bool confirms_term) {
  if (!has_replicator_) return true;
  std::unique_lock lock(mutex_);
  const std::uint64_t term = term_;
  if (confirms_term) update_rows("INSERT INTO outbox (key) VALUES ('')");
  const std::int64_t position = database_.query_integer("SELECT max(position) FROM outbox");
  result_condition_.wait(lock, [&] {
    return term == 0 || term_ != term || saved_position_ >= position || is_stopping_;
  });
  return term != 0 && term_ == term && saved_position_ >= position;
}

void OperationLog::read_database(const std::function<void(history::Database&)>& read) {
  const std::lock_guard lock(mutex_);
  read(database_);
}

void OperationLog::write_as_primary(const std::function<void(history::Database&)>& write) {
  const std::lock_guard lock(mutex_);
  if (term_ == 0) return;
  database_.execute("BEGIN IMMEDIATE");
  try {
    write(database_);
  } catch (const std::exception&) {
    database_.execute("ROLLBACK");
    throw;
  }
  database_.execute("COMMIT");
  notify_change();
}

// A pending operation without an action was a request of a former process to a leader.
void OperationLog::begin_term() {
  const std::lock_guard lock(mutex_);
  NIMBARA_CHECK(term_ == 0, "a term of the console begins during another");
  saved_operation_id_ = database_.query_integer("SELECT max(id) FROM operations");
  other_primary_.clear();
  term_ = ++term_count_;
  update_rows("UPDATE operations SET result = ? WHERE result IS NULL AND actor = 0",
              std::string_view(unknown_result));
  result_condition_.notify_all();
}

void OperationLog::end_term() {
  const std::lock_guard lock(mutex_);
  term_ = 0;
  result_condition_.notify_all();
}

bool OperationLog::enter_standby(const std::string& primary) {
  const std::lock_guard lock(mutex_);
  NIMBARA_CHECK(term_ == 0, "the console becomes a standby during a term");
  result_condition_.notify_all();
  return std::exchange(other_primary_, primary) != primary;
}

void OperationLog::mark_saved(std::int64_t position, std::int64_t operation_id) {
  const std::lock_guard lock(mutex_);
  saved_position_ = std::max(saved_position_, position);
  saved_operation_id_ = std::max(saved_operation_id_, operation_id);
  result_condition_.notify_all();
}

void OperationLog::wait_for_change(Duration timeout) {
  std::unique_lock lock(mutex_);
  change_condition_.wait_for(lock, timeout, [&] { return has_new_change_; });
  has_new_change_ = false;
}

// With a Replicator, a waiter can continue only after mark_saved.
void OperationLog::notify_change() {
  has_new_change_ = true;
  (has_replicator_ ? change_condition_ : result_condition_).notify_all();
}

}  // namespace nimbara::console
