#include "gateway/balancing/delay_monitor.h"

#include <algorithm>
#include <cmath>

namespace nimbara::gateway {
namespace {

constexpr Duration interval_duration = 100ms;
constexpr std::size_t range_interval_count = 4;
constexpr Duration max_stall_delay = 30ms;
constexpr Duration min_stall = 180ms;  // Linux retransmits after at least 200 ms.
constexpr Duration stall_retention = 2'500ms;
constexpr Duration account_quota_lifetime = 1s;  // After its latest sample.
// An account has at most three samples per interval, so no single one decides either statistic.
constexpr std::size_t min_median_sample_count = 25;
constexpr std::size_t min_trial_count = 50;
// So 5% of loss counts as much as the repair of one loss takes.
constexpr Duration full_loss_delay = 20 * min_loss_delay;
constexpr Duration max_loss_delay = 100ms;
constexpr Duration loss_retention = 2s;
constexpr double max_healthy_loss_fraction = 0.025;
// A busy gateway reads its clients late, and a saturated one its feed too.
constexpr double busy_cpu_share = 0.6;
constexpr double saturated_cpu_share = 0.9;
constexpr Duration max_healthy_machine_delay = 15ms;
constexpr Duration saturation_retention = 2s;  // Outlasts the samples of a DelayWindow.

}  // namespace

// A leader's packet loss stalls each gateway at other times. So a few long stalls must not make
// clients leave, but must keep those of other gateways from coming.
void DelayMonitor::ShardDelays::record_round_trip(Duration round_trip, Instant now) {
  if (round_trip >= min_stall) {
    stall = round_trip;
    stall_expiry_time = now + stall_retention;
  }
  std::shift_left(latest_round_trips.begin(), latest_round_trips.end(), 1);
  latest_round_trips.back() = std::max(round_trip, Duration{});
  round_trips.add_sample(
      now, std::min(round_trip, std::ranges::min(latest_round_trips) + max_stall_delay));
}

Instant DelayMonitor::poll() {
  const Instant deadline = lateness_.poll();
  const Instant now = environment_.get_time();
  for (const FeedStatus& feed : links_.get_feeds()) {
    const Instant time = feed.confirmed_time;
    const auto [entry, is_new] = shards_.try_emplace(feed.shard);
    if (std::exchange(entry->second.confirmed_time, time) == time || is_new) continue;
    entry->second.record_round_trip(feed.round_trip, now);
  }
  if (now - interval_start_time_ >= interval_duration) finish_interval(now);
  return deadline;
}

void DelayMonitor::record_client_sample(const std::string& account, const RoundTripSample& sample,
                                        Instant now) {
  AccountQuota& quota = account_quotas_[account];
  if (now < quota.next_sample_time) return;
  quota.next_sample_time = now + min_sample_interval;
  client_samples_.excesses.push_back(sample.excess);
  if (!sample.follows_timely_samples || now < quota.next_loss_time) return;
  ++client_samples_.trial_count;
  if (sample.excess < min_loss_delay) return;
  ++client_samples_.loss_count;
  quota.next_loss_time = now + min_timely_sample_count * min_sample_interval;
}

DelayRange DelayMonitor::get_delays(ShardId shard) const {
  const auto entry = shards_.find(shard);
  return entry == shards_.end() ? DelayRange{} : entry->second.range;
}

bool DelayMonitor::is_lossy() const {
  return recent_loss_count_ >
         max_healthy_loss_fraction * std::max<double>(recent_trial_count_, min_trial_count);
}

bool DelayMonitor::is_saturated() const { return cpu_meter_.get_share() > saturated_cpu_share; }

bool DelayMonitor::is_overloaded() const {
  return interval_start_time_ < saturation_end_time_ || get_lateness() > min_loss_delay / 2;
}

void DelayMonitor::finish_interval(Instant now) {
  const double elapsed_s = to_seconds(now - std::exchange(interval_start_time_, now));
  cpu_meter_.take_sample(environment_, now);
  const double cpu_share = get_cpu_share();
  if (cpu_share > busy_cpu_share) busy_end_time_ = now + saturation_retention;
  if (cpu_share > saturated_cpu_share) saturation_end_time_ = now + saturation_retention;

  const double decay = std::exp(-elapsed_s / to_seconds(loss_retention));
  recent_trial_count_ =
      decay * recent_trial_count_ + static_cast<double>(client_samples_.trial_count);
  recent_loss_count_ = decay * recent_loss_count_ + static_cast<double>(client_samples_.loss_count);
  client_delays_.add_sample(now, take_client_delay());
  const LossDelays loss_delays = retransmissions_.measure_delays(now);
  const Duration client_delay =
      std::max(client_delays_.get_tail(now).value_or(Duration{}), loss_delays.minimum);
  erase_if(account_quotas_, [&](const auto& entry) {
    return now > entry.second.next_sample_time + account_quota_lifetime;
  });
  std::erase_if(shards_,
                [&](const auto& entry) { return !links_.get_feed(entry.first).is_linked; });
  is_slowed_by_load_ = now < saturation_end_time_;
  for (auto& [shard, delays] : shards_) {
    // Without a tail, the probes are answered more rarely than twice per second.
    const Duration machine_delay =
        get_lateness() + delays.round_trips.get_tail(now).value_or(now - delays.confirmed_time);
    is_slowed_by_load_ |= now < busy_end_time_ && machine_delay <= max_healthy_machine_delay;
    delays.totals.push_back(machine_delay + client_delay);
    if (elapsed_s > 2 * to_seconds(interval_duration))
      delays.totals.push_back(delays.totals.back());
    while (delays.totals.size() > range_interval_count) delays.totals.pop_front();
    const auto [minimum, maximum] = std::ranges::minmax(delays.totals);
    const bool is_minimum_known =
        delays.totals.size() == range_interval_count && !links_.get_feed(shard).is_resuming;
    delays.range = {is_minimum_known ? minimum : Duration{},
                    now < delays.stall_expiry_time ? std::max(maximum, delays.stall) : maximum};
    delays.range.maximum = std::max(delays.range.maximum, machine_delay + loss_delays.maximum);
  }
}

Duration DelayMonitor::take_client_delay() {
  auto [excesses, trial_count, loss_count] = std::exchange(client_samples_, {});
  const Duration loss_delay = std::min<Duration>(
      full_loss_delay * loss_count / std::max(trial_count, min_trial_count), max_loss_delay);
  if (excesses.size() < min_median_sample_count) return loss_delay;
  const auto median = excesses.begin() + std::ssize(excesses) / 2;
  std::ranges::nth_element(excesses, median);
  return *median + loss_delay;
}

}  // namespace nimbara::gateway
