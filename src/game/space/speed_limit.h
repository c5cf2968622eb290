// The limits that an object's type sets for its movement.
#pragma once

#include "game/transaction/constants.h"
#include "game/transaction/content.h"

namespace nimbara::game {

struct SpeedLimit {
  std::uint32_t max_speed_mm_per_s = max_walking_speed_mm_per_s;
  bool can_fly = false;

  // Raises the limit to the ServerState.momentum_mm_per_s of a character that has momentum.
  void add_momentum(std::uint32_t momentum_mm_per_s);
};

[[nodiscard]] SpeedLimit get_speed_limit(const Content& content, const Object& root);

}  // namespace nimbara::game
