#pragma once

#include <string_view>

#include "core/process.h"

namespace nimbara::net {

// Sees the timers and messages of a Host's process. Its stages and background threads call the same
// observer concurrently.
class HostObserver {
 public:
  virtual ~HostObserver() = default;
  // A poll began `lateness` after the future time that the previous one returned.
  virtual void observe_timer(Duration lateness) = 0;
  virtual void observe_peer_message(Role sender, std::string_view message) = 0;
  virtual void observe_player_send(std::string_view message) = 0;
  // As Environment::record_stage. Each job of WorkQueue::log_writes is a stage "disk_write".
  virtual void observe_stage(std::string_view name, std::uint64_t slot, Duration duration) = 0;
};

}  // namespace nimbara::net
