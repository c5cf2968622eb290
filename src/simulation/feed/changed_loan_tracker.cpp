#include "simulation/feed/changed_loan_tracker.h"

#include <algorithm>
#include <limits>

#include "index/query_pages.h"

namespace nimbara::simulation {
namespace {

constexpr Duration min_round_interval = 10ms;
// A search keeps using its round while it waits for the feeds, although later ones follow.
constexpr Duration round_retention = 5s;

proto::IndexQuery make_query() {
  proto::IndexQuery query;
  query.set_changed_loans(true);
  query.set_max_entry_count(std::numeric_limits<std::uint32_t>::max());
  return query;
}

}  // namespace

std::optional<Instant> ChangedLoanTracker::request_restore_time(Instant save_time,
                                                                const Filter& filter, Instant now) {
  const auto round = std::ranges::lower_bound(rounds_, save_time, {}, &Round::request_time);
  if (round == rounds_.end()) {
    request_round(now);
    return std::nullopt;
  }
  // A loan that the round does not list was restored by its reply.
  Instant time = round->reply_time;
  for (const auto& [key, change] : changes_) {
    if (change.first_request_time > round->request_time ||
        change.restore_time.value_or(Instant::max()) <= time ||
        !filter(read_key_loan(key), change.root)) {
      continue;
    }
    if (!change.restore_time) {
      request_round(now);
      return std::nullopt;
    }
    time = *change.restore_time;
  }
  return time;
}

void ChangedLoanTracker::handle_page(ShardId shard, const proto::ShardPage& page, Instant now) {
  if (!is_in_flight_ || page.request_number() != request_number_ || !page.is_ready()) return;
  pages_.at(to_number(shard)) = page;
  requests_.remove_request(shard);
  if (!std::ranges::all_of(pages_, &proto::ShardPage::is_ready)) return;
  if (!covers_all_transfers(pages_, earlier_indexes_)) return start_round(now);
  is_in_flight_ = false;
  record_page(merge_shard_pages(make_query(), pages_), now);
}

void ChangedLoanTracker::request_round(Instant now) {
  if (is_in_flight_) {
    if (now >= requests_.get_deadline()) send_due_requests(now);
  } else if (now >= request_time_ + min_round_interval) {
    // A forced recovery may have lowered the indexes since.
    for (proto::ShardPage& page : pages_) page.Clear();
    start_round(now);
  }
}

void ChangedLoanTracker::start_round(Instant now) {
  is_in_flight_ = true;
  ++request_number_;
  request_time_ = now;
  earlier_indexes_.clear();
  for (proto::ShardPage& page : pages_)
    earlier_indexes_.push_back(std::exchange(page, {}).log_index());
  for (ShardId shard{}; to_number(shard) < pages_.size(); shard = get_successor(shard))
    requests_.add_request(shard, shard);
  send_due_requests(now);
}

void ChangedLoanTracker::send_due_requests(Instant now) {
  proto::IndexRequest request;
  request.set_request_number(request_number_);
  *request.mutable_query() = make_query();
  proto::ToReplica message;
  message.set_index_request(request.SerializeAsString());
  for (const auto& due_request : requests_.take_due_requests(now)) send_(due_request.key, message);
}

void ChangedLoanTracker::record_page(const proto::IndexPage& page, Instant now) {
  if (page.has_more()) return;  // Thousands of loans are returning. The searches ask again.
  for (auto& [key, change] : changes_) change.restore_time = change.restore_time.value_or(now);
  for (const proto::IndexEntry& entry : page.entries()) {
    Change& change = changes_.try_emplace(entry.key(), Change{{}, request_time_}).first->second;
    change.root = from_proto(entry.object());
    change.restore_time.reset();
  }
  rounds_.push_back({request_time_, now});
  while (rounds_.size() > 1 && rounds_[1].reply_time + round_retention < now) rounds_.pop_front();
  std::erase_if(changes_, [&](const auto& entry) {
    return entry.second.restore_time.value_or(Instant::max()) <= rounds_.front().reply_time;
  });
}

}  // namespace nimbara::simulation
