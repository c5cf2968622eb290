#include "tools/checker/rules/offered_goods.h"

namespace nimbara::bench {
namespace {

void append_private_state(const SnapshotLookup& find_snapshot, const proto::OfferedItem& item,
                          std::string& state) {
  const SavedDetails& details = *find_snapshot(ObjectId{item.id()}).details;
  state += details.data.controller_state() + std::to_string(details.data.state_version());
  if (item.quantity() >= details.data.quantity()) state += details.data.unique_key();
  const proto::ServerState server_state = details.parse_server_state();
  for (const proto::Field& field : server_state.fields()) field.AppendToString(&state);
  for (const proto::OfferedItem& held : item.contents())
    append_private_state(find_snapshot, held, state);
}

}  // namespace

proto::OfferedItem describe_offered_item(const SnapshotLookup& find_snapshot, ObjectId item,
                                         std::int64_t quantity) {
  const SavedDetails& details = *find_snapshot(item).details;
  proto::OfferedItem description;
  description.set_id(to_number(item));
  description.set_quantity(get_unit_count(quantity));
  *description.mutable_public_state() = details.public_state;
  if (description.quantity() < details.data.quantity()) return description;
  description.set_balance(details.data.balance());
  for (const ObjectId held : details.held_ids) {
    *description.add_contents() =
        describe_offered_item(find_snapshot, held, find_snapshot(held).details->data.quantity());
  }
  return description;
}

std::string describe_trade_state(const SnapshotLookup& find_snapshot,
                                 const proto::TradeTerms& terms, ObjectId offerer,
                                 ObjectId partner) {
  std::string state;
  const auto append_side = [&](ObjectId item, std::int64_t quantity, ObjectId holder) {
    const SavedDetails& details = *find_snapshot(item).details;
    if (!details.is_present || details.holder != holder) return;
    const proto::OfferedItem description = describe_offered_item(find_snapshot, item, quantity);
    description.AppendToString(&state);
    append_private_state(find_snapshot, description, state);
  };
  append_side(ObjectId{terms.offered_item()}, terms.offered_quantity(), offerer);
  append_side(ObjectId{terms.requested_item()}, terms.requested_quantity(), partner);
  return state;
}

}  // namespace nimbara::bench
