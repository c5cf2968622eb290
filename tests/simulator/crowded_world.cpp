#include "tests/simulator/crowded_world.h"

#include <random>
#include <set>

#include "game/transaction/objects.h"
#include "operations/launcher/world_division.h"
#include "protocol/content.pb.h"
#include "tests/simulator/world_builder.h"

namespace nimbara {
namespace {

constexpr const char* script_source = R"(
  local function count(object, name) object.fields[name] = object.fields[name] + 1 end
  local function define_action(name, handler)
    nimbara.define_action(name, function(actor, arguments)
      count(actor, name)
      handler(actor, table.unpack(arguments))
    end)
  end

  define_action('trade', function(actor, partner)
    local stack = nimbara.find_item(partner, 'water') or nimbara.refuse()
    nimbara.transfer_item(stack, partner, actor, 1)
    nimbara.transfer_money(actor, partner, 1)
    count(partner, 'trade_effect')
  end)

  define_action('send_gift', function(actor, target, number)
    nimbara.send_message(actor, target, 'gift',
                         {arguments = number, money = 1, items = {nimbara.find_item(actor, 'water')}})
  end)
  nimbara.on_message('gift', function(receiver, message)
    count(receiver, 'send_gift_effect')
    if message.arguments == 0 then nimbara.refuse() end
  end)
  nimbara.on_message_return('gift', function(sender) count(sender, 'send_gift_effect') end)

  define_action('start_timer', function(actor, partner, number)
    nimbara.set_timer(actor, 'timer', number / 10,
                      {key = tostring(actor.fields.start_timer), arguments = partner})
  end)
  nimbara.on_timer('timer', function(_, partner) count(partner, 'start_timer_effect') end)

  define_action('create_sign', function(actor, _, number, x, y)
    count(actor, 'create_sign_effect')
    nimbara.claim_key(nimbara.create_object('sign', {position = {x = x, y = y}}), 'sign' .. number)
  end)
  define_action('tag_item', function(actor, _, number)
    count(actor, 'tag_item_effect')
    nimbara.claim_key(nimbara.mint_item(actor, 'tag'), 'tag' .. number)
  end)
  nimbara.on_key_claim(function(claimant, _, is_claimed)
    if not is_claimed then nimbara.delete_object(claimant) end
  end)
  define_action('summon', function(actor, partner, number)
    count(partner, 'summon_effect')
    if partner.parent then nimbara.uncouple(partner) end
    if number == 2 then nimbara.teleport(actor, partner) else nimbara.teleport(partner, actor) end
    if number < 3 then nimbara.couple(partner, actor) end
  end)
  define_action('delete_sign', function(actor, _, number)
    count(actor, 'delete_sign_effect')
    nimbara.delete_object(nimbara.find_by_key('sign' .. number) or nimbara.refuse())
  end))";

// It continues script_source. Each room gets a chair, which is deleted with it, and a safe with a
// unit of a stack, which must outlive it.
constexpr const char* room_script_source = R"(
  local function delete_room(owner)
    if owner.fields.room ~= 0 then assert(nimbara.delete_instance(owner.fields.room)) end
    owner.fields.room = 0
  end
  define_action('create_room', function(actor, partner, number, x, y)
    count(actor, 'create_room_effect')
    delete_room(actor)
    actor.fields.room = nimbara.create_instance('room')
    local position = {x = x, y = y, instance = actor.fields.room}
    nimbara.create_object('chair', {position = position})
    local stack = nimbara.find_item(actor, 'water')
    if stack and number < 2 then
      nimbara.transfer_item(stack, actor, nimbara.create_object('safe', {position = position}), 1)
    end
    nimbara.teleport(number == 0 and partner or actor, position)
  end)
  define_action('visit_room', function(actor, partner, number, x, y)
    count(actor, 'visit_room_effect')
    local guest, owner = actor, partner
    if number == 0 then guest, owner = partner, actor end
    assert(nimbara.has_instance(owner.fields.room))
    nimbara.teleport(guest, {x = x, y = y, instance = owner.fields.room})
  end)
  define_action('delete_room', function(actor, partner)
    count(actor, 'delete_room_effect')
    delete_room(partner)
  end)
  nimbara.on_eviction('room', function(object)
    if object.id % 2 == 0 then nimbara.find_by_key('sign0') end
  end))";

constexpr std::uint64_t room_seed_interval = 5;

proto::TypeDefinition& add_type(proto::Content& content, const char* name, proto::Kind kind) {
  proto::TypeDefinition& type = *content.add_types();
  type.set_name(name);
  type.set_kind(kind);
  return type;
}

