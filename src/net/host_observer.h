#pragma once

#include <string_view>

#include "core/time.h"

namespace nimbara::net {

// Sees the timers and messages of a Host's process. If that accepts players, its stages call the
// same observer concurrently.
class HostObserver {
 public:
  virtual ~HostObserver() = default;
  // A poll began `lateness` after the future time that the previous one returned.
  virtual void observe_timer(Duration lateness) = 0;
  virtual void observe_peer_message(std::string_view message) = 0;
  virtual void observe_player_send(std::string_view message) = 0;
};

}  // namespace nimbara::net
