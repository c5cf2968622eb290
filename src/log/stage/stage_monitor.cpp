#include "log/stage/stage_monitor.h"

#include <utility>

namespace nimbara::shard {

bool StageMonitor::check_stage(Instant now, Duration stage_cpu_time) {
  if (!ping_) {
    ping_ = {.time = now, .cpu_time = stage_cpu_time, .checked_cpu_time = stage_cpu_time};
    return true;
  }
  const bool has_run = std::exchange(ping_->checked_cpu_time, stage_cpu_time) < stage_cpu_time;
  ++ping_->check_count;
  ping_->idle_check_count = has_run ? 0 : ping_->idle_check_count + 1;
  return false;
}

void StageMonitor::handle_pong(const StagePong& pong) {
  NIMBARA_CHECK(ping_, "a stage has sent a StagePong without a StagePing");
  cpu_waits_.add_sample(pong.time, pong.time - ping_->time - (pong.cpu_time - ping_->cpu_time));
  ping_.reset();
}

bool StageMonitor::is_lagging() const {
  return ping_ &&
         ping_->check_count * log_timing.stage_check_interval >= log_timing.blocked_stage_timeout;
}

bool StageMonitor::is_stalled() const {
  return ping_ && (ping_->idle_check_count * log_timing.stage_check_interval >=
                       log_timing.blocked_stage_timeout ||
                   ping_->check_count * log_timing.stage_check_interval >= log_timing.busy_timeout);
}

}  // namespace nimbara::shard
