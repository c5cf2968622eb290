#include "log/pipeline/handler_quarantine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace nimbara::shard {
namespace {

constexpr int max_handler_count = 256;
constexpr std::size_t max_handler_byte_count = 256;

}  // namespace

bool HandlerQuarantine::handle_applied(const proto::Record& record, const ApplyResult& result,
                                       std::uint64_t definition_version) {
  if (result.has_definition_changed) *this = {};
  if (!record.session_record().has_batch() || result.closed_session == SessionId{}) return false;
  message_.set_definition_version(definition_version);
  const auto& transactions = record.session_record().batch().transactions();
  if (const std::optional<int> index = result.rejected_transaction_index;
      index && !transactions[*index].handler().empty()) {
    return add_handler(transactions[*index].handler(), result.rejection_detail);
  }

  // Any earlier transaction may be the cause, or none. The next owner repeats the one that is.
  std::set<std::string> handlers;
  for (const proto::Transaction& transaction : transactions) handlers.insert(transaction.handler());
  handlers.erase("");
  bool has_added = false;
  for (const std::string& handler : std::exchange(suspected_handlers_, handlers)) {
    if (handlers.contains(handler) && add_handler(handler, result.rejection_detail))
      has_added = true;
  }
  return has_added;
}

bool HandlerQuarantine::add_handler(const std::string& handler,
                                    const std::string& rejection_detail) {
  if (message_.entries_size() == max_handler_count || handler.size() > max_handler_byte_count ||
      std::ranges::count(message_.entries(), handler, &proto::Quarantine::Entry::handler) > 0) {
    return false;
  }
  spdlog::error(
      "[script] {} is quarantined until the world's files change, because the log rejected its "
      "batch: {}",
      handler, rejection_detail);
  proto::Quarantine::Entry& entry = *message_.add_entries();
  entry.set_handler(handler);
  entry.set_rejection_detail(rejection_detail);
  return true;
}

}  // namespace nimbara::shard
