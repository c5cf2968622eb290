#include "game/space/speed_limit.h"

#include <algorithm>

#include "game/transaction/objects.h"

namespace nimbara::game {

void SpeedLimit::add_momentum(std::uint32_t momentum_mm_per_s) {
  max_speed_mm_per_s =
      std::clamp(momentum_mm_per_s, max_speed_mm_per_s, max_driving_speed_mm_per_s);
}

SpeedLimit get_speed_limit(const Content& content, const Object& root) {
  const bool is_vehicle = get_kind(root) != proto::KIND_PLAYER_CHARACTER;
  SpeedLimit limit{is_vehicle ? max_driving_speed_mm_per_s : max_walking_speed_mm_per_s};
  if (!content.has_movement_limits()) return limit;
  const proto::TypeDefinition* type = content.find_type(root);
  if (type == nullptr) return limit;
  if (type->max_speed_mm_per_s() != 0)
    limit.max_speed_mm_per_s = std::min(type->max_speed_mm_per_s(), max_driving_speed_mm_per_s);
  limit.can_fly = type->can_fly();
  return limit;
}

}  // namespace nimbara::game
