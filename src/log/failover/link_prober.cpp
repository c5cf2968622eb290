#include "log/failover/link_prober.h"

#include <algorithm>
#include <utility>

namespace nimbara {
namespace {

// It does not divide a slot, so the probes cover each phase of it.
constexpr Duration probe_interval = 41ms;
// At probe_interval, 5% loss takes several seconds to tell from chance.
constexpr Duration high_rate_probe_interval = 6ms;
constexpr Duration min_stall_duration = 8ms;
constexpr Duration high_rate_duration = 1s;
constexpr Duration request_duration = 500ms;
// A peer without a probe for this long is behind, and gets one probe per backlog_probe_interval.
constexpr Duration max_peer_silence = 3 * probe_interval;
constexpr Duration backlog_probe_interval = 7 * probe_interval;
constexpr std::int64_t max_time_us = to_microseconds(Duration::max());

}  // namespace

LinkProber::LinkProber(Environment& environment, SendProbe send_probe)
    : send_probe_(std::move(send_probe)), monitor_(environment, probe_interval) {}

void LinkProber::set_peers(const std::vector<std::string>& addresses) {
  std::erase_if(links_,
                [&](const auto& entry) { return std::ranges::count(addresses, entry.first) == 0; });
  for (const std::string& address : addresses) links_.try_emplace(address);
}

void LinkProber::handle_probe(const std::string& address, const proto::LinkProbe& probe,
                              Instant now) {
  const auto entry = links_.find(address);
  if (entry == links_.end()) return;
  Link& link = entry->second;
  link.receipt_time = now;
  if (probe.needs_high_rate()) request_expiry_time_ = now + request_duration;
  const std::int64_t receipt_time_us =
      to_microseconds(now.time_since_epoch() - monitor_.get_recent_work());
  if (!link.echo_offset_us) {
    link.echo_offset_us =
        std::clamp<std::int64_t>(probe.send_time_us(), 0, max_time_us) - receipt_time_us;
  }
  if (probe.echo_time_us() <= 0) return;
  const Duration round_trip =
      std::chrono::microseconds{receipt_time_us - std::min(probe.echo_time_us(), receipt_time_us)};
  link.round_trips.add_sample(now, round_trip);
  const Duration increase = round_trip - std::exchange(link.last_round_trip, round_trip);
  if (increase > min_stall_duration + get_send_work(now)) {
    stall_expiry_time_ = now + high_rate_duration;
  }
}

Instant LinkProber::poll(const proto::LinkProbe& report, Instant now) {
  const Instant sample_time = monitor_.poll();
  if (std::exchange(has_just_sent_, false)) send_work_.add_sample(now, monitor_.get_recent_work());
  if (now >= probe_time_) {
    proto::LinkProbe probe = report;
    probe.set_send_time_us(to_microseconds(now.time_since_epoch()));
    probe.set_needs_high_rate(now < stall_expiry_time_);
    for (auto& [address, link] : links_) {
      if (now - link.receipt_time > max_peer_silence &&
          now - link.send_time < backlog_probe_interval)
        continue;
      link.send_time = now;
      const std::optional<std::int64_t> offset_us =
          std::exchange(link.echo_offset_us, std::nullopt);
      probe.set_echo_time_us(offset_us ? probe.send_time_us() + *offset_us : 0);
      send_probe_(address, probe);
    }
    has_just_sent_ = true;
    const bool is_rate_high = probe.needs_high_rate() || now < request_expiry_time_;
    probe_time_ = is_rate_high ? now + high_rate_probe_interval : sample_time;
  }
  return std::min({probe_time_, sample_time, cpu_waits_.poll(now, monitor_.get_recent_work())});
}

std::optional<Duration> LinkProber::get_quorum_delay(Instant now) const {
  std::vector<Duration> delays{Duration{}};  // This replica's own.
  for (const auto& [address, link] : links_) {
    if (const std::optional<Duration> tail = link.round_trips.get_tail(now))
      delays.push_back(*tail);
  }
  const std::size_t quorum_index = (links_.size() + 1) / 2;
  if (quorum_index >= delays.size()) return std::nullopt;
  std::ranges::sort(delays);
  return std::max(delays[quorum_index] - get_send_work(now), Duration{});
}

Duration LinkProber::get_send_work(Instant now) const {
  return send_work_.get_tail(now).value_or(Duration{});
}

}  // namespace nimbara
