// The Environment on real sockets, clocks and threads.
//
//   net::EventLoop loop;
//   net::Host& host = loop.add_host({.credentials = credentials, .listen_address = ":7101"});
//   MyProcess process(host);
//   host.start(process);
//   loop.run();
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "core/process.h"
#include "net/credentials.h"
#include "net/host_observer.h"
#include "net/message_arrival.h"

namespace nimbara::net {

class DownloadServer;

struct HostOptions {
  std::optional<Credentials> credentials;  // Required for peer links; a player has none.
  // "HOST:PORT" accepts peers, "ws://HOST:PORT" or "wss://HOST:PORT" accepts players, and ""
  // accepts nothing. An empty HOST is 127.0.0.1, and port 0 is any free port.
  std::string listen_address;
  ServerCertificate server_certificate;       // Required to listen on wss://.
  DownloadServer* download_server = nullptr;  // Gets the accepted players' requests for levels.
  // The certificates that a dialled wss:// link trusts, in PEM format. Empty: the system's.
  std::filesystem::path gateway_authority_file;
  std::size_t max_accepted_connection_count = 16'384;  // Further connections are closed at once.
  Duration handshake_timeout = 5s;  // Until handle_connect, for dialled and accepted connections.
  // Dialling a key connects to its value instead, which puts a proxy or a tunnel into that link.
  std::map<std::string, std::string> dial_overrides;
  HostObserver* observer = nullptr;
  // Gets the cause of each dial that ends without handle_connect, before its handle_disconnect.
  std::function<void(const std::string& cause)> handle_dial_failure;
  // If a background job still runs this long after the host has stopped, the program exits with 1.
  std::optional<Duration> background_stop_timeout;
};

struct LoopOptions {
  // These threads encrypt and write for peer links while the loop's thread uses at least
  // min_sender_utilization of a CPU. Below that, their wake-ups cost more than they save.
  std::size_t sender_count = 0;
  double min_sender_utilization = 0.35;
  // These threads compute the TLS handshakes of player links. With 0, the loop's thread does.
  std::size_t handshake_thread_count = 0;
  // What dialled wss:// links offer, in OpenSSL's syntax. Empty: the system's configuration.
  std::string key_exchange_groups;
  // After the loop has read from player links, it leaves them unread for this long, or until the
  // time of Environment::defer_player_reads. One wake-up and one poll then serve many messages.
  Duration player_read_interval{};
  // For a load generator (journal/load-generator.md): a send to a player link is written before it
  // returns, and get_arrival has the kernel's timestamps. Other programs leave it off, because it
  // costs one system call per message and makes the kernel stamp every packet of the machine.
  bool is_timing_player_links = false;
};

// The Environment of one Process. All methods belong to the loop's thread.
class Host : public Environment {
 public:
  // Starts delivering events. `process` must exist while EventLoop::run executes, until it is
  // finished or stop is called.
  virtual void start(Process& process) = 0;
  // Closes the listener and every connection; no event follows. Implied by Process::is_finished.
  virtual void stop() = 0;
  // Schedules a poll. Call it after changing the Process from outside its own callbacks.
  virtual void request_poll() = 0;
  // Returns the bound address, in the form that dial accepts.
  [[nodiscard]] virtual std::string get_listen_address() const = 0;
  // Returns no value unless the host listens on wss://.
  [[nodiscard]] virtual std::optional<std::chrono::sys_seconds> get_certificate_expiry_time()
      const = 0;
};

// Runs any number of processes on the thread that calls run.
class EventLoop {
 public:
  explicit EventLoop(const LoopOptions& options = {});
  ~EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  // Call it before run or on the loop's thread. The Host lives as long as the loop. Throws
  // std::runtime_error if options.listen_address is malformed or can't be bound.
  [[nodiscard]] Host& add_host(HostOptions options = {});
  // Makes SIGTERM and SIGINT call request_shutdown.
  void handle_termination_signals();

  // Returns after stop, or when at least one process was started and all have finished or stopped.
  // No background job runs afterwards. Rethrows an exception of a process or of a background job.
  // Call it once.
  void run();
  // Instead of run: delivers the events that are ready and polls, without blocking.
  void run_ready();
  // Describes the player link's message that is being delivered. Requires is_timing_player_links.
  [[nodiscard]] MessageArrival get_arrival() const;

  // Any thread may call the following three.
  // Runs `function` on the loop's thread. It causes no poll: see Host::request_poll.
  void post(std::function<void()> function);
  void request_shutdown();  // Calls Process::request_shutdown of every started process.
  void stop();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nimbara::net
