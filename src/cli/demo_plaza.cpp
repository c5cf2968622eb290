#include "cli/demo_plaza.h"

#include <array>

#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/content.pb.h"

namespace nimbara::cli {
namespace {

constexpr std::uint16_t south = 49'152;
constexpr std::int64_t newcomer_balance = 500;
constexpr std::int64_t shop_balance = 100'000;
constexpr std::int64_t stack_size = 10'000;
constexpr std::uint32_t weapon_range_mm = 40'000;
constexpr int spawn_point_count = 4;
constexpr int parked_car_count = 6;

constexpr const char* dice_script = R"(
nimbara.define_action("dice", function(player)
  local roll = math.random(6)
  nimbara.emit_event("chat", { text = "rolls a " .. roll, is_emote = true }, { near = player })
  return roll
end)

nimbara.define_action("echo", function(_, arguments, target)
  return { arguments = arguments, target = target and target.name }
end, { allows_remote_target = true })
)";

struct Product {
  const char* type_name;
  const char* name;
  std::int64_t price;
  bool is_in_shop = true;  // Otherwise it is in the garden.
  std::uint32_t weapon_damage = 0;
};
// Ascending by type_name.
constexpr std::array<Product, 5> products{
    {{"coffee", "Coffee", 3},
     {"pizza", "Pizza", 9},
     {"sunglasses", "Sunglasses", 25},
     {"treasure", "Gold coin", 50, /*is_in_shop=*/false},
     {"water_gun", "Water gun", 15, true, /*weapon_damage=*/20}}};

void add_product(proto::CreateWorld& world, proto::Content& content, ObjectId holder,
                 const Product& product) {
  proto::TypeDefinition& type = *content.add_types();
  type.set_name(product.type_name);
  type.set_kind(proto::KIND_ITEM);
  type.set_max_stack_size(stack_size);
  type.mutable_public_state()->set_type_name(product.type_name);
  type.mutable_public_state()->set_name(product.name);
  type.mutable_public_state()->set_price(product.price);
  type.mutable_public_state()->set_weapon_damage(product.weapon_damage);
  if (product.weapon_damage > 0) type.mutable_public_state()->set_weapon_range_mm(weapon_range_mm);
  proto::Object item = game::make_item(get_next_id(world), holder, product.price);
  item.mutable_data()->set_quantity(stack_size);
  item.mutable_data()->set_public_state(type.public_state().SerializeAsString());
  *world.add_objects() = std::move(item);
}

void add_zone(proto::Content& content, const char* name, const AreaInMeters& area) {
  proto::Zone& zone = *content.add_zones();
  zone.set_name(name);
  *zone.mutable_area() = to_rectangle(area);
}

}  // namespace

proto::Rectangle to_rectangle(const AreaInMeters& area) {
  return to_proto(Rectangle{to_quanta(area.min_x), to_quanta(area.min_y), to_quanta(area.max_x),
                            to_quanta(area.max_y)});
}

Pose make_pose(double x_m, double y_m, std::uint16_t heading) {
  return {.position = {to_quanta(x_m), to_quanta(y_m)}, .heading = heading};
}

ObjectId get_next_id(const proto::CreateWorld& world) {
  return make_object_id(ShardId{}, SessionId{}, world.objects_size() + 1);
}

ObjectId add_named_object(proto::CreateWorld& world, proto::Object object, const char* name) {
  proto::PublicState state = game::get_public_state(object.data());
  state.set_name(name);
  object.mutable_data()->set_public_state(state.SerializeAsString());
  return ObjectId{(*world.add_objects() = std::move(object)).id()};
}

void add_building(proto::WorldDefinition& definition, const AreaInMeters& area, double height_m) {
  proto::Building& building = *definition.add_buildings();
  *building.mutable_footprint() = to_rectangle(area);
  building.set_height(to_quanta(height_m));
}

void add_plaza_buildings(proto::WorldDefinition& definition) {
  add_building(definition, {809, 1168, 830, 1191}, 14);
  add_building(definition, {871, 1166, 891, 1191}, 19);
  add_building(definition, {809, 1109, 830, 1130}, 22);
  add_building(definition, {872, 1109, 891, 1128}, 11);
  // The garden's walls, with a gap for its gate in the east.
  constexpr double wall_height_m = 2;
  add_building(definition, {830, 1189.5, 841.25, 1190}, wall_height_m);
  add_building(definition, {830, 1180, 841.25, 1180.5}, wall_height_m);
  add_building(definition, {840.75, 1180.5, 841.25, 1185.5}, wall_height_m);
  add_building(definition, {840.75, 1186.5, 841.25, 1189.5}, wall_height_m);
}

void furnish_plaza(proto::CreateWorld& world) {
  proto::WorldDefinition& definition = *world.mutable_definition();
  definition.mutable_new_character()->set_balance(newcomer_balance);
  definition.clear_spawn_points();
  for (int index = 0; index < spawn_point_count; ++index) {
    *definition.add_spawn_points() = to_proto(make_pose(848.5 + index, 1186, south));
  }
  for (int index = 0; index < parked_car_count; ++index) {
    const Pose pose = make_pose(834 + 6.5 * index, 1195);
    add_named_object(world, game::make_player_vehicle(get_next_id(world), pose), "Car");
  }
  add_named_object(world, game::make_door(get_next_id(world), make_pose(841, 1186)), "Garden gate");
  const ObjectId chest = add_named_object(
      world, game::make_container(get_next_id(world), make_pose(833, 1185)), "Chest");
  const ObjectId shop = add_named_object(
      world, game::make_shop(get_next_id(world), make_pose(855, 1187.5), shop_balance),
      "Corner shop");

  proto::Content content;
  content.set_name("Nimbara demo city");
  for (const Product& product : products) {
    add_product(world, content, product.is_in_shop ? shop : chest, product);
  }
  add_zone(content, "harbor", {1409, 209, 1791, 591});
  add_zone(content, "plaza", {809, 1109, 891, 1191});
  add_zone(content, "walled_garden", {830, 1180, 841, 1190});
  proto::Content::Channel& radio = *content.add_channels();
  radio.set_name("radio");
  radio.set_is_open(true);
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/dice.lua");
  script.set_source(dice_script);
  definition.set_content(content.SerializeAsString());
}

}  // namespace nimbara::cli
