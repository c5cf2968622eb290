#include "tools/harness/bot_thread.h"

#include <thread>

#include "tools/harness/core_plan.h"

namespace nimbara::bench {
namespace {

// An idle thread wakes only at this interval: a wake-up per frame or per send costs about as much
// as the work, and on loopback the gateway pays for the former. It bounds the lag of an inexact
// stamp, and what sleeping adds to the lag of a send.
constexpr Duration read_interval = 500us;
// The gateways send in bursts, so reading and decrypting all ready frames can take milliseconds.
constexpr std::size_t messages_per_timer_run = 16;

}  // namespace

// Stands in for one bot in the event loop.
class BotThread::EventStamper final : public Process {
 public:
  EventStamper(BotThread& thread, std::size_t bot_index) : thread_(thread), bot_index_(bot_index) {}

  void handle_connect(ConnectionId connection, const PeerIdentity& /*peer*/) override {
    ++thread_.connection_change_count_;
    queue_event({NetworkEvent::Type::connect, connection}, {Instant::clock::now()});
  }
  void handle_message(ConnectionId connection, std::string_view message) override {
    queue_event({NetworkEvent::Type::message, connection, std::string(message)},
                thread_.has_packet_loss_ ? net::MessageArrival{Instant::clock::now()}
                                         : thread_.loop_.get_arrival());
    if (++thread_.message_count_ % messages_per_timer_run == 0) thread_.run_due_timers();
  }
  void handle_disconnect(ConnectionId connection) override {
    ++thread_.connection_change_count_;
    queue_event({NetworkEvent::Type::disconnect, connection}, {Instant::clock::now()});
  }
  [[nodiscard]] Instant poll() override { return Instant::max(); }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

 private:
  // The event was not readable at read_time_. An older packet has waited for a retransmission.
  void queue_event(NetworkEvent event, const net::MessageArrival& arrival) {
    event.stamp.time = std::max(arrival.time, thread_.read_time_);
    if (!arrival.is_exact) event.stamp.max_lag = event.stamp.time - thread_.read_time_;
    thread_.scheduler_.queue_event(bot_index_, std::move(event));
  }

  BotThread& thread_;
  std::size_t bot_index_;
};

BotThread::BotThread() = default;

BotThread::~BotThread() { request_stop(); }

net::Host& BotThread::add_host(net::HostOptions options) {
  return loop_.add_host(std::move(options));
}

void BotThread::add_bot(net::Host& host, StampedProcess& bot) {
  host.start(
      *stampers_.emplace_back(std::make_unique<EventStamper>(*this, scheduler_.add_bot(bot))));
}

void BotThread::start(std::vector<int> cpus, bool has_packet_loss) {
  has_packet_loss_ = has_packet_loss;
  completion_ = std::async(std::launch::async, &BotThread::run_bots, this, std::move(cpus));
}

void BotThread::run_bots(const std::vector<int>& cpus) {
  const ScopedAffinity affinity(cpus);
  bool is_shutting_down = false;
  while (!is_stop_requested_ && !(is_shutting_down && scheduler_.is_finished())) {
    if (!is_shutting_down && is_shutdown_requested_) {
      is_shutting_down = true;
      scheduler_.request_shutdown();
    }
    const Instant work_time = scheduler_.run_step(Instant::clock::now());
    const Instant now = Instant::clock::now();
    if (now >= read_time_ + read_interval) {
      read_sockets(now);
    } else if (work_time > now) {
      std::this_thread::sleep_for(read_time_ + read_interval - now);
    }
  }
  read_sockets(Instant::clock::now());
  while (scheduler_.has_queued_events()) scheduler_.run_step(Instant::clock::now());
  loop_.stop();
  loop_.run();  // Closes the connections.
}

void BotThread::read_sockets(Instant now) {
  loop_.run_ready();
  read_time_ = now;
}

}  // namespace nimbara::bench
