// The feeds of several shards have no common order. The gateway handles each order as follows:
// - If the import arrives before the seal, it takes the new copy, and ignores the rest of the old
//   shard's changes to it.
// - If the seal arrives first, it keeps the group in view, unchanged, until the destination's feed
//   reports the import. If that brings no copy, it asks the destination with `LocateRequest`, and
//   drops the group if it has arrived outside the gateway's topics. Later rounds also ask the
//   source, which can tell that the root was deleted since.
// - If a teleport seals the group, it gets the new position with the seal. It keeps the group as
//   above if that cell is subscribed, and drops it otherwise.
// - If a root is lent, it keeps the contents until the loan is back. If a feed reset or a change of
//   shard has skipped any of its ticks, it withholds the private state until then. A client that
//   switches to a gateway without that state gets frames and moves at once, and its private state
//   and results then. A login waits about 3 s, and then starts without the inventory.
// - If two coupled objects have copies from different feeds, it withholds the group's updates until
//   they agree. A first frame waits up to 300 ms, and then omits the group. For a client's own
//   group its frames wait, unless its shard is down; then the other copy leaves its view. Nothing
//   waits for a member that has uncoupled from everything.
// - If a cell is subscribed between the seal and the import, it gets the sealed roots from the
//   source's outbox. Each feed reports which groups its shard has imported, and a sealed copy
//   enters a view only before its import.
// - If a snapshot lacks an object, it keeps the object until that shard has said whether it was
//   sealed. Other shards' objects are untouched.
// - If a feed removes an object before it has answered every cell, the gateway keeps the object
//   unchanged, since it may be in an unanswered cell, and asks for its pose with `LocateRequest`.
//   It drops the object only if no subscribed cell, answered or not, contains that pose. Such an
//   object enters no view, and its group waits for it. This also applies to a city with one shard.
// - It ignores an object of a late feed that was removed at a higher epoch. Epochs of removed
//   objects are kept for at least 30 s, and until no feed lags.
#include "gateway/upstream/object_locator.h"

#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// A move between shards normally ends sooner, so most departures cost no request.
constexpr Duration check_interval = 150ms;
// The interval after a round that decides nothing doubles this often.
constexpr int max_doubling_count = 4;
constexpr Duration stall_check_interval = 40ms;

}  // namespace

ShardId ObjectLocator::locate_holder(ObjectId holder, std::optional<ShardId> likely_shard) {
  if (const auto search = searches_.find(holder); search != searches_.end()) {
    return search->second.shard;
  }
  if (const Object* object = get_store().find(holder)) {
    return store_.get_source(get_store().get_index(*object)).value_or(ShardId{});
  }
  ShardId shard = likely_shard.value_or(get_home_shard(links_.get_layout(), holder));
  if (!links_.has_shard(shard)) shard = ShardId{};
  searches_[holder] = {shard};
  search_time_ = Instant::min();
  return shard;
}

void ObjectLocator::handle_message(ShardId shard, const proto::FromReplica& message) {
  if (message.has_locate_reply()) handle_locate_reply(shard, message.locate_reply());
  if (message.has_dropped_replies()) requests_.restart_destination(shard);
  if (!message.has_holder_locations()) return;
  if (ShardId{message.holder_locations().shard()} == shard) holder_searches_.handle_answer(shard);
  handle_holder_locations(message.holder_locations());
}

// The reply may precede the answer for a cell that was added after the request. So the lack of an
// upsert proves nothing, and only the reported pose tells whether a topic will bring the root.
void ObjectLocator::handle_locate_reply(ShardId shard, const proto::LocateReply& reply) {
  const ObjectId id{reply.object()};
  if (!links_.find_feed(shard)->subscription.is_synchronized()) return;
  const auto entry = searches_.find(id);
  if (entry == searches_.end()) return;
  requests_.remove_request({id, shard});
  if (shard == get_home_shard(links_.get_layout(), id))
    entry->second.is_nonexistent = !reply.has_shard();
  const Search search = entry->second;
  const Epoch epoch{reply.epoch()};
  const ShardId named_shard{reply.shard()};
  const bool is_present = reply.has_shard() && named_shard == shard;
  const bool is_guess = epoch == Epoch{} && !is_present;
  // The destination can't tell a root that has yet to arrive from one whose tombstone is removed.
  if (shard == search.former_shard && (is_guess || !reply.has_shard()))
    return store_.drop_object(id);
  if (epoch < search.epoch || (is_guess && shard != search.shard)) return;
  if (reply.has_shard() && named_shard != search.shard) {
    start_search(id, {named_shard, epoch, now_, is_guess ? search.former_shard : shard});
  } else if (!reply.has_shard() ||
             (is_present && !router_.has_holder(id) && is_cell_subscribed(id, shard) &&
              !router_.is_cell_subscribed(from_proto(reply.pose()), reply.layers(), shard))) {
    store_.drop_object(id);
  }
}