proto::Content make_content(bool has_rooms) {
  proto::Content content;
  proto::TypeDefinition& character = add_type(content, "character", proto::KIND_PLAYER_CHARACTER);
  std::set<std::string> field_names;
  for (const std::string name : script_action_names) field_names.insert({name, name + "_effect"});
  if (has_rooms) {
    for (const std::string name : room_action_names)
      field_names.insert({name, name + "_effect", "room"});
  }
  for (const std::string& name : field_names) {
    proto::FieldDefinition& field = *character.add_fields();
    field.set_name(name);
    field.set_type(proto::FieldDefinition::TYPE_INTEGER);
  }
  add_type(content, "sign", proto::KIND_PROP);
  add_type(content, "tag", proto::KIND_ITEM);
  auto& channel = *content.add_channels();
  channel.set_name(open_channel_name);
  channel.set_is_open(true);
  add_type(content, stack_type_name, proto::KIND_ITEM).set_max_stack_size(10);
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/main.lua");
  script.set_source(script_source);
  if (has_rooms) {
    script.mutable_source()->append(room_script_source);
    add_type(content, "chair", proto::KIND_PROP);
    add_type(content, "safe", proto::KIND_PROP);
    proto::Content::Instance& room = *content.add_instances();
    room.set_id(1);
    room.set_name("room");
    room.set_is_template(true);
  }
  return content;
}

}  // namespace

bool has_stack_type(const proto::ObjectData& data) {
  return game::get_public_state(data).type_name() == stack_type_name;
}

CrowdedWorld::CrowdedWorld(std::uint64_t seed, std::size_t shard_count) {
  std::mt19937_64 random(seed);
  // A group changes its shard 16 m past the border, so the narrower crowd stays where it started.
  if (shard_count > 1 && random() % 2 == 0) crowd_side_m_ = 44;
  if (shard_count > 1 && random() % 3 != 1) city_side_m_ = 1'024;
  WorldBuilder builder(static_cast<double>(city_side_m_));
  std::vector<ObjectId> holders;
  for (std::uint64_t count = 4 + random() % 6; count > 0; --count) {
    holders.push_back(builder.add_character(make_crowd_pose(random()), 200));
    builder.add_stack(holders.back(), stack_type_name, 9);
  }
  for (int index = 0; index < 2; ++index) {
    holders.push_back(builder.add_shop(make_crowd_pose(random()), 200));
    holders.push_back(builder.add_root(proto::KIND_CONTAINER, make_crowd_pose(random())));
    holders.push_back(builder.add_root(proto::KIND_PLAYER_VEHICLE, make_crowd_pose(random())));
    builder.add_root(proto::KIND_DOOR, make_crowd_pose(random()));
  }
  for (int index = 0; index < 8; ++index)
    builder.add_wandering_npc(make_crowd_pose(random()), 15'000);
  for (int index = 0; index < 30; ++index) builder.add_item(holders[random() % holders.size()], 10);

  const bool has_rooms = seed % room_seed_interval == 0;
  if (has_rooms) builder.add_instance_template(InstanceId{1}, make_crowd_pose(random()));

  record_ = builder.get_world();
  record_.mutable_definition()->set_content(make_content(has_rooms).SerializeAsString());
  define_districts(*record_.mutable_definition(), shard_count);
  assign_first_shards(record_);
}

Pose CrowdedWorld::make_crowd_pose(std::uint64_t random_number) const {
  return make_centered_pose(random_number, crowd_side_m_);
}

// Most are in a corner of the city, from where a large city's other districts are too far to visit.
Pose CrowdedWorld::make_outlying_pose(std::uint64_t random_number) const {
  const auto to_corner_coordinate = [&](std::uint64_t number) {
    return static_cast<double>((number >> 8U) % 2 * (city_side_m_ - 30) + 10 + number % 8);
  };
  if (random_number % 5 != 0) {
    return make_pose(to_corner_coordinate(random_number),
                     to_corner_coordinate(random_number >> 32U));
  }
  return make_centered_pose(random_number, city_side_m_);
}

Pose CrowdedWorld::make_centered_pose(std::uint64_t random_number, std::uint64_t side_m) const {
  const auto to_coordinate = [&](std::uint64_t number) {
    return static_cast<double>(city_side_m_ - side_m) / 2 + static_cast<double>(number % side_m);
  };
  return make_pose(to_coordinate(random_number), to_coordinate(random_number >> 32U));
}

}  // namespace nimbara
