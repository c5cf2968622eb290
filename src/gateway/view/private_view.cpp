#include "gateway/view/private_view.h"

#include "game/transaction/constants.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {
namespace {

// Contents up to this size, which fits any built-in items, equal a saved state in every frame. It
// also limits one frame's changes of larger contents, plus at most one item.
constexpr std::size_t max_changed_byte_count = std::size_t{768} << 10U;
// The first part of larger contents delays the results behind it, by 1 s at 1 Mbit/s.
constexpr std::size_t max_initial_byte_count = std::size_t{128} << 10U;
constexpr std::size_t max_throttled_changed_byte_count = std::size_t{16} << 10U;
// The items that exceeded those limits leave a part of the downlink to the view.
constexpr std::size_t max_deferred_byte_count = std::size_t{6} << 10U;

bool is_empty(const proto::ItemChanges& changes) {
  return changes.upserts().empty() && changes.removals().empty();
}

bool has_large_contents(const ObjectTable& store, ObjectId holder) {
  std::size_t byte_count = 0;
  for (const ObjectId id : store.get_held_ids(holder)) {
    const proto::ObjectData& data = *store.get(id).data;
    byte_count += data.public_state().size() + data.controller_state().size();
  }
  return byte_count > max_changed_byte_count;
}

bool is_locked(const Object& holder) {
  proto::PublicState state;
  return state.ParseFromString(holder.data->public_state()) && state.is_locked();
}

bool is_accessible(const Object& holder, const Object& character, double interaction_radius_m) {
  const std::uint32_t kind = holder.data->kind();
  const bool has_accessible_kind = kind == proto::KIND_SHOP || kind == proto::KIND_CONTAINER ||
                                   kind == proto::KIND_PLAYER_VEHICLE ||
                                   kind == proto::KIND_NPC_VEHICLE;
  return has_accessible_kind && holder.has_pose && holder.layers != 0 &&
         holder.pose.instance == character.pose.instance &&
         to_meters(get_distance(holder.pose.position, character.pose.position)) <=
             interaction_radius_m &&
         !is_locked(holder);
}

// Returns a copy, which is no element of the store. Until an NPC's holder topic has reached the
// mirror, only its tile has its steps, to the nearest view unit.
std::optional<Object> find_current_holder(WorldProxy& world, ObjectId id) {
  const Object* stored = world.get_store().find(id);
  if (stored == nullptr) return std::nullopt;
  Object holder = *stored;
  const auto [tile, element] =
      world.has_steps(*stored) ? TileLocation{} : world.get_tiles().find_location(id);
  if (tile == nullptr) return holder;
  const auto [x, y, z] = world.get_tiles().get_state(*tile, element).get_position();
  if (to_view_units(holder.pose.position) != Vector3{x, y, z})
    holder.pose.position = {from_view_units(x), from_view_units(y), from_view_units(z)};
  return holder;
}

// The view may be too narrow, or not yet loaded, to have the doors between the two.
std::vector<Topic> list_inspection_topics(const Object& holder, const Pose& pose) {
  const auto [min_x, max_x] = std::minmax(pose.position.x, holder.pose.position.x);
  const auto [min_y, max_y] = std::minmax(pose.position.y, holder.pose.position.y);
  const std::int32_t margin = to_quanta(game::max_door_width_m / 2 + 1);
  const Cell first = get_cell({pose.instance, {min_x - margin, min_y - margin}}, fine_cell_shift);
  const Cell last = get_cell({pose.instance, {max_x + margin, max_y + margin}}, fine_cell_shift);
  std::vector<Topic> topics{{.holder = holder.id}};
  for (Cell cell = first; cell.y <= last.y; ++cell.y) {
    for (cell.x = first.x; cell.x <= last.x; ++cell.x) topics.push_back({proto::LAYER_FINE, cell});
  }
  return topics;
}

// Returns the last of the member's chain of parents that the gateway has.
const Object& find_last_parent(const ObjectTable& store, const Object& member) {
  const Object* last = &member;
  HashSet<ObjectId> visited_ids{member.id};
  while (const Object* parent =
             store.find(ObjectId{game::get_public_state(*last->data).parent()})) {
    if (!visited_ids.insert(parent->id).second) break;
    last = parent;
  }
  return *last;
}

// As for an action, a member that its group has taken behind a wall needs the sight of the root
// too.
bool can_see_holder(const WorldProxy& world, const game::Terrain& terrain, const Object& character,
                    const Object& holder) {
  const auto can_see = [&](const Object& viewer, const Object& target) {
    return !world.get_doors().is_line_obstructed(terrain, viewer.pose, target.pose.position);
  };
  if (!can_see(character, holder)) return false;
  if (character.data->links().empty() || terrain.find_level(character.pose.instance) == nullptr)
    return true;
  const Object& root = find_last_parent(world.get_store(), character);
  return root.pose.position == character.pose.position || can_see(root, character) ||
         can_see(root, holder) || find_last_parent(world.get_store(), holder).id == root.id;
}

}  // namespace

