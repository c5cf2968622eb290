#include "log/districts/import_receiver.h"

#include "log/districts/outbox_sender.h"

namespace nimbara::shard {

void ImportReceiver::handle_import(ConnectionId connection, proto::Import import) {
  proto::Record record;
  *record.mutable_import_entries() = std::move(import);
  proposed_connections_.push_back(connection);
  proposer_.propose(std::move(record));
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
  imported.set_destination_term(authority_.get_metadata().lineage.leader_term());
  links_.send_answer(connection, source, std::move(message));
}

}  // namespace nimbara::shard
