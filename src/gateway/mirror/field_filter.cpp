#include "gateway/mirror/field_filter.h"

#include "game/items/goods.h"

namespace nimbara::gateway {

bool FieldFilter::update_object(const Object& object) {
  proto::PublicState state;
  if (!object.is_root() || !state.ParseFromString(object.data->public_state()) ||
      state.fields().empty() || !game::remove_hidden_fields(content_.find_type(object), state))
    return filtered_data_.erase(object.id) != 0;
  const auto data = std::make_shared<proto::ObjectData>();
  data->set_kind(object.data->kind());
  *data->mutable_links() = object.data->links();
  data->set_public_state(state.SerializeAsString());
  const auto previous = std::exchange(filtered_data_[object.id], data);
  return previous == nullptr || previous->public_state() != data->public_state();
}

const std::shared_ptr<const proto::ObjectData>& FieldFilter::get_filtered_data(
    const Object& object) const {
  const auto entry = filtered_data_.find(object.id);
  return entry == filtered_data_.end() ? object.data : entry->second;
}

}  // namespace nimbara::gateway
