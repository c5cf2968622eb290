#include "tools/world/npc_routes.h"

#include "protocol/codec/conversions.h"
#include "tools/scenario/points.h"

namespace nimbara::bench {

proto::Route make_wandering_route(const Area& area, Range speed_mps, RandomStream& random) {
  proto::Route route;
  route.set_speed_mm_per_s(std::lround(random.draw_uniform(speed_mps) * 1'000));
  route.set_wander_seed(random.draw_bits());
  route.set_is_wandering_city(!area);
  if (area) {
    *route.mutable_wander_center() = to_proto(to_position(area->center));
    route.set_wander_radius(to_quanta(area->radius_m));
  }
  return route;
}

Range get_default_speed_mps(proto::Kind kind) {
  return kind == proto::KIND_NPC_VEHICLE ? Range{6, 16} : Range{0.8, 1.8};
}

}  // namespace nimbara::bench
