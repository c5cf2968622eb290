// Changes a bot's posture as a Poisson process. The next move carries the change.
#pragma once

#include "tools/bots/behavior.h"

namespace nimbara::bench {

class PostureChanger final : public Behavior {
 public:
  PostureChanger(BotContext& context, double rate_hz);

  [[nodiscard]] double send_due_inputs(double time_s, Instant now) override;

 private:
  BotContext& context_;
  double rate_hz_;
  RandomStream random_;
  double change_time_s_;
};

}  // namespace nimbara::bench
