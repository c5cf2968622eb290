// Completes the transfers of which a forced recovery has lost one half, from the other shard's log.
// A **lost sending** is an entry that its destination has imported, and that its source's log
// lacks. A **lost import** is an entry that its destination lacks, and that its source will not
// send again.
#pragma once

#include <set>
#include <span>

#include "authority/repair/goods_ledger.h"
#include "authority/repair/kept_effects.h"
#include "authority/repair/transfer_log.h"

namespace nimbara {

// Entries that their destinations have yet to get.
struct Arrivals {
  std::vector<proto::SealedGroup> groups;
  std::vector<proto::ForwardedMessage> messages;
  // By id: the loans, as they were lent, that the latest copy of their lender precedes.
  std::map<std::uint64_t, proto::Message> lost_lendings;
  HashSet<std::uint64_t> deleted_ids;  // Those of every TransferLog.
  // Each shard with an object that its lost records have sent, and that another shard has deleted.
  std::set<std::pair<std::uint32_t, std::uint64_t>> deleted_copies;
  // By shard: the items that lost records have imported or created more often than they have sent
  // them, in entries that don't arrive again.
  std::map<std::uint32_t, std::vector<proto::Object>> retained_items;
};

// Call the methods in their order. Each describes its changes in `repairs`.
class TransferRepair {
 public:
  // Both are indexed by shard. `logs` may be empty.
  TransferRepair(std::span<const AuthoritySnapshot> shards, std::vector<TransferLog> logs);

  // Adds the entries that were only sent or only imported. Returns false if a log lacks one of
  // them.
  [[nodiscard]] bool add_unmatched_entries(GoodsLedger& ledger, std::vector<std::string>& repairs);
  [[nodiscard]] Arrivals collect_lost_imports(std::vector<std::string>& repairs);
  // Drops the pending messages that lost records have sent on, or whose target they have.
  void erase_sent_messages(std::span<proto::ShardState> states, std::vector<std::string>& repairs);
  // Returns those that lost records have sent. `states` still has the duplicates.
  [[nodiscard]] std::vector<KeptEffects::CreatedItem> list_created_items(
      std::span<const proto::ShardState> states) const;
  // Takes the amounts of the other lost sendings from their senders. `states` has no duplicates.
  void debit_senders(std::span<proto::ShardState> states, std::vector<std::string>& repairs) const;
  [[nodiscard]] KeptEffects list_kept_effects() const;

 private:
  struct LostSendings {
    // Returns whether the sender of `message` has left after sending it, with its effects.
    [[nodiscard]] bool has_sender_left(const proto::Message& message) const;
    [[nodiscard]] bool needs_return(const proto::Message& sent,
                                    const proto::Message& returned) const;

    std::map<std::uint64_t, const proto::Message*> messages;  // By id.
    std::map<std::uint64_t, std::uint64_t> root_epochs;       // The highest of each root.
    // By root: Import.imported_message_sequences of the departure with that epoch.
    std::map<std::uint64_t, std::vector<std::uint64_t>> imported_sequences;
    HashMap<std::uint64_t, int> item_counts;  // How often each item was sent.
    // How often each message was sent, less its lost imports that collect_lost_imports has seen.
    HashMap<std::uint64_t, int> message_counts;
    // By id: an item as it was sent, and its holder or sender.
    std::map<std::uint64_t, std::pair<const proto::Object*, std::uint64_t>> items;
  };

  [[nodiscard]] const TransferState& get_transfers(ShardId shard) const {
    return shards_[to_number(shard)].metadata.transfers;
  }
  // By id: each copy of an item in the lost imports of one shard that don't arrive again.
  using SkippedItems = std::map<std::uint64_t, std::vector<const proto::Object*>>;

  void add_consumed_message(std::uint32_t shard, const proto::Message& message);
  void collect_lost_lendings(Arrivals& arrivals) const;
  void collect_deleted_copies(Arrivals& arrivals) const;
  [[nodiscard]] std::vector<proto::Object> list_retained_items(ShardId shard,
                                                               const SkippedItems& items) const;
  [[nodiscard]] bool may_have_consumed(ShardId source, const proto::ForwardedMessage& forwarded);
  void collect_lost_sendings(ShardId source, ShardId destination);
  [[nodiscard]] bool is_import_lost(ShardId source, const proto::SealedGroup& group);
  [[nodiscard]] bool is_import_lost(ShardId source, const proto::ForwardedMessage& forwarded);
  [[nodiscard]] bool has_moved_on(const proto::SealedGroup& group) const;

  std::span<const AuthoritySnapshot> shards_;
  std::vector<TransferLog> logs_;
  std::vector<LostSendings> lost_sendings_;  // By source.
  // The lost sendings whose amounts the surviving records have taken from their senders.
  std::set<std::uint64_t> paid_message_ids_;
  std::vector<KeptEffects::ConsumedMessage> consumed_messages_;
  std::set<std::uint32_t> unread_source_shards_;  // Some of their lost sendings may be trimmed.
};

}  // namespace nimbara
