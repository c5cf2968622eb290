#include "simulator/simulated_cluster.h"

#include <algorithm>

namespace nimbara {

Duration Scheduler::draw_duration(Duration minimum, Duration maximum) {
  const auto span = static_cast<std::uint64_t>((maximum - minimum).count());
  return minimum + Duration{draw_number() % (span + 1)};
}

double Scheduler::draw_fraction() { return static_cast<double>(draw_number() >> 11U) * 0x1p-53; }

void Scheduler::schedule(Instant time, std::function<void()> event) {
  events_.emplace(std::max(time, now_), std::move(event));
}

bool Scheduler::run_next_event(Instant limit) {
  if (events_.empty() || events_.begin()->first > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  auto event = events_.extract(events_.begin());
  now_ = event.key();
  event.mapped()();
  return true;
}

Instant Scheduler::get_thread_time() const {
  return running_host == nullptr ? now_ : running_host->get_local_time();
}

SimulatedHost& SimulatedCluster::add_host(const std::string& address, Role role) {
  SimulatedHost& host =
      hosts_.emplace_back(scheduler_, network_, address, PeerIdentity{role, address});
  network_.add_host(host);
  return host;
}

void SimulatedCluster::run_for(Duration duration) {
  const Instant limit = scheduler_.get_time() + duration;
  while (scheduler_.run_next_event(limit)) {
  }
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Instant limit = scheduler_.get_time() + timeout;
  while (!condition()) {
    if (!scheduler_.run_next_event(limit)) return false;
  }
  return true;
}

}  // namespace nimbara
