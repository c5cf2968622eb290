#include "simulation/feed/ghost_feed.h"

#include <boost/container/small_vector.hpp>

#include "game/transaction/constants.h"
#include "objects/group_extent.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::simulation {
namespace {

constexpr std::int32_t prefetch_radius = 64 * quanta_per_meter;  // One second of driving.
constexpr ShardLinkTimeouts link_timeouts{.idle_timeout = subscription_timeout,
                                          .silence_timeout = 3s};
// A shard sends each subscriber an update per slot. It is silent if one is this late.
constexpr Duration max_update_delay = 450ms;
constexpr Duration max_poll_interval = 100ms;
constexpr Duration probe_interval = 100ms;
// Readers wait while the copies from a neighbour may be older than this.
constexpr Duration max_confirmation_age = 500ms;
// A neighbour whose copies stay older than max_confirmation_age for this long counts as silent.
constexpr Duration max_stale_duration = 1s;
// A link whose answers have been late for max_stale_duration counts as slow until none has been
// late for this long. A varying round trip would otherwise close the border in each cycle.
constexpr Duration slow_link_retention = 30s;
// By then a node with a faster link has taken over, if the district has one. Otherwise this node
// reads copies up to max_slow_confirmation_age old, as long as answers keep arriving.
constexpr Duration slow_link_takeover_delay = 2s;
constexpr Duration max_slow_confirmation_age = 2s;
// Longer than a deposed leader serves its feed.
constexpr Duration removal_retention = 30s;

// Returns the bounding box of a line, enlarged by `margin`. It includes its maximum edges.
Rectangle make_line_area(Vector3 start, Vector3 end, std::int32_t margin) {
  return {std::min(start.x, end.x) - margin, std::min(start.y, end.y) - margin,
          std::max(start.x, end.x) + margin, std::max(start.y, end.y) + margin};
}

// Returns an area with the center of every door that can block the line. It reaches further ahead
// than a door does, so that a walker stops where it can still turn in any other direction.
Rectangle make_door_area(Vector3 start, Vector3 end, std::int32_t wide_door_margin) {
  const Vector3 line = end - start;
  const std::int32_t half_width = to_quanta(game::door_width_m / 2);
  const auto get_margin = [&](std::int32_t advance, bool is_along_axis) {
    if (advance > 0) return to_quanta(game::door_width_m);
    // A line along one axis can enter a door only through a face that is ahead of `start`.
    return advance < 0 && is_along_axis ? -half_width : half_width + 1;
  };
  const bool is_along_x = line.y == 0 && line.z == 0;
  const bool is_along_y = line.x == 0 && line.z == 0;
  const Rectangle box = make_line_area(start, end, wide_door_margin);
  return {box.min_x - get_margin(-line.x, is_along_x), box.min_y - get_margin(-line.y, is_along_y),
          box.max_x + get_margin(line.x, is_along_x), box.max_y + get_margin(line.y, is_along_y)};
}

}  // namespace

GhostFeed::GhostFeed(Environment& environment, LogLink& link)
    : environment_(environment),
      own_feed_(link),
      neighbours_(environment, link_timeouts),
      changed_loans_([this, &link](ShardId shard, const proto::ToReplica& message) {
        (shard == own_shard_ ? link : neighbours_.open_link(shard).link).send(message);
      }) {}

void GhostFeed::set_districts(const proto::WorldDefinition& definition) {
  definition_time_ = environment_.get_time();
  if (definition.districts().empty()) return;
  own_shard_ = ShardId{definition.shard()};
  own_area_ = get_own_area(definition);
  silence_threshold_ = Duration{1s} / definition.tick_hz() + max_update_delay;
  neighbours_.install_layout(definition);
  ghosts_.enable_merging();
  changed_loans_.set_shard_count(definition.districts().size());
}

