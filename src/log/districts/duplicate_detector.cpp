#include "log/districts/duplicate_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/districts.h"

namespace nimbara::shard {
namespace {

constexpr int max_answer_root_count = 65'536;
constexpr Duration query_interval = 1s;
// For this long after a recovery, a new leader repeats the queries, which may not have completed.
constexpr Duration repetition_period = 24h;

}  // namespace

DuplicateDetector::DuplicateDetector(const Authority& authority, ShardLinks& links,
                                     RecordProposer& proposer)
    : authority_(authority), links_(links), proposer_(proposer) {
  const proto::LogLineage& lineage = authority.get_metadata().lineage;
  if (lineage.recoveries().empty()) return;
  const std::int64_t recovery_time_us =
      lineage.recoveries().rbegin()->first_record().wall_time_us();
  if (lineage.last_record().wall_time_us() < recovery_time_us + to_microseconds(repetition_period))
    start_queries();
}

void DuplicateDetector::handle_query(ConnectionId connection, ShardId source,
                                     const proto::ImportedRootsQuery& query) {
  proto::ShardMessage message;
  proto::ImportedRootsAnswer& answer = *message.mutable_imported_roots_answer();
  answer.set_after_object(query.after_object());
  const TransferState& transfers = authority_.get_metadata().transfers;
  // A tombstone alone proves no copy: the root may have returned within the lost records.
  HashMap<ObjectId, Epoch> sealed_epochs;
  for (const auto& [key, group] : transfers.sealed_groups) {
    if (key.destination == source) continue;  // The copy in `source` may be its import.
    for (const proto::Object& object : group->objects())
      sealed_epochs[ObjectId{object.id()}] = Epoch{object.epoch()};
  }
  // `source` may be asked at the same time, and only one of two copies with equal epochs may go.
  const bool loses_ties =
      has_started_queries_ && ShardId{authority_.get_metadata().definition->shard()} > source;
  for (const ObjectId id : transfers.tombstones.collect_sorted_ids()) {
    if (id <= ObjectId{query.after_object()}) continue;
    const Object* object = authority_.get_store().find(id);
    if (object == nullptr && !sealed_epochs.contains(id)) continue;
    proto::Fence& root = *answer.add_roots();
    root.set_object(to_number(id));
    root.set_epoch(to_number(object != nullptr ? object->epoch : sealed_epochs.at(id)) -
                   (loses_ties ? 1 : 0));
    if (answer.roots_size() == max_answer_root_count) break;
  }
  links_.send_answer(connection, source, std::move(message));
}

// Without a loss, every epoch of a root in another shard is below its current one here. So neither
// a delayed answer nor that of a deposed leader discards the only copy.
void DuplicateDetector::handle_answer(ShardId source, const proto::ImportedRootsAnswer& answer) {
  const auto query = queries_.find(source);
  if (query == queries_.end() || query->second.after_object != ObjectId{answer.after_object()})
    return;
  if (answer.roots().empty()) {
    queries_.erase(query);
    return;
  }
  query->second = {.after_object = ObjectId{answer.roots().rbegin()->object()}};
  proto::Record record;
  proto::DiscardDuplicates& duplicates = *record.mutable_discard_duplicates();
  duplicates.set_other_shard(to_number(source));
  for (const proto::Fence& root : answer.roots()) {
    const Object* copy = authority_.get_store().find(ObjectId{root.object()});
    if (copy != nullptr && copy->is_root() && copy->epoch <= Epoch{root.epoch()})
      *duplicates.add_objects() = root;
  }
  if (duplicates.objects().empty()) return;
  spdlog::warn("discarding {} roots whose export to shard {} a forced recovery has lost",
               duplicates.objects_size(), to_number(source));
  proposer_.propose(std::move(record));
}

// A link's new leader causes a poll, so a query without one needs no deadline.
Instant DuplicateDetector::poll(Instant now) {
  Instant deadline = Instant::max();
  for (auto& [shard, query] : queries_) {
    if (!links_.request_link(shard)) continue;
    if (now >= query.send_time) {
      query.send_time = now + query_interval;
      proto::ShardMessage message;
      message.mutable_imported_roots_query()->set_after_object(to_number(query.after_object));
      links_.send(shard, std::move(message));
    }
    deadline = std::min(deadline, query.send_time);
  }
  return deadline;
}

void DuplicateDetector::start_queries() {
  has_started_queries_ = true;
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  for (std::uint32_t shard = 0; shard < get_shard_count(definition); ++shard) {
    if (shard != definition.shard()) queries_[ShardId{shard}] = {};
  }
}

}  // namespace nimbara::shard
