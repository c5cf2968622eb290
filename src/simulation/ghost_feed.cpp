#include "simulation/ghost_feed.h"

#include "protocol/districts.h"

namespace nimbara::simulation {
namespace {

constexpr std::int32_t request_radius = 64 * quanta_per_meter;  // One second of driving.
// A shard that is down must not stall the movement in its neighbours.
constexpr Duration neighbour_timeout = 250ms;
constexpr ShardLinkTimeouts link_timeouts{.idle_timeout = subscription_timeout,
                                          .silence_timeout = 3s};
// Longer than a deposed leader serves its feed.
constexpr Duration removal_retention = 30s;

}  // namespace

GhostFeed::GhostFeed(Environment& environment, LogLink& link)
    : environment_(environment), own_feed_(link), neighbours_(environment, link_timeouts) {}

void GhostFeed::set_districts(const proto::WorldDefinition& definition) {
  if (definition.districts().empty()) return;
  own_shard_ = ShardId{definition.shard()};
  neighbours_.install_layout(definition);
  ghosts_.enable_merging();
}

bool GhostFeed::load_doors(const Pose& pose, Vector3 end) {
  const Instant now = environment_.get_time();
  const bool is_ready = request_door_topics(pose, end, now);
  if (!is_ready) flush_subscriptions(now);
  return is_ready;
}

bool GhostFeed::request_door_topics(const Pose& pose, Vector3 end, Instant now) {
  const Vector3 start = pose.position;
  const Vector3 extent{request_radius, request_radius, 0};
  const Vector3 lower = Vector3{std::min(start.x, end.x), std::min(start.y, end.y), 0} - extent;
  const Vector3 upper = Vector3{std::max(start.x, end.x), std::max(start.y, end.y), 0} + extent;
  const Cell first = get_cell({pose.instance, lower}, coarse_cell_shift);
  const Cell last = get_cell({pose.instance, upper}, coarse_cell_shift);
  bool is_ready = true;
  for (Cell cell = first; cell.y <= last.y; ++cell.y) {
    for (cell.x = first.x; cell.x <= last.x; ++cell.x) {
      is_ready &=
          request_topic({proto::LAYER_OBSTACLE, cell}, {lower.x, lower.y, upper.x, upper.y}, now);
    }
  }
  return is_ready;
}

bool GhostFeed::request_ghosts(const Cell& fine_cell, Instant now) {
  constexpr std::int32_t max_offset = (1 << fine_cell_shift) - 1;
  const std::int32_t x = fine_cell.x << fine_cell_shift;
  const std::int32_t y = fine_cell.y << fine_cell_shift;
  const bool is_ready =
      request_topic({proto::LAYER_FINE, fine_cell}, {x, y, x + max_offset, y + max_offset}, now);
  if (!is_ready) flush_subscriptions(now);
  return is_ready;
}

void GhostFeed::flush_subscriptions(Instant now) {
  own_feed_.flush_subscriptions(now);
  for (const ShardId shard : neighbours_.check_links(now)) ghosts_.drop_shard(shard);
  for (auto& [shard, neighbour] : neighbours_.get_links()) neighbour.feed.flush_subscriptions(now);
  drop_departed_ghosts(now);
  if (now < forget_time_) return;
  forget_time_ = now + removal_retention;
  ghosts_.forget_old_removals();
}

void GhostFeed::handle_message(ConnectionId connection, std::string_view bytes) {
  Neighbour* neighbour = neighbours_.find_link(connection);
  if (neighbour == nullptr) return;
  const auto [has_leader_changed, message] =
      neighbour->receive_message(connection, bytes, environment_.get_time());
  if (has_leader_changed) neighbour->feed.get_subscription().resubscribe();
  if (message && message->has_feed_update()) {
    merge_update(neighbour->shard, neighbour->feed, message->feed_update());
  }
}

bool GhostFeed::request_topic(const Topic& topic, const Rectangle& area, Instant now) {
  own_feed_.request_topic(topic, now);
  bool is_ready = own_feed_.get_subscription().is_topic_ready(topic);
  if (neighbours_.get_layout().districts().empty()) return is_ready;
  for (const ShardId shard :
       find_nearby_districts(neighbours_.get_layout(), area, district_margin)) {
    if (shard == own_shard_) continue;
    ShardFeed& feed = neighbours_.open_link(shard).feed;
    const bool has_timed_out = now - feed.request_topic(topic, now) >= neighbour_timeout;
    const bool is_optional = has_timed_out && topic.layer == proto::LAYER_OBSTACLE;
    is_ready = is_ready && (is_optional || feed.get_subscription().is_topic_ready(topic));
  }
  return is_ready;
}

void GhostFeed::merge_update(ShardId shard, ShardFeed& feed, const proto::FeedUpdate& update) {
  ghosts_.apply_update(shard, feed.get_subscription(), update);
  if (transits_.empty()) return;
  const Instant now = environment_.get_time();
  if (update.is_reset()) {
    // The feed may have missed the arrival of a root that has left the cell since.
    for (auto& [id, transit] : transits_) {
      if (transit.destination == shard)
        transit.deadline = std::min(transit.deadline, now + neighbour_timeout);
    }
  } else if (!update.has_batch()) {  // A batch seals only what it has teleported.
    for (const proto::Tombstone& departure : update.departures())
      retain_departed_door(ObjectId{departure.object()}, now);
  }
  drop_departed_ghosts(now);
}

// A door that changes only its shard keeps blocking while its import is delayed.
void GhostFeed::retain_departed_door(ObjectId id, Instant now) {
  const auto entry = transits_.find(id);
  const Object* door = get_ghosts().find(id);
  if (entry == transits_.end() || door == nullptr || (door->layers & proto::LAYER_OBSTACLE) == 0)
    return;
  Transit& transit = entry->second;
  const Topic topic{proto::LAYER_OBSTACLE, get_cell(door->pose, coarse_cell_shift)};
  const auto neighbour = neighbours_.get_links().find(transit.destination);
  const bool is_subscribed =
      transit.destination == own_shard_
          ? own_feed_.has_topic(topic)
          : neighbour != neighbours_.get_links().end() && neighbour->second.feed.has_topic(topic);
  if (is_subscribed) transit.deadline = now + subscription_timeout;
}

void GhostFeed::drop_departed_ghosts(Instant now) {
  std::erase_if(transits_, [&](const auto& entry) {
    if (now < entry.second.deadline) return false;
    ghosts_.drop_object(entry.first);
    return true;
  });
}

void GhostFeed::handle_movement(std::span<const ObjectIndex> indexes) {
  for (const ObjectIndex index : indexes) handle_upsert(index, nullptr);
}

void GhostFeed::handle_upsert(ObjectIndex index, const Object* before) {
  const Object& object = get_ghosts().get_elements()[index];
  if (((object.layers | (before != nullptr ? before->layers : 0)) & proto::LAYER_OBSTACLE) != 0) {
    doors_.update_door(object);
  }
}

void GhostFeed::handle_removal(ObjectIndex index) {
  doors_.erase(get_ghosts().get_elements()[index].id);
}

// A ghost that crosses into a subscribed shard stays until that shard's feed has it.
void GhostFeed::handle_departure(ObjectId id, ShardId shard, Epoch epoch) {
  const bool is_expected =
      epoch != Epoch{} && (shard == own_shard_ || neighbours_.get_links().contains(shard));
  transits_[id] = {shard, environment_.get_time() + (is_expected ? neighbour_timeout : Duration{})};
}

}  // namespace nimbara::simulation
