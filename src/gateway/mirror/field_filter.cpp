#include "gateway/mirror/field_filter.h"

#include "game/items/goods.h"

namespace nimbara::gateway {
namespace {

// Returns whether `state` had a field that only the server may read, or an offer with a hidden one.
// `content` is the clients' definition, which lacks the server's fields.
bool remove_server_fields(const game::Content& content, const Object& object,
                          proto::ControllerState& state) {
  bool has_changed = false;
  for (auto& offer : *state.mutable_trade_offers()) {
    if (offer.has_offered_item())
      has_changed |= game::remove_hidden_fields(content, *offer.mutable_offered_item());
  }
  const proto::TypeDefinition* type = state.fields().empty() ? nullptr : content.find_type(object);
  if (type == nullptr) return has_changed;
  const auto is_hidden = [&](const proto::Field& field) {
    return std::ranges::count(type->fields(), field.name(), &proto::FieldDefinition::name) == 0;
  };
  auto& fields = *state.mutable_fields();
  const int field_count = fields.size();
  fields.erase(std::remove_if(fields.begin(), fields.end(), is_hidden), fields.end());
  return has_changed || fields.size() != field_count;
}

}  // namespace

bool FieldFilter::update_object(const Object& object) {
  proto::PublicState public_state;
  const bool is_public_filtered =
      public_state.ParseFromString(object.data->public_state()) && !public_state.fields().empty() &&
      game::remove_hidden_fields(content_.find_type(object), public_state);
  proto::ControllerState controller_state;
  const bool is_controller_filtered =
      controller_state.ParseFromString(object.data->controller_state()) &&
      remove_server_fields(content_, object, controller_state);
  if (!is_public_filtered && !is_controller_filtered) return filtered_data_.erase(object.id) != 0;
  const auto data = std::make_shared<proto::ObjectData>(*object.data);
  if (is_public_filtered) data->set_public_state(public_state.SerializeAsString());
  if (is_controller_filtered) data->set_controller_state(controller_state.SerializeAsString());
  const auto previous = std::exchange(filtered_data_[object.id], data);
  return previous == nullptr || previous->public_state() != data->public_state() ||
         previous->controller_state() != data->controller_state();
}

void FieldFilter::handle_upsert(const Object& object, const Object* before) {
  if (before == nullptr || filtered_data_.contains(object.id) ||
      before->data->public_state() != object.data->public_state() ||
      before->data->controller_state() != object.data->controller_state())
    update_object(object);
}

const std::shared_ptr<const proto::ObjectData>& FieldFilter::get_filtered_data(
    const Object& object) const {
  const auto entry = filtered_data_.find(object.id);
  return entry == filtered_data_.end() ? object.data : entry->second;
}

}  // namespace nimbara::gateway
