#include "game/actions/actions.h"

#include <algorithm>

#include "game/actions/chat.h"
#include "game/actions/combat.h"
#include "game/actions/coupling.h"
#include "game/actions/doors.h"
#include "game/actions/health.h"
#include "game/actions/item_actions.h"
#include "game/actions/privileged_actions.h"
#include "game/actions/staff.h"
#include "game/actions/trade.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

using proto::Action;

enum class TargetUse : std::uint8_t { none, required, actor_by_default };

struct Signature {
  TargetUse target_use = TargetUse::none;
  Reach reach = Reach::nearby;
  std::vector<proto::Kind> target_kinds;  // Empty if the rule decides.
};

Signature get_signature(const Action& action) {
  switch (action.type_case()) {
    case Action::kToggleDoor:
      return {TargetUse::required, Reach::nearby, {proto::KIND_DOOR}};
    case Action::kMount:
      return {TargetUse::required, Reach::nearby, {proto::KIND_PLAYER_VEHICLE}};
    case Action::kGrapple:
    case Action::kGive:
    case Action::kOfferTrade:
    case Action::kAcceptTrade:
    case Action::kTreat:
      return {TargetUse::required, Reach::nearby, {proto::KIND_PLAYER_CHARACTER}};
    case Action::kTake:
    case Action::kStore:
      return {
          TargetUse::required, Reach::nearby, {proto::KIND_CONTAINER, proto::KIND_PLAYER_VEHICLE}};
    case Action::kBuy:
    case Action::kSell:
      return {TargetUse::required, Reach::nearby, {proto::KIND_SHOP}};
    case Action::kLock:
    case Action::kUnlock:
      return {TargetUse::required,
              Reach::nearby,
              {proto::KIND_DOOR, proto::KIND_PROP, proto::KIND_CONTAINER,
               proto::KIND_PLAYER_VEHICLE, proto::KIND_SHOP}};
    case Action::kEnter:
      return {TargetUse::required, Reach::nearby, {proto::KIND_DOOR, proto::KIND_PROP}};
    case Action::kStaff:
      return {needs_target(action.staff(), ObjectId{action.target()}) ? TargetUse::required
                                                                      : TargetUse::none,
              Reach::remote,
              {}};
    case Action::kAttack:
      if (action.target() == 0 && action.attack().has_aim())
        return {TargetUse::none, Reach::remote, {}};
      return {TargetUse::required,
              Reach::remote,
              {proto::KIND_PLAYER_CHARACTER, proto::KIND_NPC_PEDESTRIAN, proto::KIND_NPC_VEHICLE}};
    case Action::kRemotePay:
    case Action::kRemoteGive:
      return {TargetUse::required, Reach::remote, {proto::KIND_PLAYER_CHARACTER}};
    case Action::kTeleport:
    case Action::kSetScriptCost:
    case Action::kCreateObject:
      return {TargetUse::actor_by_default, Reach::unlimited, {}};
    case Action::kSetRoute:
    case Action::kDeleteObject:
    case Action::kAttachObject:
    case Action::kDetachObject:
      return {TargetUse::required, Reach::unlimited, {}};
    case Action::kDismount:
    case Action::kRelease:
    case Action::kConsume:
    case Action::kSplitStack:
    case Action::kMergeStacks:
    case Action::kChat:
    case Action::kJoinChannel:
    case Action::kLeaveChannel:
    case Action::kRespawn:
    case Action::kDeclineTrade:
    case Action::kScript:
    case Action::TYPE_NOT_SET:
      break;
  }
  return {};
}

bool needs_privilege(const ParsedAction& parsed) {
  return parsed.reach == Reach::unlimited || parsed.action.has_staff();
}

proto::ResultCode check_parties(ObjectId actor, const ParsedAction& parsed, bool is_privileged) {
  if (needs_privilege(parsed) && !is_privileged) return proto::RESULT_NOT_PERMITTED;
  if (std::ranges::count(parsed.parties, ObjectId{}) > 0) return proto::RESULT_UNKNOWN_TARGET;
  const bool targets_actor =
      parsed.reach != Reach::unlimited && std::ranges::count(parsed.parties, actor) > 0;
  const bool repeats_party = std::ranges::adjacent_find(parsed.parties) != parsed.parties.end();
  return targets_actor || repeats_party ? proto::RESULT_MALFORMED : proto::RESULT_OK;
}

