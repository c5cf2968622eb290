#include <algorithm>
#include <cmath>
#include <utility>

#include "core/check.h"
#include "simulator/simulated_cluster.h"

namespace nimbara {
namespace {

// Every poll takes time, so a process that always asks for another can't stop the clock.
constexpr Duration poll_duration = 5us;
constexpr Duration wall_clock_origin = 1'800'000'000s;
constexpr Duration mean_steal_period = 40ms;

class SimulatedStage final : public Stage {
 public:
  explicit SimulatedStage(SimulatedHost& host) : host_(host) {}
  ~SimulatedStage() override { host_.kill(); }

  void request_shutdown() override { host_.request_shutdown(); }
  [[nodiscard]] bool is_finished() const override { return !host_.is_running(); }
  [[nodiscard]] Duration get_cpu_time() const override { return host_.get_cpu_time_until_now(); }

 private:
  SimulatedHost& host_;
};

class SimulatedSharedConnection final : public SharedConnection {
 public:
  SimulatedSharedConnection(SimulatedNetwork& network, ConnectionId connection)
      : network_(network), connection_(connection) {}

  void send(std::string message) override { network_.send(connection_, std::move(message)); }
  void flush_messages() override {}
  std::size_t get_queued_byte_count() override {
    return network_.get_queued_byte_count(connection_);
  }

 private:
  SimulatedNetwork& network_;
  ConnectionId connection_;
};

class SimulatedTransfer final : public ConnectionTransfer {
 public:
  SimulatedTransfer(SimulatedNetwork& network, ConnectionId connection)
      : network_(network), connection_(connection) {
    network.release_connection(connection);
  }
  ~SimulatedTransfer() override { network_.close(connection_); }

  ConnectionId take_connection() { return std::exchange(connection_, {}); }

 private:
  SimulatedNetwork& network_;
  ConnectionId connection_;
};

}  // namespace

SimulatedHost::SimulatedHost(Scheduler& scheduler, SimulatedNetwork& network, std::string address,
                             PeerIdentity identity, SimulatedHost* machine)
    : scheduler_(scheduler),
      network_(network),
      address_(std::move(address)),
      identity_(std::move(identity)),
      machine_(machine) {}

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
  for (const auto& [name, stage] : stages_) stage->schedule_run(scheduler_.get_time());
}

void SimulatedHost::request_shutdown() {
  post([this] { process_->request_shutdown(); });
}

void SimulatedHost::post(std::function<void()> action) {
  if (!is_running()) return;
  inbox_.push_back(std::move(action));
  schedule_run(scheduler_.get_time());
}

SimulatedHost& SimulatedHost::get_stage(const std::string& name) {
  if (machine_ != nullptr) return machine_->get_stage(name);
  std::unique_ptr<SimulatedHost>& stage = stages_[name];
  if (!stage)
    stage = std::make_unique<SimulatedHost>(scheduler_, network_, address_, identity_, this);
  return *stage;
}

std::unique_ptr<Stage> SimulatedHost::start_stage(const std::string& name,
                                                  const ProcessFactory& make_process) {
  SimulatedHost& stage = get_stage(name);
  NIMBARA_CHECK(!stage.is_running(), "host {} already runs the stage '{}'", address_, name);
  stage.process_ = make_process(stage);
  stage.schedule_run(scheduler_.get_time());
  return std::make_unique<SimulatedStage>(stage);
}

// The caller's local time may be ahead, and an earlier run would replace a directly scheduled one.
std::function<void()> SimulatedHost::make_waker() {
  return [this] {
    scheduler_.schedule(scheduler_.get_thread_time(),
                        [this] { schedule_run(scheduler_.get_time()); });
  };
}

std::shared_ptr<SharedConnection> SimulatedHost::share_connection(ConnectionId connection) {
  return std::make_shared<SimulatedSharedConnection>(network_, connection);
}

std::unique_ptr<ConnectionTransfer> SimulatedHost::release_connection(ConnectionId connection) {
  return std::make_unique<SimulatedTransfer>(network_, connection);
}

void SimulatedHost::adopt_connection(std::unique_ptr<ConnectionTransfer> transfer) {
  network_.adopt_connection(static_cast<SimulatedTransfer&>(*transfer).take_connection(), *this);
}

Duration SimulatedHost::get_cpu_time_until_now() const {
  const Duration remaining_time = get_local_time() - scheduler_.get_time();
  return cpu_time_ - std::chrono::duration_cast<Duration>(remaining_time * cpu_share);
}

Instant SimulatedHost::get_local_time() const {
  return std::max(scheduler_.get_time(), busy_until_);
}

Instant SimulatedHost::get_time() {
  if (const Duration cost = get_machine().clock_read_duration; cost > Duration{}) consume_cpu(cost);
  return get_local_time();
}

WallTime SimulatedHost::get_wall_time() {
  return WallTime{wall_clock_origin + get_time().time_since_epoch() +
                  get_machine().wall_clock_offset_};
}

ConnectionId SimulatedHost::dial(const std::string& address) {
  return network_.dial(*this, address);
}

void SimulatedHost::send(ConnectionId connection, std::string message) {
  if (const Duration duration = get_machine().send_duration; duration > Duration{})
    consume_cpu(duration);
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
  if (cpu_share >= 1) return machine_ == nullptr ? now : machine_->draw_runnable_time();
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
  if (machine_ != nullptr && time < next_run_time_) {
    time += scheduler_.draw_duration(machine_->stage_delay.minimum, machine_->stage_delay.maximum);
  }
  if (!is_running() || time >= next_run_time_) return;
  next_run_time_ = time;
  scheduler_.schedule(time, [this, time] {
    if (time != next_run_time_) return;
    next_run_time_ = Instant::max();
    if (const Instant runnable_time = draw_runnable_time(); runnable_time > time) {
      return schedule_run(runnable_time);
    }
    if (is_paused_ || get_machine().is_paused_) return;
    scheduler_.running_host = this;
    run_guarded([this] { run_process(); });
    scheduler_.running_host = nullptr;
  });
}

void SimulatedHost::run_process() {
  for (const std::function<void()>& event : std::exchange(inbox_, {})) event();
  const Instant deadline = process_->poll();
  consume_cpu(poll_duration);
  if (process_->is_finished()) {
    kill();
    if (machine_ != nullptr) machine_->schedule_run(scheduler_.get_time());
  } else {
    schedule_run(deadline);
  }
}

void SimulatedHost::run_guarded(const std::function<void()>& action) {
  try {
    action();
  } catch (const std::exception& error) {
    get_machine().failure_ = error.what();
    get_machine().kill();
  }
}

}  // namespace nimbara
