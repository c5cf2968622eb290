// Shorthands for the poses and actions of game and simulation tests.
#pragma once

#include <google/protobuf/text_format.h>

#include "core/check.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {

[[nodiscard]] inline Pose make_pose(double x_m, double y_m, double z_m = 0) {
  return {.position = {to_quanta(x_m), to_quanta(y_m), to_quanta(z_m)}};
}

// `text` is an Action in Protobuf text format, without its target.
[[nodiscard]] inline proto::Action make_action(ObjectId target, const std::string& text) {
  proto::Action action;
  NIMBARA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &action),
                "'{}' is not an Action", text);
  action.set_target(to_number(target));
  return action;
}

// `name` is an action whose argument is an Action.Item.
[[nodiscard]] inline proto::Action make_item_action(ObjectId target, const std::string& name,
                                                    ObjectId item) {
  return game::make_action(target, fmt::format("{} {{ item: {} }}", name, to_number(item)));
}

[[nodiscard]] inline proto::Action make_attach_action(ObjectId target, ObjectId parent) {
  return game::make_action(target,
                           fmt::format("attach_object {{ parent: {} }}", to_number(parent)));
}

[[nodiscard]] inline proto::Action make_teleport_action(ObjectId target, const Pose& pose) {
  proto::Action action = game::make_action(target, "");
  *action.mutable_teleport() = to_proto(pose);
  return action;
}

[[nodiscard]] inline proto::Route make_wander_route(std::uint32_t speed_mm_per_s) {
  proto::Route route;
  route.set_speed_mm_per_s(speed_mm_per_s);
  route.set_is_wandering_city(true);
  return route;
}

// A square city at 20 Hz with an interaction radius of 10 m.
[[nodiscard]] inline proto::WorldDefinition make_definition(double side_m = 1000) {
  proto::WorldDefinition definition;
  *definition.mutable_bounds() = to_proto(Rectangle{0, 0, to_quanta(side_m), to_quanta(side_m)});
  definition.set_tick_hz(20);
  definition.set_interaction_radius_m(10);
  *definition.mutable_new_character() = make_character({}, {}, 0).data();
  *definition.add_spawn_points() = to_proto(make_pose(1, 1));
  return definition;
}

inline void add_building(proto::WorldDefinition& definition, const Pose& min, const Pose& max) {
  proto::Building& building = *definition.add_buildings();
  *building.mutable_footprint() =
      to_proto(Rectangle{min.position.x, min.position.y, max.position.x, max.position.y});
  building.set_height(max.position.z);
}

}  // namespace nimbara::game
