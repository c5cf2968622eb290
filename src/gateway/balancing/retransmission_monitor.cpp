#include "gateway/balancing/retransmission_monitor.h"

#include <algorithm>
#include <cmath>

namespace nimbara::gateway {
namespace {

constexpr std::size_t min_connection_count = 10;
constexpr std::size_t max_connection_count = 200;
constexpr Duration offer_timeout = 500ms;
// That is 32 frames, so 5% of loss affects 81% of the connections, and 1% affects 28%.
constexpr Duration loss_retention = 1'600ms;
// The delay rises linearly between these fractions of affected connections.
constexpr double healthy_fraction = 0.4;
constexpr double lossy_fraction = 0.6;
constexpr Duration max_delay = 100ms;

Duration compute_delay(double affected_fraction) {
  const double share = (affected_fraction - healthy_fraction) / (lossy_fraction - healthy_fraction);
  return std::chrono::duration_cast<Duration>(max_delay * std::clamp(share, 0.0, 1.0));
}

}  // namespace

void RetransmissionMonitor::offer_connection(const std::string& account, ConnectionId connection,
                                             Instant now) {
  if (const auto entry = connections_.find(account); entry != connections_.end()) {
    if (entry->second.id == connection) entry->second.offer_time = now;
    return;
  }
  if (counter_ == nullptr || connections_.size() >= max_connection_count) return;
  if (const auto counts = counter_->read_segment_counts(connection))
    connections_[account] = {connection, *counts, now, now, now};
}

LossDelays RetransmissionMonitor::measure_delays(Instant now) {
  // Rotation keeps the earliest clients from being the sample forever.
  if (connections_.size() >= max_connection_count) {
    connections_.erase(std::ranges::min_element(
        connections_, {}, [](const auto& entry) { return entry.second.start_time; }));
  }
  erase_if(connections_, [&](auto& entry) { return !update_counts(entry.second, now); });
  const auto affected_count = std::ranges::count_if(
      connections_, [&](const auto& entry) { return now < entry.second.loss_expiry_time; });
  const auto sample_size = static_cast<double>(std::max(connections_.size(), min_connection_count));
  const double fraction = static_cast<double>(affected_count) / sample_size;
  const double two_standard_errors = 1 / std::sqrt(sample_size);  // An upper bound.
  return {compute_delay(fraction - two_standard_errors), compute_delay(fraction)};
}

bool RetransmissionMonitor::update_counts(SampledConnection& connection, Instant now) {
  const auto counts = counter_->read_segment_counts(connection.id);
  if (!counts) return false;
  if (counts->retransmitted_count != connection.counts.retransmitted_count)
    connection.loss_expiry_time = now + loss_retention;
  connection.counts = *counts;
  return now - connection.offer_time < offer_timeout;
}

}  // namespace nimbara::gateway
