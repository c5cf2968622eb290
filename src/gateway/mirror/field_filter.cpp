#include "gateway/mirror/field_filter.h"

#include "game/items/goods.h"

namespace nimbara::gateway {

bool FieldFilter::update_object(const Object& object) {
  proto::PublicState state;
  if (!object.is_root() || !state.ParseFromString(object.data->public_state()) ||
      state.fields().empty() || !game::remove_hidden_fields(content_.find_type(object), state))
    return filtered_states_.erase(object.id) != 0;
  const auto [entry, is_new] = filtered_states_.try_emplace(object.id);
  const std::string previous_bytes = std::exchange(entry->second, state.SerializeAsString());
  return !is_new && entry->second != previous_bytes;
}

const std::string& FieldFilter::get_public_state(const Object& object) const {
  const auto entry = filtered_states_.find(object.id);
  return entry == filtered_states_.end() ? object.data->public_state() : entry->second;
}

}  // namespace nimbara::gateway
