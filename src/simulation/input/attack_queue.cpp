#include "simulation/input/attack_queue.h"

#include <algorithm>

#include "game/space/shot.h"
#include "objects/message_priority.h"
#include "simulation/feed/ghost_feed.h"

namespace nimbara::simulation {

bool AttackQueue::defer_message(const proto::Message& message) {
  if (get_payload_priority(message.payload()) != PayloadPriority::health_change) return false;
  // The log may repeat a message.
  if (context_.outbox.is_consumed({MessageId{message.id()}, message.is_returned()})) return false;
  if (std::ranges::count(messages_, message.id(), &proto::Message::id) > 0) return true;
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message.payload())) return false;
  const proto::MessagePayload::HealthChange& change = payload.health_change();
  if (payload.staff().command().has_revive() && !message.is_returned()) {
    discard_attacks(ObjectId{message.target()});
    return false;
  }
  const Object& target = writer_.get_store().get(ObjectId{message.target()});
  if (!change.has_origin() || message.is_returned()) return false;
  writer_.get_pose_history().start_recording();
  const game::Shot shot =
      game::trace_shot(change, target, writer_.get_pose_history().get_path(target),
                       context_.definition, /*obstacles=*/nullptr);
  if (shot.code != proto::RESULT_OK) return false;
  if (context_.ghost_feed.load_doors({target.pose.instance, shot.impact}, shot.muzzle))
    return script_messages_.queue_attack(message);
  messages_.push_back(message);
  return true;
}

// A revive undoes all earlier damage, so it need not wait for it. It would otherwise either delay
// later damage or undo that too.
void AttackQueue::discard_attacks(ObjectId target) {
  std::ranges::move(script_messages_.take_attacks(target), std::back_inserter(messages_));
  for (proto::Message& attack : take_messages()) {
    if (ObjectId{attack.target()} != target) {
      messages_.push_back(std::move(attack));
      continue;
    }
    writer_.consume_message(attack, [&](game::Transaction& transaction) {
      transaction.get_record().set_result(proto::RESULT_UNAVAILABLE);
      transaction.consume_message(MessageId{attack.id()}, /*is_refused=*/false);
    });
  }
}

}  // namespace nimbara::simulation