std::optional<proto::ItemChanges> SentContents::take_changes(const WorldProxy& world,
                                                             const Object& holder,
                                                             bool is_throttled) {
  const std::uint64_t revision = world.get_history(holder).holder_revision;
  const bool has_changed = std::exchange(holder_revision_, revision) != revision;
  if (!has_changed && (is_throttled || unsent_items_.empty())) return std::nullopt;
  proto::ItemChanges changes;
  if (has_changed) {
    std::size_t max_byte_count = max_changed_byte_count;
    if ((is_throttled || items_.empty()) && has_large_contents(world.get_store(), holder.id))
      max_byte_count = is_throttled ? max_throttled_changed_byte_count : max_initial_byte_count;
    write_changed_items(world, holder.id, max_byte_count, changes);
  }
  for (std::size_t byte_count = 0;
       !is_throttled && !unsent_items_.empty() && byte_count < max_deferred_byte_count;) {
    const auto [id, data] = *unsent_items_.begin();
    byte_count += write_item(id, *data, changes);
  }
  changes.set_is_incomplete(!unsent_items_.empty());
  return changes;
}

void SentContents::write_changed_items(const WorldProxy& world, ObjectId holder,
                                       std::size_t max_byte_count, proto::ItemChanges& changes) {
  const ObjectTable& store = world.get_store();
  const auto known_items = std::exchange(items_, {});
  auto known = known_items.begin();
  const auto write_removal = [&] {
    changes.add_removals(to_number(known->first));
    unsent_items_.erase(known->first);
  };
  std::size_t byte_count = 0;
  for (const ObjectId id : store.get_held_ids(holder)) {
    const ItemData& data = items_.emplace_back(id, world.get_client_data(store.get(id))).second;
    for (; known != known_items.end() && known->first < id; ++known) write_removal();
    const bool is_known = known != known_items.end() && known->first == id;
    const bool is_unchanged = is_known && are_items_equal(*known->second, *data);
    if (is_known) ++known;
    if (is_unchanged) continue;
    if (byte_count < max_byte_count) {
      byte_count += write_item(id, *data, changes);
    } else {
      unsent_items_[id] = data;
    }
  }
  for (; known != known_items.end(); ++known) write_removal();
}

// A returned loan, a move to another shard and a feed snapshot all upsert unchanged items.
bool SentContents::are_items_equal(const proto::ObjectData& first,
                                   const proto::ObjectData& second) const {
  return &first == &second ||
         (first.kind() == second.kind() && first.quantity() == second.quantity() &&
          first.public_state() == second.public_state() &&
          (!is_controlled_ || first.controller_state() == second.controller_state()));
}

