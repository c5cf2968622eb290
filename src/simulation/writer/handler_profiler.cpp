#include "simulation/writer/handler_profiler.h"

namespace nimbara::simulation {

void HandlerProfiler::record_run(const std::string& handler, Duration duration,
                                 const script::Outcome& outcome) {
  const auto [entry, is_new] = entries_.try_emplace(handler);
  entry->second.is_reported = false;
  proto::HandlerProfile& profile = entry->second.profile;
  if (is_new) profile.set_handler(handler);
  if (outcome.must_rerun) {
    profile.set_rerun_count(profile.rerun_count() + 1);
  } else {
    profile.set_call_count(profile.call_count() + 1);
    if (outcome.has_failed()) profile.set_error_count(profile.error_count() + 1);
  }
  const auto duration_ns = static_cast<std::uint64_t>(duration / 1ns);
  profile.set_duration_ns(profile.duration_ns() + duration_ns);
  profile.set_max_duration_ns(std::max(profile.max_duration_ns(), duration_ns));
}

void HandlerProfiler::add_changed_profiles(proto::Heartbeat& heartbeat) {
  for (auto& [handler, entry] : entries_) {
    if (!std::exchange(entry.is_reported, true)) *heartbeat.add_handler_profiles() = entry.profile;
  }
}

void HandlerProfiler::repeat_profiles() {
  for (auto& [handler, entry] : entries_) entry.is_reported = false;
}

}  // namespace nimbara::simulation
