#include <algorithm>
#include <cmath>
#include <utility>

#include "core/check.h"
#include "tests/support/simulated_cluster.h"

namespace nimbara {
namespace {

// Every poll takes time, so a process that always asks for another can't stop the clock.
constexpr Duration poll_duration = 5us;
constexpr Duration wall_clock_origin = 1'800'000'000s;
constexpr Duration mean_steal_period = 40ms;

}  // namespace

SimulatedHost::SimulatedHost(Scheduler& scheduler, SimulatedNetwork& network, std::string address,
                             PeerIdentity identity)
    : scheduler_(scheduler),
      network_(network),
      address_(std::move(address)),
      identity_(std::move(identity)) {}

SimulatedHost::~SimulatedHost() { process_.reset(); }

void SimulatedHost::start(ProcessFactory factory) {
  factory_ = std::move(factory);
  restart();
}

void SimulatedHost::restart() {
  NIMBARA_CHECK(!is_running(), "host {} already runs a process", address_);
  has_power_ = true;
  failure_.clear();
  run_guarded([&] { process_ = factory_(*this); });
  schedule_run(scheduler_.get_time());
}

void SimulatedHost::kill() {
  process_.reset();
  ++generation_;
  inbox_.clear();
  queue_idle_times_.clear();
  busy_report_.start_time = Instant::max();
  next_run_time_ = Instant::max();
  is_paused_ = false;
  network_.close_all(*this);
}

void SimulatedHost::cut_power() {
  has_power_ = false;
  kill();
}

void SimulatedHost::resume() {
  is_paused_ = false;
  schedule_run(scheduler_.get_time());
}

void SimulatedHost::request_shutdown() {
  post([this] { process_->request_shutdown(); });
}

void SimulatedHost::post(std::function<void()> action) {
  if (!is_running()) return;
  inbox_.push_back(std::move(action));
  schedule_run(scheduler_.get_time());
}

Instant SimulatedHost::get_local_time() const {
  return std::max(scheduler_.get_time(), busy_until_);
}

Instant SimulatedHost::get_time() {
  if (clock_read_duration > Duration{}) consume_cpu(clock_read_duration);
  return get_local_time();
}

WallTime SimulatedHost::get_wall_time() {
  return WallTime{wall_clock_origin + get_time().time_since_epoch() + wall_clock_offset_};
}

ConnectionId SimulatedHost::dial(const std::string& address) {
  return network_.dial(*this, address);
}

void SimulatedHost::send(ConnectionId connection, std::string message) {
  network_.send(connection, std::move(message));
}

void SimulatedHost::close(ConnectionId connection) { network_.close(connection); }

std::size_t SimulatedHost::get_queued_byte_count(ConnectionId connection) {
  return network_.get_queued_byte_count(connection);
}

std::size_t SimulatedHost::get_partial_byte_count(ConnectionId connection) {
  return network_.get_partial_byte_count(connection);
}

void SimulatedHost::run_in_background(WorkQueue queue, std::function<void()> work,
                                      std::function<void()> completion) {
  Instant& idle_time = queue_idle_times_[queue];
  idle_time = std::max(idle_time, get_time()) +
              scheduler_.draw_duration(background_delay.minimum, background_delay.maximum);
  scheduler_.schedule(idle_time, [this, generation = generation_, work = std::move(work),
                                  completion = std::move(completion)] {
    if (generation == generation_) run_guarded(work);
    if (generation == generation_ && completion) post(completion);
  });
}

void SimulatedHost::consume_cpu(Duration duration) {
  cpu_time_ += duration;
  const Instant end_time =
      get_local_time() + std::chrono::duration_cast<Duration>(duration / cpu_share);
  while (busy_report_.start_time < end_time) {
    busy_until_ = std::max(get_local_time(), busy_report_.start_time);
    busy_report_.start_time = busy_until_ + busy_report_.interval;
    const Duration interval =
        busy_until_ - std::exchange(busy_message_time_, busy_until_).value_or(busy_until_);
    const std::string message =
        busy_report_.make_message(std::chrono::duration_cast<Duration>(interval * (1 - cpu_share)));
    for (const ConnectionId connection : busy_report_connections_) send(connection, message);
  }
  busy_until_ = end_time;
}

void SimulatedHost::schedule_busy_report(const std::vector<ConnectionId>& connections,
                                         BusyReport report) {
  busy_report_connections_ = connections;
  busy_report_ = report;
  busy_message_time_.reset();
}

Instant SimulatedHost::draw_runnable_time() {
  const Instant now = scheduler_.get_time();
  if (cpu_share >= 1) return now;
  const auto draw_period = [&](double share) {
    return from_seconds(-std::log1p(-scheduler_.draw_fraction()) * share *
                        to_seconds(mean_steal_period));
  };
  while (steal_end_time_ <= now) {
    steal_start_time_ = std::max(steal_end_time_, now - 1s) + draw_period(cpu_share);
    steal_end_time_ = steal_start_time_ + draw_period(1 - cpu_share);
  }
  return now < steal_start_time_ ? now : steal_end_time_;
}

void SimulatedHost::schedule_run(Instant time) {
  time = std::max({time, busy_until_, scheduler_.get_time()});
  if (!is_running() || time >= next_run_time_) return;
  next_run_time_ = time;
  scheduler_.schedule(time, [this, time] {
    if (time != next_run_time_) return;
    next_run_time_ = Instant::max();
    if (const Instant runnable_time = draw_runnable_time(); runnable_time > time) {
      return schedule_run(runnable_time);
    }
    if (!is_paused_) run_guarded([this] { run_process(); });
  });
}

void SimulatedHost::run_process() {
  for (const std::function<void()>& event : std::exchange(inbox_, {})) event();
  const Instant deadline = process_->poll();
  consume_cpu(poll_duration);
  if (process_->is_finished()) {
    kill();
  } else {
    schedule_run(deadline);
  }
}

void SimulatedHost::run_guarded(const std::function<void()>& action) {
  try {
    action();
  } catch (const std::exception& error) {
    failure_ = error.what();
    kill();
  }
}

}  // namespace nimbara
