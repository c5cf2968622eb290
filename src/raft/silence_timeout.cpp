#include "raft/silence_timeout.h"

#include <algorithm>
#include <utility>

namespace nimbara::raft {
namespace {

// A new leader attaches all its peers at once.
constexpr Duration warmup_duration = 2s;
constexpr int gap_factor = 3;
constexpr int gap_decay_divisor = 100;  // The longest gap shrinks by 10 ms per second.
// For a gap at which the shortest timeout expires.
constexpr Duration false_suspicion_hold = 10min;
// If a takeover blocks each new leader for longer than the timeout, every election causes the next.
// So from the second consecutive term shorter than this, each one doubles the next leader's
// timeout.
constexpr Duration min_stable_term_duration = 5s;
constexpr int max_short_term_count = 4;

}  // namespace

void SilenceTimeout::record_contact(Term term, Duration election_timeout) {
  const Duration now = context_.now;
  if (!contacts_.empty() && term > contacts_.rbegin()->first) {
    const bool is_short = now - contacts_.rbegin()->second.first_time < min_stable_term_duration;
    short_term_count_ = is_short ? std::min(short_term_count_ + 1, max_short_term_count) : 0;
  }
  Contacts& contacts = contacts_.try_emplace(term, Contacts{now, now}).first->second;
  const Duration gap = now - std::exchange(contacts.last_time, now);
  if (contacts_.size() > 2) contacts_.erase(contacts_.begin());
  record_gap(gap, election_timeout);
}

void SilenceTimeout::record_gap(Duration gap, Duration election_timeout) {
  // A far longer gap is a failure, which no timeout should outlast.
  if (gap <= get_longest_gap() || gap > 2 * election_timeout) return;
  longest_gap_ = gap;
  const bool is_false_suspicion = gap >= context_.options.min_silence_timeout;
  gap_decay_time_ = context_.now + (is_false_suspicion ? false_suspicion_hold : Duration{});
}

Duration SilenceTimeout::get_timeout(Duration election_timeout) const {
  const auto contacts = contacts_.find(context_.term);
  if (contacts == contacts_.end()) return election_timeout;
  const Duration term_duration = context_.now - contacts->second.first_time;
  if (short_term_count_ > 1 && term_duration < min_stable_term_duration) {
    const Duration backoff = context_.options.min_election_timeout * (1 << (short_term_count_ - 1));
    return std::max(election_timeout, std::min(backoff, context_.options.max_election_timeout));
  }
  if (term_duration < warmup_duration) return election_timeout;
  const Duration round_trip_allowance = election_timeout - context_.options.min_election_timeout;
  const Duration timeout = gap_factor * get_longest_gap() + round_trip_allowance;
  return std::min(std::max(timeout, context_.options.min_silence_timeout), election_timeout);
}

Duration SilenceTimeout::get_longest_gap() const {
  const Duration age = std::max(context_.now - gap_decay_time_, Duration{});
  return std::max(longest_gap_ - age / gap_decay_divisor, Duration{});
}

}  // namespace nimbara::raft
