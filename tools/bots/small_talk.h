// Now and then says something in the local chat, so that the demo city is not silent.
#pragma once

#include "tools/bots/behavior.h"

namespace nimbara::bench {

class SmallTalk final : public Behavior {
 public:
  explicit SmallTalk(BotContext& context)
      : context_(context), random_(context.make_random_stream("small_talk")) {}

  void react_to_view(double time_s, Instant scheduled_time) override;

 private:
  BotContext& context_;
  RandomStream random_;
  double chat_time_s_ = never_s;
};

}  // namespace nimbara::bench
