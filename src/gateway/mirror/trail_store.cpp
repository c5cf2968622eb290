#include "gateway/mirror/trail_store.h"

#include <algorithm>

#include "protocol/codec/conversions.h"

namespace nimbara::gateway {
namespace {

constexpr Duration resend_interval = 250ms;
// Outlasts a leader change. A former shard that is down must not hold up later events.
constexpr Duration former_shard_timeout = 3s;
constexpr Duration start_retention = 1s;            // Two rounds at the lowest clock rate.
constexpr std::int64_t max_clock_lag_us = 250'000;  // The tolerance of an area's audience.

}  // namespace

bool TrailStore::has_trail(ObjectId character, SaveTime time) const {
  const auto entry = trails_.find(character);
  if (entry == trails_.end()) return false;
  const Trail& trail = entry->second;
  const auto has_earlier_sample = [&](const Stay& stay) {
    return !stay.samples.empty() && stay.samples.back().world_time_us() <= time.world_time_us;
  };
  return (!trail.pending_shard || std::ranges::any_of(trail.stays, has_earlier_sample)) &&
         time.time <= trail.request_time &&
         time.world_time_us >= trail.request.start_world_time_us();
}

// A trail doesn't order the moves and the events of one world time, so each sample at that time is
// a candidate, and so is the one before it.
TrailStore::Candidates TrailStore::find_candidates(ObjectId character, SaveTime time) const {
  const Trail& trail = trails_.at(character);
  Candidates candidates;
  // If the event's shard saved a move at that time or later, every later stay follows the event.
  auto first_stay = trail.stays.begin();
  for (auto stay = first_stay; stay != trail.stays.end(); ++stay) {
    if (stay->reply_time.shard == time.shard && !stay->samples.empty() &&
        stay->samples.front().world_time_us() >= time.world_time_us) {
      first_stay = stay;
    }
  }
  for (const auto& [reply_time, samples] : std::ranges::subrange(first_stay, trail.stays.end())) {
    std::int64_t time_us = time.world_time_us;
    if (reply_time.shard != time.shard) {
      // The stay's world clock was read between the request and the reply.
      const std::int64_t min_time_us =
          reply_time.world_time_us - to_microseconds(reply_time.time - time.time);
      const std::int64_t max_time_us =
          reply_time.world_time_us - to_microseconds(trail.request_time - time.time);
      if (time_us > max_time_us + max_clock_lag_us) return {};  // The stay's clock is behind.
      time_us = std::max(time_us, min_time_us);
    }
    // After an outage of the event's shard, either its world time or its age is too low.
    for (const Sample& sample : samples) {
      if (sample.world_time_us() > time_us) continue;
      candidates.samples.push_back(&sample);
      candidates.is_time_precise &= time_us <= time.world_time_us + max_clock_lag_us;
      candidates.is_complete = sample.world_time_us() <= time.world_time_us;
      if (sample.world_time_us() < time.world_time_us) return candidates;
    }
  }
  return candidates;
}

TrailStore::Route TrailStore::get_route(ObjectId character, std::int64_t start_time_us) const {
  Route route;
  for (const Stay& stay : trails_.at(character).stays) {
    for (const Sample& sample : stay.samples) {
      if (sample.has_position()) route.positions.push_back(from_proto(sample.position()));
      route.start_time_us = sample.world_time_us();
      route.end_time_us = std::max(route.end_time_us, sample.world_time_us());
      if (route.start_time_us <= start_time_us) return route;
    }
  }
  return route;
}

std::optional<TrailStore::OutgoingRequest> TrailStore::request_trail(ObjectId character,
                                                                     ShardId shard, SaveTime time,
                                                                     Instant now) {
  if (has_trail(character, time)) return std::nullopt;
  Trail& trail = trails_[character];
  if (!trail.pending_shard) {
    // A start that is in use stays, so the requests of one stream can't starve another. An unused
    // one would lead into former shards that `time` doesn't need.
    const std::int64_t start_time_us =
        trail.start_use_time < now - start_retention
            ? time.world_time_us
            : std::min(time.world_time_us, trail.request.start_world_time_us());
    trail = {.request_time = now, .start_use_time = trail.start_use_time};
    trail.request.set_character(to_number(character));
    trail.request.set_before_epoch(UINT64_MAX);
    trail.request.set_request(++last_request_);
    trail.request.set_start_world_time_us(start_time_us);
  }
  if (time.world_time_us <= trail.request.start_world_time_us()) trail.start_use_time = now;
  if (trail.stays.empty()) {
    trail.pending_shard = shard;
  } else if (now - trail.stays.front().reply_time.time >= former_shard_timeout) {
    trail.pending_shard.reset();
  }
  return take_due_request(trail, now);
}

std::optional<TrailStore::OutgoingRequest> TrailStore::take_due_request(Trail& trail, Instant now) {
  if (!trail.pending_shard || now < trail.resend_time) return std::nullopt;
  trail.resend_time = now + resend_interval;
  OutgoingRequest outgoing{*trail.pending_shard};
  *outgoing.message.mutable_trail_request() = trail.request;
  return outgoing;
}

std::optional<TrailStore::OutgoingRequest> TrailStore::handle_reply(const proto::TrailReply& reply,
                                                                    Instant now) {
  const auto entry = trails_.find(ObjectId{reply.request().character()});
  if (entry == trails_.end() || entry->second.request.request() != reply.request().request())
    return std::nullopt;
  Trail& trail = entry->second;
  if (!trail.pending_shard) return std::nullopt;  // After former_shard_timeout.
  trail.stays.push_back({{now, reply.world_time_us(), *trail.pending_shard},
                         {reply.samples().begin(), reply.samples().end()}});
  trail.request.set_request(++last_request_);
  trail.request.set_before_epoch(reply.import_epoch());
  trail.resend_time = Instant::min();
  trail.pending_shard.reset();
  if (reply.has_source_shard()) trail.pending_shard = ShardId{reply.source_shard()};
  return take_due_request(trail, now);
}

void TrailStore::expire_trails(Instant now) {
  boost::unordered::erase_if(trails_, [&](const auto& entry) {
    return entry.second.request_time <= now - event_retention;
  });
}

}  // namespace nimbara::gateway
