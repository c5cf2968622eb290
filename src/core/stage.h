// Stages: further Process instances of one program, each on its own thread with its own
// Environment. They share no state, and exchange messages through core/mailbox.h.
#pragma once

#include <memory>

#include "core/check.h"
#include "core/process.h"

namespace nimbara {

// The sending side of a peer link, for any thread. Messages arrive in the order of the calls, those
// of Environment::send included. They are dropped once the connection is closed.
class SharedConnection {
 public:
  virtual ~SharedConnection() = default;
  virtual void send(std::string message) = 0;
  // Starts writing the queue, on the calling thread. Nothing else writes what `send` has queued.
  virtual void flush_messages() = 0;
  [[nodiscard]] virtual std::size_t get_queued_byte_count() = 0;
};

// A connection that belongs to no stage, and is not read. Its destruction closes the connection.
class ConnectionTransfer {
 public:
  virtual ~ConnectionTransfer() = default;
};

// The handle of a stage, for the thread that has started it. The destructor closes the stage's
// connections, destroys its Process and joins its thread.
class Stage {
 public:
  virtual ~Stage() = default;
  // Calls Process::request_shutdown on the stage's thread.
  virtual void request_shutdown() = 0;
  // Returns whether the Process has finished. That causes a poll of the starting Process.
  [[nodiscard]] virtual bool is_finished() const = 0;
  // Returns how long the stage's thread has run on a CPU. Costs a system call.
  [[nodiscard]] virtual Duration get_cpu_time() const = 0;
};

// An Environment with stages implements this too, as does that of each stage. A ConnectionId is
// unique among all stages of a program, and a transfer keeps it.
class StageHost {
 public:
  using ProcessFactory = std::function<std::unique_ptr<Process>(Environment&)>;

  virtual ~StageHost() = default;

  // Calls `make_process` on the calling thread, and runs its result on a new thread. An
  // exception of the stage stops the calling Process. The stage may dial, but has no listener.
  [[nodiscard]] virtual std::unique_ptr<Stage> start_stage(const std::string& name,
                                                           const ProcessFactory& make_process) = 0;
  // Returns a function that schedules a poll of this host's Process. Any thread may call it, also
  // after that Process has ended.
  [[nodiscard]] virtual std::function<void()> make_waker() = 0;
  // Requires an established peer link. The result stays valid when the connection is transferred.
  [[nodiscard]] virtual std::shared_ptr<SharedConnection> share_connection(
      ConnectionId connection) = 0;

  // Call it in the handle_connect of an accepted peer link, or for a player link in a poll. No
  // further event for the connection follows here.
  [[nodiscard]] virtual std::unique_ptr<ConnectionTransfer> release_connection(
      ConnectionId connection) = 0;
  // handle_connect follows, and then the messages that have arrived meanwhile.
  virtual void adopt_connection(std::unique_ptr<ConnectionTransfer> transfer) = 0;
};

[[nodiscard]] inline StageHost& get_stage_host(Environment& environment) {
  auto* host = dynamic_cast<StageHost*>(&environment);
  NIMBARA_CHECK(host != nullptr, "this Environment does not implement StageHost");
  return *host;
}

}  // namespace nimbara
