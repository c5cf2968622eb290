// The attacks that wait until the node has loaded the doors in their line of fire.
#pragma once

#include <map>

#include "simulation/door_feed.h"

namespace nimbara::simulation {

class AttackQueue {
 public:
  AttackQueue(DoorFeed& door_feed, const ObjectStore& store)
      : door_feed_(door_feed), store_(store) {}

  // Returns true, and keeps the message, if it is such an attack. Its target is in the store.
  bool defer_message(const proto::Message& message);
  [[nodiscard]] std::map<MessageId, proto::Message> take_messages() {
    return std::exchange(messages_, {});
  }

 private:
  DoorFeed& door_feed_;
  const ObjectStore& store_;
  std::map<MessageId, proto::Message> messages_;
};

}  // namespace nimbara::simulation
