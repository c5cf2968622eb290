// Queues the logins, logouts and zone changes of characters, and runs their handlers.
#pragma once

#include "simulation/scripts/handler_source.h"

namespace nimbara::simulation {

class PresenceSource final : public HandlerSource {
 public:
  using HandlerSource::HandlerSource;

  void refresh_root(const Object& root, const RootScriptState& state) override;
  [[nodiscard]] Progress run_next_handler(const RootScriptState& state) override;
  void release_root(ObjectId id) override { zone_watches_.erase(id); }

  // Saves the changes since the newest saved one, however late their handlers run, and also for a
  // lent character. Returns whether it has saved any. Call it before and after a change of login.
  bool record_changes(ObjectId id);
  // Both do that for the characters that may have changed zones. Call one before and after each
  // movement.
  void record_zone_changes();
  void record_zone_changes(std::span<const ObjectId> root_ids);

 private:
  // The character can't change its zones within `clearance` of `pose`.
  struct ZoneWatch {
    Pose pose;
    std::int64_t clearance = 0;  // Negative while a change is unsaved.

    [[nodiscard]] bool is_exceeded(const Pose& current_pose) const;
  };

  // Brings `state`, the server section of `character`, up to date. Returns whether it has changed.
  bool update_state(const Object& character, proto::ServerState& state);
  void watch_zones(const Object& character, bool has_unsaved_change);

  HashMap<ObjectId, ZoneWatch> zone_watches_;
};

}  // namespace nimbara::simulation
