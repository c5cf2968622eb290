#include "operations/console/operation_log.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "operations/console/api_error.h"
#include "operations/console/table_format.h"
#include "operations/history/database/time_text.h"

namespace nimbara::console {

std::string get_result_name(std::int64_t code) {
  if (code < 0 || code > proto::ResultCode_MAX) return "CODE_" + std::to_string(code);
  return proto::ResultCode_Name(static_cast<int>(code)).substr(std::strlen("RESULT_"));
}

void to_json(nlohmann::json& json, const Operation& operation) {
  json = {{"id", operation.id},
          {"time", history::format_time(operation.time_us)},
          {"staff_name", operation.staff_name},
          {"command", operation.command},
          {"arguments", nlohmann::json::parse(operation.arguments)},
          {"result", operation.result.empty() ? "PENDING" : operation.result}};
  if (operation.action.staff().has_ban())
    json["until"] = history::format_time(operation.action.staff().ban().expiry_wall_time_us());
  if (!operation.detail.empty()) json["detail"] = nlohmann::json::parse(operation.detail);
  if (operation.object != ObjectId{}) json["object"] = std::to_string(to_number(operation.object));
}

std::string describe_gap(const OperationGap& gap) {
  return fmt::format(
      "the staff log lacks the idempotency keys of applied actions (count: {}), because a "
      "console.sqlite of an earlier release was lost or outdated; "
      "new keys are refused until an administrator runs `nimbara staff acknowledge {}`",
      gap.action_count, gap.id);
}

template <typename... Values>
std::vector<Operation> OperationLog::select_operations(const std::string& condition,
                                                       const Values&... values) {
  history::Statement rows = database_.prepare("SELECT * FROM operations WHERE " + condition);
  std::vector<Operation> operations;
  for (rows.bind(values...); rows.step();) {
    Operation operation{
        .id = rows.get_integer(0),
        .time_us = rows.get_integer(1),
        .staff_name = rows.get_bytes(2),
        .command = rows.get_bytes(3),
        .arguments = rows.get_bytes(4),
        .idempotency_key = rows.is_null(5) ? std::nullopt : std::optional(rows.get_bytes(5)),
        .actor = rows.get_integer<ObjectId>(6),
        .action_sequence = rows.get_integer<std::uint64_t>(7),
        .is_accepted = rows.get_integer<bool>(9),
        .result = rows.get_bytes(10),
        .detail = rows.get_bytes(11),
        .object = rows.get_integer<ObjectId>(12)};
    if (!operation.action.ParseFromString(rows.get_bytes(8))) {
      throw std::runtime_error("a row of the operations table has a malformed action");
    }
    operations.push_back(std::move(operation));
  }
  return operations;
}

std::string OperationLog::get_service_account() {
  const std::lock_guard lock(mutex_);
  history::Statement row = database_.prepare("SELECT account FROM service");
  if (!row.step()) throw std::runtime_error("the console's database has no service account");
  return row.get_bytes(0);
}

std::int64_t OperationLog::insert_operation(const Operation& operation) {
  const std::lock_guard lock(mutex_);
  return insert_row(operation);
}

std::int64_t OperationLog::insert_row(const Operation& operation) {
  if (term_ == 0) throw_missing_term();
  database_
      .prepare(
          "INSERT INTO operations (time_us, staff_name, command, arguments, idempotency_key, "
          "actor, action_sequence, action, result, detail) "
          "VALUES (?, ?, ?, ?, ?, ?, ?, ?, nullif(?, ''), ?)")
      .run(history::to_time_us(WallTime::clock::now()), operation.staff_name, operation.command,
           operation.arguments, operation.idempotency_key, operation.actor,
           operation.action_sequence, history::Blob{operation.action.SerializeAsString()},
           operation.result, operation.detail);
  notify_change();
  return database_.get_last_row_id();
}

void OperationLog::mark_accepted(std::int64_t id) {
  const std::lock_guard lock(mutex_);
  update_rows("UPDATE operations SET is_accepted = 1 WHERE id = ?", id);
}

void OperationLog::renumber_action(std::int64_t id, std::uint64_t sequence) {
  const std::lock_guard lock(mutex_);
  update_rows("UPDATE operations SET action_sequence = ?, is_accepted = 0 WHERE id = ?", sequence,
              id);
}

void OperationLog::finish_operation(std::int64_t id, const std::string& result,
                                    const std::string& detail, ObjectId object) {
  const std::lock_guard lock(mutex_);
  update_rows(
      "UPDATE operations SET result = ?, detail = coalesce(nullif(?, ''), detail), object = ? "
      "WHERE id = ? AND result IS NULL",
      result, detail, object, id);
}

void OperationLog::roll_back_lost_operations(ObjectId actor, std::uint64_t next_sequence) {
  const std::lock_guard lock(mutex_);
  update_rows(
      "UPDATE operations SET result = 'ROLLED_BACK', idempotency_key = NULL, detail = NULL, "
      "object = NULL WHERE actor != 0 AND (actor != ? OR action_sequence >= ?) AND "
      "result NOT IN ('ROLLED_BACK', 'UNKNOWN')",
      actor, next_sequence);
}

std::optional<Operation> OperationLog::find_by_key(const std::string& staff_name,
                                                   const std::string& idempotency_key) {
  const std::lock_guard lock(mutex_);
  const std::vector<Operation> operations =
      select_operations("staff_name = ? AND idempotency_key = ?", staff_name, idempotency_key);
  return operations.empty() ? std::nullopt : std::optional(operations.front());
}

bool OperationLog::has_equal_operation(const Operation& operation, std::int64_t since_us) {
  const std::lock_guard lock(mutex_);
  return !select_operations("command = ? AND time_us >= ? AND +staff_name = ? AND arguments = ?",
                            operation.command, since_us, operation.staff_name, operation.arguments)
              .empty();
}

Operation OperationLog::get_operation(std::int64_t id) {
  const std::lock_guard lock(mutex_);
  return select_operations("id = ?", id).at(0);
}

Operation OperationLog::wait_for_result(std::int64_t id, Instant deadline) {
  std::unique_lock lock(mutex_);
  const std::uint64_t term = term_;
  Operation operation;
  result_condition_.wait_until(lock, deadline, [&] {
    if (term == 0 || term_ != term) return true;
    operation = select_operations("id = ?", id).at(0);
    if (has_replicator_ && !operation.result.empty() &&
        database_.prepare("SELECT 1 FROM outbox WHERE key = ?")
            .bind(make_operation_key(id))
            .step()) {
      operation.result.clear();
      operation.detail.clear();
    }
    return !operation.result.empty() || is_stopping_;
  });
  if (term == 0 || term_ != term ||
      (has_replicator_ && operation.result.empty() && id > saved_operation_id_)) {
    throw ApiError(ErrorStatus::unknown_outcome,
                   "shard 0 has not saved the operation, which may still run; repeat the request");
  }
  return operation;
}

void OperationLog::stop_waiting() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  result_condition_.notify_all();
}

