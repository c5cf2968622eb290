// The attacks that wait until the node has loaded the doors in their line of fire.
#pragma once

#include <vector>

#include "simulation/ghost_feed.h"

namespace nimbara::simulation {

class AttackQueue {
 public:
  AttackQueue(GhostFeed& ghost_feed, const ObjectStore& store)
      : ghost_feed_(ghost_feed), store_(store) {}

  // Returns true, and keeps the message, if it is such an attack or later healing of its
  // target. The target is in the store.
  bool defer_message(const proto::Message& message);
  [[nodiscard]] std::vector<proto::Message> take_messages() { return std::exchange(messages_, {}); }

 private:
  GhostFeed& ghost_feed_;
  const ObjectStore& store_;
  std::vector<proto::Message> messages_;  // In the order of their delivery.
};

}  // namespace nimbara::simulation
