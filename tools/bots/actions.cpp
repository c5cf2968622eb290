#include "tools/bots/actions.h"

#include "protocol/codec/conversions.h"
#include "tools/scenario/scripted_trade.h"
#include "tools/world/generated_level.h"

namespace nimbara::bench {

proto::Action make_action(ActionKind kind, ObjectId target, ObjectId item, std::int64_t amount) {
  proto::Action action = make_targeted_action(target);
  const std::uint64_t item_number = to_number(item);
  switch (kind) {
    case ActionKind::buy:
      action.mutable_buy()->set_item(item_number);
      break;
    case ActionKind::sell:
      action.mutable_sell()->set_item(item_number);
      break;
    case ActionKind::trade:
      action.mutable_offer_trade()->set_offered_item(item_number);
      action.mutable_offer_trade()->set_requested_cash(amount);
      break;
    case ActionKind::give:
      action.mutable_give()->set_item(item_number);
      break;
    case ActionKind::take:
      action.mutable_take()->set_item(item_number);
      break;
    case ActionKind::store:
      action.mutable_store()->set_item(item_number);
      break;
    case ActionKind::consume:
      action.clear_target();
      action.mutable_consume()->set_item(item_number);
      break;
    case ActionKind::toggle_door:
      action.mutable_toggle_door();
      break;
    case ActionKind::mount:
      action.mutable_mount();
      break;
    case ActionKind::grapple:
      action.mutable_grapple();
      break;
    case ActionKind::remote_pay:
      action.mutable_remote_pay()->set_amount(amount);
      break;
    case ActionKind::remote_give:
      action.mutable_remote_give()->set_item(item_number);
      break;
    case ActionKind::attack:
      action.mutable_attack()->set_item(item_number);
      break;
    case ActionKind::chat:
    case ActionKind::channel_chat:
      action.clear_target();
      action.mutable_chat()->set_text("Hello");
      break;
  }
  return action;
}

proto::Action make_action(const Scenario& scenario, ActionKind kind, ObjectId target, ObjectId item,
                          std::int64_t amount) {
  const proto::Action action = make_action(kind, target, item, amount);
  return kind == ActionKind::trade && scenario.uses_scripted_trades ? make_scripted_offer(action)
                                                                    : action;
}

bool needs_target(ActionKind kind) {
  return kind != ActionKind::consume && kind != ActionKind::chat &&
         kind != ActionKind::channel_chat;
}

bool needs_own_item(ActionKind kind) {
  return kind == ActionKind::sell || kind == ActionKind::trade || kind == ActionKind::give ||
         kind == ActionKind::store || kind == ActionKind::consume ||
         kind == ActionKind::remote_give || kind == ActionKind::attack;
}

bool needs_inspection(ActionKind kind) {
  return kind == ActionKind::buy || kind == ActionKind::take;
}

bool is_remote(ActionKind kind) {
  return kind == ActionKind::remote_pay || kind == ActionKind::remote_give;
}

bool is_coupling(ActionKind kind) {
  return kind == ActionKind::mount || kind == ActionKind::grapple;
}

ObjectId get_spent_item(const proto::Action& action) {
  switch (action.type_case()) {
    case proto::Action::kSell:
      return ObjectId{action.sell().item()};
    case proto::Action::kOfferTrade:
      return ObjectId{action.offer_trade().offered_item()};
    case proto::Action::kGive:
      return ObjectId{action.give().item()};
    case proto::Action::kStore:
      return ObjectId{action.store().item()};
    case proto::Action::kConsume:
      return ObjectId{action.consume().item()};
    case proto::Action::kRemoteGive:
      return ObjectId{action.remote_give().item()};
    case proto::Action::kScript:
      return ObjectId{parse_scripted_offer(action).value_or(action).offer_trade().offered_item()};
    default:
      return {};
  }
}

proto::Action make_teleport(const Scenario& scenario, Point destination) {
  proto::Action action;
  *action.mutable_teleport() =
      to_proto(Pose{.position = find_ground_position(scenario.city, destination)});
  return action;
}

proto::Action make_dismount() {
  proto::Action action;
  action.mutable_dismount();
  return action;
}

proto::Action make_release() {
  proto::Action action;
  action.mutable_release();
  return action;
}

proto::Action make_targeted_action(ObjectId target) {
  proto::Action action;
  action.set_target(to_number(target));
  return action;
}

proto::Action make_item_creation(std::int64_t price) {
  proto::Action action;
  action.mutable_create_object()->set_kind(proto::KIND_ITEM);
  action.mutable_create_object()->mutable_public_state()->set_price(price);
  return action;
}

}  // namespace nimbara::bench
