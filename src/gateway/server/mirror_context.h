// The state of a gateway's main thread: the links, the mirror, and the schedule of the rounds.
#pragma once

#include "core/lateness_monitor.h"
#include "gateway/connection/level_mirror.h"
#include "gateway/mirror/mirrored_world.h"
#include "gateway/view/notice_queue.h"
#include "gateway/view/round_scheduler.h"
#include "gateway/worker/worker_exchange.h"

namespace nimbara::gateway {

struct MirrorContext {
  MirrorContext(Environment& main_environment, GatewayOptions gateway_options)
      : environment(main_environment), options(std::move(gateway_options)) {}

  // Returns whether a worker was recently saturated, or any thread waits for a CPU.
  [[nodiscard]] bool is_overloaded() const {
    return is_late || std::ranges::any_of(exchange.workers, [](const WorkerChannel& worker) {
             return worker.is_overloaded.load();
           });
  }

  Environment& environment;
  const GatewayOptions options;
  WorkerExchange exchange{options.worker_count};
  ShardLinks links{environment, options.replica_addresses};
  MirroredWorld world{links};
  RoundScheduler scheduler;
  NoticeQueue notices;
  InstalledDefinition definition;
  LevelMirror levels{environment, links, definition, *options.download_catalog};
  LatenessMonitor lateness{environment};
  CityContent content;
  bool is_late = false;            // The main thread has recently waited for a CPU.
  bool has_current_table = false;  // The present leader of shard 0 has sent the placement table.
  bool is_revoked = false;
};

}  // namespace nimbara::gateway
