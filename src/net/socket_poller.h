// The readiness of player sockets, in an epoll instance that the Asio loop watches. Asio's own
// reactor needs a failed read per message, and wakes the thread for each one
// (journal/transport.md). Private to src/net.
#pragma once

#include <sys/epoll.h>

#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <memory>
#include <span>
#include <vector>

#include "net/asio_types.h"
#include "net/message_arrival.h"

namespace nimbara::net {

class PolledSocket {
 public:
  virtual ~PolledSocket() = default;
  // Starts loading what the other two read.
  virtual void prefetch_state() const = 0;
  // Must call read_socket once, with `buffer`. Also reports an error or the end of the stream.
  virtual void handle_readable(std::span<char> buffer) = 0;
  // Follows a write that the socket did not accept whole, and may be called at other times.
  virtual void handle_writable() = 0;
};

class SocketPoller {
 public:
  // After it has delivered events, the poller ignores its sockets for `batch_interval`.
  SocketPoller(const Executor& executor, Duration batch_interval);
  ~SocketPoller();
  SocketPoller(const SocketPoller&) = delete;
  SocketPoller& operator=(const SocketPoller&) = delete;

  // Takes ownership of `descriptor`, also on failure, and keeps `socket` until close_socket.
  [[nodiscard]] ErrorCode add_socket(int descriptor, std::shared_ptr<PolledSocket> socket);
  void close_socket(int descriptor);
  // Like close_socket, but the caller then owns `descriptor`.
  void remove_socket(int descriptor);
  [[nodiscard]] std::size_t get_socket_count() const { return socket_count_; }
  [[nodiscard]] Duration get_batch_interval() const { return batch_interval_; }
  // Extends the `batch_interval` that the next schedule_read starts.
  void defer_read(Instant time) { deferred_read_time_ = time; }
  // Call it before the thread waits for events.
  void schedule_read();

  // See LoopOptions::is_timing_player_links.
  void enable_timing() { is_timing_ = true; }
  [[nodiscard]] bool is_timing() const { return is_timing_; }
  // Like recv(2). With is_timing, it also sets the time of get_arrival.
  [[nodiscard]] ssize_t read_socket(int descriptor, std::span<char> buffer);
  // Call it before delivering each message of the latest read_socket.
  void begin_message(bool is_end_of_read) { is_end_of_read_ = is_end_of_read; }
  [[nodiscard]] MessageArrival get_arrival() const {
    return {read_arrival_.time, read_arrival_.is_exact && is_end_of_read_};
  }

 private:
  [[nodiscard]] bool watch_socket(int operation, int descriptor) const;
  [[nodiscard]] ssize_t read_with_timestamp(int descriptor, std::span<char> buffer);
  void control_watcher(int operation, bool is_enabled);
  void wait_for_events();
  void handle_wakeup(const ErrorCode& error);
  // Returns whether any socket was ready.
  bool deliver_events();

  int epoll_descriptor_;
  Duration batch_interval_;
  Instant read_time_;  // When the latest delivery began.
  Instant deferred_read_time_;
  bool needs_scheduling_ = false;   // Neither watcher_ nor batch_timer_ waits.
  bool is_socket_drained_ = false;  // By the latest read_socket.
  bool is_timing_ = false;
  bool is_end_of_read_ = false;
  MessageArrival read_arrival_;  // The arrival of the last byte that read_socket returned.
  bool is_watching_ = false;     // watcher_ reports events, so batch_timer_ does not run.
  // An epoll instance that has only epoll_descriptor_. Removing that from Asio's instance and
  // adding it again would make the kernel check every socket for cycles, under a system-wide mutex.
  asio::posix::basic_stream_descriptor<Executor> watcher_;
  Timer batch_timer_;
  std::vector<std::shared_ptr<PolledSocket>> sockets_;  // By descriptor.
  std::vector<epoll_event> events_;
  std::size_t socket_count_ = 0;
  std::vector<char> read_buffer_;
};

}  // namespace nimbara::net
