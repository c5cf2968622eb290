#include "game/transaction/recent_transfers.h"

#include <algorithm>

#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

using BalanceChanges = std::map<ObjectId, std::vector<proto::BalanceChange>>;

void add_change(std::uint64_t object, std::int64_t amount, std::uint64_t counterparty,
                BalanceChanges& changes) {
  if (amount == 0) return;
  proto::BalanceChange& change = changes[ObjectId{object}].emplace_back();
  change.set_amount(amount);
  change.set_counterparty(counterparty);
}

BalanceChanges collect_balance_changes(const Transaction& transaction) {
  const auto& messages = transaction.get_editor().get_touched_messages();
  BalanceChanges changes;
  for (const proto::Operation& operation : transaction.get_record().operations()) {
    if (operation.has_transfer()) {
      const proto::Operation::Transfer& transfer = operation.transfer();
      add_change(transfer.source(), -transfer.balance(), transfer.destination(), changes);
      add_change(transfer.destination(), transfer.balance(), transfer.source(), changes);
    } else if (operation.has_mint()) {
      add_change(operation.mint().object(), operation.mint().balance(), 0, changes);
    } else if (operation.has_send_message()) {
      const proto::Operation::SendMessage& sending = operation.send_message();
      add_change(sending.sender(), -sending.amount(), sending.target(), changes);
    } else if (operation.has_consume_message() && !operation.consume_message().is_refused()) {
      const auto touched = std::ranges::find(messages, MessageId{operation.consume_message().id()},
                                             &TouchedMessage::id);
      if (const auto& message = touched->before)
        add_change(message->target(), message->amount(), message->sender(), changes);
    }
  }
  return changes;
}

}  // namespace

void record_recent_transfers(Transaction& transaction, std::int64_t wall_time_us) {
  for (auto& [id, changes] : collect_balance_changes(transaction)) {
    const Object* root = transaction.get_store().find(id);
    const proto::TypeDefinition* type =
        root != nullptr && root->is_root() ? transaction.get_content().find_type(*root) : nullptr;
    if (type == nullptr || type->recent_transfer_count() == 0) continue;
    proto::ServerState state = get_server_state(*root->data);
    auto& transfers = *state.mutable_recent_transfers();
    for (proto::BalanceChange& change : changes) {
      change.set_wall_time_us(wall_time_us);
      change.set_action(transaction.get_record().action());
      *transfers.Add() = std::move(change);
    }
    transfers.DeleteSubrange(
        0, std::max(0, transfers.size() - static_cast<int>(type->recent_transfer_count())));
    // The list is bounded, and a full shard must still accept payments.
    proto::Operation::Update update;
    update.set_server_state(state.SerializeAsString());
    transaction.rearrange_state(id, std::move(update));
  }
}

}  // namespace nimbara::game
