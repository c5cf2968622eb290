#include "log/districts/held_query_table.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_query_count = 65'536;

}  // namespace

void HeldQueryTable::add_query(HeldQuery held) {
  if (queries_.size() == max_query_count) return;
  const Number number = ++last_number_;
  expiry_times_.emplace(held.expiry_time, number);
  watchers_[held.watched_object].insert(number);
  if (held.blocking_shard) blocked_numbers_[*held.blocking_shard].insert(number);
  queries_.emplace(number, std::move(held));
}

std::vector<HeldQuery> HeldQueryTable::take_expired_queries(Instant now) {
  std::vector<HeldQuery> queries;
  while (get_expiry_time() <= now) queries.push_back(take_query(expiry_times_.begin()->second));
  return queries;
}

std::vector<HeldQuery> HeldQueryTable::take_blocked_queries(ShardId shard) {
  std::vector<HeldQuery> queries;
  const std::set<Number>& numbers = blocked_numbers_[shard];
  while (!numbers.empty()) queries.push_back(take_query(*numbers.begin()));
  return queries;
}

std::vector<HeldQuery> HeldQueryTable::take_watching_queries(ObjectId id, const Filter& filter) {
  std::vector<HeldQuery> queries;
  const auto watchers = watchers_.find(id);
  if (watchers == watchers_.end()) return queries;
  for (const Number number : std::vector(watchers->second.begin(), watchers->second.end())) {
    if (filter(queries_.at(number))) queries.push_back(take_query(number));
  }
  return queries;
}

HeldQuery HeldQueryTable::take_query(Number number) {
  HeldQuery held = std::move(queries_.at(number));
  queries_.erase(number);
  expiry_times_.erase({held.expiry_time, number});
  std::set<Number>& watchers = watchers_.at(held.watched_object);
  watchers.erase(number);
  if (watchers.empty()) watchers_.erase(held.watched_object);
  if (held.blocking_shard) blocked_numbers_.at(*held.blocking_shard).erase(number);
  return held;
}

}  // namespace nimbara::shard
