#include "log/feed/character_trails.h"

#include "authority/state/event_position.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/event_window.h"

namespace nimbara::shard {
namespace {

constexpr Duration trail_retention = event_retention + 5s;
constexpr Duration expiry_interval = 1s;
constexpr std::int64_t max_clock_step_us = 50'000;
// Between two records. If the world clock has advanced by less, only the wall clock has stepped.
constexpr std::int64_t min_jump_interval_us = 150'000;
// An import's transit, beyond which its source's clock may be behind.
constexpr std::int64_t max_import_delay_us = 500'000;
constexpr std::size_t max_exported_byte_count = std::size_t{64} << 10U;  // In one import.

bool is_online_character(const Object& object) {
  return (object.layers & proto::LAYER_COARSE) != 0 && object.data->has_input();
}

bool has_moved(const TrailSample* last, const TrailSample& sample) {
  return last == nullptr || sample.position != last->position || sample.instance != last->instance;
}

}  // namespace

void CharacterTrails::handle_applied(const proto::Record& record, const ApplyResult& result) {
  const std::int64_t time_us = authority_.get_metadata().world_time_us;
  const Clocks clocks{record.wall_time_us(), time_us};
  if (has_clock_step(clocks, record.is_leader_start())) {
    clock_step_index_ = get_event_index(authority_.get_metadata());
    clock_step_time_us_ = time_us;
  }
  clocks_ = clocks;
  record_steps(result.steps);
  for (const ApplyResult::Change& change : result.changes) {
    const Object* object = authority_.get_store().find(change.id);
    if (object == nullptr || (object->layers & proto::LAYER_COARSE) == 0) continue;
    // Only characters have trails, and reading `data` would miss the cache.
    if (trails_.find_last_sample(change.id) == nullptr && !is_online_character(*object)) continue;
    restart_at_login(change, object->epoch);
    TrailSample sample = make_sample(*object);
    if (!change.before && record.has_import_entries()) {
      sample.source_shard = ShardId{record.import_entries().source_shard()};
    }
    if (sample.source_shard || has_moved(trails_.find_last_sample(change.id), sample))
      trails_.add_sample(change.id, sample);
  }
  if (!result.sealed_groups.empty()) record_departures(result);
  if (time_us >= next_expiry_time_us_) expire_samples();
}

void CharacterTrails::record_steps(std::span<const ApplyResult::Step> steps) {
  // A loop of lookups alone keeps several cache misses in flight.
  for (const ApplyResult::Step& step : steps) {
    if (const TrailSample* last = trails_.find_last_sample(step.row.id))
      __builtin_prefetch(last + 1, 1);
  }
  TrailSample sample{.world_time_us = authority_.get_metadata().world_time_us,
                     .index = get_event_index(authority_.get_metadata())};
  for (const auto& [row, epoch, cell, layers] : steps) {
    if ((layers & proto::LAYER_COARSE) == 0) continue;
    const TrailSample* last = trails_.find_last_sample(row.id);
    if (last == nullptr && !is_online_character(authority_.get_store().get(row.id))) continue;
    sample.epoch = epoch;
    sample.instance = cell.instance;
    sample.position = row.position;
    if (has_moved(last, sample)) trails_.add_sample(row.id, sample);
  }
}

void CharacterTrails::handle_state_replaced() {
  trails_ = {};
  clocks_.reset();
  for (const Object& object : authority_.get_store().get_elements()) {
    if (is_online_character(object)) trails_.add_sample(object.id, make_sample(object));
  }
}

void CharacterTrails::handle_leader_start(std::int64_t wall_time_us, std::int64_t world_time_us) {
  if (!has_clock_step({wall_time_us, world_time_us}, /*is_leader_start=*/true)) return;
  clock_step_index_ = get_successor(get_event_index(authority_.get_metadata()));
  clock_step_time_us_ = world_time_us;
}

// Within a leadership the world clock can only jump forward.
bool CharacterTrails::has_clock_step(Clocks clocks, bool is_leader_start) const {
  if (!clocks_) return is_leader_start;
  const auto subtract = [](std::int64_t left, std::int64_t right) {
    return static_cast<double>(left) - static_cast<double>(right);  // A record may have any time.
  };
  const double interval_us = subtract(clocks.world_time_us, clocks_->world_time_us);
  const double step_us = interval_us - subtract(clocks.wall_time_us, clocks_->wall_time_us);
  return is_leader_start ? std::abs(step_us) > max_clock_step_us
                         : step_us > max_clock_step_us && interval_us > min_jump_interval_us;
}

proto::TrailReply CharacterTrails::answer_request(const proto::TrailRequest& request,
                                                  std::int64_t wall_time_us,
                                                  std::int64_t world_time_us) const {
  proto::TrailReply reply = make_reply(request);
  reply.set_world_time_us(world_time_us);
  if (has_clock_step({wall_time_us, world_time_us}, /*is_leader_start=*/false))
    reply.set_clock_step_index(to_number(get_event_index(authority_.get_metadata())) + 1);
  return reply;
}

void CharacterTrails::export_trails(proto::ShardMessage& message) const {
  std::size_t byte_count = 0;
  for (const proto::SealedGroup& group : message.import_entries().groups()) {
    for (const proto::Object& object : group.objects()) {
      if (object.layers() == 0 || !object.data().has_input()) continue;
      proto::TrailRequest request;
      request.set_character(object.id());
      request.set_before_epoch(object.epoch());
      proto::TrailReply reply = make_reply(request);
      byte_count += reply.ByteSizeLong();
      if (byte_count > max_exported_byte_count) return;
      if (!reply.samples().empty()) *message.add_trails() = std::move(reply);
    }
  }
}

void CharacterTrails::import_trails(proto::ShardMessage& message, std::int64_t world_time_us) {
  if (message.world_time_us() < world_time_us - max_import_delay_us) return;
  for (proto::TrailReply& trail : *message.mutable_trails()) {
    trail.set_world_time_us(world_time_us);
    const std::pair key(ObjectId{trail.request().character()},
                        Epoch{trail.request().before_epoch()});
    imported_trails_[key] = std::move(trail);
  }
}

proto::TrailReply CharacterTrails::make_reply(const proto::TrailRequest& request) const {
  const ObjectId character{request.character()};
  proto::TrailReply reply;
  *reply.mutable_request() = request;
  reply.set_shard(authority_.get_metadata().definition->shard());
  reply.set_clock_step_index(to_number(clock_step_index_));
  reply.set_has_departed(authority_.get_store().find(character) == nullptr);
  trails_.visit_samples(character, [&](const TrailSample& sample) {
    if (sample.epoch >= Epoch{request.before_epoch()}) return true;
    proto::TrailReply::Sample& message = *reply.add_samples();
    message.set_world_time_us(sample.world_time_us);
    message.set_index(to_number(sample.index));
    message.set_instance(to_number(sample.instance));
    if (sample.position) *message.mutable_position() = to_proto(*sample.position);
    if (sample.world_time_us <= request.start_world_time_us()) return false;
    if (!sample.source_shard) return true;
    reply.set_source_shard(to_number(*sample.source_shard));
    reply.set_import_epoch(to_number(sample.epoch));
    if (const auto stay = imported_trails_.find({character, sample.epoch});
        stay != imported_trails_.end()) {
      (*reply.add_earlier_stays() = stay->second).clear_earlier_stays();
      reply.mutable_earlier_stays()->MergeFrom(stay->second.earlier_stays());
    }
    return false;
  });
  return reply;
}

TrailSample CharacterTrails::make_sample(const Object& character) const {
  return {authority_.get_metadata().world_time_us,
          character.epoch,
          character.pose.instance,
          character.pose.position,
          std::nullopt,
          get_event_index(authority_.get_metadata())};
}

void CharacterTrails::restart_at_login(const ApplyResult::Change& change, Epoch epoch) {
  if (!change.before || change.before->layers != 0) return;
  trails_.erase_trail(change.id);
  trails_.add_sample(change.id, {.epoch = epoch});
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
    if (entry == samples.end()) continue;
    restart_at_login(change, entry->second.epoch);
    trails_.add_sample(change.id, entry->second);
  }
}

void CharacterTrails::expire_samples() {
  const std::int64_t time_us = authority_.get_metadata().world_time_us;
  next_expiry_time_us_ = time_us + to_microseconds(expiry_interval);
  const std::int64_t start_time_us = time_us - to_microseconds(trail_retention);
  if (clock_step_time_us_ < start_time_us) clock_step_index_ = {};
  std::erase_if(imported_trails_,
                [&](const auto& entry) { return entry.second.world_time_us() < start_time_us; });
  for (auto& [key, trail] : imported_trails_) {
    auto& stays = *trail.mutable_earlier_stays();
    while (!stays.empty() && stays.rbegin()->world_time_us() < start_time_us) stays.RemoveLast();
  }
  for (const ObjectId id : trails_.expire_samples(start_time_us)) {
    const Object* object = authority_.get_store().find(id);
    if (object == nullptr || !is_online_character(*object)) trails_.erase_trail(id);
  }
}

}  // namespace nimbara::shard
