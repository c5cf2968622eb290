// Starts and stops a gateway's further threads as its load changes, and sends all threads the plan.
#pragma once

#include "gateway/server/gateway_thread.h"

namespace nimbara::gateway {

// It runs on the main thread. Every thread polls at least every 20 ms, so neither a report nor a
// plan needs a wake-up.
class ThreadCoordinator {
 public:
  ThreadCoordinator(Environment& environment, GatewayOptions options);

  [[nodiscard]] ThreadSetup make_setup(std::size_t thread_index);
  // Call it in each poll of the main thread.
  void handle_reports();
  void request_shutdown();

  // Returns whether all threads but the main one have finished.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] std::size_t get_thread_count() const { return threads_.size(); }
  [[nodiscard]] std::size_t count_connections() const { return shared_limits_.count_connections(); }
  // Adds the latest reports of the other threads to the `health` of the main one.
  [[nodiscard]] ThreadHealth combine_health(ThreadHealth health) const;

 private:
  enum class ThreadState : std::uint8_t {
    starting,  // It has sent no report.
    serving,
    draining,  // It has no area.
    stopping,
  };
  struct Thread {
    std::shared_ptr<ThreadMailbox> mailbox =
        std::make_shared<ThreadMailbox>(max_mailbox_byte_count);
    std::unique_ptr<Stage> stage;  // Null for the main thread.
    ThreadState state = ThreadState::starting;
    Instant stop_time;  // A draining thread stays at least until then.
    ThreadReport report;
  };

  void plan_thread_count(Instant now);
  void start_thread();
  void update_states(Instant now);
  void divide_areas(Instant now);
  void send_plan(Instant now);

  Environment& environment_;
  const GatewayOptions options_;
  SharedLimits shared_limits_;
  Mailbox<ThreadReport> reports_{max_mailbox_byte_count};
  ThreadCountPlanner planner_{options_.max_thread_count, options_.sessions_per_thread,
                              options_.cpus_per_thread};
  ThreadAreas areas_;
  std::vector<Thread> threads_;  // Last, because their stages use the other members.
};

}  // namespace nimbara::gateway
