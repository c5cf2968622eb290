// The handlers of damage, incapacitations and movement violations.
#include "game/actions/combat.h"
#include "game/actions/health.h"
#include "game/transaction/objects.h"
#include "script/bindings/api.h"
#include "script/runtime/runtime.h"

namespace nimbara::script {
namespace {

// Limits the calls of one type in one object. Only a handler that keeps failing lets them
// accumulate.
constexpr int max_queued_call_count = 4;
constexpr double max_damage = std::numeric_limits<std::uint32_t>::max();

const proto::Value& get_field(const proto::Value& table, std::string_view name) {
  const auto& fields = table.table().fields();
  const auto field = std::ranges::find(fields, name, &proto::Field::name);
  return field == fields.end() ? proto::Value::default_instance() : field->value();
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
  if (!handlers_.has_any(type)) return;
  const proto::ScriptState state = get_script_state(transaction.get_object(subject));
  if (std::ranges::count(state.failed_calls(), std::uint32_t{to_number(type)},
                         &Call::handler_type) >= max_queued_call_count)
    return;
  Call call = make_call(type, "", subject, {argument});
  call.set_definition_version(definition_version_);
  add_kept_call(transaction, subject, std::move(call));
}

void Runtime::queue_incapacitations(game::Transaction& transaction) const {
  for (int index = 0; index < transaction.get_record().events_size(); ++index) {
    const proto::Event& event = transaction.get_record().events(index);
    proto::Value damage;
    if (event.name() != game::damage_event_name || !damage.ParseFromString(event.payload()))
      continue;
    // A script may have emitted an event with that name, such as a copy for the players.
    const proto::Value& health = get_field(damage, "health");
    const Object* target =
        transaction.get_store().find(ObjectId{get_field(damage, "target").object()});
    if (event.audience_case() == proto::Event::AUDIENCE_NOT_SET && health.has_integer() &&
        health.integer() == 0 && target != nullptr && game::has_health(game::get_kind(*target))) {
      queue_call(transaction, HandlerType::incapacitation, target->id, damage);
    }
  }
}

}  // namespace nimbara::script