// A held or hidden object can't be a party, whichever partition owns it.
Object get_visible_object(const Transaction& transaction, ObjectId id) {
  Object object = transaction.get_object(id);
  require(object.has_pose && object.layers != 0, proto::RESULT_UNKNOWN_TARGET);
  return object;
}

void require_target_kind(const Action& action, proto::Kind kind) {
  const std::vector<proto::Kind> kinds = get_signature(action).target_kinds;
  require(kinds.empty() || std::ranges::count(kinds, kind) > 0, proto::RESULT_WRONG_KIND);
}

// A service character is hidden. A restrained character can still talk.
void require_able_actor(const Transaction& transaction, const ParsedAction& parsed) {
  const Action& action = parsed.action;
  const Object actor = transaction.get_actor();
  require(actor.layers != 0 || action.has_script(), proto::RESULT_NOT_PERMITTED);
  if (action.has_chat() || action.has_join_channel() || action.has_leave_channel() ||
      action.has_respawn() || parsed.allows_restrained_actor) {
    return;
  }
  const proto::ResultCode restraint = find_restraint(get_public_state(*actor.data));
  require(restraint == proto::RESULT_OK, restraint);
}

void run_remote_rule(Transaction& transaction, const ParsedAction& parsed) {
  const Action& action = parsed.action;
  const ObjectId target = parsed.parties.empty() ? ObjectId{} : parsed.parties.front();
  const Object* local = parsed.parties.empty() ? nullptr : transaction.get_store().find(target);
  require(local == nullptr || local->is_root(), proto::RESULT_UNKNOWN_TARGET);
  const proto::Kind kind = local == nullptr ? parsed.remote_kind : get_kind(*local);
  require_target_kind(action, kind);
  switch (action.type_case()) {
    case Action::kRemotePay:
      return send_cash(transaction, target, action.remote_pay().amount());
    case Action::kRemoteGive:
      return send_item(transaction, target, action.remote_give());
    case Action::kAttack:
      require(local == nullptr ? !parsed.is_remote_hidden : local->layers != 0,
              proto::RESULT_UNKNOWN_TARGET);
      return send_attack(transaction, target, action.attack());
    case Action::kStaff:
      return issue_command(transaction, action.staff(), target, kind);
    default:
      throw Refusal{proto::RESULT_MALFORMED};
  }
}

void run_untargeted_rule(Transaction& transaction, const Action& action) {
  switch (action.type_case()) {
    case Action::kDismount:
      return dismount(transaction);
    case Action::kRelease:
      return release(transaction);
    case Action::kConsume:
      return consume_item(transaction, action.consume());
    case Action::kMergeStacks:
      return merge_own_stacks(transaction, ObjectId{action.merge_stacks().source()},
                              ObjectId{action.merge_stacks().destination()});
    case Action::kChat:
      return send_chat(transaction, action.chat(), ObjectId{action.target()});
    case Action::kJoinChannel:
      return join_open_channel(transaction, action.join_channel().name());
    case Action::kLeaveChannel:
      return set_channel_membership(transaction, transaction.get_actor_id(),
                                    action.leave_channel().name(), /*is_member=*/false);
    case Action::kRespawn:
      return respawn_character(transaction);
    case Action::kDeclineTrade:
      return decline_trade(transaction, ObjectId{action.decline_trade().offerer()},
                           action.decline_trade().offer_sequence());
    default:
      throw Refusal{proto::RESULT_UNKNOWN_ACTION};
  }
}

void run_nearby_rule(Transaction& transaction, const Action& action, const Object& target) {
  const ObjectId actor = transaction.get_actor_id();
  if (!action.has_lock() && !action.has_unlock()) require_unlocked(target);
  switch (action.type_case()) {
    case Action::kToggleDoor:
      return toggle_door(transaction, target);
    case Action::kLock:
    case Action::kUnlock:
      return turn_key(transaction, target, action.has_lock());
    case Action::kEnter:
      return enter_portal(transaction, target);
    case Action::kMount:
      return mount(transaction, target);
    case Action::kGrapple:
      return grapple(transaction, target);
    case Action::kGive:
      return transfer_item(transaction, action.give(), actor, target.id);
    case Action::kTake:
      return transfer_item(transaction, action.take(), target.id, actor);
    case Action::kStore:
      return transfer_item(transaction, action.store(), actor, target.id);
    case Action::kBuy:
      return sell_item(transaction, action.buy(), target.id, actor);
    case Action::kSell:
      return sell_item(transaction, action.sell(), actor, target.id);
    case Action::kOfferTrade:
      return offer_trade(transaction, target, action.offer_trade());
    case Action::kAcceptTrade:
      return accept_trade(transaction, target.id, action.accept_trade().offer_sequence());
    case Action::kTreat:
      return treat_character(transaction, target, ObjectId{action.treat().item()});
    default:
      throw Refusal{proto::RESULT_MALFORMED};
  }
}

