// The handlers of damage, and those that the built-in rules queue.
#include "game/actions/combat.h"
#include "game/actions/health.h"
#include "game/transaction/events.h"
#include "game/transaction/objects.h"
#include "script/bindings/api.h"
#include "script/runtime/runtime.h"

namespace nimbara::script {
namespace {

constexpr double max_damage = std::numeric_limits<std::uint32_t>::max();

std::int64_t count_kept_calls(const Object& subject, HandlerType type) {
  const proto::ScriptState state = get_script_state(subject);
  return std::ranges::count(state.failed_calls(), std::uint32_t{to_number(type)},
                            &Call::handler_type);
}

}  // namespace

bool Runtime::has_damage_hook() const { return handlers_.has_any(HandlerType::before_damage); }

Outcome Runtime::run_attack(game::Transaction& transaction, Host& host,
                            const proto::Message& message,
                            const proto::MessagePayload::HealthChange& attack,
                            std::span<const Vector3> path) {
  const ObjectId target = transaction.get_actor_id();
  const ObjectId attacker{message.sender()};
  transaction.consume_message(MessageId{message.id()}, /*is_refused=*/false);
  return invoke(
      transaction, &host, HandlerType::before_damage, "",
      [&](lua_State* state, Invocation& invocation, proto::ActionResult& /*result*/) {
        game::require(game::has_health(game::get_kind(transaction.get_actor())),
                      proto::RESULT_WRONG_KIND);
        const proto::Value hit = game::require_hit(transaction, attack, path);
        std::int64_t amount = -attack.amount();
        for (const Handler& handler : handlers_.find(HandlerType::before_damage)) {
          invocation.push_handler(handler);
          push_object(state, target);
          push_value(state, game::describe_damage(transaction.get_actor(), amount, attacker, hit));
          lua_call(state, 2, 1);
          if (!lua_isnil(state, -1))
            amount =
                std::llround(read_number(state, -1, "the result of before_damage", 0, max_damage));
          lua_pop(state, 1);
          invocation.finish_handler();
          if (!transaction.get_store().contains(target)) return;  // The handler has deleted an NPC.
        }
        game::change_health(transaction, target, -amount, attacker, hit);
      });
}

void Runtime::queue_call(game::Transaction& transaction, HandlerType type, ObjectId subject,
                         const proto::Value& argument) const {
  Call call = make_call(type, "", subject, {argument});
  call.set_definition_version(definition_version_);
  add_kept_call(transaction, subject, std::move(call));
}

void Runtime::queue_violation(game::Transaction& transaction, ObjectId character,
                              const proto::Value& description) const {
  constexpr HandlerType type = HandlerType::movement_violation;
  if (handlers_.has_any(type) &&
      count_kept_calls(transaction.get_object(character), type) < max_violation_call_count)
    queue_call(transaction, type, character, description);
}

// No script may prevent a return, so a call that doesn't fit is omitted.
void Runtime::queue_staff_return(game::Transaction& transaction,
                                 const proto::Message& message) const {
  constexpr HandlerType type = HandlerType::staff_return;
  proto::MessagePayload payload;
  if (!handlers_.has_any(type) || message.is_returned() ||
      transaction.get_record().result() != proto::RESULT_OK ||
      !payload.ParseFromString(message.payload())) {
    return;
  }
  const proto::MessagePayload::Staff& staff = payload.staff();
  if (!staff.command().has_restore() || staff.is_delivery() || staff.has_result() ||
      count_kept_calls(transaction.get_actor(), type) >= max_staff_return_call_count) {
    return;
  }
  const ObjectId recipient{staff.command().restore().recipient()};
  std::ignore = transaction.try_apply_rule([&] {
    queue_call(transaction, type, transaction.get_actor_id(), game::make_object_value(recipient));
  });
}

void Runtime::require_incapacitation_capacity(const game::Transaction& transaction) const {
  if (!handlers_.has_any(HandlerType::incapacitation)) return;
  std::map<ObjectId, int> new_call_counts;
  for (const auto& [id, event_index] : transaction.get_incapacitations()) {
    const Object* target = transaction.get_store().find(id);
    if (target == nullptr) continue;  // The transaction has deleted the NPC.
    game::require_within_limit(
        count_kept_calls(*target, HandlerType::incapacitation) + ++new_call_counts[id] <=
            max_incapacitation_call_count,
        "object {} has {} incapacitations whose on_incapacitation has not completed", to_number(id),
        max_incapacitation_call_count);
  }
}

void Runtime::queue_incapacitations(game::Transaction& transaction) const {
  if (!handlers_.has_any(HandlerType::incapacitation)) return;
  require_incapacitation_capacity(transaction);
  for (const auto& [target, event_index] : transaction.get_incapacitations()) {
    if (!transaction.get_store().contains(target)) continue;
    proto::Value damage;
    damage.ParseFromString(transaction.get_record().events(event_index).payload());
    queue_call(transaction, HandlerType::incapacitation, target, damage);
  }
}

}  // namespace nimbara::script
