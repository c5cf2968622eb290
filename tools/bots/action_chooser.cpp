#include "tools/bots/action_chooser.h"

#include "combat.h"
#include "tools/bots/actions.h"
#include "tools/bots/target_lookup.h"

namespace nimbara::bench {
namespace {

// Far enough that no movement brings the target into range before the action runs.
constexpr double out_of_range_margin_m = 400;

// No session allocates ids with session 0, and no world has this many objects.
constexpr ObjectId unknown_object = make_object_id(ShardId{}, SessionId{}, max_object_counter);

}  // namespace

std::vector<ActionKind> ActionChooser::draw_kinds() {
  std::vector<ActionKind> candidates;
  std::vector<double> weights;
  for (const auto& [kind, weight] : phase_.mix) {
    candidates.push_back(kind);
    weights.push_back(weight);
  }
  std::vector<ActionKind> kinds;
  while (kinds.size() < candidates.size()) {
    const std::size_t index = random_.draw_weighted_index(weights);
    kinds.push_back(candidates[index]);
    weights[index] = 0;
  }
  return kinds;
}

ObjectId ActionChooser::draw_target(ActionKind kind) {
  if (is_remote(kind)) return draw_remote_target();
  std::vector<ObjectId> candidates;
  for (const Target& target : list_targets_in_range(context_, get_target_kind(kind))) {
    if (is_valid_target(kind, target)) candidates.push_back(target.id);
  }
  if (candidates.empty()) return {};
  // Every bot ranks by id, so neighbours agree on which targets are popular.
  const std::size_t rank = random_.draw_zipf_rank(candidates.size(), phase_.target_zipf_exponent);
  std::ranges::nth_element(candidates, candidates.begin() + static_cast<std::ptrdiff_t>(rank));
  return candidates[rank];
}

std::optional<proto::Action> ActionChooser::draw_action(ActionKind kind) {
  if (needs_inspection(kind)) return draw_acquisition(kind);
  if (kind == ActionKind::chat || kind == ActionKind::channel_chat) return draw_chat(kind);
  const Player& player = context_.player;
  if (is_coupling(kind) && (player.is_coupled() || player.has_pending_actions() ||
                            context_.workload.is_reserved(context_.get_identity().character))) {
    return std::nullopt;
  }
  ObjectId item{};
  std::int64_t amount = 0;
  if (needs_own_item(kind)) {
    const HeldItem* held_item = draw_item(player.list_available_items());
    if (held_item == nullptr) return std::nullopt;
    item = held_item->id;
    amount = held_item->public_state.price();
  } else if (kind == ActionKind::remote_pay) {
    const double price = random_.draw_uniform(context_.get_scenario().inventory.price_range);
    amount = std::min<std::int64_t>(std::max(std::llround(price), 1LL),
                                    player.get_client().get_private_state().balance);
    if (amount <= 0) return std::nullopt;
  }
  if (!needs_target(kind)) return make_action(kind, {}, item);
  const ObjectId target = draw_target(kind);
  if (target == ObjectId{}) return std::nullopt;
  // A light bot displays nobody, so its attack has no aim.
  const Client& client = player.get_client();
  if (const auto pose =
          kind == ActionKind::attack ? client.get_displayed_pose(target) : std::nullopt) {
    const Vector3 eye = client.get_private_state().pose.position + Vector3{0, 0, to_quanta(1.5)};
    return make_shot(client, item, eye, pose->position + Vector3{0, 0, quanta_per_meter} - eye);
  }
  return make_action(context_.get_scenario(), kind, target, item, amount);
}

proto::Action ActionChooser::draw_invalid_action() {
  constexpr std::size_t defect_count = 3;
  const std::size_t defect = random_.draw_index(defect_count);
  if (defect == 0) {
    const ObjectId door = draw_initial_object(proto::KIND_DOOR);
    const double min_distance_m =
        context_.get_scenario().city.interaction_radius_m + out_of_range_margin_m;
    if (door != ObjectId{} && get_length(context_.workload.get_initial_position(door) -
                                         context_.player.get_position()) > min_distance_m) {
      return make_action(ActionKind::toggle_door, door);
    }
  } else if (defect == 1 && !context_.player.has_pending_actions()) {
    const ObjectId item = draw_initial_object(proto::KIND_ITEM);
    const auto& inventory = context_.player.get_client().get_private_state().inventory;
    if (item != ObjectId{} && std::ranges::count(inventory, item, &HeldItem::id) == 0) {
      return make_action(ActionKind::consume, {}, item);
    }
  }
  return make_action(ActionKind::toggle_door, unknown_object);
}

bool ActionChooser::is_valid_target(ActionKind kind, const Target& target) const {
  const Workload& workload = context_.workload;
  const Point position = context_.player.get_position();
  if (target.kind != get_target_kind(kind) ||
      get_length(target.position - position) > context_.get_scenario().city.interaction_radius_m ||
      workload.get_doors().has_door_between(position, target.position)) {
    return false;
  }
  if (target.kind == proto::KIND_PLAYER_CHARACTER) {
    return target.id != context_.get_identity().character && workload.is_player(target.id) &&
           (kind != ActionKind::grapple ||
            (!target.is_coupled && !workload.is_reserved(target.id)));
  }
  return !workload.is_reserved(target.id) &&
         (kind != ActionKind::mount || target.rider_count < target.seat_count);
}

ObjectId ActionChooser::draw_remote_target() {
  const std::vector<ObjectId>& characters =
      context_.workload.get_objects(proto::KIND_PLAYER_CHARACTER);
  if (characters.size() < 2) return {};
  const std::size_t rank =
      random_.draw_zipf_rank(characters.size() - 1, phase_.target_zipf_exponent);
  return characters[characters[rank] < context_.get_identity().character ? rank : rank + 1];
}

std::optional<proto::Action> ActionChooser::draw_acquisition(ActionKind kind) {
  const Client& client = context_.player.get_client();
  const Inspection& inspection = client.get_inspection();
  const std::optional<Target> holder = find_target(context_, inspection.holder);
  if (!inspection.is_accessible || !holder || !is_valid_target(kind, *holder)) return std::nullopt;
  std::vector<const HeldItem*> items;
  for (const HeldItem& item : inspection.contents) {
    if (kind == ActionKind::take ||
        item.public_state.price() <= client.get_private_state().balance) {
      items.push_back(&item);
    }
  }
  const HeldItem* item = draw_item(items);
  if (item == nullptr) return std::nullopt;
  return make_action(kind, holder->id, item->id);
}

std::optional<proto::Action> ActionChooser::draw_chat(ActionKind kind) {
  proto::Action action = make_action(kind, {});
  if (kind == ActionKind::channel_chat) {
    const auto& channels =
        context_.player.get_client().get_private_state().controller_state.channels();
    if (channels.empty()) return std::nullopt;
    action.mutable_chat()->set_channel(channels[0]);
  }
  if (phase_.chat_byte_count) {
    constexpr std::size_t letter_count = 26;
    std::string& text = *action.mutable_chat()->mutable_text();
    text.resize(*phase_.chat_byte_count);
    for (char& letter : text) letter = static_cast<char>('a' + random_.draw_index(letter_count));
  }
  return action;
}

const HeldItem* ActionChooser::draw_item(const std::vector<const HeldItem*>& items) {
  if (items.empty()) return nullptr;
  return items[random_.draw_zipf_rank(items.size(), phase_.item_zipf_exponent)];
}

ObjectId ActionChooser::draw_initial_object(proto::Kind kind) {
  const std::vector<ObjectId>& objects = context_.workload.get_objects(kind);
  return objects.empty() ? ObjectId{} : objects[random_.draw_index(objects.size())];
}

}  // namespace nimbara::bench
