#include "authority/repair/executed_commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "protocol/game.pb.h"

namespace nimbara {
namespace {

using Staff = proto::MessagePayload::Staff;
using CommandKey = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>;

CommandKey get_command_key(const Staff& staff) {
  return {staff.actor(), staff.action_sequence(), staff.target()};
}

// Returns an empty payload for a returned message, which executes no command.
proto::MessagePayload read_payload(const proto::Message& message) {
  proto::MessagePayload payload;
  if (message.is_returned() || !payload.ParseFromString(message.payload())) payload.Clear();
  return payload;
}

bool can_mint_item(const proto::MessagePayload& payload, const KeptEffects::CreatedItem& item) {
  const proto::StaffCommand::Mint& mint = payload.staff().command().mint();
  return mint.type_name() == item.type_name &&
         std::max<std::int64_t>(mint.quantity(), 1) == item.quantity;
}

// Both return whether they have found a `mint` of `item`: with needs_sender, one for its sender.
bool take_consumed_order(std::vector<KeptEffects::ConsumedMessage>& messages,
                         const KeptEffects::CreatedItem& item, bool needs_sender) {
  const auto order = std::ranges::find_if(messages, [&](const auto& message) {
    proto::MessagePayload payload;
    return message.shard == item.shard && (!needs_sender || message.target == item.sender) &&
           payload.ParseFromString(message.payload) && can_mint_item(payload, item);
  });
  if (order == messages.end()) return false;
  messages.erase(order);
  return true;
}

bool remove_minted_item(proto::ShardState& state, const KeptEffects::CreatedItem& item,
                        bool needs_sender, const std::set<std::uint64_t>& imported_message_ids,
                        std::vector<std::string>& repairs) {
  auto& messages = *state.mutable_messages();
  const auto order = std::ranges::find_if(messages, [&](const proto::Message& message) {
    return imported_message_ids.contains(message.id()) &&
           (!needs_sender || message.target() == item.sender) &&
           can_mint_item(read_payload(message), item);
  });
  if (order == messages.end()) return false;
  repairs.push_back(fmt::format(
      "the `mint` in message {} creates no '{}' for object {}, because lost records have created "
      "item {} and sent it to another shard",
      order->id(), item.type_name, order->target(), item.id));
  proto::MessagePayload payload = read_payload(*order);
  // Without goods, the command still reports its outcome.
  payload.mutable_staff()->mutable_command()->mutable_mint()->clear_type_name();
  order->set_payload(payload.SerializeAsString());
  return true;
}

}  // namespace

void remove_executed_commands(std::span<proto::ShardState> states, const KeptEffects& effects,
                              const std::set<std::uint64_t>& imported_message_ids,
                              std::vector<std::string>& repairs) {
  std::set<CommandKey> deliveries;
  for (proto::MessagePayload payload; const std::string& bytes : effects.payloads) {
    if (payload.ParseFromString(bytes) && payload.staff().is_delivery())
      deliveries.insert(get_command_key(payload.staff()));
  }
  for (proto::ShardState& state : states) {
    const auto is_executed = [&](const proto::Message& message) {
      const Staff staff = read_payload(message).staff();
      if (staff.is_delivery() || !deliveries.contains(get_command_key(staff))) return false;
      repairs.push_back(
          fmt::format("shard {} drops the return in message {}, which it has executed",
                      state.definition().shard(), message.id()));
      return true;
    };
    auto& messages = *state.mutable_messages();
    messages.erase(std::remove_if(messages.begin(), messages.end(), is_executed), messages.end());
  }
  std::vector<KeptEffects::ConsumedMessage> consumed_messages = effects.consumed_messages;
  std::vector<KeptEffects::CreatedItem> items = effects.created_items;
  for (const bool needs_sender : {true, false}) {
    std::erase_if(items, [&](const KeptEffects::CreatedItem& item) {
      return take_consumed_order(consumed_messages, item, needs_sender) ||
             remove_minted_item(states[item.shard], item, needs_sender, imported_message_ids,
                                repairs);
    });
  }
}

}  // namespace nimbara
