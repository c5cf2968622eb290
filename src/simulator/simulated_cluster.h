// A deterministic network and clock for Process objects: one thread, replayable from a seed.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>

#include "core/busy_reporter.h"
#include "core/process.h"
#include "core/stage.h"

namespace nimbara {

class SimulatedHost;
class SimulatedNetwork;

// The virtual clock, its pending events, and the only source of randomness.
class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] Instant get_time() const { return now_; }
  [[nodiscard]] Duration get_elapsed_time() const { return now_ - start_time; }
  [[nodiscard]] std::uint64_t draw_number() { return random_(); }
  // Returns a value from `minimum` to `maximum`, both included.
  [[nodiscard]] Duration draw_duration(Duration minimum, Duration maximum);
  [[nodiscard]] double draw_fraction();  // At least 0, and below 1.
  // Events with equal times run in the order of scheduling.
  void schedule(Instant time, std::function<void()> event);
  // Runs the next event and returns true, or advances to `limit` if none is due by then.
  bool run_next_event(Instant limit);
  // Returns the local time of running_host, or without one the scheduler's.
  [[nodiscard]] Instant get_thread_time() const;

  const SimulatedHost* running_host = nullptr;  // The host whose process is being called.

 private:
  static constexpr Instant start_time{1h};

  std::mt19937_64 random_;
  Instant now_ = start_time;
  std::multimap<Instant, std::function<void()>> events_;
};

struct DurationRange {
  Duration minimum{};
  Duration maximum{};
};

// One machine with at most one process, which dials and accepts like a real one. Each stage of
// that process has a further SimulatedHost, which shares the machine's network, pauses and steal.
class SimulatedHost final : public Environment, public BusyReporter, public StageHost {
 public:
  static constexpr DurationRange normal_stage_delay{10us, 200us};

  SimulatedHost(Scheduler& scheduler, SimulatedNetwork& network, std::string address,
                PeerIdentity identity, SimulatedHost* machine = nullptr);
  ~SimulatedHost() override;

  // Starts a process; restart runs the same factory again. An exception from the factory, the
  // process or a background job kills the process and is kept for get_failure.
  void start(ProcessFactory factory);
  void restart();
  void kill();       // Peers see a reset.
  void cut_power();  // Peers see silence until a timeout, or a reset once the host is back.
  void pause() { is_paused_ = true; }
  void resume();
  void request_shutdown();  // The process ends when it is finished.
  void step_wall_clock(Duration offset) { wall_clock_offset_ += offset; }
  // Runs `action` on the process's thread, followed by a poll.
  void post(std::function<void()> action);

  // Returns the host of the stage `name`, which keeps its settings across restarts. Its pause and
  // cpu_share affect that thread alone.
  [[nodiscard]] SimulatedHost& get_stage(const std::string& name);
  // Returns this host, unless it is that of a stage.
  [[nodiscard]] SimulatedHost& get_machine() { return machine_ == nullptr ? *this : *machine_; }

