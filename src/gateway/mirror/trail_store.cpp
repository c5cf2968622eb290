#include "gateway/mirror/trail_store.h"

#include <algorithm>

#include "protocol/codec/conversions.h"
#include "protocol/codec/event_index.h"

namespace nimbara::gateway {
namespace {

// Outlasts a leader change. A former shard that is down must not hold up later events.
constexpr Duration former_shard_timeout = 3s;
constexpr Duration start_retention = 1s;            // Two rounds at the lowest clock rate.
constexpr std::int64_t max_clock_lag_us = 250'000;  // The tolerance of an area's audience.

}  // namespace

bool TrailStore::has_trail(ObjectId character, const TrailRange& range) const {
  const auto entry = trails_.find(character);
  if (entry == trails_.end()) return false;
  const Trail& trail = entry->second;
  const auto has_earlier_sample = [&](const Stay& stay) {
    return !stay.samples.empty() &&
           stay.samples.back().world_time_us() <= range.start_world_time_us;
  };
  // A stay that has ended says nothing about a later epoch.
  return (!trail.pending_shard || std::ranges::any_of(trail.stays, has_earlier_sample)) &&
         (!trail.has_departed || trail.epoch == range.epoch) &&
         range.end_time <= trail.request_time &&
         range.start_world_time_us >= trail.request.start_world_time_us();
}

TrailStore::Candidates TrailStore::find_candidates(ObjectId character,
                                                   const EventWindow::Entry& entry,
                                                   Evidence evidence) const {
  const Trail& trail = trails_.at(character);
  const proto::FeedEvent& event = entry.event;
  // If the event's shard saved a move in its record or later, every later stay follows the event.
  auto first_stay = trail.stays.begin();
  for (auto stay = first_stay; stay != trail.stays.end(); ++stay) {
    if (stay->shard == ShardId{event.shard()} && !stay->samples.empty() &&
        stay->samples.front().index() >= event.index()) {
      first_stay = stay;
    }
  }
  Candidates candidates;
  for (const Stay& stay : std::ranges::subrange(first_stay, trail.stays.end())) {
    const bool is_own_stay = stay.shard == ShardId{event.shard()};
    const bool uses_times = !is_own_stay && evidence == Evidence::positions_and_times;
    const std::optional<std::int64_t> max_time_us =
        uses_times ? find_max_time_us(trail, stay, entry) : INT64_MAX;
    if (!max_time_us) return {};
    for (const Sample& sample : stay.samples) {
      if (is_own_stay ? sample.index() > event.index() : sample.world_time_us() > *max_time_us)
        continue;
      candidates.samples.push_back(&sample);
      const bool is_earlier = follows_position(event, stay.shard, LogIndex{sample.index()}) ||
                              (uses_times && sample.world_time_us() < event.world_time_us());
      const bool has_same_time = uses_times && sample.world_time_us() == event.world_time_us();
      candidates.is_complete = is_earlier || has_same_time;
      if (is_earlier) return candidates;
      candidates.are_simultaneous &= is_own_stay || has_same_time;
    }
  }
  return candidates;
}

std::optional<std::int64_t> TrailStore::find_max_time_us(const Trail& trail, const Stay& stay,
                                                         const EventWindow::Entry& entry) {
  const std::int64_t time_us = entry.event.world_time_us();
  // The stay's world clock was read between the request and the reply.
  const auto convert_time = [&](Instant read_time) {
    return stay.reply_world_time_us - to_microseconds(read_time - Instant{entry.time});
  };
  const LogIndex known_index = get_known_index(entry.event.known_indexes(), stay.shard);
  // A reply omits the clock steps from long before it.
  if (stay.clock_step_index > known_index ||
      stay.reply_time - Instant{entry.earliest_time} > event_retention ||
      time_us > convert_time(trail.request_time) + max_clock_lag_us) {
    return std::nullopt;
  }
  // The event's leader has adopted the world time that came with known_index.
  return known_index != LogIndex{} ? time_us : std::max(time_us, convert_time(stay.reply_time));
}

TrailStore::Route TrailStore::get_route(ObjectId character, std::int64_t start_time_us) const {
  Route route;
  const Trail& trail = trails_.at(character);
  for (const Stay& stay : trail.stays) {
    for (const Sample& sample : stay.samples) {
      if (sample.has_position()) {
        const std::chrono::microseconds age{stay.reply_world_time_us - sample.world_time_us()};
        route.points.push_back({from_proto(sample.position()), trail.request_time - age});
      }
      route.start_time_us = sample.world_time_us();
      route.end_time_us = std::max(route.end_time_us, sample.world_time_us());
      if (route.start_time_us <= start_time_us) return route;
    }
  }
  return route;
}

void TrailStore::request_trail(ObjectId character, ShardId shard, const TrailRange& range,
                               Instant now) {
  if (has_trail(character, range)) return;
  Trail& trail = trails_[character];
  if (!trail.pending_shard ||
      (trail.stays.empty() ? trail.pending_shard != shard
                           : trail.has_departed && trail.epoch != range.epoch)) {
    // A start that is in use stays, so the requests of one stream can't starve another. An unused
    // one would lead into former shards that `range` doesn't need.
    const std::int64_t start_time_us =
        trail.start_use_time < now - start_retention
            ? range.start_world_time_us
            : std::min(range.start_world_time_us, trail.request.start_world_time_us());
    trail = {.request_time = now,
             .start_use_time = trail.start_use_time,
             .pending_shard = shard,
             .epoch = range.epoch};
    trail.request.set_character(to_number(character));
    trail.request.set_before_epoch(UINT64_MAX);
    trail.request.set_request(++last_request_);
    trail.request.set_start_world_time_us(start_time_us);
    update_request(character, trail);
  }
  if (range.start_world_time_us <= trail.request.start_world_time_us()) trail.start_use_time = now;
  if (!trail.stays.empty() && now - trail.stays.front().reply_time >= former_shard_timeout) {
    trail.pending_shard.reset();
    update_request(character, trail);
  }
}

void TrailStore::update_request(ObjectId character, const Trail& trail) {
  requests_.remove_request(character);
  if (trail.pending_shard) requests_.add_request(character, *trail.pending_shard);
}

std::vector<TrailStore::OutgoingRequest> TrailStore::take_due_requests(Instant now) {
  std::vector<OutgoingRequest> outgoing_requests;
  for (const auto& request : requests_.take_due_requests(now)) {
    *outgoing_requests.emplace_back(request.destination).message.mutable_trail_request() =
        trails_.at(request.key).request;
  }
  return outgoing_requests;
}

void TrailStore::handle_reply(const proto::TrailReply& reply, Instant now) {
  const auto entry = trails_.find(ObjectId{reply.request().character()});
  if (entry == trails_.end() || entry->second.request.request() != reply.request().request())
    return;
  Trail& trail = entry->second;
  if (!trail.pending_shard) return;  // After former_shard_timeout.
  if (trail.stays.empty()) trail.has_departed = reply.has_departed();
  const auto add_stay = [&](const proto::TrailReply& stay) {
    trail.stays.push_back({ShardId{stay.shard()},
                           now,
                           reply.world_time_us(),
                           LogIndex{stay.clock_step_index()},
                           {stay.samples().begin(), stay.samples().end()}});
    trail.request.set_before_epoch(stay.import_epoch());
    trail.pending_shard.reset();
    if (stay.has_source_shard()) trail.pending_shard = ShardId{stay.source_shard()};
  };
  add_stay(reply);
  for (const proto::TrailReply& stay : reply.earlier_stays()) {
    add_stay(stay);
    if (!stay.samples().empty() &&
        stay.samples().rbegin()->world_time_us() <= trail.request.start_world_time_us()) {
      trail.pending_shard.reset();
      break;
    }
  }
  trail.request.set_request(++last_request_);
  update_request(entry->first, trail);
}

void TrailStore::expire_trails(Instant now) {
  boost::unordered::erase_if(trails_, [&](const auto& entry) {
    const bool is_expired = entry.second.request_time <= now - event_retention;
    if (is_expired) requests_.remove_request(entry.first);
    return is_expired;
  });
}

}  // namespace nimbara::gateway
