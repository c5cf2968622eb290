// One thread of the load generator. It reads and stamps what arrives on its bots' sockets, and
// leaves the decoding to a BotScheduler. journal/load-generator.md has the measurements.
#pragma once

#include <atomic>
#include <future>
#include <memory>

#include "net/event_loop.h"
#include "tools/bots/bot_scheduler.h"

namespace nimbara::bench {

class BotThread {
 public:
  BotThread();
  ~BotThread();

  // Call both before start. `bot` uses `host`, and must exist until the thread has ended.
  [[nodiscard]] net::Host& add_host(net::HostOptions options);
  void add_bot(net::Host& host, StampedProcess& bot);
  // With `has_packet_loss`, a frame's time is that of its read: the kernel's timestamp omits the
  // wait for the retransmission of an earlier packet.
  void start(std::vector<int> cpus, bool has_packet_loss = false);

  // Returns how many connections have opened, failed or ended. Any thread may call it.
  [[nodiscard]] std::size_t get_connection_change_count() const { return connection_change_count_; }

  // For BotOptions::yield_thread.
  void run_due_timers() { scheduler_.run_due_timers(Instant::clock::now()); }

  // The thread ends when every bot has finished.
  void request_shutdown() { is_shutdown_requested_ = true; }
  // The thread delivers what has arrived, closes every connection and ends.
  void request_stop() { is_stop_requested_ = true; }
  void wait_until(Instant deadline) const { completion_.wait_until(deadline); }
  // Rethrows an exception of a bot.
  void join() { completion_.get(); }

 private:
  class EventStamper;

  void run_bots(const std::vector<int>& cpus);
  void read_sockets(Instant now);

  // The client's first group decides the cost of a handshake on both sides. X25519 is OpenSSL's own
  // default, and naming it makes the load the same on every machine.
  net::EventLoop loop_{{.handshake_thread_count = 1,
                        .key_exchange_groups = "X25519:P-256:P-384",
                        .is_timing_player_links = true}};
  BotScheduler scheduler_;
  std::vector<std::unique_ptr<EventStamper>> stampers_;
  bool has_packet_loss_ = false;
  Instant read_time_;  // The start of the latest complete read_sockets.
  std::size_t message_count_ = 0;
  std::atomic<std::size_t> connection_change_count_ = 0;
  std::atomic<bool> is_shutdown_requested_ = false;
  std::atomic<bool> is_stop_requested_ = false;
  std::future<void> completion_;  // Its destructor waits for the thread.
};

}  // namespace nimbara::bench
