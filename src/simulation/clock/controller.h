// The unsaved input state of a character.
#pragma once

#include <map>
#include <optional>

#include "core/time.h"
#include "protocol/peer.pb.h"
#include "simulation/clock/step_scheduler.h"

namespace nimbara::simulation {

struct Controller {
  std::optional<proto::Input> unapplied_move;  // New or repeated; the next step saves its effect.
  bool has_new_input = false;                  // Since the latest step.

  // Copies of saved state.
  std::uint32_t momentum_mm_per_s = 0;
  bool is_restrained = false;                          // Frozen or incapacitated.
  Duration offer_expiry_world_time = Duration::max();  // The earliest.

  std::map<std::uint64_t, proto::Input> actions;  // By sequence; none has been applied.
  std::optional<proto::Input> deferred_login;     // Or a logout, while the character is locked.
  Instant login_deferral_time;                    // Since when deferred_login is a login.
  bool has_applied_action = false;                // In this partition.
  // While it is positive, the leader may not know the character's position after a teleport.
  std::uint32_t reposition_step_count = 0;
  Instant last_input_time;  // Delays dormancy, and the input timeout of a suspended group.

  void mark_input(Instant now) {
    has_new_input = true;
    last_input_time = now;
  }
  void mark_repositioned() { reposition_step_count = max_unsaved_step_count + 1; }
};

using ControllerTable = std::map<ObjectId, Controller>;

}  // namespace nimbara::simulation
