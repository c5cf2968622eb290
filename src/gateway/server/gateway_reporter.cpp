#include "gateway/server/gateway_reporter.h"

namespace nimbara::gateway {
namespace {

constexpr Duration max_report_interval =
    GatewayTiming::report_interval + 3 * GatewayTiming::timer_interval;

std::uint32_t to_report_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(to_microseconds(std::min<Duration>(duration, 1h)));
}

}  // namespace

void GatewayReporter::add_report(WorkerReport report) {
  stage_timers_.add_report(report.stages);
  reported_workers_.insert(report.worker_index);
  reports_[report.worker_index] = std::move(report);
}

// A gateway whose workers all hang must leave the directory.
void GatewayReporter::send_reports_if_due(Instant now) {
  if (has_left_ || reported_workers_.empty()) return;
  deadline_ = std::min(deadline_, now + max_report_interval);
  if (reported_workers_.size() < reports_.size() && now < deadline_) return;
  deadline_ = now + max_report_interval;
  reported_workers_.clear();
  proto::ToReplica message;
  *message.mutable_stage_report() = stage_timers_.take_report();
  for (auto& [shard, feed] : context_.links.get_feeds()) {
    if (feed.reference_count > 0) feed.link.send(message);
  }
  send_reports(/*is_leaving=*/false);
}

void GatewayReporter::report_departure() {
  has_left_ = true;
  reports_.assign(reports_.size(), {});
  if (context_.definition.is_installed()) send_reports(/*is_leaving=*/true);
}

const WorkerReport& GatewayReporter::select_typical_report() const {
  std::vector<const WorkerReport*> reports;
  for (std::size_t index = 0; index < reports_.size(); ++index) {
    if (context_.exchange.workers[index].count_connections() > 0)
      reports.push_back(&reports_[index]);
  }
  if (reports.empty()) return reports_.front();
  const auto median = reports.begin() + std::ssize(reports) / 2;
  std::ranges::nth_element(reports, median, {}, &WorkerReport::lowest_delay);
  return **median;
}

void GatewayReporter::send_reports(bool is_leaving) {
  const std::string& address = context_.options.advertised_address;
  if (!address.empty()) context_.links.open_feed(directory_shard);
  const WorkerReport& typical = select_typical_report();
  LoadReport load;
  Duration max_delay{};
  for (const WorkerReport& report : reports_) {
    load.add_report(report.load);
    max_delay = std::max(max_delay, report.lowest_delay);
  }
  for (auto& [shard, feed] : context_.links.get_feeds()) {
    proto::GatewayReport report;
    report.set_address(address.empty() ? context_.options.name : address);
    report.set_is_unadvertised(address.empty() || shard != directory_shard);
    report.set_is_leaving(is_leaving);
    if (const auto delay = typical.delays.find(shard); delay != typical.delays.end())
      report.set_delay_us(to_report_microseconds(delay->second));
    report.set_lateness_us(
        to_report_microseconds(std::max(typical.lateness, context_.lateness.get_lateness())));
    report.set_has_lost_clients(typical.has_lost_clients);
    if (shard == directory_shard) report.set_max_thread_delay_us(to_report_microseconds(max_delay));
    if (!report.is_unadvertised()) {
      load.write_loads(report);
      context_.advisor.write_assignment(report);
    } else if (shard == directory_shard) {
      report.add_loads()->set_session_count(context_.exchange.count_sessions());
    }
    proto::ToReplica message;
    message.set_gateway_report(report.SerializeAsString());
    feed.link.send(message);
  }
}

}  // namespace nimbara::gateway
