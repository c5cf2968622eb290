#include "game/actions/item_actions.h"

#include <algorithm>

#include "game/actions/health.h"
#include "game/items/goods.h"
#include "game/items/stacks.h"
#include "game/transaction/objects.h"

namespace nimbara::game {

void require_cash(const Transaction& transaction, ObjectId payer, std::int64_t amount) {
  require(amount >= 0, proto::RESULT_MALFORMED);
  require(transaction.get_object(payer).data->balance() >= amount,
          proto::RESULT_INSUFFICIENT_FUNDS);
}

void transfer_item(Transaction& transaction, const ItemUnits& units, ObjectId source,
                   ObjectId destination) {
  transfer_units(transaction, ObjectId{units.item()}, get_quantity(units.quantity()), source,
                 destination);
}

void consume_item(Transaction& transaction, const ItemUnits& units) {
  const ObjectId actor = transaction.get_actor_id();
  const ObjectId item{units.item()};
  const std::int64_t quantity = get_quantity(units.quantity());
  require_empty_units(transaction, item, quantity, actor);
  const std::int64_t healing = get_public_state(*transaction.get_object(item).data).healing();
  burn_units(transaction, item, quantity, actor);
  if (healing == 0) return;
  constexpr std::int64_t max_counted_quantity = std::numeric_limits<std::int32_t>::max();
  change_health(transaction, actor, healing * std::min(quantity, max_counted_quantity), actor);
}

ObjectId split_own_stack(Transaction& transaction, const ItemUnits& units) {
  const ObjectId item{units.item()};
  const std::int64_t quantity = get_quantity(units.quantity());
  require_units(transaction, item, quantity, transaction.get_actor_id());
  return split_stack(transaction, item, quantity, transaction.get_actor_id());
}

void merge_own_stacks(Transaction& transaction, ObjectId source, ObjectId destination) {
  require_units(transaction, source, 1, transaction.get_actor_id());
  require_units(transaction, destination, 1, transaction.get_actor_id());
  merge_stacks(transaction, source, destination);
}

void sell_item(Transaction& transaction, const ItemUnits& units, ObjectId seller, ObjectId buyer) {
  const ObjectId item{units.item()};
  const std::int64_t quantity = get_quantity(units.quantity());
  require_units(transaction, item, quantity, seller);
  // The price covers no contents. A shop's stock may have them by design.
  if (seller == transaction.get_actor_id())
    require_empty_units(transaction, item, quantity, seller);
  if (units.has_expected())
    require_terms(transaction, transaction.get_object(item), units.expected());
  const std::int64_t price = get_public_state(*transaction.get_object(item).data).price();
  std::int64_t total_price = 0;
  require(!__builtin_mul_overflow(price, quantity, &total_price), proto::RESULT_INSUFFICIENT_FUNDS);
  transfer_units(transaction, item, quantity, seller, buyer);
  require_cash(transaction, buyer, total_price);
  transaction.transfer_cash(buyer, seller, total_price);
}

void send_cash(Transaction& transaction, ObjectId recipient, std::int64_t amount) {
  require(amount > 0, proto::RESULT_MALFORMED);
  require_cash(transaction, transaction.get_actor_id(), amount);
  transaction.send_message(recipient, amount, ObjectId{});
}

void send_item(Transaction& transaction, ObjectId recipient, const ItemUnits& units) {
  transaction.send_message(
      recipient, 0,
      isolate_units(transaction, ObjectId{units.item()}, get_quantity(units.quantity()),
                    transaction.get_actor_id()));
}

}  // namespace nimbara::game
