#include "gateway/server/thread_coordinator.h"

#include <spdlog/spdlog.h>

namespace nimbara::gateway {
namespace {

constexpr std::size_t plan_byte_count = 16'384;  // An estimate, for the limit of a mailbox.

}  // namespace

ThreadCoordinator::ThreadCoordinator(Environment& environment, GatewayOptions options)
    : environment_(environment), options_(std::move(options)), threads_(1) {
  NIMBARA_CHECK(options_.max_thread_count >= 1 &&
                    options_.max_thread_count <= max_gateway_thread_count &&
                    options_.sessions_per_thread >= 1,
                "max_thread_count is {}, and sessions_per_thread is {}", options_.max_thread_count,
                options_.sessions_per_thread);
  if (options_.max_thread_count > 1)
    threads_.front().mailbox->set_waker(get_stage_host(environment).make_waker());
}

ThreadSetup ThreadCoordinator::make_setup(std::size_t thread_index) {
  GatewayOptions options = options_;
  if (options.get_token_secret) options.token_secret = options.get_token_secret();
  // The replicas may have moved since the start.
  if (const auto& shards = threads_.front().report.shard_addresses; !shards.empty()) {
    options.replica_addresses = shards.front();
    options.other_shards.assign(shards.begin() + 1, shards.end());
  }
  return {std::move(options), shared_limits_, thread_index, *threads_.at(thread_index).mailbox,
          reports_};
}

void ThreadCoordinator::handle_reports() {
  std::vector<ThreadReport> reports = reports_.take_messages();
  if (reports.empty() || threads_.front().state == ThreadState::stopping) return;
  bool is_plan_due = false;
  for (ThreadReport& report : reports) {
    if (report.thread_index >= threads_.size()) continue;  // Its thread has stopped since.
    Thread& thread = threads_[report.thread_index];
    is_plan_due |= report.thread_index == 0 || thread.state == ThreadState::starting;
    if (thread.state == ThreadState::starting) thread.state = ThreadState::serving;
    thread.report = std::move(report);
  }
  if (!is_plan_due) return;
  const Instant now = environment_.get_time();
  plan_thread_count(now);
  update_states(now);
  while (threads_.size() < planner_.get_thread_count() &&
         threads_.back().state != ThreadState::stopping)
    start_thread();
  divide_areas(now);
  send_plan(now);
}

void ThreadCoordinator::request_shutdown() {
  for (Thread& thread : threads_) {
    thread.state = ThreadState::stopping;
    if (thread.stage) thread.stage->request_shutdown();
  }
}

bool ThreadCoordinator::is_finished() const {
  return std::ranges::all_of(
      threads_, [](const Thread& thread) { return !thread.stage || thread.stage->is_finished(); });
}

ThreadHealth ThreadCoordinator::combine_health(ThreadHealth health) const {
  for (const Thread& thread : threads_) {
    if (!thread.stage || thread.state == ThreadState::starting ||
        thread.state == ThreadState::stopping)
      continue;
    const ThreadReport& report = thread.report;
    health.is_lagging |= report.health.is_lagging;
    health.established_session_count += report.health.established_session_count;
    health.linked_shards.insert(report.health.linked_shards.begin(),
                                report.health.linked_shards.end());
    if (!health.unready_reason.empty()) continue;
    health.unready_reason =
        environment_.get_time() - report.time > GatewayTiming::max_healthy_report_age
            ? fmt::format("thread {} does not answer", report.thread_index)
            : report.health.unready_reason;
  }
  return health;
}

void ThreadCoordinator::plan_thread_count(Instant now) {
  std::size_t session_count = 0;
  ThreadLoad load;
  for (const Thread& thread : threads_) {
    session_count += thread.report.session_count;
    if (now - thread.report.time > GatewayTiming::max_healthy_report_age) continue;
    const ThreadLoad& other = thread.report.thread_load;
    load = {std::max(load.cpu_share, other.cpu_share),
            std::max(load.round_duration, other.round_duration),
            std::min(load.round_cpu_share, other.round_cpu_share),
            std::max(load.login_count, other.login_count)};
  }
  const std::size_t former_count = planner_.get_thread_count();
  planner_.record_load(session_count, load, now);
  if (planner_.get_thread_count() == former_count) return;
  spdlog::info(
      "changing from {} to {} threads for {} sessions; the busiest uses {:.0f}% of a CPU, and {} "
      "ms per round",
      former_count, planner_.get_thread_count(), session_count, 100 * load.cpu_share,
      load.round_duration / 1ms);
}

void ThreadCoordinator::start_thread() {
  Thread& thread = threads_.emplace_back();
  const ThreadSetup setup = make_setup(threads_.size() - 1);
  thread.stage =
      get_stage_host(environment_)
          .start_stage(fmt::format("clients{}", setup.thread_index),
                       [setup](Environment& environment) {
                         setup.mailbox.set_waker(get_stage_host(environment).make_waker());
                         return std::make_unique<GatewayThread>(environment, setup);
                       });
}

// Only the last thread stops, so that the indexes stay contiguous.
void ThreadCoordinator::update_states(Instant now) {
  using enum ThreadState;
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    Thread& thread = threads_[index];
    if (thread.state == serving) thread.stop_time = now + GatewayTiming::min_thread_drain_duration;
    if (thread.state == serving || thread.state == draining)
      thread.state = index < planner_.get_thread_count() ? serving : draining;
  }
  Thread& last = threads_.back();
  if (last.state == draining && last.report.is_idle && last.report.time >= last.stop_time) {
    last.state = stopping;
    last.stage->request_shutdown();
  } else if (last.state == stopping && last.stage->is_finished()) {
    threads_.pop_back();
  }
}

void ThreadCoordinator::divide_areas(Instant now) {
  const auto serving_end = std::ranges::find_if(
      threads_, [](const Thread& thread) { return thread.state != ThreadState::serving; });
  std::vector<AreaCost> costs;
  for (const Thread& thread : std::span(threads_.begin(), serving_end))
    costs.push_back({thread.report.area_keys, thread.report.thread_load.cpu_share});
  if (areas_.divide_costs(costs, now)) return;
  std::vector<std::uint64_t> keys;
  for (const Thread& thread : threads_)
    keys.insert(keys.end(), thread.report.area_keys.begin(), thread.report.area_keys.end());
  areas_.divide_keys(std::move(keys), serving_end - threads_.begin(), now);
}

void ThreadCoordinator::send_plan(Instant now) {
  const auto plan = std::make_shared<ThreadPlan>();
  plan->areas = areas_;
  plan->directory = threads_.front().report.directory;
  plan->levels = threads_.front().report.levels;
  for (const Thread& thread : threads_) {
    const ThreadReport& report = thread.report;
    const bool is_running =
        thread.state == ThreadState::serving || thread.state == ThreadState::draining;
    const bool is_ready = is_running &&
                          now - report.time <= GatewayTiming::max_routing_report_age &&
                          report.health.unready_reason.empty();
    plan->threads.push_back({.mailbox = thread.mailbox,
                             .accepts_connections = is_ready && !report.health.is_lagging,
                             .accepts_logins = is_ready,
                             .session_count = report.session_count});
    plan->load.add_report(report.load);
  }
  for (const Thread& thread : threads_) {
    if (!thread.mailbox->is_full()) thread.mailbox->push_message(plan, plan_byte_count);
  }
}

}  // namespace nimbara::gateway
