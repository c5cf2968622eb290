#include "simulation/writer/changed_loan_tracker.h"

#include <algorithm>
#include <limits>

#include "index/query_pages.h"

namespace nimbara::simulation {
namespace {

constexpr Duration min_round_interval = 10ms;
// A search keeps using its round while it waits for the feeds, although later ones follow.
constexpr Duration round_retention = 5s;

}  // namespace

std::optional<Instant> ChangedLoanTracker::request_restore_time(Instant save_time,
                                                                const Filter& filter) {
  const auto round = std::ranges::lower_bound(rounds_, save_time, {}, &Round::request_time);
  if (round == rounds_.end()) {
    needs_round_ |= request_ == nullptr || request_time_ < save_time;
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
      needs_round_ |= request_ == nullptr;
      return std::nullopt;
    }
    time = *change.restore_time;
  }
  return time;
}

Instant ChangedLoanTracker::poll() {
  if (request_ != nullptr && request_->is_answered())
    record_page(std::exchange(request_, nullptr)->take_page());
  if (request_ != nullptr || !needs_round_) return Instant::max();
  const Instant now = environment_.get_time();
  if (now < request_time_ + min_round_interval) return request_time_ + min_round_interval;
  needs_round_ = false;
  request_time_ = now;
  proto::IndexQuery query;
  query.set_changed_loans(true);
  query.set_max_entry_count(std::numeric_limits<std::uint32_t>::max());
  request_ = std::make_unique<QueryScheduler::Request>(queries_, query, QueryScheduler::Rank{},
                                                       QueryScheduler::Callbacks{[] {}, [] {}});
  return Instant::max();
}

void ChangedLoanTracker::record_page(const proto::IndexPage& page) {
  if (page.has_more()) return;  // Thousands of loans are returning. The searches ask again.
  const Instant now = environment_.get_time();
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
