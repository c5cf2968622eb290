// Tells the shards' leaders of this gateway's delay and rounds, and shard 0 of its load.
#pragma once

#include "gateway/server/mirror_context.h"
#include "protocol/codec/stage_timers.h"

namespace nimbara::gateway {

class GatewayReporter {
 public:
  explicit GatewayReporter(MirrorContext& context) : context_(context) {}

  void add_report(WorkerReport report);
  // Sends once every worker has reported again, or is overdue.
  void send_reports_if_due(Instant now);
  // No report follows.
  void report_departure();

 private:
  // Returns the report of the worker with the median delay to `shard`, among those that have
  // connections.
  [[nodiscard]] const WorkerReport& select_typical_report(ShardId shard) const;
  void write_delays(ShardId shard, proto::PlacementReport& report) const;
  void write_loads(proto::PlacementReport& report) const;
  void send_reports(bool is_leaving);

  MirrorContext& context_;
  std::vector<WorkerReport> reports_{context_.exchange.workers.size()};  // The latest, by worker.
  std::set<std::size_t> reported_workers_;                               // Since the latest send.
  StageTimers stage_timers_;
  Instant deadline_ = Instant::max();
  Instant steal_sample_time_;
  double stolen_share_ = 0;
  bool has_left_ = false;
};

}  // namespace nimbara::gateway
