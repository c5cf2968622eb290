#include "log/directory/slow_gateways.h"

#include <vector>

#include "coordinator/median.h"

namespace nimbara::shard {
namespace {

constexpr Duration comparison_interval = 200ms;
constexpr Duration report_timeout = 3s;

}  // namespace

void SlowGateways::record_report(ConnectionId connection, const proto::GatewayReport& report,
                                 Instant now) {
  Gateway& gateway = gateways_[connection];
  gateway.report_time = now;
  gateway.figures.set_role(proto::SlowMachine::ROLE_GATEWAY);
  gateway.figures.set_name(report.address());
  gateway.figures.set_delay_us(report.delay_us());
  gateway.figures.set_lateness_us(report.lateness_us());
  if (!gateway.detector.is_slow()) gateway.figures.clear_action();
  if (report.has_lost_clients()) gateway.figures.set_action("clients switched");
  compare_gateways(now);
}

void SlowGateways::describe_slow_machines(proto::Status& status) const {
  for (const auto& [connection, gateway] : gateways_) {
    if (gateway.detector.is_slow()) *status.add_slow_machines() = gateway.figures;
  }
}

void SlowGateways::compare_gateways(Instant now) {
  if (now < comparison_time_) return;
  comparison_time_ = now + comparison_interval;
  std::erase_if(gateways_,
                [&](const auto& entry) { return now - entry.second.report_time > report_timeout; });
  std::vector<Duration> delays;
  delays.reserve(gateways_.size());
  for (const auto& [connection, gateway] : gateways_)
    delays.emplace_back(gateway.figures.delay_us() * 1us);
  const Duration peer_delay = coordinator::find_lower_median(delays);
  for (auto& [connection, gateway] : gateways_) {
    gateway.figures.set_peer_delay_us(to_microseconds(peer_delay));
    gateway.detector.compare_delays(now, gateway.figures.delay_us() * 1us, peer_delay);
  }
}

}  // namespace nimbara::shard
