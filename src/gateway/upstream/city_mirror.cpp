#include "gateway/upstream/city_mirror.h"

#include "protocol/conversions.h"
#include "protocol/districts.h"

namespace nimbara::gateway {
namespace {

// A move between shards normally ends sooner, so most departures cost no request.
constexpr Duration locate_interval = 150ms;
// Longer than a deposed leader serves its feed.
constexpr Duration removal_memory = 30s;

}  // namespace

void CityMirror::add_topic(const Topic& topic, std::optional<ShardId> likely_shard) {
  if (!links_.has_districts()) return links_.add_topic(ShardId{}, topic);
  if (is_holder_topic(topic)) return add_holder(topic.holder, likely_shard);
  CellRoute& route = cells_[topic];
  if (route.reference_count++ > 0) return;
  route.shards = find_nearby_districts(links_.get_layout(), get_cell_area(topic), district_margin);
  for (const ShardId shard : route.shards) links_.add_topic(shard, topic);
}

void CityMirror::remove_topic(const Topic& topic) {
  if (!links_.has_districts()) {
    links_.remove_topic(ShardId{}, topic);
  } else if (is_holder_topic(topic)) {
    HolderRoute& route = holders_.at(topic.holder);
    if (--route.reference_count > 0) return;
    links_.remove_topic(route.shard, topic);
    holders_.erase(topic.holder);
  } else if (CellRoute& route = cells_.at(topic); --route.reference_count == 0) {
    for (const ShardId shard : route.shards) links_.remove_topic(shard, topic);
    cells_.erase(topic);
  }
}

bool CityMirror::is_topic_ready(const Topic& topic) const {
  if (is_holder_topic(topic) || !links_.has_districts()) {
    return links_.find_feed(get_holder_shard(topic.holder))->subscription.is_topic_ready(topic);
  }
  return std::ranges::all_of(get_cell_shards(topic), [&](ShardId shard) {
    const ShardFeed& feed = *links_.find_feed(shard);
    return feed.subscription.is_topic_ready(topic) || feed.monitor.is_stalled();
  });
}

std::span<const ShardId> CityMirror::get_cell_shards(const Topic& cell) const {
  static constexpr ShardId only_shard{};
  if (!links_.has_districts()) return {&only_shard, 1};
  return cells_.at(cell).shards;
}

ShardId CityMirror::get_holder_shard(ObjectId holder) const {
  return links_.has_districts() ? holders_.at(holder).shard : ShardId{};
}

bool CityMirror::has_departure(Instant earliest_time, Instant latest_time) const {
  return std::ranges::any_of(searches_, [&](const auto& entry) {
    const Instant time = entry.second.departure_time;
    return time >= earliest_time && time <= latest_time && get_store().find(entry.first) != nullptr;
  });
}

Instant CityMirror::get_departure_time(ObjectId id) const {
  const auto search = searches_.find(id);
  return search == searches_.end() ? Instant{} : search->second.departure_time;
}

bool CityMirror::apply_update(ShardFeed& feed, const proto::FeedUpdate& update) {
  if (links_.has_districts()) store_.enable_merging();
  updated_shard_ = feed.shard;
  return store_.apply_update(feed.shard, feed.subscription, update);
}

// The reply follows every update that the shard sent before it. So if the shard has the object and
// the search goes on, none of the topics there contains it.
void CityMirror::handle_locate_reply(ShardId shard, const proto::LocateReply& reply) {
  const ObjectId id{reply.object()};
  const auto entry = searches_.find(id);
  // A new leader may answer before it has the subscription.
  if (entry == searches_.end() || !links_.find_feed(shard)->subscription.is_synchronized()) return;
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
    start_search(id, {named_shard, epoch, now_, search.departure_time,
                      is_guess ? search.former_shard : shard});
  } else if (!reply.has_shard() ||
             (is_present && !holders_.contains(id) && is_cell_subscribed(id, shard))) {
    store_.drop_object(id);
  }
}

void CityMirror::poll(Instant now) {
  now_ = now;
  if (now >= forget_time_) check_removal_memory(now);
  if (now < search_time_) return;
  search_time_ = Instant::max();
  std::vector<ObjectId> abandoned_ids;
  for (auto& [id, search] : searches_) {
    if (now >= search.request_time) {
      search.request_time = now + locate_interval;
      is_search_needed(id, search.shard) ? send_locate_requests(id, search)
                                         : abandoned_ids.push_back(id);
    }
    search_time_ = std::min(search_time_, search.request_time);
  }
  for (const ObjectId id : abandoned_ids) {
    searches_.erase(id);
    store_.drop_object(id);
  }
}

