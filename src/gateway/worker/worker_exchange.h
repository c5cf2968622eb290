// All mutable state that the threads of a gateway share.
#pragma once

#include <atomic>

#include "core/mailbox.h"
#include "core/stage.h"
#include "gateway/connection/gateway_context.h"
#include "gateway/worker/publication_queue.h"

namespace nimbara::gateway {

// An accepted connection on its way to a worker.
struct ArrivingConnection {
  ConnectionId id{};
  std::shared_ptr<const void> token;              // A copy of a WorkerChannel::connection_token.
  std::vector<std::string> messages;              // Those that another thread has read.
  std::unique_ptr<ConnectionTransfer> transport;  // Null for a worker on the main thread.
};

// From each worker that has the definition, a few times per second.
struct WorkerReport {
  std::size_t worker_index = 0;
  CellLoads loads;
  // As in DelayMonitor.
  std::map<ShardId, DelayRange> delays;  // Of each linked shard.
  Duration lateness{};
  double cpu_share = 0;
  bool is_slowed_by_load = false;
  bool is_lossy = false;
  proto::StageReport stages;
};

struct alignas(64) WorkerChannel {
  [[nodiscard]] std::size_t count_connections() const { return connection_token.use_count() - 1; }

  PublicationQueue publications;
  // The limit of connections bounds it. Its waker serves the other queues too.
  Mailbox<ArrivingConnection> connections{SIZE_MAX};
  // Those that a connection of another worker has displaced. Every worker gets each of them.
  Mailbox<ConnectionId> displaced_connections{SIZE_MAX};
  const std::shared_ptr<const void> connection_token = std::make_shared<char>();

  // The worker writes the remaining members.
  std::atomic<Instant> poll_time;
  std::atomic<std::uint32_t> session_count = 0;  // With those that await their first frame.
  std::atomic<std::uint32_t> established_session_count = 0;  // As of its latest report.
  std::atomic<Duration> round_duration;
  std::atomic<bool> awaits_mirror = false;  // A connection needs new states between the rounds.
  // As in DelayMonitor.
  std::atomic<bool> is_saturated = false;
  std::atomic<bool> is_overloaded = false;
};

struct WorkerExchange {
  explicit WorkerExchange(std::size_t worker_count) : workers(worker_count) {}

  [[nodiscard]] std::uint32_t count_sessions() const {
    std::uint32_t count = 0;
    for (const WorkerChannel& worker : workers) count += worker.session_count;
    return count;
  }
  [[nodiscard]] std::size_t count_connections() const {
    std::size_t count = 0;
    for (const WorkerChannel& worker : workers) count += worker.count_connections();
    return count;
  }

  SharedLimits limits;
  std::vector<WorkerChannel> workers;
  // While it is full, workers drop their inputs and reports.
  Mailbox<std::variant<UpstreamBatch, WorkerReport>> upstream{std::size_t{16} << 20U};
  std::atomic<double> main_cpu_share = 0;  // 0 if the only worker runs on the main thread.
};

}  // namespace nimbara::gateway
