#include "log/control/gateway_lag_monitor.h"

#include <algorithm>
#include <utility>

#include "log/peers/log_timing.h"

namespace nimbara::shard {

void GatewayLagMonitor::record_wait(ConnectionId connection, Duration wait) {
  std::optional<Duration>& new_wait = readers_[connection].new_wait;
  new_wait = std::max(new_wait.value_or(wait), wait);
}

void GatewayLagMonitor::poll(Instant now) {
  const auto is_recent = [&](Instant time) { return now - time < log_timing.gateway_lag_memory; };
  bool has_timely_reader = false;
  bool has_long_lag = false;
  for (auto entry = readers_.begin(); entry != readers_.end();) {
    Reader& reader = entry->second;
    if (const std::optional<Duration> wait = std::exchange(reader.new_wait, std::nullopt)) {
      reader.contact_time = now;
      if (*wait > Duration{}) reader.lag_time = now;
      if (*wait >= log_timing.max_gateway_lag) reader.long_lag_time = now;
    }
    if (!is_recent(reader.contact_time)) {
      entry = readers_.erase(entry);
      continue;
    }
    has_timely_reader |= !is_recent(reader.lag_time);
    has_long_lag |= is_recent(reader.long_lag_time);
    ++entry;
  }
  are_gateways_overloaded_ = has_long_lag && !has_timely_reader;
}

}  // namespace nimbara::shard
