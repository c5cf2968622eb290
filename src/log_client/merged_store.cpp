#include "log_client/merged_store.h"

#include "protocol/codec/districts.h"

namespace nimbara {

bool MergedStore::apply_update(ShardId shard, FeedSubscription& subscription,
                               const proto::FeedUpdate& update) {
  if (!subscription.accept_update(update)) return false;
  if (is_merging_ && subscription.take_record_loss()) discard_lost_state(shard);
  ++update_count_;
  is_merging_ ? merge_update(shard, subscription, update) : copy_update(subscription, update);
  return true;
}

// These roots skip their step: its row may depend on a change in the same record, which the update
// omits.
std::set<ObjectId> MergedStore::collect_retained_roots(ShardId shard,
                                                       const proto::FeedUpdate& update) const {
  // A snapshot doesn't tell whether a root was sealed since the previous update.
  const bool may_be_sealed = is_merging_ && update.is_reset();
  std::set<ObjectId> ids;
  for (const ObjectId id : store_.collect_absent_ids(update)) {
    const Object* object = find_object(id, shard);
    if (object == nullptr || !object->is_root()) continue;
    if (may_be_sealed || listener_.should_retain_root(*object, shard)) ids.insert(id);
  }
  for (const proto::Departure& departure : update.departures())
    ids.erase(ObjectId{departure.object()});
  return ids;
}

void MergedStore::copy_update(const FeedSubscription& subscription,
                              const proto::FeedUpdate& update) {
  for (const ObjectId id : collect_retained_roots(ShardId{}, update))
    retain_root(get_store().get(id), {});
  if (departures_.empty())
    return store_.apply_update(update, subscription.get_slices(), subscription.get_poses());
  store_.apply_update(update, subscription.get_slices(), subscription.get_poses(),
                      [&](ObjectIndex index) { return !departures_.contains(index); });
  for (const proto::Object& message : update.upserts()) {
    const Object* object = get_store().find(ObjectId{message.id()});
    if (object != nullptr && departures_.erase(get_store().get_index(*object)) > 0)
      listener_.handle_arrival(object->id, ShardId{});
  }
}

void MergedStore::merge_update(ShardId shard, const FeedSubscription& subscription,
                               const proto::FeedUpdate& update) {
  const std::set<ObjectId> retained_ids = collect_retained_roots(shard, update);
  for (const ObjectId id : retained_ids) store_.release_member(get_store().find_index(id));
  store_.apply_steps(shard, update, subscription.get_slices(), subscription.get_poses(),
                     [&](ObjectIndex index) {
                       return origins_[index].source == to_number(shard) &&
                              !retained_ids.contains(get_store().get_elements()[index].id);
                     });
  merge_upserts(shard, subscription, update);
  merge_removals(shard, update, retained_ids);
}

// The feed has not reported what the root traded before it left.
void MergedStore::detach_root(const Object& root, const Departure& departure) {
  origins_[get_store().get_index(root)] = {};
  retain_root(root, departure);
}

void MergedStore::drop_object(ObjectId id) {
  if (const Object* object = get_store().find(id)) remove_object(*object);
}

void MergedStore::drop_shard(ShardId shard) {
  store_.release_source(shard);
  for (const Object& object : get_store().get_elements()) {
    if (object.id != ObjectId{} && get_source(get_store().get_index(object)) == shard) {
      remove_object(object);
    }
  }
}

void MergedStore::prune_removals() { old_removed_epochs_ = std::exchange(removed_epochs_, {}); }

const Object* MergedStore::find_object(ObjectId id, ShardId source) const {
  const Object* object = get_store().find(id);
  return object != nullptr && get_source(get_store().get_index(*object)) == source ? object
                                                                                   : nullptr;
}

Epoch MergedStore::get_known_epoch(ObjectId id) const {
  if (const Object* object = get_store().find(id)) return object->epoch;
  for (const auto* epochs : {&removed_epochs_, &old_removed_epochs_}) {
    if (const auto entry = epochs->find(id); entry != epochs->end()) return entry->second;
  }
  return {};
}

// Each snapshot of its cell repeats a sealed root.
bool MergedStore::is_outdated(const proto::Object& root) const {
  const Epoch epoch{root.epoch()};
  if (epoch < get_known_epoch(ObjectId{root.id()})) return true;
  const Object* stored = get_store().find(ObjectId{root.id()});
  if (stored == nullptr || !stored->is_root() || get_source(get_store().get_index(*stored)))
    return false;
  const Departure& departure = get_departure(get_store().get_index(*stored));
  return departure.sequence != 0 && epoch < departure.epoch;
}

// The epochs and ticks of lost records would make the recovered copies appear outdated.
void MergedStore::discard_lost_state(ShardId shard) {
  drop_shard(shard);
  for (const Object& object : get_store().get_elements()) {
    if (object.id == ObjectId{} || !object.is_root()) continue;
    const ObjectIndex index = get_store().get_index(object);
    if (get_source(index)) continue;
    const Departure& departure = get_departure(index);
    if (departure.source == shard || departure.destination == shard) remove_object(object);
  }
  removed_epochs_.clear();
  old_removed_epochs_.clear();
}

// A held object has no epoch. It follows its holder, or a message, whose receipt raises its tick.
void MergedStore::merge_upserts(ShardId shard, const FeedSubscription& subscription,
                                const proto::FeedUpdate& update) {
  std::vector<ObjectId> arrived_ids;
  std::vector<ObjectId> refilled_ids;  // The update has all their contents.
  HashSet<ObjectId> departing_ids;
  for (const proto::Departure& departure : update.departures()) {
    departing_ids.insert(ObjectId{departure.object()});
  }
  for (const proto::Object& message : update.upserts()) {
    const ObjectId id{message.id()};
    if (message.holder() != 0 || is_outdated(message)) continue;
    const bool is_departing = departing_ids.contains(id);
    const bool is_arrival = find_object(id, shard) == nullptr;
    if (is_arrival && !is_departing) arrived_ids.push_back(id);
    if (is_arrival || update.is_reset()) taken_items_.erase(id);
    const bool is_lent = message.data().borrower() != 0;
    const Object* stored = get_store().find(id);
    if (!is_lent && stored != nullptr && (is_arrival || stored->is_lent()))
      refilled_ids.push_back(id);
    // An arrival or a reset may skip batches that changed the contents before the lend.
    const bool has_update_gap = (is_arrival || update.is_reset()) &&
                                (stored == nullptr || stored->tick != Tick{message.tick()});
    const bool is_followed = subscription.is_topic_ready({.holder = id}) && !is_departing;
    put_object(message, shard,
               is_followed && (!is_lent || (!has_update_gap && can_keep_private_state(message))));
    if (!is_lent) continue;
    const ObjectIndex index = get_store().get_index(get_store().get(id));
    origins_[index].is_lent_with_controller_sections = is_followed;
    retain_contents(id);
  }
  for (const proto::Object& message : update.upserts()) {
    if (message.holder() != 0) merge_item(shard, message);
  }
  for (const ObjectId id : refilled_ids) remove_contents(id, shard);
  for (const ObjectId id : arrived_ids) listener_.handle_arrival(id, shard);
}

// The stored contents are a saved state only together with the stored private sections.
bool MergedStore::can_keep_private_state(const proto::Object& lent_root) const {
  const Object* stored = get_store().find(ObjectId{lent_root.id()});
  const proto::ObjectData& data = lent_root.data();
  return stored != nullptr && has_private_state(*stored) &&
         stored->data->balance() == data.balance() &&
         stored->data->controller_state() == data.controller_state() &&
         stored->data->input().last_action_sequence() == data.input().last_action_sequence();
}

void MergedStore::merge_item(ShardId shard, const proto::Object& message) {
  const ObjectId id{message.id()};
  const ObjectId holder{message.holder()};
  settle_taken_item(shard, id);
  if (find_object(holder, shard) == nullptr) {
    // Another feed has the new holder's later stay, but the item has still left its old holder.
    if (const Object* outdated = find_object(id, shard)) remove_object(*outdated);
    return;
  }
  const Object* stored = get_store().find(id);
  if (stored != nullptr && stored->tick > Tick{message.tick()}) {
    if (stored->holder != holder) taken_items_.emplace(holder, id);
    return;
  }
  const Object* old_holder = stored != nullptr ? get_store().find(stored->holder) : nullptr;
  if (old_holder != nullptr && old_holder->is_lent()) {
    origins_[get_store().get_index(*old_holder)].has_private_state = false;
  } else if (old_holder != nullptr && find_object(stored->holder, shard) == nullptr) {
    taken_items_.emplace(stored->holder, id);
  }
  put_object(message, shard, true);
}

// `shard` has reported `item` again, which replaces what it had reported before.
void MergedStore::settle_taken_item(ShardId shard, ObjectId item) {
  std::erase_if(taken_items_, [&](const auto& entry) {
    return entry.second == item && find_object(entry.first, shard) != nullptr;
  });
}

void MergedStore::merge_removals(ShardId shard, const proto::FeedUpdate& update,
                                 const std::set<ObjectId>& retained_ids) {
  for (const proto::Departure& departure : update.departures()) {
    if (const Object* root = find_object(ObjectId{departure.object()}, shard)) {
      retain_root(*root, {shard, ShardId{departure.destination_shard()}, Epoch{departure.epoch()},
                          departure.sequence()});
    }
  }
  for (const ObjectId id : store_.collect_absent_ids(update)) {
    settle_taken_item(shard, id);
    const Object* object = find_object(id, shard);
    if (object == nullptr) continue;
    retained_ids.contains(id) ? detach_root(*object, {shard, shard}) : remove_object(*object);
  }
}

void MergedStore::put_object(const proto::Object& message, ShardId shard, bool has_private_state) {
  const ObjectIndex index = store_.put_object(message);
  if (index >= origins_.size()) origins_.resize(index + 1);
  origins_[index] = {static_cast<std::uint16_t>(shard), has_private_state};
}

// The stored epoch need not rise: a feed never sends a state of a stay after that stay's end.
void MergedStore::retain_root(const Object& root, const Departure& departure) {
  const ObjectIndex index = get_store().get_index(root);
  store_.release_member(index);
  departures_[index] = {departure, update_count_};
  if (is_merging_) {
    origins_[index].source = no_source;
    retain_contents(root.id);
  }
  listener_.handle_departure(root.id, departure);
}

// Without a source they ignore the removals that follow.
void MergedStore::retain_contents(ObjectId holder) {
  for (const ObjectId id : get_store().get_held_ids(holder)) {
    origins_[get_store().get_index(get_store().get(id))].source = no_source;
  }
}

void MergedStore::remove_object(const Object& object) {
  const ObjectId id = object.id;
  taken_items_.erase(id);
  if (!object.is_root()) return store_.remove_object(id);
  departures_.erase(get_store().get_index(object));
  removed_epochs_[id] = object.epoch;
  remove_contents(id, std::nullopt);
  store_.remove_object(id);
  listener_.handle_removal(id);
}

void MergedStore::remove_contents(ObjectId holder, std::optional<ShardId> kept_source) {
  const std::span<const ObjectId> held_ids = get_store().get_held_ids(holder);
  for (const ObjectId id : std::vector(held_ids.begin(), held_ids.end())) {
    if (!kept_source || find_object(id, *kept_source) == nullptr) store_.remove_object(id);
  }
}

}  // namespace nimbara
