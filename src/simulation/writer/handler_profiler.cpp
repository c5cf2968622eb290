#include "simulation/writer/handler_profiler.h"

#include <algorithm>
#include <ranges>

namespace nimbara::simulation {
namespace {

// Random durations give about ln(run count) peaks.
constexpr int max_peak_count = 64;

void add_peak(proto::HandlerProfile& profile, std::uint64_t duration_ns) {
  auto& peaks = *profile.mutable_peaks();
  while (!peaks.empty() && peaks.rbegin()->duration_ns() <= duration_ns) peaks.RemoveLast();
  if (peaks.size() == max_peak_count) {
    // Drops the peak that is closest to its successor, which then stands for it.
    const int index = std::ranges::min(std::views::iota(1, max_peak_count - 1), {}, [&](int first) {
      return peaks[first].duration_ns() - peaks[first + 1].duration_ns();
    });
    peaks.DeleteSubrange(index, 1);
  }
  proto::HandlerProfile::Peak& peak = *peaks.Add();
  peak.set_run_number(profile.call_count() + profile.rerun_count());
  peak.set_duration_ns(duration_ns);
}

}  // namespace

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
  add_peak(profile, duration_ns);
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
