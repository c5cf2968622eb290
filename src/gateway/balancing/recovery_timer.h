// Keeps clients from returning to a gateway that they have left for slowness. Without load it may
// look healthy, so the time doubles with each relapse.
#pragma once

#include <cstdint>
#include <optional>

#include "core/time.h"

namespace nimbara::gateway {

class RecoveryTimer {
 public:
  // Call it a few times per second.
  void record_sessions(std::uint32_t session_count, bool is_slow, Instant now);
  // Prolongs a recovery, for a fault that shows without load.
  void record_fault(Instant now);
  // Returns whether the gateway is slow, and a quarter of its clients have left since.
  [[nodiscard]] bool has_lost_clients() const { return has_lost_clients_; }
  [[nodiscard]] bool is_recovering(Instant now) const { return end_time_ && now < *end_time_; }

 private:
  std::uint32_t peak_session_count_ = 0;  // Since the gateway was last not slow.
  bool has_lost_clients_ = false;
  Duration duration_{};
  Instant start_time_;
  std::optional<Instant> end_time_;
};

}  // namespace nimbara::gateway