  // Like get_time, without clock_read_duration.
  [[nodiscard]] Instant get_local_time() const;
  // Like get_cpu_time, without the part of a long call that follows the scheduler's time.
  [[nodiscard]] Duration get_cpu_time_until_now() const;
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] bool has_power() const { return has_power_; }
  // Returns null while no process runs.
  template <typename ProcessType>
  [[nodiscard]] ProcessType* get_process() const {
    return dynamic_cast<ProcessType*>(process_.get());
  }
  [[nodiscard]] const std::string& get_failure() const { return failure_; }
  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] const PeerIdentity& get_identity() const { return identity_; }

  Instant get_time() override;
  WallTime get_wall_time() override;
  Duration get_cpu_time() override { return cpu_time_; }
  std::uint64_t draw_random_number() override { return scheduler_.draw_number(); }
  ConnectionId dial(const std::string& address) override;
  void send(ConnectionId connection, std::string message) override;
  void close(ConnectionId connection) override;
  std::size_t get_queued_byte_count(ConnectionId connection) override;
  std::size_t get_partial_byte_count(ConnectionId connection) override;
  void run_in_background(WorkQueue queue, std::function<void()> work,
                         std::function<void()> completion) override;
  void consume_cpu(Duration duration) override;
  void schedule_busy_report(const std::vector<ConnectionId>& connections,
                            BusyReport report) override;
  void record_script_instructions(std::int64_t instruction_count) override {
    consume_cpu(script_instruction_duration * instruction_count);
  }
  std::unique_ptr<Stage> start_stage(const std::string& name,
                                     const ProcessFactory& make_process) override;
  std::function<void()> make_waker() override;
  std::shared_ptr<SharedConnection> share_connection(ConnectionId connection) override;
  std::unique_ptr<ConnectionTransfer> release_connection(ConnectionId connection) override;
  void adopt_connection(std::unique_ptr<ConnectionTransfer> transfer) override;

  Duration script_instruction_duration{};
  // The CPU time of each get_time: a stand-in for the cost of the work that is no script.
  Duration clock_read_duration{};
  Duration send_duration{};     // The CPU time of each send, also by a stage of this host.
  Duration receive_duration{};  // The same for each received message.
  DurationRange background_delay{200us, 2ms};      // Duration of one background job.
  DurationRange network_delay{50us, 500us};        // Added to each message that this host sends.
  DurationRange stage_delay = normal_stage_delay;  // From a stage's event or timer until it runs.
  // A fraction of the messages from and to this host. A loss delays its connection by
  // retransmission_timeout.
  double loss_fraction = 0;
  Duration retransmission_timeout = 200ms;
  // The rate of each connection to this host; 0 is unlimited.
  double downlink_bytes_per_second = 0;
  // The unread bytes of each connection from this host that get_queued_byte_count excludes.
  std::size_t socket_buffer_byte_count = 256 << 10;
  // Below 1, the process is stopped for the remaining time, in random bursts of a 40 ms mean
  // period.
  double cpu_share = 1;
  int site = 0;  // For SimulatedNetwork::set_round_trip.

 private:
  void schedule_run(Instant time);
  // Returns the first time from now at which cpu_share lets the process run.
  [[nodiscard]] Instant draw_runnable_time();
  void run_process();
  void run_guarded(const std::function<void()>& action);

  Scheduler& scheduler_;
  SimulatedNetwork& network_;
  std::string address_;
  PeerIdentity identity_;
  SimulatedHost* machine_;  // Null unless this is the host of a stage.
  std::map<std::string, std::unique_ptr<SimulatedHost>> stages_;
  ProcessFactory factory_;
  std::unique_ptr<Process> process_;
  std::uint64_t generation_ = 0;  // Invalidates the events of a process that ended.
  std::deque<std::function<void()>> inbox_;
  Instant next_run_time_ = Instant::max();
  Instant busy_until_;
  Duration cpu_time_{};
  std::vector<ConnectionId> busy_report_connections_;
  BusyReport busy_report_{.start_time = Instant::max()};
  std::optional<Instant> busy_message_time_;  // The time of the latest message of busy_report_.
  Instant steal_start_time_;                  // The start of the current or the next burst.
  Instant steal_end_time_;
  std::map<WorkQueue, Instant> queue_idle_times_;
  Duration wall_clock_offset_{};
  bool is_paused_ = false;
  bool has_power_ = true;
  std::string failure_;
};

// Stream connections. A blocked direction holds its messages, as TCP retransmits them, until it is
// healed or the connection times out.
class SimulatedNetwork {
 public:
  struct SentMessage {
    const SimulatedHost& sender;  // Both are machines.
    const SimulatedHost& receiver;
    bool is_from_dialler = false;
    std::string_view bytes;
  };

  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  void add_host(SimulatedHost& host) { hosts_[host.get_address()] = &host; }
  void block(const SimulatedHost& source, const SimulatedHost& destination);
  void isolate(const SimulatedHost& host);  // Blocks both directions to every other host.
  // Blocks both directions of the connections that `source` dials, established ones included.
  void block_dials(const SimulatedHost& source, const SimulatedHost& destination);
  void heal();
  // Adds half of `round_trip` to each message between hosts of the two sites.
  void set_round_trip(int first_site, int second_site, Duration round_trip) {
    round_trips_[std::minmax(first_site, second_site)] = round_trip;
  }
  // Resets one established connection between servers, chosen at random.
  void reset_random_connection();

