// Runs on_key_claim for the claims that the key directory has decided.
#pragma once

#include "simulation/scripts/handler_source.h"

namespace nimbara::simulation {

class ClaimSource final : public HandlerSource {
 public:
  using HandlerSource::HandlerSource;

  void refresh_root(const Object& root, const RootScriptState& state) override;
  [[nodiscard]] Progress run_next_handler(const RootScriptState& state) override;
  void start_step(Slot slot) override;
  [[nodiscard]] bool has_work(ObjectId id) const override;

  void handle_key_reply(const proto::KeyReply& reply);
};

}  // namespace nimbara::simulation
