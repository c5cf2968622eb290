#include "tools/scenario/scripted_trade.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

// Call it with ascending names.
proto::Value& add_argument(proto::Action& action, const char* name) {
  proto::Field& field =
      *action.mutable_script()->mutable_arguments()->mutable_table()->add_fields();
  field.set_name(name);
  return *field.mutable_value();
}

const proto::Value& get_value(const google::protobuf::RepeatedPtrField<proto::Field>& fields,
                              std::string_view name) {
  const auto field = std::ranges::find(fields, name, &proto::Field::name);
  return field == fields.end() ? proto::Value::default_instance() : field->value();
}

const proto::Value& get_argument(const proto::Action& action, std::string_view name) {
  return get_value(action.script().arguments().table().fields(), name);
}

}  // namespace

proto::Action make_scripted_offer(const proto::Action& offer) {
  proto::Action action;
  action.set_target(offer.target());
  action.mutable_script()->set_name("offer");
  add_argument(action, "item").set_object(offer.offer_trade().offered_item());
  add_argument(action, "price").set_integer(offer.offer_trade().requested_cash());
  return action;
}

proto::Action make_scripted_acceptance(std::int64_t offer_number) {
  proto::Action action;
  action.mutable_script()->set_name("accept");
  add_argument(action, "offer").set_integer(offer_number);
  return action;
}

std::optional<proto::Action> parse_scripted_offer(const proto::Action& action) {
  if (action.script().name() != "offer") return std::nullopt;
  proto::Action offer;
  offer.set_target(action.target());
  offer.mutable_offer_trade()->set_offered_item(get_argument(action, "item").object());
  offer.mutable_offer_trade()->set_requested_cash(get_argument(action, "price").integer());
  return offer;
}

std::optional<std::int64_t> parse_scripted_acceptance(const proto::Action& action) {
  if (action.script().name() != "accept") return std::nullopt;
  return get_argument(action, "offer").integer();
}

std::vector<std::int64_t> list_scripted_offers(const proto::ControllerState& state) {
  std::vector<std::int64_t> numbers;
  for (const proto::Field& offer : get_value(state.fields(), "offers").table().fields()) {
    numbers.push_back(std::strtoll(offer.name().c_str(), nullptr, 10));
  }
  return numbers;
}

bool is_trade_offer(const proto::Action& action) {
  return action.has_offer_trade() || parse_scripted_offer(action);
}

}  // namespace nimbara::bench
