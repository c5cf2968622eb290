#include "log/districts/import_receiver.h"

#include "log/districts/outbox_sender.h"

namespace nimbara::shard {

void ImportReceiver::handle_import(ConnectionId connection, proto::Import import) {
  waiting_imports_.push_back({connection, std::move(import)});
  propose_imports();
}

// The source sends them again on its next connection.
void ImportReceiver::handle_disconnect(ConnectionId connection) {
  std::erase_if(waiting_imports_,
                [&](const WaitingImport& waiting) { return waiting.connection == connection; });
}

void ImportReceiver::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (!record.has_import_entries() || proposed_connections_.empty()) return;
  const ConnectionId connection = proposed_connections_.front();
  proposed_connections_.pop_front();
  if (result.verdict != proto::VERDICT_ACCEPTED) {
    return peers_.refuse(connection, "an import is invalid: " + result.rejection_detail);
  }
  const ShardId source{record.import_entries().source_shard()};
  proto::ShardMessage message;
  proto::Release& imported = *message.mutable_imported_entries() =
      make_release(record.import_entries());
  // The import may have skipped messages that follow a lost one.
  imported.set_message_sequence(
      authority_.get_metadata().transfers.get_last_imported_sequence(source));
  links_.send_answer(connection, source, std::move(message));
}

void ImportReceiver::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  propose_imports();
}

void ImportReceiver::propose_imports() {
  for (; !is_suspended_ && !waiting_imports_.empty(); waiting_imports_.pop_front()) {
    proto::Record record;
    *record.mutable_import_entries() = std::move(waiting_imports_.front().import);
    proposed_connections_.push_back(waiting_imports_.front().connection);
    proposer_.propose(std::move(record));
  }
}

}  // namespace nimbara::shard
