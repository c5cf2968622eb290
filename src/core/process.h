// The boundary between logic and I/O. Every role is a Process that reaches the outside only through
// an Environment, so the same code runs on sockets (src/net) and in the deterministic simulator.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "core/time.h"

namespace nimbara {

enum class ConnectionId : std::uint64_t {};  // Never zero and never reused.

// Role::player is either end of a WebSocket; the others come from the peer's TLS certificate.
enum class Role : std::uint8_t { replica, simulation, gateway, administrator, player, voice };

struct PeerIdentity {
  Role role = Role::player;
  std::string credential_name;  // Empty for Role::player.
};

// Each queue has one thread and runs its jobs in submission order.
enum class WorkQueue : std::uint8_t { log_writes, checkpoints, script_loads, snapshots };

// No method calls a method of the Process before it returns.
class Environment {
 public:
  virtual ~Environment() = default;

  [[nodiscard]] virtual Instant get_time() = 0;
  [[nodiscard]] virtual WallTime get_wall_time() = 0;
  // Returns how long the process's thread has run on a CPU; by default 0. Costs a system call.
  [[nodiscard]] virtual Duration get_cpu_time() { return {}; }
  [[nodiscard]] virtual std::uint64_t draw_random_number() = 0;

  // Connects to "HOST:PORT" (mutual TLS) or "ws[s]://HOST:PORT" (WebSocket). handle_connect
  // follows, or handle_disconnect if the attempt fails or times out.
  [[nodiscard]] virtual ConnectionId dial(const std::string& address) = 0;
  // Queues one message. Messages arrive whole and in order, or the connection ends. Ignored unless
  // the connection is established. Writing starts no later than the end of the next poll.
  virtual void send(ConnectionId connection, std::string message) = 0;
  // Starts writing the queued messages, so that they don't wait for long work in the same poll.
  virtual void flush_messages() {}
  // Allows messages of players to stay unread until `time`, so that one wake-up serves many. It
  // replaces the previous call's time.
  virtual void defer_player_reads(Instant /*time*/) {}
  // Ends the connection after a bounded attempt to write its queue. No event for it follows.
  virtual void close(ConnectionId connection) = 0;
  // Returns the bytes passed to send that the operating system has not accepted yet.
  [[nodiscard]] virtual std::size_t get_queued_byte_count(ConnectionId connection) = 0;
  // Returns the bytes that have arrived of a peer link's next, incomplete message. Call it in a
  // poll.
  [[nodiscard]] virtual std::size_t get_partial_byte_count(ConnectionId /*connection*/) {
    return 0;
  }

  // Runs `work` off the process's thread, then `completion` on it, followed by a poll. An exception
  // from `work` stops the process with an error.
  virtual void run_in_background(WorkQueue queue, std::function<void()> work,
                                 std::function<void()> completion) = 0;
  // Occupies the process's thread for `duration`; the stand-in for script cost in benchmarks.
  virtual void consume_cpu(Duration duration) = 0;
  // Reports the work of a script, by which a simulator may advance its clock.
  virtual void record_script_instructions(std::int64_t /*instruction_count*/) {}
  // Reports to --timing-file that a stage of `slot` has ended now. `name` is a string literal.
  virtual void record_stage(std::string_view /*name*/, std::uint64_t /*slot*/,
                            Duration /*duration*/) {}
};

// All methods run on one thread.
class Process {
 public:
  virtual ~Process() = default;

  // A dialled or an accepted connection is established and authenticated.
  virtual void handle_connect(ConnectionId connection, const PeerIdentity& peer) = 0;
  virtual void handle_message(ConnectionId connection, std::string_view message) = 0;
  virtual void handle_disconnect(ConnectionId connection) = 0;

  // Runs at start, after each group of events, and at the Instant that the last poll returned.
  // Events that are ready are delivered before it, also when that Instant is in the past.
  [[nodiscard]] virtual Instant poll() = 0;

  // SIGTERM or SIGINT: hand over the work, then report is_finished.
  virtual void request_shutdown() = 0;
  [[nodiscard]] virtual bool is_finished() const = 0;
};

}  // namespace nimbara
