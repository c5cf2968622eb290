#include "log/feed/character_trails.h"

#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/event_window.h"

namespace nimbara::shard {
namespace {

constexpr Duration trail_retention = event_retention + 5s;
constexpr Duration expiry_interval = 1s;
constexpr std::int64_t max_clock_step_us = 250'000;  // The tolerance of an area's audience.

bool is_online_character(const Object& object) {
  return (object.layers & proto::LAYER_COARSE) != 0 && object.data->has_input();
}

}  // namespace

void CharacterTrails::handle_applied(const proto::Record& record, const ApplyResult& result) {
  observe_clocks(record.wall_time_us(), record.world_time_us());
  const std::int64_t time_us = authority_.get_metadata().world_time_us;
  // A loop of lookups alone keeps several cache misses in flight.
  for (const ApplyResult::Change& change : result.changes) {
    const auto entry = trails_.find(change.id);
    if (entry != trails_.end()) entry->second.prefetch_end();
  }
  for (const ApplyResult::Change& change : result.changes) {
    const Object* object = authority_.get_store().find(change.id);
    if (object == nullptr || (object->layers & proto::LAYER_COARSE) == 0) continue;
    // Only characters have trails, and reading `data` would miss the cache.
    if (!trails_.contains(change.id) && !is_online_character(*object)) continue;
    Trail& trail = get_trail(change, object->epoch);
    TrailSample sample = make_sample(*object);
    if (!change.before && record.has_import_entries()) {
      sample.source_shard = ShardId{record.import_entries().source_shard()};
    }
    if (trail.is_empty() || sample.source_shard ||
        sample.position != trail.get_last_sample().position ||
        sample.instance != trail.get_last_sample().instance) {
      trail.add_sample(sample);
    }
  }
  if (!result.sealed_groups.empty()) record_departures(result);
  if (time_us >= next_expiry_time_us_) expire_samples();
}

void CharacterTrails::handle_state_replaced() {
  trails_.clear();
  for (const Object& object : authority_.get_store().get_elements()) {
    if (is_online_character(object)) trails_[object.id].add_sample(make_sample(object));
  }
}

void CharacterTrails::observe_clocks(std::int64_t wall_time_us, std::int64_t world_time_us) {
  if (world_time_us <= 0 || wall_time_us < world_time_us) return;  // No valid timestamps.
  if (has_clock_step(wall_time_us - world_time_us)) handle_state_replaced();
  clock_offset_us_ = wall_time_us - world_time_us;
}

// A city with one shard never compares two world clocks.
bool CharacterTrails::has_clock_step(std::int64_t offset_us) const {
  const auto& definition = authority_.get_metadata().definition;
  return std::abs(offset_us - clock_offset_us_.value_or(offset_us)) > max_clock_step_us &&
         definition && get_shard_count(*definition) > 1;
}

proto::TrailReply CharacterTrails::answer_request(const proto::TrailRequest& request,
                                                  std::int64_t wall_time_us,
                                                  std::int64_t world_time_us) const {
  proto::TrailReply reply;
  *reply.mutable_request() = request;
  reply.set_world_time_us(world_time_us);
  const auto entry = trails_.find(ObjectId{request.character()});
  if (entry == trails_.end() || has_clock_step(wall_time_us - world_time_us)) return reply;
  const std::vector<TrailSample> samples = entry->second.decode_samples();
  for (const TrailSample& sample : std::views::reverse(samples)) {
    if (sample.epoch >= Epoch{request.before_epoch()}) continue;
    proto::TrailReply::Sample& message = *reply.add_samples();
    message.set_world_time_us(sample.world_time_us);
    message.set_instance(to_number(sample.instance));
    if (sample.position) *message.mutable_position() = to_proto(*sample.position);
    if (sample.world_time_us <= request.start_world_time_us()) break;
    if (!sample.source_shard) continue;
    reply.set_source_shard(to_number(*sample.source_shard));
    reply.set_import_epoch(to_number(sample.epoch));
    break;
  }
  return reply;
}

TrailSample CharacterTrails::make_sample(const Object& character) const {
  return {authority_.get_metadata().world_time_us, character.epoch, character.pose.instance,
          character.pose.position};
}

Trail& CharacterTrails::get_trail(const ApplyResult::Change& change, Epoch epoch) {
  Trail& trail = trails_[change.id];
  if (change.before && change.before->layers == 0) {
    trail = {};
    trail.add_sample({.epoch = epoch});
  }
  return trail;
}

// A record may teleport a character and seal it. The sealed position holds until the import.
void CharacterTrails::record_departures(const ApplyResult& result) {
  HashMap<ObjectId, TrailSample> samples;
  for (const SealedGroupKey& key : result.sealed_groups) {
    for (const proto::Object& message :
         authority_.get_metadata().transfers.sealed_groups.at(key)->objects()) {
      if (message.layers() == 0 || !message.data().has_input()) continue;
      TrailSample& sample = samples[ObjectId{message.id()}] = make_sample(from_proto(message));
      sample.epoch = Epoch{message.epoch() - 1};  // The sealed epoch belongs to the next stay.
    }
  }
  for (const ApplyResult::Change& change : result.changes) {
    const auto entry = samples.find(change.id);
    if (entry != samples.end()) get_trail(change, entry->second.epoch).add_sample(entry->second);
  }
}

void CharacterTrails::expire_samples() {
  const std::int64_t time_us = authority_.get_metadata().world_time_us;
  next_expiry_time_us_ = time_us + to_microseconds(expiry_interval);
  const std::int64_t start_time_us = time_us - to_microseconds(trail_retention);
  boost::unordered::erase_if(trails_, [&](auto& entry) {
    Trail& trail = entry.second;
    trail.expire_samples(start_time_us);
    if (trail.get_last_sample().world_time_us > start_time_us) return false;
    const Object* object = authority_.get_store().find(entry.first);
    return object == nullptr || !is_online_character(*object);
  });
}

}  // namespace nimbara::shard
