// Suspends the handlers whose find_nearby waits for long, so that their roots' other handlers run.
#include <algorithm>

#include "simulation/script_system.h"

namespace nimbara::simulation {
namespace {

// A shorter wait, as for the first search in an area, keeps the order of a root's handlers.
constexpr Duration max_blocking_search_duration = 1s;

}  // namespace

bool ScriptSystem::is_suspended(ObjectId id, const JobCause& cause) const {
  const auto [first, last] = suspended_jobs_.equal_range(id);
  return std::any_of(first, last,
                     [&](const auto& entry) { return entry.second.get_cause() == cause; });
}

// A late on_create would overwrite the changes of the handlers that had overtaken it.
bool ScriptSystem::must_suspend(ObjectId id, const ScriptJob& job) const {
  return job.get_cause().type != script::HandlerType::create &&
         job.has_awaited_ghosts(suspended_jobs_.contains(id) ? Duration{}
                                                             : max_blocking_search_duration);
}

bool ScriptSystem::schedule_jobs(ObjectId id, const proto::ScriptState& state) {
  if (const auto job = other_jobs_.find(id); job != other_jobs_.end()) {
    if (job->second.poll()) return true;
    if (!must_suspend(id, job->second)) return false;
    job->second.suspend_search();
    suspended_jobs_.insert(other_jobs_.extract(job));
  }
  if (!suspended_jobs_.contains(id)) return true;
  std::set<std::string> timer_keys;
  for (const script::Timer& timer : state.timers()) timer_keys.insert(make_cause(timer).key);
  for (auto [job, last] = suspended_jobs_.equal_range(id); job != last;) {
    const JobCause& cause = job->second.get_cause();
    if (cause.type == script::HandlerType::timer && !timer_keys.contains(cause.key)) {
      job = suspended_jobs_.erase(job);
    } else if (job->second.poll()) {
      other_jobs_.insert(suspended_jobs_.extract(job));
      break;
    } else {
      ++job;
    }
  }
  return true;
}

}  // namespace nimbara::simulation
