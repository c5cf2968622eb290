#include "net/event_loop.h"

#include <sys/resource.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>

#include "net/socket_host.h"

namespace nimbara::net {
namespace {

// A round runs every handler that is queued at its start, and includes one epoll_wait.
constexpr std::size_t min_round_limit = 4;
constexpr std::size_t sockets_per_round = 128;  // The size of Asio's epoll event array.
constexpr Duration exit_flush_timeout = 200ms;

// The usual soft limit of 1,024 is below one gateway's connections.
void raise_file_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

class EventLoop::Implementation {
 public:
  explicit Implementation(const LoopOptions& options) : state_(options) {
    if (options.is_timing_player_links) state_.poller.enable_timing();
  }

  Host& add_host(HostOptions options) {
    return *hosts_.emplace_back(std::make_unique<SocketHost>(state_, std::move(options)));
  }

  void handle_termination_signals() {
    std::signal(SIGPIPE, SIG_IGN);  // A server outlives the reader of its log.
    signals_.add(SIGTERM);
    signals_.add(SIGINT);
    signals_.add(SIGHUP);  // By convention it asks a server to reload, and must not end it.
    wait_for_signal();
  }

  void run() {
    try {
      while (is_running()) {
        if (state_.hosts_to_poll.empty()) state_.context.run_one();
        run_ready();
      }
    } catch (...) {
      stop_hosts();
      throw;
    }
    stop_hosts();
    finish_closing_connections();
  }

  void run_ready() {
    deliver_ready_events();
    poll_hosts();
    state_.poller.schedule_read();
    state_.senders.measure_utilization();
  }

  [[nodiscard]] MessageArrival get_arrival() const { return state_.poller.get_arrival(); }

  void post(std::function<void()> function) { asio::post(state_.context, std::move(function)); }

  void request_shutdown() {
    // By index, because a process may add a host.
    for (std::size_t index = 0; index < hosts_.size(); ++index) hosts_[index]->request_shutdown();
  }

  void stop() { is_stopped_ = true; }

 private:
  [[nodiscard]] bool is_running() const {
    return !is_stopped_ && (!state_.has_started_host || state_.running_host_count > 0);
  }

  void wait_for_signal() {
    signals_.async_wait([this](const ErrorCode& error, int signal_number) {
      if (error) return;
      wait_for_signal();
      if (signal_number != SIGHUP) return request_shutdown();
      for (const auto& host : hosts_) host->reload_server_certificate();
    });
  }

  // The limit lets every ready socket deliver, and keeps a flood from postponing the poll. It is a
  // count and not a duration, so that it also holds right after SIGCONT. The poller's sockets
  // share one handler, so they need no rounds of their own.
  void deliver_ready_events() {
    const std::size_t asio_socket_count =
        state_.open_connection_count - state_.poller.get_socket_count();
    const std::size_t round_limit = min_round_limit + asio_socket_count / sockets_per_round;
    for (std::size_t round = 0; round < round_limit && state_.context.poll_one() > 0; ++round) {
      is_round_finished_ = false;
      asio::post(state_.context, [this] { is_round_finished_ = true; });
      while (!is_round_finished_) state_.context.poll_one();
    }
  }

  void poll_hosts() {
    polled_hosts_.clear();
    polled_hosts_.swap(state_.hosts_to_poll);
    for (SocketHost* host : polled_hosts_) host->poll();
  }

  void stop_hosts() {
    for (const auto& host : hosts_) host->stop();
  }

  void finish_closing_connections() {
    const Instant deadline = Instant::clock::now() + exit_flush_timeout;
    while (state_.open_connection_count > 0 && state_.context.run_one_until(deadline) > 0) {
      state_.poller.schedule_read();
    }
  }

  LoopState state_;
  asio::executor_work_guard<Executor> work_guard_{state_.context.get_executor()};
  asio::signal_set signals_{state_.context};
  std::vector<std::unique_ptr<SocketHost>> hosts_;
  std::vector<SocketHost*> polled_hosts_;
  bool is_round_finished_ = false;
  bool is_stopped_ = false;
};

EventLoop::EventLoop(const LoopOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {
  raise_file_descriptor_limit();
}

EventLoop::~EventLoop() = default;

Host& EventLoop::add_host(HostOptions options) {
  return implementation_->add_host(std::move(options));
}

void EventLoop::handle_termination_signals() { implementation_->handle_termination_signals(); }

void EventLoop::run() { implementation_->run(); }

void EventLoop::run_ready() { implementation_->run_ready(); }

MessageArrival EventLoop::get_arrival() const { return implementation_->get_arrival(); }

void EventLoop::post(std::function<void()> function) { implementation_->post(std::move(function)); }

void EventLoop::request_shutdown() {
  post([this] { implementation_->request_shutdown(); });
}

void EventLoop::stop() {
  post([this] { implementation_->stop(); });
}

}  // namespace nimbara::net
