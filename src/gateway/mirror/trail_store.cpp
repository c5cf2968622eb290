#include "gateway/mirror/trail_store.h"

#include <algorithm>

namespace nimbara::gateway {
namespace {

constexpr Duration resend_interval = 250ms;
// Outlasts a leader change. A former shard that is down must not hold up later events.
constexpr Duration former_shard_timeout = 3s;

}  // namespace

bool TrailStore::has_trail(ObjectId character, SaveTime time) const {
  const auto entry = trails_.find(character);
  if (entry == trails_.end()) return false;
  const Trail& trail = entry->second;
  return !trail.pending_shard && time.time <= trail.request_time &&
         time.world_time_us >= trail.request.start_world_time_us();
}

const TrailStore::Sample* TrailStore::find_sample(ObjectId character, SaveTime time) const {
  const Trail& trail = trails_.at(character);
  // The world clock of the event's shard is behind after an outage, until it hears of another.
  const std::int64_t world_time_us =
      std::max(time.world_time_us,
               trail.reply_time.world_time_us - to_microseconds(trail.reply_time.time - time.time));
  const auto sample = std::ranges::lower_bound(trail.samples, world_time_us, std::greater{},
                                               &Sample::world_time_us);
  return sample == trail.samples.end() ? nullptr : &*sample;
}

std::optional<TrailStore::OutgoingRequest> TrailStore::request_trail(ObjectId character,
                                                                     ShardId shard, SaveTime time,
                                                                     Instant now) {
  if (has_trail(character, time)) return std::nullopt;
  const auto [entry, is_new] = trails_.try_emplace(character);
  Trail& trail = entry->second;
  if (!trail.pending_shard) {
    // The start never rises, so the requests of one stream can't starve another.
    const std::int64_t start_time_us =
        is_new ? time.world_time_us
               : std::min(time.world_time_us, trail.request.start_world_time_us());
    trail = {.request_time = now};
    trail.request.set_character(to_number(character));
    trail.request.set_before_epoch(UINT64_MAX);
    trail.request.set_request(++last_request_);
    trail.request.set_start_world_time_us(start_time_us);
  }
  if (trail.samples.empty()) {
    trail.pending_shard = shard;
  } else if (now - trail.reply_time.time >= former_shard_timeout) {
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
  if (trail.samples.empty()) trail.reply_time = {now, reply.world_time_us()};
  trail.samples.insert(trail.samples.end(), reply.samples().begin(), reply.samples().end());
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