  [[nodiscard]] ConnectionId dial(SimulatedHost& host, const std::string& address);
  void send(ConnectionId connection, std::string message);
  void close(ConnectionId connection);
  // Closes the connections of a machine, or those that a stage reads.
  void close_all(const SimulatedHost& host);
  // Holds the events of `connection` until `reader` adopts it.
  void release_connection(ConnectionId connection) { endpoints_.at(connection).reader = nullptr; }
  void adopt_connection(ConnectionId connection, SimulatedHost& reader);
  [[nodiscard]] std::size_t get_queued_byte_count(ConnectionId connection) const;
  [[nodiscard]] std::size_t get_partial_byte_count(ConnectionId connection) const;

  std::function<void(const SentMessage&)> observe_message;  // Optional.

 private:
  struct Packet {
    enum class Type : std::uint8_t { dial, accept, data, close };
    Type type = Type::data;
    std::string message;
    Instant first_byte_time;  // Only on a limited downlink.
  };
  // One end of a connection, with the packets that it has sent. The ends have ids 2n and 2n + 1.
  struct Endpoint {
    SimulatedHost* host = nullptr;    // The machine.
    SimulatedHost* reader = nullptr;  // The machine or one of its stages; null in a transfer.
    std::vector<std::function<void(Process&, Endpoint&)>> held_events;  // During a transfer.
    bool is_websocket = false;
    bool is_open = false;
    bool is_established = false;
    std::deque<Packet> packets;
    std::size_t unread_byte_count = 0;
    Instant last_arrival_time;
    Instant stalled_since = Instant::max();
    std::size_t arrived_packet_count = 0;  // Due, but held by a block.
  };

  [[nodiscard]] static ConnectionId get_peer(ConnectionId connection);
  [[nodiscard]] Endpoint* find_endpoint(ConnectionId connection);
  [[nodiscard]] bool is_blocked(ConnectionId source) const;
  void transmit(ConnectionId source, Packet packet);
  void deliver_packets(ConnectionId source);
  void deliver(ConnectionId source, Packet packet);
  void post_event(ConnectionId connection, std::function<void(Process&, Endpoint&)> event);
  void post_connect(ConnectionId connection);
  void post_disconnect(ConnectionId connection);
  void abort_connection(ConnectionId connection);

  Scheduler& scheduler_;
  std::map<std::string, SimulatedHost*> hosts_;
  std::set<std::pair<std::string, std::string>> blocked_directions_;
  std::set<std::pair<std::string, std::string>> blocked_dials_;
  std::map<std::pair<int, int>, Duration> round_trips_;  // By sites, ascending.
  std::map<ConnectionId, Endpoint> endpoints_;
  std::uint64_t connection_count_ = 0;
};

class SimulatedCluster {
 public:
  explicit SimulatedCluster(std::uint64_t seed) : scheduler_(seed), network_(scheduler_) {}
  // A process's destructor closes connections, which needs the hosts at their other ends.
  ~SimulatedCluster() {
    for (SimulatedHost& host : hosts_) {
      if (host.is_running()) host.kill();
    }
  }

  // Others reach the host by dialling `address`, or "ws://" + address as a player.
  SimulatedHost& add_host(const std::string& address, Role role);
  void run_for(Duration duration);
  // Returns whether `condition`, checked after every event, held before `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);

  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] SimulatedNetwork& get_network() { return network_; }

 private:
  Scheduler scheduler_;
  SimulatedNetwork network_;
  std::deque<SimulatedHost> hosts_;
};

}  // namespace nimbara
