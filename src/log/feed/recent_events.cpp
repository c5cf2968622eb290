#include "log/feed/recent_events.h"

#include "log/feed/transient_poses.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/rules.h"

namespace nimbara::shard {
namespace {

// Only the gateways of listeners within district_margin are certain to be linked to this shard.
EventStream select_stream(const proto::Event& event, const proto::WorldDefinition& definition) {
  const std::int64_t margin = std::int64_t{district_margin} - event.area().radius();
  const bool is_local =
      event.has_area() &&
      get_own_area(definition).contains(from_proto(event.area().center()), margin);
  const ShardId shard{definition.shard()};
  return is_local ? get_area_stream(shard) : get_city_stream(shard);
}

}  // namespace

RecentEvents::RecentEvents(Environment& environment, const Authority& authority)
    : authority_(authority), windows_(environment) {
  handle_state_replaced();
}

void RecentEvents::handle_applied(const proto::Record& record, const ApplyResult& result) {
  const std::size_t recovery_count = windows_.get_clock().recovery_count;
  advance_clock(measure_elapsed_time(record));
  if (windows_.get_clock().recovery_count != recovery_count) announce_recovery();
  if (result.verdict != proto::VERDICT_ACCEPTED) return;
  const ShardMetadata& metadata = authority_.get_metadata();
  std::map<EventStream, proto::EventBatch> batches;
  std::uint32_t event_count = 0;
  const auto& transactions = record.session_record().batch().transactions();
  const ObjectStore& store = authority_.get_store();
  const auto is_borrowed = [&](ObjectId id) {
    return store.find(id) == nullptr &&
           std::ranges::count(result.departures, to_number(id), &proto::Tombstone::object) == 0;
  };
  TransientPoses poses(record.session_record().batch(), store);
  for (int transaction_index = 0; transaction_index < transactions.size(); ++transaction_index) {
    const proto::Transaction& transaction = transactions[transaction_index];
    for (const proto::MembershipChange& change : transaction.membership_changes()) {
      proto::FeedEvent saved = make_feed_event(record, event_count + change.event_count());
      *saved.mutable_membership_change() = change;
      *batches[get_city_stream(ShardId{saved.shard()})].add_events() = std::move(saved);
    }
    for (const proto::Event& event : transaction.events()) {
      const std::uint32_t position = event_count++;
      if (event.audience_case() == proto::Event::AUDIENCE_NOT_SET) continue;
      const std::vector<ObjectId> receivers = poses.find_receivers(event, transaction_index);
      // The gateway of a borrowed character need not be linked to this shard. Under older rules
      // the event stays in the stream that a resuming client's positions refer to.
      const bool has_borrowed_receiver =
          Rules{metadata.rules_version}.streams_events_of_borrowed_receivers_to_city &&
          std::ranges::any_of(receivers, is_borrowed);
      proto::EventBatch& batch =
          batches[has_borrowed_receiver ? get_city_stream(ShardId{metadata.definition->shard()})
                                        : select_stream(event, *metadata.definition)];
      proto::FeedEvent saved = make_feed_event(record, position);
      // An entry without content names, in `actor`, a receiver of the next entry's event.
      for (const ObjectId receiver : receivers) {
        saved.set_actor(to_number(receiver));
        *batch.add_events() = saved;
      }
      saved.set_actor(transaction.actor());
      *saved.mutable_event() = event;
      *batch.add_events() = std::move(saved);
    }
  }
  for (auto& [stream, batch] : batches) {
    batch.set_stream(to_number(stream));
    merge_batch(std::move(batch));
  }
}

proto::FeedEvent RecentEvents::make_feed_event(const proto::Record& record,
                                               std::uint32_t position) const {
  const ShardMetadata& metadata = authority_.get_metadata();
  proto::FeedEvent saved;
  saved.set_shard(metadata.definition->shard());
  saved.set_world_time_us(metadata.world_time_us);
  saved.set_index(to_number(windows_.get_event_index(metadata.index)));
  saved.set_position(position);
  *saved.mutable_known_indexes() = record.known_indexes();
  return saved;
}

// A gateway converts the indexes of its feed with the recovery count of these streams.
void RecentEvents::announce_recovery() {
  const ShardId shard = windows_.get_clock().shard;
  for (const EventStream stream : {get_area_stream(shard), get_city_stream(shard)}) {
    proto::EventBatch batch;
    batch.set_stream(to_number(stream));
    batch.set_complete_index(to_number(windows_.get_event_index(LogIndex{})));
    merge_batch(std::move(batch));
  }
}

// A checkpoint has no events.
void RecentEvents::handle_state_replaced() {
  const ShardMetadata& metadata = authority_.get_metadata();
  if (!metadata.definition) return;
  world_time_us_ = std::max<std::int64_t>(metadata.world_time_us, 0);
  advance_clock({});
  windows_.record_gap(metadata.index);
}

void RecentEvents::merge_batch(proto::EventBatch batch) {
  windows_.merge_batch(batch);
  new_batches_.push_back(std::move(batch));
}

void RecentEvents::advance_clock(Duration elapsed_time) {
  const ShardMetadata& metadata = authority_.get_metadata();
  windows_.set_clock({ShardId{metadata.definition ? metadata.definition->shard() : 0},
                      static_cast<std::size_t>(metadata.lineage.recoveries().size()),
                      windows_.get_clock().log_time + elapsed_time});
}

// Either clock may jump forward. An event that appeared older than a login would be skipped.
Duration RecentEvents::measure_elapsed_time(const proto::Record& record) {
  const std::int64_t world_time_us =
      std::max<std::int64_t>(authority_.get_metadata().world_time_us, 0);
  const std::int64_t wall_time_us = std::max<std::int64_t>(record.wall_time_us(), 0);
  const std::int64_t elapsed_us =
      std::min(world_time_us - std::exchange(world_time_us_, world_time_us),
               wall_time_us - std::exchange(wall_time_us_, wall_time_us));
  return std::chrono::microseconds{std::max<std::int64_t>(elapsed_us, 0)};
}

}  // namespace nimbara::shard
