#include "tools/bots/posture_changer.h"

namespace nimbara::bench {

PostureChanger::PostureChanger(BotContext& context, double rate_hz)
    : context_(context),
      rate_hz_(rate_hz),
      random_(context.make_random_stream("posture")),
      change_time_s_(random_.draw_interval(rate_hz)) {}

double PostureChanger::send_due_inputs(double time_s, Instant /*now*/) {
  if (time_s < change_time_s_) return change_time_s_;
  constexpr Range pitch_range{-8'192, 8'192};
  constexpr std::size_t animation_count = 100;
  proto::Posture posture;
  posture.set_pitch(static_cast<std::int32_t>(random_.draw_uniform(pitch_range)));
  posture.set_animation_state("clip" + std::to_string(random_.draw_index(animation_count)));
  context_.player.get_client().set_posture(posture);
  change_time_s_ = time_s + random_.draw_interval(rate_hz_);
  return change_time_s_;
}

}  // namespace nimbara::bench