void GhostFeed::set_max_door_width(std::uint32_t width_mm) {
  wide_door_margin_ = std::max(0, to_quanta((width_mm / 1'000.0 - game::door_width_m) / 2));
}

// The margin dials a neighbour long before a step needs its doors.
void GhostFeed::request_doors(const Pose& pose, Instant now) {
  request_door_topics(pose.instance, make_line_area(pose.position, pose.position, prefetch_radius),
                      district_margin, now, Access::prefetch);
}

// A door is always in the shard of its district, so no other shard has one in `area`.
bool GhostFeed::load_doors(const Pose& pose, Vector3 end) {
  const Instant now = environment_.get_time();
  const Rectangle area = make_door_area(pose.position, end, wide_door_margin_);
  if (request_door_topics(pose.instance, area, /*shard_margin=*/0, now, Access::read)) return true;
  request_doors(pose, now);
  send_requests();
  return false;
}

bool GhostFeed::request_door_topics(InstanceId instance, const Rectangle& area,
                                    std::int32_t shard_margin, Instant now, Access access) {
  const Cell first = get_cell({instance, {area.min_x, area.min_y}}, coarse_cell_shift);
  const Cell last = get_cell({instance, {area.max_x, area.max_y}}, coarse_cell_shift);
  bool is_ready = true;
  for (Cell cell = first; cell.y <= last.y; ++cell.y) {
    for (cell.x = first.x; cell.x <= last.x; ++cell.x) {
      is_ready &= request_topic({proto::LAYER_OBSTACLE, cell}, area, shard_margin, now, access);
    }
  }
  return is_ready;
}

bool GhostFeed::request_ghosts(const Cell& fine_cell, Instant now, Instant min_time) {
  const bool is_ready = request_topic({proto::LAYER_FINE, fine_cell}, whole_area,
                                      /*shard_margin=*/0, now, Access::read, min_time);
  if (!is_ready) send_requests();
  return is_ready;
}

bool GhostFeed::confirm_own_feed(Instant time, Instant now) {
  if (own_feed_.get_confirmed_time() >= time) return true;
  own_feed_.request_confirmation(time, now);
  send_requests();
  return false;
}

void GhostFeed::flush_subscriptions(Instant now) {
  own_feed_.expire_topics(now);
  for (const ShardId shard : neighbours_.check_links(now)) ghosts_.drop_shard(shard);
  for (auto& [shard, neighbour] : neighbours_.get_links()) {
    neighbour.feed.expire_topics(now);
    neighbour.feed.request_confirmation(now - probe_interval, now);
  }
  send_requests();
  drop_departed_ghosts();
  if (now < forget_time_) return;
  forget_time_ = now + removal_retention;
  ghosts_.prune_removals();
}

void GhostFeed::send_requests() {
  own_feed_.get_subscription().flush_subscriptions();
  for (auto& [shard, neighbour] : neighbours_.get_links()) {
    neighbour.feed.get_subscription().flush_subscriptions();
  }
}

void GhostFeed::handle_message(ConnectionId connection, std::string_view bytes) {
  Neighbour* neighbour = neighbours_.find_link(connection);
  if (neighbour == nullptr) return;
  const auto [has_leader_changed, message] =
      neighbour->receive_message(connection, bytes, environment_.get_time());
  if (has_leader_changed || message) neighbour->silence_duration = {};
  if (has_leader_changed) {
    neighbour->feed.get_subscription().resubscribe();
    changed_loans_.handle_leader_change(neighbour->shard);
  }
  if (proto::IndexReply reply;
      message && message->has_index_reply() && reply.ParseFromString(message->index_reply()))
    changed_loans_.handle_page(neighbour->shard, reply.shard_page(), environment_.get_time());
  if (message && message->has_feed_update()) {
    merge_update(neighbour->shard, neighbour->feed, message->feed_update());
  }
}

Instant GhostFeed::poll() {
  const Instant now = environment_.get_time();
  const Duration interval = std::min(now - std::exchange(poll_time_, now), max_poll_interval);
  for (auto& [shard, neighbour] : neighbours_.get_links()) {
    measure_link(neighbour, interval);
    // The link outlives its use, so that the node gets no area back until the shard answers.
    if (is_silent(neighbour) || now < neighbour.slow_end_time) neighbour.use_time = now;
  }
  return neighbours_.poll();
}

void GhostFeed::measure_link(Neighbour& neighbour, Duration interval) const {
  neighbour.silence_duration += interval;
  neighbour.feed.advance_ages(interval);
  // A node without a leader sends no probes, which says nothing about its neighbours.
  if (!neighbour.feed.has_pending_probe() ||
      neighbour.feed.get_confirmation_age() <= max_confirmation_age) {
    neighbour.stale_duration = neighbour.late_duration = {};
    return;
  }
  neighbour.stale_duration += interval;
  if (neighbour.feed.get_answer_age() > max_confirmation_age) return;
  neighbour.late_duration += interval;
  if (poll_time_ >= neighbour.slow_end_time) {
    if (neighbour.late_duration < max_stale_duration) return;
    neighbour.slow_start_time = poll_time_;
  }
  neighbour.slow_end_time = poll_time_ + slow_link_retention;
}

bool GhostFeed::is_silent(const Neighbour& neighbour) const {
  return neighbour.silence_duration >= silence_threshold_ ||
         neighbour.stale_duration >= max_stale_duration;
}

bool GhostFeed::has_recent_copies(const Neighbour& neighbour) const {
  const bool is_slow_link_needed =
      poll_time_ < neighbour.slow_end_time &&
      poll_time_ >= neighbour.slow_start_time + slow_link_takeover_delay;
  return neighbour.feed.get_answer_age() <= max_confirmation_age &&
         neighbour.feed.get_confirmation_age() <=
             (is_slow_link_needed ? max_slow_confirmation_age : max_confirmation_age);
}

void GhostFeed::add_silent_shards(proto::Heartbeat& heartbeat) const {
  for (const auto& [shard, neighbour] : neighbours_.get_links()) {
    if (is_silent(neighbour)) heartbeat.add_silent_shards(to_number(shard));
  }
}

bool GhostFeed::request_topic(const Topic& topic, const Rectangle& area, std::int32_t shard_margin,
                              Instant now, Access access, Instant min_time) {
  Instant snapshot_time = own_feed_.request_topic(topic, now).value_or(Instant::max());
  boost::container::small_vector<Neighbour*, 3> neighbours;
  const auto request_from_shard = [&](ShardId shard) {
    if (shard == own_shard_) return;
    ShardFeed& feed = neighbours.emplace_back(&neighbours_.open_link(shard))->feed;
    snapshot_time =
        std::max(snapshot_time, feed.request_topic(topic, now).value_or(Instant::max()));
  };
  if (!neighbours_.get_layout().districts().empty() &&
      !is_within_margin(area, own_area_, -shard_margin)) {
    std::ranges::for_each(find_nearby_districts(neighbours_.get_layout(), area, shard_margin),
                          request_from_shard);
  }
  if (snapshot_time == Instant::max()) return false;
  if (neighbours.empty() && min_time == Instant::min()) return true;
  snapshot_time = neighbours.empty() ? min_time : std::max(snapshot_time, min_time);
  const auto confirm_feed = [&](ShardFeed& feed) {
    feed.request_confirmation(snapshot_time, now);
    return feed.get_confirmed_time() >= snapshot_time;
  };
  bool is_ready = confirm_feed(own_feed_);
  for (Neighbour* neighbour : neighbours) {
    is_ready &= confirm_feed(neighbour->feed) && has_recent_copies(*neighbour);
  }
  if (!is_ready || access == Access::prefetch) return is_ready;
  return std::ranges::all_of(neighbours,
                             [&](Neighbour* neighbour) { return observe_neighbour(*neighbour); });
}

bool GhostFeed::observe_neighbour(Neighbour& neighbour) {
  const FeedSubscription& subscription = neighbour.feed.get_subscription();
  // Until its first update from a recovered shard, the store has the copies from before the loss.
  if (subscription.get_index() == LogIndex{}) return false;
  return observations_->add_observation(
      make_observation(to_number(neighbour.shard), to_number(subscription.get_term()),
                       to_number(subscription.get_record_index())));
}

void GhostFeed::merge_update(ShardId shard, ShardFeed& feed, const proto::FeedUpdate& update) {
  if (!ghosts_.apply_update(shard, feed.get_subscription(), update)) return;
  const Instant now = environment_.get_time();
  if (feed.record_update(update, now) && !neighbours_.get_links().empty()) {
    // Otherwise the step that first needs the snapshot would start these probes, and be skipped.
    own_feed_.request_confirmation(now, now);
    for (auto& [id, neighbour] : neighbours_.get_links())
      neighbour.feed.request_confirmation(now, now);
    send_requests();
  }
  if (update.is_reset() || update.has_imported_groups() || !update.departures().empty())
    drop_departed_ghosts();
}

const FeedSubscription* GhostFeed::find_subscription(ShardId shard) {
  if (shard == own_shard_) return &own_feed_.get_subscription();
  const auto entry = neighbours_.get_links().find(shard);
  return entry == neighbours_.get_links().end() ? nullptr : &entry->second.feed.get_subscription();
}

// A later subscription to the ghost's cell gets it from the source's outbox again.
bool GhostFeed::is_import_awaited(const Object& ghost) {
  const MergedStore::Departure& departure = ghosts_.get_departure(get_ghosts().get_index(ghost));
  const FeedSubscription* source = find_subscription(departure.source);
  const FeedSubscription* destination = find_subscription(departure.destination);
  const auto has_cell = [&](proto::Layer layer, int shift) {
    return (ghost.layers & layer) != 0 && source->has_topic({layer, get_cell(ghost.pose, shift)});
  };
  return source != nullptr &&
         (destination == nullptr ||
          !destination->has_imported_group(departure.source, departure.sequence)) &&
         (has_cell(proto::LAYER_FINE, fine_cell_shift) ||
          has_cell(proto::LAYER_OBSTACLE, coarse_cell_shift));
}

void GhostFeed::drop_departed_ghosts() {
  std::erase_if(departed_ids_, [&](ObjectId id) {
    const Object* ghost = get_ghosts().find(id);
    if (ghost != nullptr && is_import_awaited(*ghost)) return false;
    ghosts_.drop_object(id);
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

}  // namespace nimbara::simulation
