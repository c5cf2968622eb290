#include "tools/bots/bot_scheduler.h"

#include <algorithm>
#include <utility>

namespace nimbara::bench {

std::size_t BotScheduler::add_bot(StampedProcess& bot) {
  bots_.push_back({&bot});
  set_timer(bots_.size() - 1, Instant{});
  return bots_.size() - 1;
}

void BotScheduler::queue_event(std::size_t bot_index, NetworkEvent event) {
  events_.emplace_back(bot_index, std::move(event));
}

void BotScheduler::run_due_timers(Instant now) {
  while (get_first_time(timers_) <= now) {
    const auto [time, bot_index] = timers_.top();
    timers_.pop();
    if (!timers_.empty()) __builtin_prefetch(bots_[timers_.top().second].process);
    ScheduledBot& bot = bots_[bot_index];
    if (time != bot.timer_time) continue;
    bot.timer_time = Instant::max();
    if (bot_index != busy_bot_index_) set_timer(bot_index, bot.process->run_timers());
  }
}

Instant BotScheduler::run_step(Instant now) {
  run_due_timers(now);
  deliver_event(now);
  if (!busy_bot_index_) return std::min(get_first_time(timers_), get_first_time(postponed_events_));
  const std::size_t bot_index = *busy_bot_index_;
  // Its entry in timers_ may be due, so the bot stays busy until these timers have run.
  set_timer(bot_index, bots_[bot_index].process->run_timers());
  busy_bot_index_.reset();
  return now;
}

void BotScheduler::request_shutdown() {
  for (std::size_t index = 0; index < bots_.size(); ++index) {
    bots_[index].process->request_shutdown();
    set_timer(index, Instant{});
  }
}

bool BotScheduler::is_finished() const {
  return std::ranges::all_of(bots_, &Process::is_finished, &ScheduledBot::process);
}

Instant BotScheduler::get_first_time(const DeadlineQueue& queue) {
  return queue.empty() ? Instant::max() : queue.top().first;
}

void BotScheduler::deliver_event(Instant now) {
  if (get_first_time(postponed_events_) <= now) {
    busy_bot_index_ = postponed_events_.top().second;
    postponed_events_.pop();
    bots_[*busy_bot_index_].process->handle_postponed_events();
  } else if (!events_.empty()) {
    auto [bot_index, event] = std::move(events_.front());
    events_.pop_front();
    if (!events_.empty()) __builtin_prefetch(bots_[events_.front().first].process);
    busy_bot_index_ = bot_index;
    const Instant due_time = bots_[bot_index].process->handle_event(std::move(event));
    if (due_time != Instant::max()) postponed_events_.emplace(due_time, bot_index);
  }
}

void BotScheduler::set_timer(std::size_t bot_index, Instant time) {
  if (std::exchange(bots_[bot_index].timer_time, time) != time && time != Instant::max()) {
    timers_.emplace(time, bot_index);
  }
}

}  // namespace nimbara::bench