void run_privileged_rule(Transaction& transaction, const Action& action, const Object& target) {
  switch (action.type_case()) {
    case Action::kTeleport:
      require_instance(transaction, InstanceId{action.teleport().instance()}, target.id);
      return teleport(transaction, target, from_proto(action.teleport()));
    case Action::kSetRoute:
      return set_route(transaction, target, action.set_route());
    case Action::kDeleteObject:
      return delete_object(transaction, target);
    case Action::kSetScriptCost:
      return set_script_cost(transaction, target, action.set_script_cost().cost_us());
    case Action::kAttachObject:
      return attach_object(
          transaction, target,
          get_visible_object(transaction, ObjectId{action.attach_object().parent()}));
    case Action::kDetachObject:
      return detach_object(transaction, target);
    default:
      throw Refusal{proto::RESULT_MALFORMED};
  }
}

// Returns the created object, if any.
ObjectId run_rule(Transaction& transaction, const ParsedAction& parsed) {
  // The log gives these two for another owner's target. As for a local one, the actor comes first.
  const bool is_target_refused = parsed.refusal == proto::RESULT_OUT_OF_RANGE ||
                                 parsed.refusal == proto::RESULT_UNKNOWN_TARGET;
  require(parsed.refusal == proto::RESULT_OK || is_target_refused, parsed.refusal);
  const Action& action = parsed.action;
  if (!needs_privilege(parsed) || action.has_script()) require_able_actor(transaction, parsed);
  require(!is_target_refused, parsed.refusal);
  if (action.has_split_stack()) return split_own_stack(transaction, action.split_stack());
  if (parsed.reach == Reach::remote) {
    run_remote_rule(transaction, parsed);
    return {};
  }
  const Object target = parsed.parties.empty()
                            ? transaction.get_actor()
                            : get_visible_object(transaction, parsed.parties.front());
  if (action.has_create_object()) return create_object(transaction, target, action.create_object());
  if (parsed.reach == Reach::unlimited) {
    run_privileged_rule(transaction, action, target);
  } else if (parsed.parties.empty()) {
    run_untargeted_rule(transaction, action);
  } else {
    require_group_reach(transaction, target);
    require_target_kind(action, get_kind(target));
    run_nearby_rule(transaction, action, target);
  }
  return {};
}

}  // namespace

ParsedAction parse_action(ObjectId actor, std::string_view bytes, bool is_privileged) {
  ParsedAction parsed{.name = "malformed"};
  Action& action = parsed.action;
  if (bytes.size() > max_action_byte_count) {
    parsed.refusal = proto::RESULT_LIMIT_EXCEEDED;
    return parsed;
  }
  if (!action.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      action.type_case() == Action::TYPE_NOT_SET) {
    parsed.refusal = proto::RESULT_MALFORMED;
    return parsed;
  }
  parsed.name = Action::descriptor()->FindFieldByNumber(action.type_case())->name();
  const Signature signature = get_signature(action);
  parsed.reach = signature.reach;
  if (signature.target_use == TargetUse::required ||
      (signature.target_use == TargetUse::actor_by_default && action.target() != 0)) {
    parsed.parties.push_back(ObjectId{action.target()});
  }
  if (action.has_attach_object()) {
    parsed.parties.push_back(ObjectId{action.attach_object().parent()});
  }
  parsed.refusal = check_parties(actor, parsed, is_privileged);
  return parsed;
}

proto::ActionResult run_action(Transaction& transaction, const ParsedAction& parsed) {
  proto::ActionResult result;
  result.set_sequence(transaction.get_record().action_sequence());
  result.set_code(transaction.try_apply_rule(
      [&] { result.set_object(to_number(run_rule(transaction, parsed))); }));
  transaction.get_record().set_action(parsed.name);
  transaction.get_record().set_result(result.code());
  return result;
}

}  // namespace nimbara::game
