#include "operations/console/state_barrier.h"

#include <thread>

namespace nimbara::console {
namespace {

constexpr Duration condition_lifetime = 1s;
constexpr Duration poll_interval = 10ms;

}  // namespace

void StateBarrier::add_condition(Condition condition) {
  const Instant now = Instant::clock::now();
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [&](const Entry& entry) { return now >= entry.expiry_time; });
  entries_.push_back({std::move(condition), now + condition_lifetime});
}

void StateBarrier::await_conditions(const history::HistoryService& service) const {
  std::unique_lock lock(mutex_);
  std::vector<Entry> pending_entries = entries_;
  lock.unlock();
  while (!pending_entries.empty()) {
    service.read_present_state([&](const history::CityState& state) {
      const Instant now = Instant::clock::now();
      std::erase_if(pending_entries, [&](const Entry& entry) {
        return now >= entry.expiry_time || entry.condition(state);
      });
    });
    if (!pending_entries.empty()) std::this_thread::sleep_for(poll_interval);
  }
}

}  // namespace nimbara::console