void ObjectLocator::handle_holder_locations(const proto::HolderLocations& locations) {
  const ShardId shard{locations.shard()};
  if (!links_.has_shard(shard)) return;
  for (const proto::Fence& holder : locations.holders()) {
    const ObjectId id{holder.object()};
    const Epoch epoch{holder.epoch()};
    const auto search = searches_.find(id);
    if (search == searches_.end()) {
      detach_if_outdated(id, shard, epoch);
    } else if (epoch >= search->second.epoch && shard != search->second.shard) {
      start_search(id, {shard, epoch, now_, shard});
    }
  }
}

void ObjectLocator::poll(Instant now) {
  now_ = now;
  if (now >= stall_check_time_) search_stalled_holders();
  if (now >= search_time_) check_searches();
  send_due_requests();
}

void ObjectLocator::check_searches() {
  search_time_ = Instant::max();
  std::vector<ObjectId> abandoned_ids;
  for (auto& [id, search] : searches_) {
    if (now_ >= search.check_time) {
      search.check_time = now_ + check_interval;
      is_search_needed(id, search.shard) || may_be_linked(id, search.companion)
          ? start_round_if_due(id, search)
          : abandoned_ids.push_back(id);
    }
    search_time_ = std::min(search_time_, search.check_time);
  }
  for (const ObjectId id : abandoned_ids) {
    end_search(id);
    store_.drop_object(id);
  }
}

void ObjectLocator::handle_arrival(ObjectId id, ShardId shard) {
  end_search(id);
  if (!router_.has_holder(id)) return;
  router_.route_holder(id, shard);
  arrivals_.insert(id);
}

void ObjectLocator::handle_departure(ObjectId id, const MergedStore::Departure& departure) {
  if (is_search_needed(id, departure.destination)) return follow_departure(id, departure, {});
  departure.sequence != 0 ? unsettled_ids_.push_back(id) : store_.drop_object(id);
}

// If one record has both linked and sealed two roots, their stored copies lack the link.
void ObjectLocator::settle_departures() {
  for (const ObjectId id : std::exchange(unsettled_ids_, {})) {
    const Object* root = get_store().find(id);
    if (root == nullptr) continue;
    const ObjectIndex index = get_store().get_index(*root);
    if (store_.get_source(index)) continue;
    const ObjectId companion = find_companion(index);
    companion != ObjectId{} ? follow_departure(id, store_.get_departure(index), companion)
                            : store_.drop_object(id);
  }
}

std::vector<ObjectId> ObjectLocator::list_nonexistent_holders() const {
  std::vector<ObjectId> ids;
  for (const auto& [id, search] : searches_) {
    if (search.is_nonexistent) ids.push_back(id);
  }
  return ids;
}

std::vector<ObjectIndex> ObjectLocator::list_departed_roots() const {
  std::vector<ObjectIndex> indexes;
  for (const auto& [id, search] : searches_) {
    const ObjectIndex index = get_store().find_index(id);
    if (index != absent_object_index && get_store().get_element(index).is_root() &&
        !store_.get_source(index))
      indexes.push_back(index);
  }
  return indexes;
}

ObjectId ObjectLocator::find_companion(ObjectIndex index) const {
  for (const auto& [id, search] : searches_) {
    const Object* holder = router_.has_holder(id) ? get_store().find(id) : nullptr;
    if (holder != nullptr && holder->is_root() &&
        store_.get_origin_key(get_store().get_index(*holder)) == store_.get_origin_key(index))
      return id;
  }
  return {};
}

// After the companion's arrival, its session follows the members of its group by id.
bool ObjectLocator::may_be_linked(ObjectId id, ObjectId companion) const {
  const Object* holder = router_.has_holder(companion) ? get_store().find(companion) : nullptr;
  return holder != nullptr && (searches_.contains(companion) ||
                               std::ranges::count(holder->data->links(), to_number(id)) > 0);
}

void ObjectLocator::follow_departure(ObjectId id, const MergedStore::Departure& departure,
                                     ObjectId companion) {
  const Duration delay = departure.epoch != Epoch{} ? check_interval : Duration{};
  start_search(id, {departure.destination, departure.epoch, links_.get_time() + delay,
                    departure.source, departure.sequence});
  searches_.at(id).companion = companion;
}

void ObjectLocator::handle_removal(ObjectId id) {
  if (!router_.has_holder(id)) {
    end_search(id);
  } else if (!searches_.contains(id)) {
    start_search(id, {router_.get_holder_shard(id)});
  }
}

