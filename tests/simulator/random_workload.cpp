#include "tests/simulator/random_workload.h"

#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"

namespace nimbara {
namespace {

bool is_stack(const HeldItem& item) { return item.public_state.type_name() == stack_type_name; }

}  // namespace

RandomWorkload::RandomWorkload(SimulatedCity& city, const CrowdedWorld& world)
    : scheduler_(city.cluster.get_scheduler()), world_(world), accounting_(city, world) {
  const proto::WorldDefinition& definition = world.get_record().definition();
  is_dispersed_ = !definition.districts().empty() &&
                  definition.bounds().max_x() > 2 * district_margin && draw_below(4) != 0;
  for (const proto::Object& object : world.get_record().objects()) {
    if (object.data().kind() == proto::KIND_ITEM && !has_stack_type(object.data())) {
      items_.push_back(object.id());
    }
    if (object.has_pose()) roots_.push_back(object.id());
    if (object.data().kind() == proto::KIND_PLAYER_VEHICLE ||
        object.data().kind() == proto::KIND_CONTAINER) {
      carriers_.push_back(object.id());
    }
    if (object.data().kind() != proto::KIND_PLAYER_CHARACTER) continue;
    characters_.push_back(object.id());
    schedule_input(city.add_player(ObjectId{object.id()}));
  }
}

void RandomWorkload::schedule_input(const SimulatedCity::Player& player) {
  const bool is_offline = player.get_process().get_client().is_finished();
  const Duration delay =
      scheduler_.draw_duration(0ms, is_offline && draw_below(2) == 0 ? 4s : 150ms);
  scheduler_.schedule(scheduler_.get_time() + delay, [this, &player] {
    player.host->post([this, &player] {
      send_input(player.get_process());
      schedule_input(player);
    });
  });
}

void RandomWorkload::send_input(SimulatedPlayer& player) {
  if (player.get_client().is_finished()) return player.log_in();
  if (is_stopped_ || !player.is_active()) return;
  if (world_.has_rooms() && draw_below(12) == 0)
    return send_script_action(player, room_action_names);
  if (is_dispersed_ && draw_below(4) == 0) return send_distant_action(player);
  const std::uint64_t choice = draw_below(360);
  if (choice >= 340) return send_chat_action(player);
  if (choice >= 320) return send_script_action(player);
  if (choice >= 300) return send_stack_action(player);
  if (choice < 140) return send_move(player);
  if (choice < 150) return send_privileged_action(player);
  if (choice < 296) return send_action(player);
  if (choice == 296 && player.has_all_results()) return player.log_out();
  send_action(player);
  if (choice == 297) player.abort_session();
}

// Heads for a random point of the crowd, sometimes faster than a character may walk or drive.
void RandomWorkload::send_move(SimulatedPlayer& player) {
  const Vector3 offset = world_.make_crowd_pose(scheduler_.draw_number()).position -
                         player.get_client().get_private_state().pose.position;
  const auto scale = static_cast<std::int32_t>(draw_below(8) == 0 ? 30 : draw_below(4));
  player.send_move({offset.x / 8 * scale, offset.y / 8 * scale, 0});
}

void RandomWorkload::send_action(SimulatedPlayer& player) {
  const Client& client = player.get_client();
  const PrivateState& state = client.get_private_state();
  const std::uint64_t own_item = draw_item(state.inventory);
  const std::uint64_t inspected_item = draw_item(client.get_inspection().contents);
  const std::uint64_t inspected_holder = to_number(client.get_inspection().holder);
  proto::Action action;
  action.set_target(draw_target(client, proto::KIND_PLAYER_CHARACTER));
  const auto target_holder = [&](proto::Kind kind) {
    action.set_target(draw_target(client, kind));
    player.inspect(ObjectId{action.target()});
  };
  switch (draw_below(20)) {
    case 0:
      action.set_target(draw_target(client, proto::KIND_DOOR));
      action.mutable_toggle_door();
      break;
    case 1:
      target_holder(proto::KIND_PLAYER_VEHICLE);
      action.mutable_mount();
      break;
    case 2:
      action.clear_target();
      action.mutable_dismount();
      break;
    case 3:
      action.mutable_grapple();
      break;
    case 4:
      action.clear_target();
      action.mutable_release();
      break;
    case 5:
      action.mutable_give()->set_item(own_item);
      break;
    case 6:
    case 7:
      action.set_target(inspected_holder);
      action.mutable_take()->set_item(inspected_item);
      break;
    case 8:
      target_holder(draw_below(2) == 0 ? proto::KIND_CONTAINER : proto::KIND_PLAYER_VEHICLE);
      action.mutable_store()->set_item(own_item);
      break;
    case 9:
    case 10:
      action.set_target(inspected_holder);
      action.mutable_buy()->set_item(inspected_item);
      break;
    case 11:
      target_holder(proto::KIND_SHOP);
      action.mutable_sell()->set_item(own_item);
      break;
    case 12:
      action.mutable_offer_trade()->set_offered_item(own_item);
      action.mutable_offer_trade()->set_requested_cash(15);
      break;
    case 13:
    case 14:
      action.mutable_accept_trade();
      for (const auto& offer : state.controller_state.trade_offers()) {
        action.set_target(offer.offerer());
        action.mutable_accept_trade()->set_offer_sequence(offer.offer_sequence());
      }
      break;
    case 15:
      action.set_target(characters_[draw_below(characters_.size())]);
      action.mutable_remote_pay()->set_amount(static_cast<std::int64_t>(draw_below(60)));
      break;
    case 16:
      action.set_target(characters_[draw_below(characters_.size())]);
      action.mutable_remote_give()->set_item(own_item);
      break;
    case 17:
      action.clear_target();
      *action.mutable_teleport() = to_proto(draw_destination());
      break;
    case 18:
      action.clear_target();
      action.mutable_consume()->set_item(own_item);
      break;
    default:
      action.clear_target();
      action.mutable_create_object()->set_kind(proto::KIND_ITEM);
      break;
  }
  player.send_action(action);
}

// Edits the world: chains of vehicles and containers, new and deleted objects, and overload.
void RandomWorkload::send_privileged_action(SimulatedPlayer& player) {
  const Client& client = player.get_client();
  const proto::Kind kind = draw_below(2) == 0 ? proto::KIND_CONTAINER : proto::KIND_PLAYER_VEHICLE;
  proto::Action action;
  action.set_target(draw_target(client, kind));
  switch (draw_below(8)) {
    case 0:
    case 1:
    case 2:
      action.mutable_attach_object()->set_parent(draw_target(client, proto::KIND_PLAYER_VEHICLE));
      break;
    case 3:
      action.mutable_detach_object();
      break;
    case 4:
      action.mutable_delete_object();
      break;
    case 5:
      action.mutable_set_script_cost()->set_cost_us(draw_below(3) == 0 ? draw_below(600'000) : 0);
      break;
    default:
      action.clear_target();
      action.mutable_create_object()->set_kind(kind);
      *action.mutable_create_object()->mutable_pose() =
          to_proto(world_.make_crowd_pose(scheduler_.draw_number()));
      break;
  }
  player.send_action(action);
}

// Leaves the crowd, or edits objects that the player need not see.
void RandomWorkload::send_distant_action(SimulatedPlayer& player) {
  if (draw_below(2) == 0) return send_script_action(player);
  proto::Action action;
  action.set_target(carriers_[draw_below(carriers_.size())]);
  switch (draw_below(8)) {
    case 0:
    case 1:
      action.mutable_attach_object()->set_parent(carriers_[draw_below(carriers_.size())]);
      break;
    case 2:
      draw_below(8) == 0 ? action.mutable_delete_object() : action.mutable_detach_object();
      break;
    case 3:
      action.mutable_create_object()->set_kind(proto::KIND_ITEM);
      break;
    case 4:
      action.set_target(roots_[draw_below(roots_.size())]);
      *action.mutable_teleport() = to_proto(draw_destination());
      break;
    default:
      action.clear_target();
      *action.mutable_teleport() = to_proto(world_.make_outlying_pose(scheduler_.draw_number()));
      break;
  }
  player.send_action(action);
}

// Stacks stay in characters and are never consumed, so that their total is constant.
void RandomWorkload::send_stack_action(SimulatedPlayer& player) {
  const Client& client = player.get_client();
  std::vector<std::uint64_t> stacks;
  for (const HeldItem& item : client.get_private_state().inventory) {
    if (is_stack(item)) stacks.push_back(to_number(item.id));
  }
  if (stacks.empty()) return;
  proto::Action::Item units;
  units.set_item(stacks[draw_below(stacks.size())]);
  units.set_quantity(static_cast<std::int64_t>(draw_below(6)));
  proto::Action action;
  action.set_target(draw_target(client, proto::KIND_PLAYER_CHARACTER));
  switch (draw_below(5)) {
    case 0:
      *action.mutable_split_stack() = units;
      break;
    case 1:
      action.mutable_merge_stacks()->set_source(units.item());
      action.mutable_merge_stacks()->set_destination(stacks[draw_below(stacks.size())]);
      break;
    case 2:
      *action.mutable_give() = units;
      break;
    case 3:
      action.set_target(characters_[draw_below(characters_.size())]);
      *action.mutable_remote_give() = units;
      break;
    default:
      action.mutable_offer_trade()->set_offered_item(units.item());
      action.mutable_offer_trade()->set_offered_quantity(units.quantity());
      action.mutable_offer_trade()->set_requested_cash(5);
      break;
  }
  player.send_action(action);
}

void RandomWorkload::send_chat_action(SimulatedPlayer& player) {
  const bool is_member =
      !player.get_client().get_private_state().controller_state.channels().empty();
  const std::uint64_t choice = draw_below(20);
  proto::Action action;
  if (!is_member && choice < 14) {
    action.mutable_join_channel()->set_name(open_channel_name);
  } else if (choice == 0) {
    action.mutable_leave_channel()->set_name(open_channel_name);
  } else {
    action.mutable_chat()->set_text(std::to_string(scheduler_.draw_number()));
    if (choice < 10) action.mutable_chat()->set_channel(open_channel_name);
  }
  player.send_action(action);
}

void RandomWorkload::send_script_action(SimulatedPlayer& player,
                                        std::span<const char* const> names) {
  const std::string name = names[draw_below(names.size())];
  proto::Action action;
  action.mutable_script()->set_name(name);
  auto& arguments = *action.mutable_script()->mutable_arguments()->mutable_list();
  arguments.add_elements()->set_object(characters_[draw_below(characters_.size())]);
  arguments.add_elements()->set_integer(static_cast<std::int64_t>(draw_below(4)));
  const Vector3 position = draw_destination().position;
  arguments.add_elements()->set_number(to_meters(position.x));
  arguments.add_elements()->set_number(to_meters(position.y));
  accounting_.record_script_action(player, player.send_action(action), name);
}

Pose RandomWorkload::draw_destination() {
  const std::uint64_t number = scheduler_.draw_number();
  return draw_below(4) < (is_dispersed_ ? 3 : 1) ? world_.make_outlying_pose(number)
                                                 : world_.make_crowd_pose(number);
}

// Prefers an object in range, which other players may be about to use.
std::uint64_t RandomWorkload::draw_target(const Client& client, proto::Kind kind) {
  const Vector3 position = client.get_private_state().pose.position;
  const double radius = to_quanta(draw_below(5) == 0 ? 100 : 10);
  std::vector<std::uint64_t> candidates;
  for (const ViewObject& object : client.get_view()) {
    if (object.kind == kind && object.id != client.get_character() &&
        get_distance(object.position, position) < radius) {
      candidates.push_back(to_number(object.id));
    }
  }
  return candidates.empty() ? draw_below(100) : candidates[draw_below(candidates.size())];
}

std::uint64_t RandomWorkload::draw_item(const std::vector<HeldItem>& items) {
  const HeldItem* item = items.empty() ? nullptr : &items[draw_below(items.size())];
  return item == nullptr || is_stack(*item) ? items_[draw_below(items_.size())]
                                            : to_number(item->id);
}

std::uint64_t RandomWorkload::draw_below(std::uint64_t limit) {
  return scheduler_.draw_number() % limit;
}

}  // namespace nimbara
