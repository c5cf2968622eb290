#include "log/districts/target_locator.h"

#include "log/districts/query_interval.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::shard {
namespace {

// The tombstones may lead through a shard that is down.
constexpr Duration city_query_delay = 250ms;
constexpr int max_target_count_per_poll = 1'024;

// The target of a returned loan is nearly always still in the shard that has lent it.
std::optional<ShardId> find_lender_shard(const ObjectStore& store, ObjectId target) {
  const auto queue = store.get_message_table().collect_queue(target, /*max_count=*/1);
  if (queue.empty()) return std::nullopt;
  const proto::Message& message = *store.get_messages().at(queue.front().id);
  if (!message.has_loan() || !message.is_returned()) return std::nullopt;
  return ShardId{message.loan().lender_shard()};
}

}  // namespace

void TargetLocator::start_lookup(ObjectId target) {
  ObjectLocation location = find_next_location(target);
  if (location.shard) location = locations_.locate_object(target);
  const std::optional<ShardId> lender_shard = find_lender_shard(authority_.get_store(), target);
  if (location.shard && lender_shard && lender_shard != own_shard_) location.shard = lender_shard;
  const Instant now = environment_.get_time();
  if (!location.shard) {
    routes_[target] = own_shard_;
  } else if (!routes_.contains(target) &&
             lookups_.try_emplace(target, Lookup{location, now, now}).second) {
    schedule_query(target, now);
  }
}

proto::LocateReply TargetLocator::describe_location(ObjectId id) const {
  const ObjectLocation location = authority_.locate_object(id);
  proto::LocateReply reply;
  reply.set_object(to_number(id));
  if (location.shard) reply.set_shard(to_number(*location.shard));
  reply.set_epoch(to_number(location.epoch));
  if (const Object* root = authority_.get_store().find(id); root != nullptr && root->layers != 0) {
    *reply.mutable_pose() = to_proto(root->pose);
    reply.set_layers(root->layers);
  }
  return reply;
}

void TargetLocator::handle_query(ConnectionId connection, ShardId source,
                                 const proto::LocationQuery& query) {
  proto::ShardMessage message;
  for (const std::uint64_t id : query.objects()) {
    *message.mutable_location_answer()->add_locations() = describe_location(ObjectId{id});
  }
  links_.send_answer(connection, source, std::move(message));
}

void TargetLocator::handle_answer(ShardId source, const proto::LocationAnswer& answer) {
  for (const proto::LocateReply& reply : answer.locations()) {
    const ObjectId target{reply.object()};
    queries_.remove_request({target, source});
    const auto lookup = lookups_.find(target);
    if (lookup == lookups_.end()) continue;
    const ShardId shard{reply.shard()};
    if (!reply.has_shard() || shard == source) {
      if (reply.has_shard()) locations_.record_location(target, source, Epoch{reply.epoch()});
      routes_[target] = source;
      erase_lookup(target);
    } else if (Epoch{reply.epoch()} > lookup->second.latest.epoch &&
               reply.shard() < get_shard_count(*authority_.get_metadata().definition)) {
      lookup->second.latest = {shard, Epoch{reply.epoch()}};
      schedule_query(target, environment_.get_time());
    }
  }
}

Instant TargetLocator::poll() {
  if (query_times_.empty() && queries_.get_request_count() == 0) return Instant::max();
  const Instant now = environment_.get_time();
  const auto get_query_time = [&] {
    return query_times_.empty() ? Instant::max() : query_times_.begin()->first;
  };
  for (int count = 0; count < max_target_count_per_poll && get_query_time() <= now; ++count) {
    add_queries(query_times_.begin()->second, now);
  }
  std::map<ShardId, proto::ShardMessage> messages;
  for (const auto& due : queries_.take_due_requests(now)) {
    if (const ObjectId target = due.key.first; lookups_.contains(target)) {
      messages[due.destination].mutable_location_query()->add_objects(to_number(target));
    } else {
      queries_.remove_request(due.key);
    }
  }
  for (auto& [shard, message] : messages) links_.send(shard, std::move(message));
  return std::min(get_query_time(), queries_.get_deadline());
}

void TargetLocator::add_waits(proto::Status& status) const {
  const Instant now = environment_.get_time();
  Instant start_time = now;
  for (const auto& [target, lookup] : lookups_)
    start_time = std::min(start_time, lookup.start_time);
  status.set_outbox_entry_count(status.outbox_entry_count() + lookups_.size());
  status.set_outbox_wait_ms(
      std::max<std::uint64_t>(status.outbox_wait_ms(), (now - start_time) / 1ms));
}

ObjectLocation TargetLocator::find_next_location(ObjectId target) const {
  return authority_.get_store().contains(target) ? ObjectLocation{}
                                                 : authority_.locate_object(target);
}

void TargetLocator::add_queries(ObjectId target, Instant now) {
  if (!authority_.get_store().get_message_table().has_target(target)) return erase_lookup(target);
  const ObjectLocation location = find_next_location(target);
  if (!location.shard) {
    routes_[target] = own_shard_;
    return erase_lookup(target);
  }
  Lookup& lookup = lookups_.at(target);
  if (location.epoch > lookup.latest.epoch) lookup.latest = location;
  const Duration age = now - lookup.start_time;
  const std::vector<ShardId> shards =
      age < city_query_delay
          ? std::vector{lookup.latest.shard.value_or(own_shard_)}
          : find_nearby_districts(*authority_.get_metadata().definition, whole_area, 0);
  for (const ShardId shard : shards) {
    if (shard != own_shard_) queries_.add_request({target, shard}, shard);
  }
  const Duration interval = get_query_interval(age, lookups_.size());
  schedule_query(target,
                 now + (age < city_query_delay ? interval : std::max(interval, city_query_delay)));
}

void TargetLocator::schedule_query(ObjectId target, Instant time) {
  query_times_.erase({std::exchange(lookups_.at(target).query_time, time), target});
  query_times_.emplace(time, target);
}

void TargetLocator::erase_lookup(ObjectId target) {
  query_times_.erase({lookups_.at(target).query_time, target});
  lookups_.erase(target);
}

}  // namespace nimbara::shard
