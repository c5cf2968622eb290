// An excuse covers only the delay, the interval and the inputs that it explains. Each cause below
// is followed by what it excuses.
// - A fault with `exceeds_single_failure`: The waits that depend on an object or a shard that it
//   affects. If it starts before or in a wait's first second, the 5 s start again at its end or
//   restart. A later one adds only its duration. P6 is waived for the affected clients in its
//   window.
// - A stopped shard: An action whose actor or target it has, or that is queued behind such an
//   action. A login, or the lookup of a missing or far target, whose tombstones lead through it. A
//   message, if it, its recipient or the recipient's loan is in that shard or on the way to it
//   during the outage.
// - A network profile, until `impairment_end_s`: The longest delay that its settings can give a
//   message in each direction, plus the time that the received bytes, up to 128 KiB, take at its
//   rate limit. Up to 16 KiB of later bytes in excess of that limit count too, since they belong to
//   messages that were in transit. From 12 s that excuses a lost connection. A profile with a rate
//   limit, or whose round trip can exceed 196 ms, makes steps coalesce, so P23 does not require its
//   completeness.
// - A requested close: The wait after it. An action that the next session resends has 5 s from that
//   login.
// - More than 10 actions per second: `RATE_LIMITED` after the burst of 1,024, and the wait of the
//   actions above 200 per second.
#include "tools/checker/checks/client_facts.h"

#include <algorithm>

#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {
namespace {

// A gateway delays actions above this rate. Below it, it refuses the excess at once.
constexpr Duration action_interval = 5ms;
constexpr int action_burst_count = 1'024;
// The 65,536 unacknowledged bytes at which a gateway stops sending, and one more message.
constexpr double max_backlog_byte_count = 2 * 65'536;
// One incomplete fragment on each of the active and the standby connection.
constexpr double max_partial_byte_count = 2 * 8'192;
constexpr double link_bytes_per_message_byte = 1.1;  // With WebSocket framing.
// The view contract's 250 kB/s fill those 65,536 bytes, less the 16,384 between two
// acknowledgements, in this round trip.
constexpr Duration min_coalescing_round_trip = 196ms;

// A privileged token, which a client with a privileged action has, is not limited.
std::vector<Duration> compute_rate_limit_delays(const ClientHistory& client) {
  std::vector<Duration> delays;
  Instant refill_time;  // When the token bucket is full again.
  for (const ActionInput& input : client.actions) {
    if (proto::Action action; action.ParseFromString(input.action) && is_privileged(action) &&
                              !input.is_intended_invalid) {
      return std::vector<Duration>(client.actions.size());
    }
    refill_time = std::max(refill_time, input.send_time) + action_interval;
    delays.push_back(
        std::max(refill_time - input.send_time - action_burst_count * action_interval, Duration{}));
  }
  return delays;
}

// A client records a message when it is complete, and its two connections share one rate limit, so
// short messages of one overtake a long one of the other. Returns the bytes recorded from
// `first_second` on that exceed the limit since `time`, and so were transferred before `time`.
double count_partial_message_bytes(const ClientHistory& client, std::int64_t first_second,
                                   Instant time, Instant impairment_end_time) {
  const std::vector<std::uint32_t>& byte_counts = client.downlink_bytes_per_second;
  const auto bytes_per_s = static_cast<double>(client.impairment.downlink_limit_bytes_per_s);
  double received_byte_count = 0;
  double excess_byte_count = 0;
  for (std::int64_t second = first_second; second < std::ssize(byte_counts); ++second) {
    const Instant start_time = client.downlink_start_time + second * 1s;
    const double capacity_byte_count = bytes_per_s * to_seconds(start_time + 1s - time);
    if (start_time > impairment_end_time || capacity_byte_count > max_backlog_byte_count) break;
    // Only the second that contains impairment_end_time can exceed this bound.
    received_byte_count +=
        std::min<double>(byte_counts[second], bytes_per_s + max_partial_byte_count);
    excess_byte_count = std::max(excess_byte_count, received_byte_count - capacity_byte_count);
  }
  return std::min(excess_byte_count, max_partial_byte_count);
}

// Includes the whole first and last second, and the messages that are arriving at the end.
double count_link_bytes(const ClientHistory& client, const Period& period,
                        Instant impairment_end_time) {
  const std::vector<std::uint32_t>& byte_counts = client.downlink_bytes_per_second;
  double byte_count = 0;
  auto second = std::max<std::int64_t>((period.start - client.downlink_start_time) / 1s, 0);
  for (bool is_last = false; !is_last && second < std::ssize(byte_counts); ++second) {
    byte_count += byte_counts[second];
    is_last = client.downlink_start_time + second * 1s > period.end && byte_counts[second] > 0;
  }
  return byte_count * link_bytes_per_message_byte +
         count_partial_message_bytes(client, second, period.end, impairment_end_time);
}

}  // namespace

std::vector<Period> list_sessions(const ClientHistory& client, Instant end_time) {
  std::vector<Period> sessions;
  for (const ConnectionEvent& event : client.connection_events) {
    const bool is_login = event.type == ConnectionEventType::logged_in;
    const bool is_end = event.type == ConnectionEventType::close_requested ||
                        event.type == ConnectionEventType::session_ended;
    if ((is_login || is_end) && !sessions.empty()) {
      sessions.back().end = std::min(sessions.back().end, event.time);
    }
    if (is_login) sessions.push_back({event.time, end_time});
  }
  return sessions;
}

ClientFacts::ClientFacts(const ClientHistory& history, ObjectNumber character,
                         const HarnessRecord& harness)
    : history(&history),
      character(character),
      sessions(list_sessions(history, harness.drain_end_time)),
      impaired_period{harness.load_start_time,
                      history.impairment.duration
                          ? harness.load_start_time + *history.impairment.duration
                          : harness.drain_end_time},
      rate_limit_delays(compute_rate_limit_delays(history)) {}

bool ClientFacts::is_closed_during(const Period& period) const {
  return std::ranges::any_of(history->connection_events, [&](const ConnectionEvent& event) {
    return event.type == ConnectionEventType::close_requested && period.contains(event.time);
  });
}

Duration ClientFacts::get_round_trip_delay(const Period& wait) const {
  const Impairment& impairment = history->impairment;
  if (!impairment.has_effect()) return {};
  Duration delay = impairment.max_uplink_delay + impairment.max_downlink_delay;
  // A message that the profile delays beyond its end also delays those behind it.
  const Period period{std::max(wait.start, impaired_period.start),
                      std::min(wait.end, impaired_period.end + delay)};
  if (period.end <= period.start) return {};
  if (impairment.downlink_limit_bytes_per_s > 0) {
    const double byte_count = count_link_bytes(*history, period, impaired_period.end);
    delay += from_seconds(std::min(byte_count, max_backlog_byte_count) /
                          static_cast<double>(impairment.downlink_limit_bytes_per_s));
  }
  return std::min(delay, period.get_duration());
}

bool ClientFacts::may_coalesce_steps() const {
  const Impairment& impairment = history->impairment;
  return impairment.downlink_limit_bytes_per_s > 0 ||
         impairment.max_uplink_delay + impairment.max_downlink_delay > min_coalescing_round_trip;
}

}  // namespace nimbara::bench
