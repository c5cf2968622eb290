#include "game/actions/messages.h"

#include "game/actions/combat.h"
#include "game/actions/health.h"
#include "game/actions/staff.h"
#include "game/actions/users.h"
#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

void apply_payload(Transaction& transaction, const proto::Message& message,
                   const proto::MessagePayload& payload, std::span<const Vector3> path) {
  // The sender of a gift or an attack may not have learned the target's kind.
  require(message.is_returned() || payload.has_staff() || payload.has_script() ||
              (payload.has_health_change() && has_health(get_kind(transaction.get_actor()))) ||
              get_kind(transaction.get_actor()) == proto::KIND_PLAYER_CHARACTER,
          proto::RESULT_WRONG_KIND);
  require(payload.has_staff() || can_receive_items(transaction.get_actor(), message),
          proto::RESULT_WRONG_KIND);
  require(payload.has_staff() || !must_return_goods(transaction.get_actor(), message),
          proto::RESULT_UNKNOWN_TARGET);
  if (payload.staff().has_result()) {
    emit_outcome(transaction, payload.staff(), payload.staff().result());
  } else if (payload.has_staff() && message.is_returned()) {
    emit_outcome(
        transaction, payload.staff(),
        payload.staff().is_delivery() ? proto::RESULT_REFUSED : proto::RESULT_UNKNOWN_TARGET);
  } else if (payload.has_staff()) {
    execute_command(transaction, payload.staff());
  } else if (message.is_returned() || payload.has_script() || payload.has_access_subscription()) {
    return;
  } else if (payload.has_health_change()) {
    change_health(transaction, transaction.get_actor_id(), payload.health_change().amount(),
                  ObjectId{message.sender()},
                  require_hit(transaction, payload.health_change(), path));
  } else if (payload.has_access_copy()) {
    apply_access_copy(transaction, payload.access_copy());
  }
}

}  // namespace

bool can_receive_items(const Object& target, const proto::Message& message) {
  return message.items().empty() || message.is_returned() || holds_items(get_kind(target));
}

void receive_message(Transaction& transaction, MessageId id, std::span<const Vector3> path) {
  const std::shared_ptr<const proto::Message> message =
      transaction.get_store().get_messages().at(id);
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message->payload())) payload.Clear();
  const proto::ResultCode code = transaction.try_apply_rule([&] {
    transaction.consume_message(id, /*is_refused=*/false);
    apply_payload(transaction, *message, payload, path);
  });
  transaction.get_record().set_result(code);
  if (code == proto::RESULT_OK) return;
  transaction.consume_message(id, /*is_refused=*/has_goods(*message));
  if (payload.has_staff() && !has_goods(*message)) emit_outcome(transaction, payload.staff(), code);
}

}  // namespace nimbara::game
