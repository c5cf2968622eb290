#include "gateway/server/gateway_reporter.h"

#include "protocol/codec/area_keys.h"

namespace nimbara::gateway {
namespace {

constexpr Duration max_report_interval =
    GatewayTiming::report_interval + 3 * GatewayTiming::timer_interval;
constexpr Duration steal_sample_interval = 1s;

std::uint32_t to_report_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(to_microseconds(std::min<Duration>(duration, 1h)));
}

DelayRange get_delays(const WorkerReport& report, ShardId shard) {
  const auto entry = report.delays.find(shard);
  return entry == report.delays.end() ? DelayRange{} : entry->second;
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
  if (now >= steal_sample_time_ && context_.options.measure_stolen_share) {
    steal_sample_time_ = now + steal_sample_interval;
    stolen_share_ = context_.options.measure_stolen_share();
  }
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

const WorkerReport& GatewayReporter::select_typical_report(ShardId shard) const {
  std::vector<const WorkerReport*> reports;
  for (std::size_t index = 0; index < reports_.size(); ++index) {
    if (context_.exchange.workers[index].count_connections() > 0)
      reports.push_back(&reports_[index]);
  }
  if (reports.empty()) return reports_.front();
  const auto median = reports.begin() + std::ssize(reports) / 2;
  std::ranges::nth_element(reports, median, {}, [&](const WorkerReport* report) {
    return get_delays(*report, shard).minimum;
  });
  return **median;
}

// An input and its frame each pass the main thread and a worker, so the later of them counts.
void GatewayReporter::write_delays(ShardId shard, proto::PlacementReport& report) const {
  const WorkerReport& typical = select_typical_report(shard);
  const Duration lateness = std::max(typical.lateness, context_.lateness.get_lateness());
  const auto [minimum, maximum] = get_delays(typical, shard);
  const Duration main_lateness = minimum > Duration{} ? lateness - typical.lateness : Duration{};
  // The extremes of a starved worker lag behind, because it samples rarely.
  report.set_min_delay_us(to_report_microseconds(std::max(minimum + main_lateness, lateness)));
  report.set_max_delay_us(to_report_microseconds(std::max(maximum + main_lateness, lateness)));
  report.set_lateness_us(to_report_microseconds(lateness));
  report.set_is_slowed_by_load(typical.is_slowed_by_load);
  report.set_is_lossy(typical.is_lossy);
}

void GatewayReporter::write_loads(proto::PlacementReport& report) const {
  CellLoads loads;
  for (const WorkerReport& worker_report : reports_) {
    for (const auto& [cell, load] : worker_report.loads) {
      loads[cell].session_count += load.session_count;
      loads[cell].visible_object_count += load.visible_object_count;
    }
  }
  for (const auto& [cell, load] : loads) {
    report.add_cells(cell);
    report.add_cell_costs(static_cast<float>(
        estimate_cell_cost(load.session_count, static_cast<double>(load.visible_object_count))));
  }
  const std::shared_ptr<const proto::PlacementTable>& table = context_.content.placement->table;
  if (table && !context_.has_current_table) *report.mutable_table() = *table;
}

void GatewayReporter::send_reports(bool is_leaving) {
  const std::string& address = context_.options.advertised_address;
  if (!address.empty()) context_.links.open_feed(directory_shard);
  for (auto& [shard, feed] : context_.links.get_feeds()) {
    proto::PlacementReport report;
    report.set_address(address.empty() ? context_.options.name : address);
    report.set_is_unadvertised(address.empty());
    report.set_is_leaving(is_leaving);
    report.set_session_count(context_.exchange.count_sessions());
    report.set_cpu_share(static_cast<float>(
        std::ranges::max_element(reports_, {}, &WorkerReport::cpu_share)->cpu_share));
    report.set_stolen_share(static_cast<float>(stolen_share_));
    write_delays(shard, report);
    if (shard == directory_shard) write_loads(report);
    proto::ToReplica message;
    message.set_gateway_report(report.SerializeAsString());
    feed.link.send(message);
  }
}

}  // namespace nimbara::gateway
