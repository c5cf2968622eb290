// Orders the work of the bots of one thread: every due timer precedes the next received event. So a
// send waits for the decoding of at most one message, whatever the backlog.
#pragma once

#include <deque>
#include <optional>
#include <queue>
#include <vector>

#include "tools/bots/stamped_process.h"

namespace nimbara::bench {

class BotScheduler {
 public:
  // Returns the bot's index. Its timers are due at once.
  std::size_t add_bot(StampedProcess& bot);
  // The gateways' window of unacknowledged bytes bounds the queue.
  void queue_event(std::size_t bot_index, NetworkEvent event);
  // Runs the timers that are due at `now`, and then delivers one event. Returns the time of the
  // next work, which is `now` after an event.
  Instant run_step(Instant now);
  // A bot may call this during a long event or timer. It never runs the timers of that bot.
  void run_due_timers(Instant now);
  [[nodiscard]] bool has_queued_events() const { return !events_.empty(); }

  void request_shutdown();
  [[nodiscard]] bool is_finished() const;

 private:
  struct ScheduledBot {
    StampedProcess* process = nullptr;
    Instant timer_time = Instant::max();
  };
  using Deadline = std::pair<Instant, std::size_t>;  // With a bot index.
  using DeadlineQueue = std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>>;

  [[nodiscard]] static Instant get_first_time(const DeadlineQueue& queue);
  // Sets busy_bot_index_ if an event is due.
  void deliver_event(Instant now);
  void set_timer(std::size_t bot_index, Instant time);

  std::vector<ScheduledBot> bots_;
  DeadlineQueue timers_;  // An element is stale unless it has its bot's timer_time.
  DeadlineQueue postponed_events_;
  std::optional<std::size_t> busy_bot_index_;
  std::deque<std::pair<std::size_t, NetworkEvent>> events_;
};

}  // namespace nimbara::bench
