// The groups and messages that the stored records of one shard have sent and imported. An outbox
// forgets an entry at its release, but the log has it until it is trimmed.
#pragma once

#include <map>

#include "authority/state/apply_result.h"
#include "authority/state/authority_state.h"

namespace nimbara {

struct TransferLog {
  // By sequence.
  struct Route {
    std::map<std::uint64_t, proto::SealedGroup> groups;
    std::map<std::uint64_t, proto::ForwardedMessage> messages;
    // The log indexes of the records that have imported `groups` or sent `messages`.
    std::map<std::uint64_t, LogIndex> group_indexes;
    std::map<std::uint64_t, LogIndex> message_indexes;
    // Import.imported_message_sequences of the records that have imported `groups`.
    std::map<std::uint64_t, std::vector<std::uint64_t>> imported_sequences;
  };

  // For an accepted record, with the state after it.
  void add_record(const ShardMetadata& metadata, const proto::Record& record,
                  const ApplyResult& result);
  void add_outbox(const TransferState& transfers);
  // `other` has further records of the same log.
  void add_log(TransferLog other);

  std::map<ShardId, Route> sent;           // By destination.
  std::map<ShardId, Route> received;       // By source. An import may have skipped some of them.
  HashSet<std::uint64_t> deleted_ids;      // By transactions with a loan.
  HashSet<std::uint64_t> deleted_own_ids;  // By the other transactions.
};

}  // namespace nimbara
