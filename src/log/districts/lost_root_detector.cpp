#include "log/districts/lost_root_detector.h"

#include <spdlog/spdlog.h>

namespace nimbara::shard {
namespace {

constexpr Duration search_delay = 1s;
constexpr Duration lookup_timeout = 10s;

}  // namespace

void LostRootDetector::record_lookup(ObjectId id, Instant now) {
  const Epoch epoch = get_departure_epoch(id);
  if (epoch == Epoch{}) return;
  lookups_.try_emplace(id, Lookup{epoch, now + search_delay}).first->second.last_request_time = now;
}

Instant LostRootDetector::poll(Instant now) {
  if (lookups_.empty()) return Instant::max();
  if (now < next_poll_time_) return next_poll_time_;
  next_poll_time_ = now + loss_poll_interval;
  int search_count = 0;
  for (auto entry = lookups_.begin(); entry != lookups_.end();) {
    auto& [id, lookup] = *entry;
    bool is_finished = now >= lookup.last_request_time + lookup_timeout;
    if (!is_finished && lookup.last_request_time >= lookup.search_time &&
        search_count < max_loss_search_count_per_poll) {
      ++search_count;
      is_finished = get_departure_epoch(id) != lookup.epoch || advance_search(id, lookup, now);
    }
    entry = is_finished ? lookups_.erase(entry) : std::next(entry);
  }
  return next_poll_time_;
}

Epoch LostRootDetector::get_departure_epoch(ObjectId id) const {
  if (authority_.get_store().contains(id)) return {};
  const ObjectLocation location = authority_.locate_object(id);
  return location.shard ? location.epoch : Epoch{};
}

bool LostRootDetector::advance_search(ObjectId id, Lookup& lookup, Instant now) {
  const auto result = searcher_.poll_search(to_number(id), id);
  if (!result) return false;
  if (!result->has_forced_recovery) return true;
  if (result->is_found) {
    if (result->resident_shard) redirect_tombstone(id, lookup.epoch, *result->resident_shard);
    return true;
  }
  if (!std::exchange(lookup.was_absent, true)) {
    lookup.search_time = now + absence_confirmation_delay;
    return false;
  }
  proto::Record record;
  record.mutable_retire_lost_root()->set_object(to_number(id));
  record.mutable_retire_lost_root()->set_epoch(to_number(lookup.epoch));
  proposer_.propose(std::move(record));
  spdlog::error("object {} is in no shard after a forced recovery; it counts as deleted",
                to_number(id));
  return true;
}

// The tombstone's destination may have lost the root's import and its seal.
void LostRootDetector::redirect_tombstone(ObjectId id, Epoch epoch, ShardId shard) {
  if (shard == authority_.locate_object(id).shard ||
      shard == ShardId{authority_.get_metadata().definition->shard()}) {
    return;
  }
  proto::Record record;
  *record.mutable_redirect_tombstone() = to_proto(id, Tombstone{epoch, shard});
  proposer_.propose(std::move(record));
}

}  // namespace nimbara::shard
