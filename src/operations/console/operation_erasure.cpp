// OperationLog::erase_personal_data.
#include <nlohmann/json.hpp>

#include "operations/console/operation_log.h"
#include "protocol/codec/accounts.h"

namespace nimbara::console {
namespace {

// Recognizes the operations that concern erased characters, without the names of their accounts.
class OperationMatcher {
 public:
  OperationMatcher(const std::set<ObjectId>& characters, const history::ErasureList& list)
      : characters_(characters) {
    for (const auto& [character, time_us] : list) {
      if (!characters.contains(character.id)) continue;
      std::int64_t& latest_time_us = times_us_[character.account_checksum];
      latest_time_us = std::max(latest_time_us, time_us);
    }
  }

  [[nodiscard]] bool has_erased_party(const proto::Action& action) const {
    return characters_.contains(ObjectId{action.target()}) ||
           characters_.contains(ObjectId{action.staff().restore().recipient()});
  }

  // After the erasure, the name belongs to a new user.
  [[nodiscard]] bool names_erased_account(const nlohmann::json& arguments,
                                          std::int64_t time_us) const {
    return std::ranges::any_of(
        std::array{"account", "from", "object", "target", "to"}, [&](const char* name) {
          if (!arguments.contains(name) || !arguments[name].is_string()) return false;
          const auto& text = arguments[name].get_ref<const std::string&>();
          const std::string_view account =
              parse_account_key(text).value_or(AccountKey{text}).account;
          const auto entry = times_us_.find(history::compute_account_checksum(account));
          return entry != times_us_.end() && time_us / 1'000 <= entry->second / 1'000;
        });
  }

 private:
  const std::set<ObjectId>& characters_;
  std::map<std::uint32_t, std::int64_t> times_us_;  // By account checksum.
};

}  // namespace

void OperationLog::erase_personal_data(const std::set<ObjectId>& characters,
                                       const history::ErasureList& list) {
  const OperationMatcher matcher(characters, list);
  const std::lock_guard lock(mutex_);
  std::map<std::int64_t, proto::Action> actions;  // By the ids of the matching operations.
  for (history::Statement rows =
           database_.prepare("SELECT id, time_us, arguments, action FROM operations");
       rows.step();) {
    proto::Action action;
    action.ParseFromString(rows.get_bytes(3));
    if (!action.staff().has_erase() &&
        (matcher.has_erased_party(action) ||
         matcher.names_erased_account(nlohmann::json::parse(rows.get_bytes(2)),
                                      rows.get_integer(1)))) {
      actions[rows.get_integer(0)] = std::move(action);
    }
  }
  history::Statement update =
      database_.prepare(R"(UPDATE operations SET arguments = '{"is_erased":true}', action = ?, )"
                        "detail = iif(command = 'invoke', NULL, detail) WHERE id = ?");
  for (auto& [id, action] : actions) {
    if (action.has_staff()) action.mutable_staff()->set_reason("erased");
    if (action.has_staff()) action.mutable_staff()->clear_account();
    if (action.has_script()) action.mutable_script()->clear_arguments();
    update.run(history::Blob{action.SerializeAsString()}, id);
  }
  if (!database_.discard_deleted_bytes())
    throw std::runtime_error("a reader of console.sqlite keeps its write-ahead log in use");
}

}  // namespace nimbara::console
