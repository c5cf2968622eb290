// Runs a gateway's workers, and gives each accepted connection to one of them for good.
#pragma once

#include "gateway/server/mirror_context.h"
#include "gateway/worker/worker.h"

namespace nimbara::gateway {

// It belongs to the main thread. A single worker runs on that thread, and otherwise each has its
// own.
class WorkerPool {
 public:
  // Requires a publication for each worker. A worker on the main thread calls `handle_batches`
  // where another would wake that thread.
  WorkerPool(MirrorContext& context, std::function<void()> handle_batches);

  // These three are for the players' connections.
  void handle_connect(ConnectionId connection);
  void handle_message(ConnectionId connection, std::string_view bytes);
  void handle_disconnect(ConnectionId connection);
  // Makes a worker on the main thread pass on the inputs that it has read.
  void flush_local_worker() {
    if (local_worker_) local_worker_->flush_messages();
  }
  [[nodiscard]] Instant poll();
  void request_shutdown();
  [[nodiscard]] bool is_finished() const;

  // Returns why the gateway accepts no connection, or null.
  [[nodiscard]] const char* find_refusal() const;
  // Returns the index of a worker that has not polled for `duration`.
  [[nodiscard]] std::optional<std::size_t> find_silent_worker(Duration duration) const;
  // The share of a worker with its own thread is that of its latest report.
  [[nodiscard]] std::size_t count_established_sessions() const;

 private:
  struct AcceptedConnection {
    std::size_t worker_index = 0;
    ArrivingConnection connection;
  };

  [[nodiscard]] std::size_t choose_worker() const;

  MirrorContext& context_;
  std::vector<WorkerChannel>& channels_ = context_.exchange.workers;
  std::map<ConnectionId, AcceptedConnection> accepted_connections_;  // Until the next poll.
  bool is_shutting_down_ = false;
  std::unique_ptr<Worker> local_worker_;
  std::vector<std::unique_ptr<Stage>> stages_;
};

}  // namespace nimbara::gateway
