// Retries the kept on_key_claim and on_message_return calls of roots and of their items.
#pragma once

#include "simulation/scripts/handler_source.h"

namespace nimbara::simulation {

class KeptCallSource final : public HandlerSource {
 public:
  using HandlerSource::HandlerSource;

  void refresh_root(const Object& root, const RootScriptState& state) override;
  [[nodiscard]] Progress run_next_handler(const RootScriptState& state) override;
  void release_root(ObjectId id) override;
  void start_step(Slot slot) override;

 private:
  // `state` is that of `subject`, which is `root` or one of its items.
  [[nodiscard]] Progress retry_next_call(ObjectId root, ObjectId subject,
                                         const proto::ScriptState& state);

  std::map<ObjectId, std::set<ObjectId>> item_ids_;  // By the root that they had at a start_step.
};

}  // namespace nimbara::simulation
