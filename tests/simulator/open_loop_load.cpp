#include "tests/simulator/open_loop_load.h"

namespace nimbara {

OpenLoopLoad::Report OpenLoopLoad::run_load(Duration duration, Duration interval) {
  const Scheduler& scheduler = city_.cluster.get_scheduler();
  const Instant end_time = scheduler.get_time() + duration;
  const std::size_t player_count = pending_actions_.size();
  Report report;
  int result_count = 0;
  for (std::size_t sender = 0; scheduler.get_time() < end_time;
       sender = (sender + 1) % player_count) {
    const std::uint64_t sequence = city_.send_action(city_.players[sender], action_);
    EXPECT_NE(sequence, 0) << "the client's queue of actions is full";
    if (sequence == 0) break;
    pending_actions_[sender].push_back({sequence, scheduler.get_time()});
    city_.cluster.run_for(interval / player_count);
    for (std::size_t index = 0; index < player_count; ++index) {
      for (auto& pending = pending_actions_[index]; !pending.empty(); pending.pop_front()) {
        const double wait_s = to_seconds(scheduler.get_time() - pending.front().send_time);
        report.longest_wait_s = std::max(report.longest_wait_s, wait_s);
        const auto code = city_.players[index].get_process().find_result(pending.front().sequence);
        if (!code) break;
        ++report.result_counts[*code];
        report.mean_wait_s += (wait_s - report.mean_wait_s) / ++result_count;
      }
    }
  }
  return report;
}

}  // namespace nimbara