// A removal means only that the root is outside the answered topics. It may be in any other one.
bool ObjectLocator::should_retain_root(const Object& root, ShardId shard) const {
  const FeedSubscription& subscription = links_.find_feed(shard)->subscription;
  if (const Topic topic{.holder = root.id}; subscription.has_topic(topic))
    return !subscription.is_topic_ready(topic);
  return subscription.has_unanswered_cell() && is_cell_subscribed(root.id, shard);
}

void ObjectLocator::start_search(ObjectId id, const Search& search) {
  end_search(id);
  Search& stored = searches_[id] = search;
  if (!links_.has_shard(stored.shard)) stored.shard = ShardId{};
  search_time_ = std::min(search_time_, search.check_time);
  router_.route_holder(id, stored.shard);
}

void ObjectLocator::end_search(ObjectId id) {
  const auto search = searches_.extract(id);
  if (!search) return;
  for (const ShardId shard : search.mapped().asked_shards) requests_.remove_request({id, shard});
}

bool ObjectLocator::is_cell_subscribed(ObjectId id, ShardId shard) const {
  const Object* object = get_store().find(id);
  return object != nullptr && router_.is_cell_subscribed(object->pose, object->layers, shard);
}

bool ObjectLocator::is_search_needed(ObjectId id, ShardId shard) const {
  return router_.has_holder(id) || is_cell_subscribed(id, shard);
}

// A forced recovery may lose the seal that a holder waits for, and only a holder's search outlasts
// that.
void ObjectLocator::start_round_if_due(ObjectId id, Search& search) {
  const bool is_holder = router_.has_holder(id);
  const ShardFeed* feed = links_.find_feed(search.shard);
  const bool awaits_import =
      !is_holder && feed != nullptr && search.former_shard &&
      !feed->subscription.has_imported_group(*search.former_shard, search.awaited_sequence);
  if (now_ < search.round_time || awaits_import) return;
  std::vector shards{search.shard};
  if (search.round_count > 0 && search.former_shard) shards.push_back(*search.former_shard);
  if (search.round_count > 0 && is_holder)
    shards.push_back(get_home_shard(links_.get_layout(), id));
  for (const ShardId shard : shards) {
    search.asked_shards.insert(shard);
    requests_.add_request({id, shard}, shard);
  }
  search.round_time =
      now_ + check_interval * (1 << std::min(search.round_count++, max_doubling_count));
}

// A new leader may answer before it has the subscription, so requests wait for its feed.
void ObjectLocator::send_due_requests() {
  for (const auto& [shard, feed] : links_.get_feeds()) {
    const std::uint64_t synchronization = feed.subscription.get_synchronization_number();
    if (std::exchange(synchronizations_[shard], synchronization) != synchronization &&
        synchronization != 0)
      requests_.restart_destination(shard);
  }
  for (const auto& request : requests_.take_due_requests(now_)) {
    const auto feed = links_.get_feeds().find(request.destination);
    if (feed == links_.get_feeds().end() || !feed->second.subscription.is_synchronized()) continue;
    proto::ToReplica message;
    message.mutable_locate_request()->set_object(to_number(request.key.first));
    feed->second.subscription.flush_subscriptions();
    feed->second.link.send(message);
  }
}

// The trail of a holder may lead through a shard that is down, and the holder may be in any other.
void ObjectLocator::search_stalled_holders() {
  stall_check_time_ = now_ + stall_check_interval;
  std::vector<HolderSearchSender::Holder> holders;
  for (const auto& [shard, feed] : links_.get_feeds()) {
    if (!feed.monitor.is_silent()) continue;
    for (const ObjectId id : router_.collect_holders(shard)) {
      if (const auto search = searches_.find(id); search != searches_.end()) {
        holders.push_back({id, search->second.epoch});
      } else if (const Object* root = get_store().find(id);
                 root != nullptr && feed.monitor.is_stalled()) {
        holders.push_back({id, get_successor(root->epoch)});
      }
    }
  }
  holder_searches_.search_holders(holders, now_);
}

// The epochs of earlier stays are lower than that of the stored copy.
void ObjectLocator::detach_if_outdated(ObjectId id, ShardId shard, Epoch epoch) {
  const Object* root = get_store().find(id);
  if (root == nullptr || !root->is_root() || !router_.has_holder(id) || epoch <= root->epoch)
    return;
  const ShardId source = router_.get_holder_shard(id);
  if (shard == source || !links_.find_feed(source)->monitor.is_stalled()) return;
  store_.detach_root(*root, {source, shard, epoch});
}

}  // namespace nimbara::gateway
