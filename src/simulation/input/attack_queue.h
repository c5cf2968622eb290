// The attacks that wait until the node has loaded the doors in their line of fire, or for
// before_damage.
#pragma once

#include <vector>

#include "simulation/scripts/message_source.h"

namespace nimbara::simulation {

class AttackQueue {
 public:
  AttackQueue(SessionContext& context, PartitionWriter& writer, MessageSource& script_messages)
      : context_(context), writer_(writer), script_messages_(script_messages) {}

  // Returns true, and keeps the message, if it is such an attack. The target is in the store.
  bool defer_message(const proto::Message& message);
  [[nodiscard]] std::vector<proto::Message> take_messages() { return std::exchange(messages_, {}); }

 private:
  void discard_attacks(ObjectId target);

  SessionContext& context_;
  PartitionWriter& writer_;
  MessageSource& script_messages_;
  std::vector<proto::Message> messages_;  // In the order of their delivery.
};

}  // namespace nimbara::simulation
