#pragma once

#include "protocol/codec/conversions.h"

namespace nimbara {

// Returns the definition of a square world without buildings that steps at 20 Hz.
[[nodiscard]] inline proto::WorldDefinition make_world_definition(double side_m) {
  proto::WorldDefinition definition;
  *definition.mutable_bounds() = to_proto(Rectangle{0, 0, to_quanta(side_m), to_quanta(side_m)});
  definition.set_tick_hz(20);
  definition.set_interaction_radius_m(10);
  proto::ViewContract& view = *definition.mutable_view();
  view.set_near_radius_m(30);
  view.set_near_object_count(64);
  view.set_mid_radius_m(100);
  view.set_mid_interval_ticks(4);
  view.set_far_radius_m(300);
  view.set_far_interval_ticks(10);
  return definition;
}

}  // namespace nimbara
