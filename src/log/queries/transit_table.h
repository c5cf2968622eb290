// The roots in this shard's outbox, and those that it has recently released. A query needs the
// released ones too, because it may have read their destination before the import.
#pragma once

#include <deque>

#include "authority/apply/authority.h"
#include "core/time.h"
#include "index/query_pages.h"

namespace nimbara::shard {

// Lives for one leadership.
class TransitTable {
 public:
  // Starts with the present outbox.
  TransitTable(const ShardMetadata& metadata, Instant now);

  // Call it for every later record.
  void handle_applied(const ApplyResult& result, Instant now);
  // Adds the transit entries that reply.page covers, and the sequences.
  void describe_transfers(const proto::IndexQuery& query, proto::ShardPage& reply) const;

 private:
  // A sealed group, or a forwarded loan.
  struct Transfer {
    Instant expiry_time;
    std::uint64_t sequence = 0;
    std::optional<SealedGroupKey> group_key;  // Absent for a loan.
    std::vector<Object> roots;
    std::vector<proto::IndexEntry> loan_changes;  // As in make_loan_change_entries.
  };
  struct Destination {
    std::deque<Transfer> transfers;
    proto::ShardSequences forgotten_sequences;
  };

  // Omits the route. It clears reply.is_ready if the root awaits a migration.
  [[nodiscard]] static std::optional<proto::ShardPage::TransitEntry> describe_root(
      const proto::IndexQuery& query, const Transfer& transfer, const Object& root,
      proto::ShardPage& reply);
  void add_group(const SealedGroupKey& key, Instant now);
  void add_message(const ForwardedMessageKey& key, Instant now);
  [[nodiscard]] bool is_released(ShardId destination, const Transfer& transfer) const;

  const ShardMetadata& metadata_;
  std::map<ShardId, Destination> destinations_;
  LogIndex forgotten_index_;  // As in ShardPage.
};

}  // namespace nimbara::shard
