// A character's login and zones. PresenceState has those after its newest change, so each
// difference is queued exactly once, whichever owner finds it.
#pragma once

#include "protocol/game.pb.h"
#include "script/bindings/handler_table.h"

namespace nimbara::script {

using PresenceChange = proto::PresenceState::Change;

struct Presence {
  std::vector<std::string> zones;  // Ascending.
  std::uint64_t login_epoch = 0;   // 0 while the character is offline.
};

struct PresenceUpdate {
  // The `zone` of each change, including those without a handler, which need no element.
  std::vector<std::string> changed_zones;
  bool has_changed = false;
};

[[nodiscard]] HandlerType get_handler_type(const PresenceChange& change);
// Removes the oldest change that the element at `index` represents.
void remove_presence_change(proto::PresenceState& state, int index);

class PresenceRules {
 public:
  PresenceRules(const game::Content& content, const HandlerTable& handlers,
                std::uint64_t definition_version);

  [[nodiscard]] bool has_zones() const { return !zones_.empty(); }
  // Returns how far `pose` can move along each axis without entering or leaving a zone.
  [[nodiscard]] std::int64_t get_clearance(const Pose& pose) const;
  [[nodiscard]] std::vector<std::string> find_zones(const Pose& pose) const;
  // Queues the changes that lead from `state`, the server section of `character`, to its present
  // login and zones. If they don't fit, it saves the pose, and a later call queues the rest.
  PresenceUpdate update_state(const Object& character, proto::ServerState& state) const;

 private:
  struct Zone {
    std::string name;
    InstanceId instance{};
    Rectangle area;
    std::int64_t min_z = 0;
    std::int64_t max_z = 0;  // Excluded.
    bool is_in_template = false;

    [[nodiscard]] bool applies_to_instance(InstanceId other) const;
  };

  class Recorder;

  const HandlerTable& handlers_;
  std::uint64_t definition_version_;
  std::vector<Zone> zones_;  // Those with a handler, ascending by name.
};

}  // namespace nimbara::script
