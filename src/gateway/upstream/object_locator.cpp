// The feeds of several shards have no common order. The gateway handles each order as follows:
// - If the import arrives before the seal, it takes the new copy, and ignores the rest of the old
//   shard's changes to it.
// - If the seal arrives first, it keeps the group in view, unchanged, until the import. After 150
//   ms it asks the destination with `LocateRequest`, and drops the group if it has arrived outside
//   the gateway's topics. Repetitions also ask the source, which can tell that the root was deleted
//   since.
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
constexpr Duration locate_interval = 150ms;
constexpr Duration stall_check_interval = 40ms;
// Nearly all holders of a stalled shard are still there.
constexpr Duration stalled_locate_interval = 1s;

void send_locate_request(ObjectId id, ShardFeed& feed) {
  if (!feed.subscription.is_synchronized()) return;
  proto::ToReplica message;
  message.mutable_locate_request()->set_object(to_number(id));
  feed.subscription.flush_subscriptions();
  feed.link.send(message);
}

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

// The reply may precede the answer for a cell that was added after the request. So the lack of an
// upsert proves nothing, and only the reported pose tells whether a topic will bring the root.
void ObjectLocator::handle_locate_reply(ShardId shard, const proto::LocateReply& reply) {
  const ObjectId id{reply.object()};
  // A new leader may answer before it has the subscription.
  if (!links_.find_feed(shard)->subscription.is_synchronized()) return;
  const auto entry = searches_.find(id);
  if (entry == searches_.end()) return detach_if_outdated(id, reply);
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

void ObjectLocator::poll(Instant now) {
  now_ = now;
  if (now >= stall_check_time_) search_stalled_holders();
  if (now < search_time_) return;
  search_time_ = Instant::max();
  std::vector<ObjectId> abandoned_ids;
  for (auto& [id, search] : searches_) {
    if (now >= search.request_time) {
      search.request_time = now + locate_interval;
      is_search_needed(id, search.shard) || may_be_linked(id, search.companion)
          ? send_locate_requests(id, search)
          : abandoned_ids.push_back(id);
    }
    search_time_ = std::min(search_time_, search.request_time);
  }
  for (const ObjectId id : abandoned_ids) {
    searches_.erase(id);
    store_.drop_object(id);
  }
}

void ObjectLocator::handle_arrival(ObjectId id, ShardId shard) {
  searches_.erase(id);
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
  const Duration delay = departure.epoch != Epoch{} ? locate_interval : Duration{};
  start_search(
      id, {departure.destination, departure.epoch, links_.get_time() + delay, departure.source});
  searches_.at(id).companion = companion;
}

void ObjectLocator::handle_removal(ObjectId id) {
  if (!router_.has_holder(id)) {
    searches_.erase(id);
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
  Search& stored = searches_[id] = search;
  if (!links_.has_shard(stored.shard)) stored.shard = ShardId{};
  search_time_ = std::min(search_time_, search.request_time);
  router_.route_holder(id, stored.shard);
}

bool ObjectLocator::is_cell_subscribed(ObjectId id, ShardId shard) const {
  const Object* object = get_store().find(id);
  return object != nullptr && router_.is_cell_subscribed(object->pose, object->layers, shard);
}

bool ObjectLocator::is_search_needed(ObjectId id, ShardId shard) const {
  return router_.has_holder(id) || is_cell_subscribed(id, shard);
}

// The trail of a holder may lead through a shard that is down, so a repetition asks every link.
void ObjectLocator::send_locate_requests(ObjectId id, Search& search) {
  const ShardFeed* first = links_.find_feed(search.shard);
  if (first != nullptr && !first->subscription.is_synchronized() && !first->monitor.is_stalled()) {
    search.request_time = now_;  // The link is new, so the next poll tries again.
    return;
  }
  const bool is_repeated = std::exchange(search.is_repeated, true);
  for (auto& [shard, feed] : links_.get_feeds()) {
    const bool is_asked = shard == search.shard ||
                          (is_repeated && (shard == search.former_shard || router_.has_holder(id)));
    if (is_asked) send_locate_request(id, feed);
  }
}

// A stalled feed can't report that a holder has left, and the holder may be in any shard.
void ObjectLocator::search_stalled_holders() {
  stall_check_time_ = now_ + stall_check_interval;
  boost::unordered::erase_if(stalled_request_times_,
                             [&](const auto& entry) { return now_ >= entry.second; });
  for (const auto& [shard, feed] : links_.get_feeds()) {
    if (!feed.monitor.is_stalled()) continue;
    for (const ObjectId id : router_.collect_holders(shard)) {
      if (!stalled_request_times_.contains(id)) ask_all_shards(id);
    }
  }
}

void ObjectLocator::ask_all_shards(ObjectId id) {
  bool has_new_link = false;
  for (ShardId shard{}; links_.has_shard(shard); shard = get_successor(shard)) {
    ShardFeed& feed = links_.open_feed(shard);
    if (feed.monitor.is_stalled()) continue;
    has_new_link |= !feed.subscription.is_synchronized();
    send_locate_request(id, feed);
  }
  stalled_request_times_[id] = now_ + (has_new_link ? locate_interval : stalled_locate_interval);
}

// The epochs of earlier stays are lower than that of the stored copy.
void ObjectLocator::detach_if_outdated(ObjectId id, const proto::LocateReply& reply) {
  const Object* root = get_store().find(id);
  if (root == nullptr || !root->is_root() || !router_.has_holder(id) || !reply.has_shard() ||
      Epoch{reply.epoch()} <= root->epoch) {
    return;
  }
  const ShardId source = router_.get_holder_shard(id);
  if (ShardId{reply.shard()} == source || !links_.find_feed(source)->monitor.is_stalled()) return;
  store_.detach_root(*root, {source, ShardId{reply.shard()}, Epoch{reply.epoch()}});
}

}  // namespace nimbara::gateway
