// Removes the roots that are in a deleted instance. A root's pose is the saved cause, so its owner
// finds it whether it was here at the deletion, in transit, lent or dormant.
#pragma once

#include "simulation/scripts/handler_source.h"

namespace nimbara::simulation {

class EvictionSource final : public HandlerSource {
 public:
  using HandlerSource::HandlerSource;

  void refresh_root(const Object& root, const RootScriptState& state) override;
  void release_root(ObjectId id) override { occupants_.erase(id); }
  void start_step(Slot slot) override;
  // Returns whether the root was in a deleted instance at its latest refresh_root or step.
  [[nodiscard]] bool is_evictable(ObjectId id) const;
  // It also works in a world whose scripts have been removed.
  [[nodiscard]] Progress run_next_handler(const RootScriptState& state) override;

 private:
  struct Occupant {
    InstanceId instance{};
    bool is_evictable = false;  // The instance is deleted.
  };

  HashMap<ObjectId, Occupant> occupants_;  // The roots in the id range of any template.
  std::uint64_t field_change_count_ = 0;   // WorldFieldMap::get_change_count at the last step.
};

}  // namespace nimbara::simulation
