// The methods of OperationLog for erasures.
#include <nlohmann/json.hpp>

#include "game/actions/erasure.h"
#include "game/transaction/constants.h"
#include "operations/console/operation_log.h"
#include "operations/history/service/erased_names.h"
#include "protocol/codec/accounts.h"

namespace nimbara::console {
namespace {

// Recognizes erased characters in operations, without the names of their accounts. An operation on
// another user keeps all that is not about them.
class OperationRedactor {
 public:
  OperationRedactor(const std::set<ObjectId>& characters, const history::ErasureList& list)
      : characters_(characters), erased_names_(list) {
    for (const auto& [character, time_us] : list) {
      if (!characters.contains(character.id)) continue;
      std::int64_t& latest_time_us = times_us_[character.account_checksum];
      latest_time_us = std::max(latest_time_us, time_us);
    }
  }

  // Returns whether `operation` had personal data.
  [[nodiscard]] bool redact_operation(Operation& operation) const {
    proto::Action& action = operation.action;
    if (action.staff().has_erase()) return false;
    nlohmann::json arguments = nlohmann::json::parse(operation.arguments);
    std::set<std::string> names;  // Of the arguments with an erased account.
    for (const char* name : {"account", "from", "object", "target", "to"}) {
      if (arguments.contains(name) && is_erased_account(arguments[name], operation.time_us))
        names.insert(name);
    }
    // A return's subject is its recipient, and its target is the holder.
    const bool is_target_erased = characters_.contains(ObjectId{action.target()});
    const ObjectId subject{action.staff().has_restore() ? action.staff().restore().recipient()
                                                        : action.target()};
    const bool is_subject_erased =
        characters_.contains(subject) || names.contains("account") ||
        (subject == ObjectId{} && (names.contains("object") || names.contains("target")));
    if (game::has_reference(action.script().arguments(), characters_)) {
      names.insert("arguments");
      action.mutable_script()->clear_arguments();
      operation.detail.clear();
    }
    const bool has_name_in_text = redact_free_text(operation, arguments);
    if (!is_subject_erased && !is_target_erased && names.empty() && !has_name_in_text) return false;

    if (is_subject_erased) arguments = nlohmann::json::object();
    for (const std::string& name : names) arguments.erase(name);
    if (is_subject_erased || is_target_erased) {
      arguments.erase("reason");
      if (action.has_staff()) action.mutable_staff()->set_reason("erased");
      if (action.has_staff()) action.mutable_staff()->clear_account();
      if (action.has_script()) action.mutable_script()->clear_arguments();
      if (operation.command == "invoke" || (is_target_erased && action.staff().has_restore()))
        operation.detail.clear();
    }
    arguments["is_erased"] = true;
    operation.arguments = arguments.dump();
    return true;
  }

 private:
  bool redact_free_text(Operation& operation, nlohmann::json& arguments) const {
    if (operation.command == "invoke" ||
        !erased_names_.redact_members(arguments, operation.time_us))
      return false;
    if (!operation.action.has_staff()) return true;
    proto::StaffCommand& command = *operation.action.mutable_staff();
    const auto redact_text = [&](std::string& text) {
      erased_names_.redact_text(text, operation.time_us);
      // The placeholder may be longer than the name, and a pending command must stay valid.
      if (text.size() > game::max_chat_byte_count) text = history::erased_name_placeholder;
    };
    redact_text(*command.mutable_reason());
    if (command.has_announce()) redact_text(*command.mutable_announce()->mutable_text());
    return true;
  }

  // After the erasure, the name belongs to a new user.
  [[nodiscard]] bool is_erased_account(const nlohmann::json& argument, std::int64_t time_us) const {
    if (!argument.is_string()) return false;
    const auto& text = argument.get_ref<const std::string&>();
    const std::string_view account = parse_account_key(text).value_or(AccountKey{text}).account;
    const auto entry = times_us_.find(history::compute_account_checksum(account));
    return entry != times_us_.end() && time_us / 1'000 <= entry->second / 1'000;
  }

  const std::set<ObjectId>& characters_;
  history::ErasedNames erased_names_;
  std::map<std::uint32_t, std::int64_t> times_us_;  // By account checksum.
};

// Unlike discard_deleted_bytes, VACUUM excludes the other writers, such as `staff revoke`. Returns
// false if a reader still uses the write-ahead log.
bool vacuum_database(history::Database& database) {
  const auto truncate_log = [&] {
    const std::int64_t timeout_ms = database.query_integer("PRAGMA busy_timeout");
    database.execute("PRAGMA busy_timeout = 250");
    const bool is_truncated = database.query_integer("PRAGMA wal_checkpoint(TRUNCATE)") == 0;
    database.execute("PRAGMA busy_timeout = " + std::to_string(timeout_ms));
    return is_truncated;
  };
  if (!truncate_log()) return false;
  database.execute("PRAGMA temp_store = MEMORY; VACUUM");
  return truncate_log();
}

}  // namespace

void OperationLog::update_operation(const Operation& operation) {
  const std::lock_guard lock(mutex_);
  update_rows("UPDATE operations SET command = ?, arguments = ?, result = ? WHERE id = ?",
              operation.command, operation.arguments, operation.result, operation.id);
}

std::set<ObjectId> OperationLog::list_erased_characters(bool is_reported) {
  const std::lock_guard lock(mutex_);
  history::Statement rows = database_.prepare(
      "SELECT CAST(value AS INTEGER) FROM operations, json_each(arguments, '$.characters') "
      "WHERE command IN ('erase', 'erased') GROUP BY value HAVING max(command) = ?");
  rows.bind(std::string_view(is_reported ? "erased" : "erase"));
  std::set<ObjectId> characters;
  while (rows.step()) characters.insert(rows.get_integer<ObjectId>(0));
  return characters;
}

void OperationLog::erase_personal_data(const std::set<ObjectId>& characters,
                                       const history::ErasureList& list) {
  const OperationRedactor redactor(characters, list);
  const std::lock_guard lock(mutex_);
  std::vector<Operation> operations;
  for (history::Statement rows = database_.prepare(
           "SELECT id, time_us, command, arguments, action, detail FROM operations");
       rows.step();) {
    Operation operation{.id = rows.get_integer(0),
                        .time_us = rows.get_integer(1),
                        .command = rows.get_bytes(2),
                        .arguments = rows.get_bytes(3),
                        .detail = rows.get_bytes(5)};
    operation.action.ParseFromString(rows.get_bytes(4));
    if (redactor.redact_operation(operation)) operations.push_back(std::move(operation));
  }
  for (const Operation& operation : operations) {
    update_rows(
        "UPDATE operations SET arguments = ?, action = ?, detail = nullif(?, '') WHERE id = ?",
        operation.arguments, history::Blob{operation.action.SerializeAsString()}, operation.detail,
        operation.id);
  }
  if (!vacuum_database(database_))
    throw std::runtime_error("a reader of console.sqlite keeps its write-ahead log in use");
}

}  // namespace nimbara::console
