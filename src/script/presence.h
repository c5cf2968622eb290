// A character's login and zones. ScriptState has those that the scripts were last told of, so each
// difference causes exactly one trigger, whichever owner finds it.
#pragma once

#include "script/handler_table.h"

namespace nimbara::script {

// Returns whether another login has replaced the one that the scripts were last told of.
[[nodiscard]] bool has_unreported_login(const Object& character);

class PresenceRules {
 public:
  PresenceRules(const game::Content& content, const HandlerTable& handlers,
                std::uint64_t definition_version);

  [[nodiscard]] bool has_zones() const { return !zones_.empty(); }
  // Returns how far `pose` can move along each axis without entering or leaving a zone.
  [[nodiscard]] std::int64_t get_clearance(const Pose& pose) const;
  [[nodiscard]] std::vector<std::string> find_zones(const Object& character) const;
  // Adds the triggers for as many differences as fit. Returns whether `state` has changed.
  bool update_state(const Object& character, proto::ScriptState& state) const;

 private:
  struct Zone {
    std::string name;
    InstanceId instance{};
    Rectangle area;
  };

  const HandlerTable& handlers_;
  std::uint64_t definition_version_;
  std::vector<Zone> zones_;  // Those with a handler, ascending by name.
};

}  // namespace nimbara::script
