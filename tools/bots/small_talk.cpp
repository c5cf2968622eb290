#include "tools/bots/small_talk.h"

#include <array>

namespace nimbara::bench {
namespace {

constexpr double chat_rate_hz = 1.0 / 60;
constexpr std::array lines{"Lovely day for it",
                           "Anyone selling a guitar?",
                           "I'll buy a coffee off you",
                           "Race you to the harbor",
                           "Who left the gate open?",
                           "Those cars are free to borrow",
                           "There is gold in the garden",
                           "Try /dice",
                           "/me waves",
                           "/me checks the time"};

}  // namespace

void SmallTalk::react_to_view(double time_s, Instant scheduled_time) {
  if (time_s >= chat_time_s_) {
    proto::Action action;
    action.mutable_chat()->set_text(lines[random_.draw_index(lines.size())]);
    context_.player.send_action(action, scheduled_time);
    chat_time_s_ = never_s;
  }
  if (chat_time_s_ == never_s) chat_time_s_ = time_s + random_.draw_interval(chat_rate_hz);
}

}  // namespace nimbara::bench