std::vector<Operation> OperationLog::list_pending() {
  const std::lock_guard lock(mutex_);
  return select_operations("result IS NULL ORDER BY action_sequence");
}

std::vector<Operation> OperationLog::list_operations(std::int64_t before_id, std::size_t limit,
                                                     const std::string& command) {
  const std::lock_guard lock(mutex_);
  if (command.empty())
    return select_operations("id < ? ORDER BY id DESC LIMIT ?", before_id, limit);
  return select_operations("command = ? AND id < ? ORDER BY id DESC LIMIT ?", command, before_id,
                           limit);
}

bool OperationLog::has_action_key() {
  const std::lock_guard lock(mutex_);
  return !select_operations("actor != 0 AND idempotency_key IS NOT NULL ORDER BY id DESC LIMIT 1")
              .empty();
}

bool OperationLog::has_actor(ObjectId actor) {
  const std::lock_guard lock(mutex_);
  return !select_operations("actor = ? AND result IS NOT 'ROLLED_BACK' LIMIT 1", actor).empty();
}

// The gap's row has `last_sequence`, so that it is recorded once.
void OperationLog::detect_gap(ObjectId actor, std::uint64_t last_sequence) {
  const std::lock_guard lock(mutex_);
  const std::vector<Operation> latest = select_operations(
      "actor = ? AND result IS NOT 'ROLLED_BACK' ORDER BY id DESC LIMIT 1", actor);
  const std::uint64_t saved_sequence = latest.empty() ? 0 : latest.front().action_sequence;
  if (last_sequence <= saved_sequence || term_ == 0) return;
  insert_row({.staff_name = "local:console",
              .command = "gap",
              .arguments = nlohmann::json{{"action_count", last_sequence - saved_sequence}}.dump(),
              .actor = actor,
              .action_sequence = last_sequence,
              .result = unknown_result});
}

std::vector<OperationGap> OperationLog::list_open_gaps() {
  const std::lock_guard lock(mutex_);
  history::Statement rows = database_.prepare(
      "SELECT id, arguments ->> 'action_count' FROM operations WHERE command = 'gap' AND "
      "result != 'ROLLED_BACK' AND id NOT IN (SELECT arguments ->> 'gap' FROM operations "
      "WHERE command = 'acknowledge' AND result = 'OK') ORDER BY id");
  std::vector<OperationGap> gaps;
  while (rows.step()) gaps.push_back({rows.get_integer(0), rows.get_integer<std::uint64_t>(1)});
  return gaps;
}

bool OperationLog::has_outcome(const std::string& command, const std::string& detail) {
  const std::lock_guard lock(mutex_);
  return !select_operations("command = ? AND detail = ? AND result = 'OK'", command, detail)
              .empty();
}

}  // namespace nimbara::console
