// Runs on_create, and retries a kept one.
#pragma once

#include "simulation/scripts/handler_source.h"

namespace nimbara::simulation {

class CreationSource final : public HandlerSource {
 public:
  using HandlerSource::HandlerSource;

  void refresh_root(const Object& root, const RootScriptState& state) override;
  [[nodiscard]] Progress run_next_handler(const RootScriptState& state) override;
  void release_root(ObjectId id) override { new_ids_.erase(id); }
  void start_step(Slot /*slot*/) override { due_ids_.merge(std::exchange(new_ids_, {})); }
  [[nodiscard]] bool has_work(ObjectId id) const override { return new_ids_.contains(id); }

 private:
  // They become due in the next step, so a handler that creates its own type can't hold up a step.
  // What other handlers create is due at once, so that one batch usually has both transactions.
  std::set<ObjectId> new_ids_;
  std::uint32_t last_nested_counter_ = 0;  // That of the last id that an on_create has taken.
};

}  // namespace nimbara::simulation