std::size_t SentContents::write_item(ObjectId id, const proto::ObjectData& data,
                                     proto::ItemChanges& changes) {
  proto::ItemChanges::Item& item = *changes.add_upserts();
  item.set_id(to_number(id));
  item.set_kind(data.kind());
  item.set_quantity(data.quantity());
  item.set_public_state(data.public_state());
  if (is_controlled_) item.set_controller_state(data.controller_state());
  unsent_items_.erase(id);
  return item.ByteSizeLong();
}

void PrivateView::start_inspection(const proto::ToGateway::Inspect& request) {
  inspection_.reset();
  inspection_topic_.replace_topics({});
  if (request.holder() != 0) {
    inspection_ = Inspection{request.request(), ObjectId{request.holder()}};
  }
}

bool PrivateView::resolve_inspected_holder(const ViewSubscription& view, LinkProxy& links,
                                           Vector3 position, double interaction_radius_m) {
  if (!inspection_ || inspection_->is_resolved) return true;
  const std::vector<ShardId> nearby_shards =
      find_nearby_districts(links.get_layout(), {position.x, position.y, position.x, position.y},
                            std::int64_t{district_margin} + to_quanta(interaction_radius_m));
  if (const std::optional<Object> holder = find_current_holder(world_, inspection_->holder)) {
    // The copy from a stalled feed may be outdated, so it grants nothing.
    const std::optional<ShardId> source = world_.get_source(world_.get_store().get(holder->id));
    inspection_->is_resolved =
        to_meters(get_distance(holder->pose.position, position)) > interaction_radius_m ||
        !source || !links.get_feed(*source).is_stalled;
  } else if (!view.is_ready() || std::ranges::any_of(view.get_shards(), [&](ShardId shard) {
               return std::ranges::binary_search(nearby_shards, shard) &&
                      links.get_feed(shard).is_stalled;
             })) {
    inspection_->barrier = {};
  } else {
    inspection_->is_resolved = inspection_->barrier.check_feeds(links, view.get_shards());
  }
  return inspection_->is_resolved;
}

void PrivateView::follow_inspection(const Object& character, double interaction_radius_m,
                                    const game::Terrain* terrain) {
  if (!inspection_ || !inspection_->is_accessible) return;
  const std::optional<Object> holder = find_current_holder(world_, inspection_->holder);
  inspection_->awaits_level = terrain == nullptr;
  inspection_->is_accessible =
      holder && is_accessible(*holder, character, interaction_radius_m) &&
      (terrain == nullptr || can_see_holder(world_, *terrain, character, *holder));
  if (!inspection_->is_accessible) {
    inspection_topic_.replace_topics({});
  } else {
    inspection_topic_.replace_topics(list_inspection_topics(*holder, character.pose));
  }
}

void PrivateView::write_character(const Object& character, bool is_throttled, proto::Frame& frame) {
  if (std::exchange(sent_tick_, character.tick) != character.tick) {
    *frame.mutable_own_pose() = to_proto(character.pose);
  }
  if (!world_.has_private_state(character)) {
    // A lent character's actions time out. That changes nothing, so it needs no inventory.
    for (const proto::ActionResult& result : character.data->input().results()) {
      if (result.sequence() <= sent_action_sequence_) continue;
      if (result.code() != proto::RESULT_UNAVAILABLE) break;
      *frame.add_results() = result;
      sent_action_sequence_ = result.sequence();
    }
    return;
  }
  std::optional<proto::ItemChanges> changes =
      inventory_.take_changes(world_, character, is_throttled);
  if (!changes) return;
  const proto::ObjectData& data = *world_.get_client_data(character);
  for (const proto::ActionResult& result : data.input().results()) {
    if (result.sequence() > sent_action_sequence_) *frame.add_results() = result;
  }
  sent_action_sequence_ = data.input().last_action_sequence();
  if (!is_empty(*changes) || sent_data_ == nullptr || sent_data_->balance() != data.balance() ||
      sent_data_->controller_state() != data.controller_state()) {
    proto::Frame::PrivateChange& change = *frame.mutable_private_change();
    change.set_balance(data.balance());
    change.set_controller_state(data.controller_state());
    *change.mutable_inventory() = std::move(*changes);
  }
  sent_data_ = world_.get_client_data(character);
}

