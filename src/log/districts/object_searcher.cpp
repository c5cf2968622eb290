// The leader sends an ExistenceQuery to every shard. The answer depends on what that shard has:
// - It answers "present" if it has the object, also in a pending message or loan, except a player
//   character in a returned loan.
// - It does not answer if it has the object in its outbox or has lent it, because that copy may be
//   outdated.
// - It answers "deleted" if the object is among the last 65,536 deletions of its leader.
// - Otherwise it answers since when it has lacked the object.
//
// The object is absent once every shard has given the same time in two consecutive rounds. Every
// shard then lacked it when the second round began, and an outbox keeps an object until its import
// is saved.
#include "log/districts/object_searcher.h"

#include "authority/state/cut_verification.h"
#include "log/districts/query_interval.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr Duration expiry_interval = 10s;

}  // namespace

std::optional<ObjectSearcher::SearchResult> ObjectSearcher::poll_search(SearchKey key,
                                                                        ObjectId id) {
  const Instant now = environment_.get_time();
  Search& search = searches_[key];
  if (search.query.round() == 0 || ObjectId{search.query.object()} != id) {
    search = {.start_time = now, .query_time = now};
    search.query.set_object(to_number(id));
    search.query.set_request_number(key);
    search.query.set_round(++last_round_);
  }
  search.is_used = true;
  if (!search.result && now >= search.query_time) send_queries(search);
  std::optional<SearchResult> result = search.result;
  if (!result) return std::nullopt;
  if (!result->is_found) {
    for (const auto& [shard, index] : search.answer_indexes)
      proposer_.propose(make_observation(shard, index));
  }
  searches_.erase(key);
  return result;
}

void ObjectSearcher::handle_query(ConnectionId connection, ShardId source,
                                  const proto::ExistenceQuery& query) {
  std::optional<proto::ExistenceAnswer> answer = reporter_.answer_query(query);
  if (!answer) return;
  proto::ShardMessage message;
  *message.mutable_existence_answer() = *std::move(answer);
  links_.send_answer(connection, source, std::move(message));
}

void ObjectSearcher::handle_answer(ShardId source, const proto::ExistenceAnswer& answer) {
  const proto::ExistenceQuery& query = answer.query();
  const auto entry = searches_.find(query.request_number());
  if (entry == searches_.end() || entry->second.query.round() != query.round() ||
      entry->second.result) {
    return;
  }
  LogIndex& index = entry->second.answer_indexes[source];
  index = std::max(index, LogIndex{answer.index()});
  if (record_answer(entry->second, source, answer)) send_queries(entry->second);
}

void ObjectSearcher::erase_abandoned_searches(Instant now) {
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + expiry_interval;
  std::erase_if(searches_, [](const auto& entry) { return !entry.second.is_used; });
  for (auto& [key, search] : searches_) search.is_used = false;
  reporter_.erase_unused_absences();
}

// It also asks the shards that have answered, because the object may have arrived there since.
void ObjectSearcher::send_queries(Search& search) {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  if (const auto answer = reporter_.answer_query(search.query))
    record_answer(search, ShardId{definition.shard()}, *answer);
  if (search.result) return;
  const Instant now = environment_.get_time();
  search.query_time = now + get_query_interval(now - search.start_time, searches_.size());
  proto::ShardMessage message;
  *message.mutable_existence_query() = search.query;
  for (std::uint32_t shard = 0; shard < get_shard_count(definition); ++shard) {
    if (shard != definition.shard()) links_.send(ShardId{shard}, message);
  }
}

// One round can miss a moving object. If two rounds have equal answers, every shard lacked the
// object at the start of the second.
bool ObjectSearcher::record_answer(Search& search, ShardId source,
                                   const proto::ExistenceAnswer& answer) {
  if (!answer.has_absent_since_us()) {
    search.result = SearchResult{.is_found = answer.has_root()};
    return false;
  }
  search.absences[source] = answer.absent_since_us();
  const std::size_t shard_count = get_shard_count(*authority_.get_metadata().definition);
  if (search.absences.size() < shard_count) return false;
  if (shard_count == 1 || search.absences == search.previous_absences) {
    search.result = SearchResult{};
    return false;
  }
  search.previous_absences = std::exchange(search.absences, {});
  search.query.set_round(++last_round_);
  return true;
}

}  // namespace nimbara::shard
