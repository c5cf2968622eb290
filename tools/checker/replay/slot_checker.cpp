#include "tools/checker/replay/slot_checker.h"

namespace nimbara::bench {
namespace {

void release_slot(std::uint64_t character, ReplayState& state) {
  const auto slot = state.shard->player_slots.extract(character);
  const ObjectNumber number = state.find_present_object(character);
  if (!slot || number == no_object) return;
  const proto::ObjectData& data = state.objects[number].details->data;
  const proto::InputState& input = data.input();
  // An erased character never logs in again; use_ticket reports a login without its slot.
  const bool is_erased = data.unique_key().empty() && input.login_nonce() == 0;
  if ((input.ticket() < slot.mapped().ticket && !is_erased) ||
      (slot.mapped().is_used && input.login_nonce() != 0)) {
    state.report({Promise::exact_replay},
                 "the slot of character {} is released while its ticket {} is valid", character,
                 slot.mapped().ticket);
  }
}

}  // namespace

void change_player_slots(const proto::ChangePlayerSlots& change, ReplayState& state) {
  for (const std::uint64_t character : change.released_characters()) release_slot(character, state);
  for (const proto::PlayerSlot& slot : change.granted_slots()) {
    release_slot(slot.character(), state);
    state.shard->player_slots[slot.character()] = {.ticket = slot.ticket()};
  }
}

void use_ticket(const proto::Operation::ChangeLogin& change, proto::InputState& input,
                ReplayState& state) {
  const std::uint64_t spent_ticket = input.ticket();
  input.set_ticket(std::max(spent_ticket, change.ticket()));
  if (change.ticket() == 0 || change.nonce() == 0 || input.login_nonce() != 0) return;
  const auto slot = state.shard->player_slots.find(change.character());
  const bool has_slot =
      slot != state.shard->player_slots.end() && slot->second.ticket == change.ticket();
  if (has_slot) slot->second.is_used = true;
  if (change.ticket() <= spent_ticket || (state.shard->id == ShardId{} && !has_slot)) {
    state.report({Promise::exact_replay},
                 "character {} logs in with ticket {}, which is spent or has no slot",
                 change.character(), change.ticket());
  }
}

}  // namespace nimbara::bench