void CityMirror::handle_arrival(ObjectId id, ShardId shard) {
  searches_.erase(id);
  if (!holders_.contains(id)) return;
  route_holder(id, shard);
  arrivals_.insert(id);
}

void CityMirror::handle_departure(ObjectId id, ShardId shard, Epoch epoch) {
  if (!is_search_needed(id, shard)) return store_.drop_object(id);
  const bool is_sealed = epoch != Epoch{};
  start_search(id, {shard, epoch, is_sealed ? now_ + locate_interval : now_, now_, updated_shard_});
}

void CityMirror::handle_removal(ObjectId id) {
  const auto route = holders_.find(id);
  if (route == holders_.end()) {
    searches_.erase(id);
  } else if (!searches_.contains(id)) {
    start_search(id, {route->second.shard});
  }
}

void CityMirror::add_holder(ObjectId holder, std::optional<ShardId> likely_shard) {
  HolderRoute& route = holders_[holder];
  if (route.reference_count++ > 0) return;
  if (const auto search = searches_.find(holder); search != searches_.end()) {
    route.shard = search->second.shard;
  } else if (const Object* object = get_store().find(holder)) {
    route.shard = store_.get_source(get_store().get_index(*object)).value_or(ShardId{});
  } else {
    route.shard = likely_shard.value_or(get_object_shard(holder));
    if (!links_.has_shard(route.shard)) route.shard = ShardId{};
    searches_[holder] = {route.shard};
    search_time_ = Instant::min();
  }
  links_.add_topic(route.shard, {.holder = holder});
}

void CityMirror::route_holder(ObjectId id, ShardId shard) {
  const auto route = holders_.find(id);
  if (route == holders_.end() || route->second.shard == shard) return;
  links_.add_topic(shard, {.holder = id});
  links_.remove_topic(std::exchange(route->second.shard, shard), {.holder = id});
}

void CityMirror::start_search(ObjectId id, const Search& search) {
  Search& stored = searches_[id] = search;
  if (!links_.has_shard(stored.shard)) stored.shard = ShardId{};
  search_time_ = std::min(search_time_, search.request_time);
  route_holder(id, stored.shard);
}

bool CityMirror::is_cell_subscribed(ObjectId id, ShardId shard) const {
  const Object* object = get_store().find(id);
  if (object == nullptr) return false;
  const auto has_cell = [&](proto::Layer layer, int shift) {
    const auto route = cells_.find({layer, get_cell(object->pose, shift)});
    return (object->layers & layer) != 0 && route != cells_.end() &&
           std::ranges::binary_search(route->second.shards, shard);
  };
  return has_cell(proto::LAYER_FINE, fine_cell_shift) ||
         has_cell(proto::LAYER_COARSE, coarse_cell_shift);
}

bool CityMirror::is_search_needed(ObjectId id, ShardId shard) const {
  return holders_.contains(id) || is_cell_subscribed(id, shard);
}

// The trail of a holder may lead through a shard that is down, so a repetition asks every link.
void CityMirror::send_locate_requests(ObjectId id, Search& search) {
  const ShardFeed* first = links_.find_feed(search.shard);
  if (first != nullptr && !first->subscription.is_synchronized() && !first->monitor.is_stalled()) {
    search.request_time = now_;  // The link is new, so the next poll tries again.
    return;
  }
  proto::ToReplica message;
  message.mutable_locate_request()->set_object(to_number(id));
  const bool is_repeated = std::exchange(search.is_repeated, true);
  for (auto& [shard, feed] : links_.get_feeds()) {
    const bool is_asked = shard == search.shard ||
                          (is_repeated && (shard == search.former_shard || holders_.contains(id)));
    if (!is_asked || !feed.subscription.is_synchronized()) continue;
    feed.subscription.flush_subscriptions();
    feed.link.send(message);
  }
}

void CityMirror::check_removal_memory(Instant now) {
  for (const auto& [shard, feed] : links_.get_feeds()) {
    if (feed.link.has_leader() && (feed.monitor.is_stalled() || feed.monitor.is_lagging(now)))
      return;
  }
  store_.forget_old_removals();
  forget_time_ = now + removal_memory;
}

}  // namespace nimbara::gateway