void PrivateView::write_lent_character(const Object& character, proto::Frame& frame) {
  proto::Frame::PrivateChange& change = *frame.mutable_private_change();
  change.set_balance(character.data->balance());
  change.set_controller_state(world_.get_client_data(character)->controller_state());
  change.mutable_inventory()->set_is_incomplete(true);
  *frame.mutable_results() = character.data->input().results();
  sent_action_sequence_ = character.data->input().last_action_sequence();
}

void PrivateView::write_inspection(const Object& character, const LinkProxy& links,
                                   bool is_throttled, proto::Frame& frame) {
  if (!inspection_ || !inspection_->is_resolved) return;
  if (!inspection_->is_accessible) {
    frame.mutable_inspection_change()->set_request(inspection_->request);
    inspection_.reset();
    return;
  }
  // An action's change of the contents must not precede its change of the inventory.
  const bool is_inventory_outdated =
      has_unsent_results(character) && !character.data->input().results().empty();
  if (inspection_->is_answered ? is_inventory_outdated : is_throttled) return;
  std::optional<proto::ItemChanges> changes = take_inspection_changes(
      character, links, !is_empty(frame.private_change().inventory()), is_throttled);
  if (!changes) return;
  inspection_->is_answered = true;
  proto::Frame::InspectionChange& change = *frame.mutable_inspection_change();
  change.set_request(inspection_->request);
  change.set_is_accessible(true);
  *change.mutable_contents() = std::move(*changes);
}

std::optional<proto::ItemChanges> PrivateView::take_inspection_changes(const Object& character,
                                                                       const LinkProxy& links,
                                                                       bool has_inventory_changed,
                                                                       bool is_throttled) {
  const Object* holder = world_.get_store().find(inspection_->holder);
  if (has_inventory_changed) inspection_->change_time = links.get_time();
  if (inspection_->awaits_level || !inspection_topic_.is_ready() || holder == nullptr ||
      !world_.has_private_state(*holder)) {
    // The inventory does not wait for the holder's shard, which may be down.
    if (!inspection_->is_answered || !has_inventory_changed) return std::nullopt;
    inspection_->is_outdated = true;
    proto::ItemChanges changes;
    changes.set_is_incomplete(true);
    return changes;
  }
  std::optional<proto::ItemChanges> changes =
      inspection_->contents.take_changes(world_, *holder, is_throttled);
  const bool has_changed = changes && (!is_empty(*changes) || !inspection_->is_answered);
  std::optional<Instant>& change_time = inspection_->change_time;
  if (has_changed) change_time = links.get_time();
  if (change_time && are_copies_consistent(character, *holder, links, *change_time))
    change_time.reset();
  const bool is_outdated = change_time.has_value();
  if (std::exchange(inspection_->is_outdated, is_outdated) == is_outdated && !has_changed)
    return std::nullopt;
  if (!changes) changes.emplace();
  changes->set_is_incomplete(is_outdated || inspection_->contents.has_unsent_items());
  return changes;
}

// An exchange needs both in one shard, or one of them lent. So if their sources differ, the feed
// that lacks it has yet to report a departure or a loan.
bool PrivateView::are_copies_consistent(const Object& character, const Object& holder,
                                        const LinkProxy& links, Instant time) const {
  const std::array sources{world_.get_source(character), world_.get_source(holder)};
  if (!sources[0] || !sources[1] || character.is_lent() || holder.is_lent() ||
      !world_.has_private_state(character)) {
    return false;
  }
  return sources[0] == sources[1] || std::ranges::all_of(sources, [&](const auto& source) {
           return links.get_feed(*source).confirmed_time > time;
         });
}

}  // namespace nimbara::gateway
