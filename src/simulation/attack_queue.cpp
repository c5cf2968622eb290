#include "simulation/attack_queue.h"

#include <algorithm>

#include "authority/message_priority.h"
#include "game/health.h"
#include "protocol/conversions.h"

namespace nimbara::simulation {

bool AttackQueue::defer_message(const proto::Message& message) {
  if (get_payload_priority(message.payload()) != PayloadPriority::health_change) return false;
  // The log may repeat a message.
  if (std::ranges::count(messages_, message.id(), &proto::Message::id) > 0) return true;
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message.payload())) return false;
  const proto::MessagePayload::HealthChange& change = payload.health_change();
  // A revive or healing must follow earlier damage. Damage has the same effect in any order.
  if (change.amount() >= 0 &&
      std::ranges::count(messages_, message.target(), &proto::Message::target) > 0) {
    messages_.push_back(message);
    return true;
  }
  const Object& target = store_.get(ObjectId{message.target()});
  if (!change.has_origin() || !game::is_in_weapon_range(target, change) ||
      ghost_feed_.load_doors(target.pose, from_proto(change.origin().position()))) {
    return false;
  }
  messages_.push_back(message);
  return true;
}

}  // namespace nimbara::simulation
