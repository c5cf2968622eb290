// Measures the CPU cost and the latency of player links and peer links over loopback.
// journal/transport.md has the results.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>
#include <ctime>
#include <deque>
#include <span>
#include <thread>

#include "net/event_loop.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::net {
namespace {

constexpr Duration tick_interval = 50ms;
constexpr Duration warmup_duration = 1s;

struct Options {
  std::size_t client_count = 1'000;
  std::size_t client_thread_count = 63;
  int read_interval_us = 1'000;
  int client_read_interval_us = 0;
  std::size_t input_byte_count = 24;
  std::size_t frame_byte_count = 3'000;
  int duration_s = 4;
  bool uses_peer_links = false;
};

double get_cpu_seconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

// Sends one message per connection and tick. A message starts with the time of its tick.
class TickingProcess final : public Process {
 public:
  TickingProcess(Host& host, std::size_t message_byte_count, Instant first_tick_time)
      : host_(host), message_byte_count_(message_byte_count), tick_time_(first_tick_time) {
    host.start(*this);
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& /*peer*/) override {
    connections_.push_back(connection);
  }
  void handle_message(ConnectionId /*connection*/, std::string_view message) override {
    Instant send_time;
    std::memcpy(&send_time, message.data(), sizeof send_time);
    latencies.push_back(host_.get_time() - send_time);
  }
  void handle_disconnect(ConnectionId connection) override { std::erase(connections_, connection); }
  Instant poll() override {
    ++poll_count;
    if (host_.get_time() < tick_time_) return tick_time_;
    for (const ConnectionId connection : connections_) {
      std::string message(message_byte_count_, 'x');
      std::memcpy(message.data(), &tick_time_, sizeof tick_time_);
      host_.send(connection, std::move(message));
      host_.flush_messages();
    }
    return tick_time_ += tick_interval;
  }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  std::vector<Duration> latencies;
  std::size_t poll_count = 0;

 private:
  Host& host_;
  std::size_t message_byte_count_;
  Instant tick_time_;
  std::vector<ConnectionId> connections_;
};

struct LoopThread {
  explicit LoopThread(const LoopOptions& options) : loop(options) {}

  [[nodiscard]] double get_thread_cpu_seconds() {
    clockid_t clock{};
    ::pthread_getcpuclockid(thread.native_handle(), &clock);
    return get_cpu_seconds(clock);
  }

  EventLoop loop;
  std::deque<TickingProcess> processes;
  std::jthread thread;
};

// Returns the median and the 99th percentile over the messages that `threads` received.
std::string format_latencies(std::span<const std::unique_ptr<LoopThread>> threads) {
  std::vector<Duration> latencies;
  for (const auto& thread : threads) {
    for (const TickingProcess& process : thread->processes) {
      latencies.insert(latencies.end(), process.latencies.begin(), process.latencies.end());
    }
  }
  if (latencies.empty()) throw std::runtime_error("no message was received");
  std::ranges::sort(latencies);
  return fmt::format("{} messages, p50 {:.2f} ms, p99 {:.2f} ms", latencies.size(),
                     to_seconds(latencies[latencies.size() / 2]) * 1e3,
                     to_seconds(latencies[latencies.size() * 99 / 100]) * 1e3);
}

// The first element is the server. Ticks start after warmup_duration, with evenly spread phases.
std::vector<std::unique_ptr<LoopThread>> make_threads(const Options& options, Instant start_time) {
  HostOptions host_options;
  if (options.uses_peer_links) {
    const TemporaryDirectory directory;
    generate_credentials(directory.get_path() / "credentials");
    host_options.credentials = load_credentials(
        get_role_directory(directory.get_path() / "credentials", Role::replica), Role::replica);
  }
  std::vector<std::unique_ptr<LoopThread>> threads;
  threads.push_back(std::make_unique<LoopThread>(
      LoopOptions{.player_read_interval = std::chrono::microseconds(options.read_interval_us)}));
  while (threads.size() <= options.client_thread_count) {
    threads.push_back(std::make_unique<LoopThread>(LoopOptions{

        .player_read_interval = std::chrono::microseconds(options.client_read_interval_us)}));
  }
  Host& server = threads[0]->loop.add_host(
      {host_options.credentials, options.uses_peer_links ? ":0" : "ws://:0"});
  threads[0]->processes.emplace_back(server, options.frame_byte_count, start_time);
  for (std::size_t index = 0; index < options.client_count; ++index) {
    LoopThread& thread = *threads[1 + index % options.client_thread_count];
    Host& client = thread.loop.add_host(host_options);
    const Duration phase = tick_interval * index / options.client_count;
    thread.processes.emplace_back(client, options.input_byte_count, start_time + phase);
    std::ignore = client.dial(server.get_listen_address());
  }
  return threads;
}

void run_benchmark(const Options& options) {
  const Instant start_time = Instant::clock::now() + warmup_duration;
  const auto threads = make_threads(options, start_time);
  const auto clients = std::span(threads).subspan(1);
  for (const auto& thread : threads) thread->thread = std::jthread(&EventLoop::run, &thread->loop);
  const auto sample_cpu_seconds = [&] {
    double client_seconds = 0;
    for (const auto& client : clients) client_seconds += client->get_thread_cpu_seconds();
    return std::pair(get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - client_seconds, client_seconds);
  };
  std::this_thread::sleep_until(start_time);
  const auto [server_start_s, client_start_s] = sample_cpu_seconds();
  std::this_thread::sleep_for(std::chrono::seconds(options.duration_s));
  const auto [server_end_s, client_end_s] = sample_cpu_seconds();
  for (const auto& thread : threads) thread->loop.stop();
  for (const auto& thread : threads) thread->thread.join();
  fmt::print("server {:.3f} cores, {} polls, {}; clients {:.3f} cores, {}\n",
             (server_end_s - server_start_s) / options.duration_s,
             threads[0]->processes.front().poll_count,
             format_latencies(std::span(threads).first(1)),
             (client_end_s - client_start_s) / options.duration_s, format_latencies(clients));
}

}  // namespace
}  // namespace nimbara::net

int main(int argument_count, char** arguments) try {
  nimbara::net::Options options;
  CLI::App app("Every 50 ms, each client sends an input and the server sends each client a frame");
  app.option_defaults()->always_capture_default();
  const CLI::Range message_range(std::size_t{8}, std::size_t{1} << 26U);
  app.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  app.add_option("--client-threads", options.client_thread_count)->check(CLI::PositiveNumber);
  app.add_option("--read-interval-us", options.read_interval_us)->check(CLI::NonNegativeNumber);
  app.add_option("--client-read-interval-us", options.client_read_interval_us)
      ->check(CLI::NonNegativeNumber);
  app.add_option("--input-bytes", options.input_byte_count)->check(message_range);
  app.add_option("--frame-bytes", options.frame_byte_count)->check(message_range);
  app.add_option("--seconds", options.duration_s)->check(CLI::PositiveNumber);
  app.add_flag("--peer-links", options.uses_peer_links);
  CLI11_PARSE(app, argument_count, arguments);
  nimbara::net::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
