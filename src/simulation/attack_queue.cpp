#include "simulation/attack_queue.h"

#include "game/health.h"
#include "protocol/conversions.h"

namespace nimbara::simulation {

bool AttackQueue::defer_message(const proto::Message& message) {
  messages_.erase(MessageId{message.id()});  // The log may repeat a message.
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message.payload())) return false;
  const proto::MessagePayload::HealthChange& change = payload.health_change();
  const Object& target = store_.get(ObjectId{message.target()});
  if (!change.has_origin() || !game::is_in_weapon_range(target, change) ||
      ghost_feed_.load_doors(target.pose, from_proto(change.origin().position()))) {
    return false;
  }
  messages_.emplace(MessageId{message.id()}, message);
  return true;
}

}  // namespace nimbara::simulation
