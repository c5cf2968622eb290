#include "log/failover/distance_meter.h"

#include "log/peers/log_timing.h"

namespace nimbara::shard {
namespace {

// Later requests only replace samples from a busy start, so they are rare.
constexpr int initial_request_count = 8;
constexpr int later_request_divisor = 16;

}  // namespace

void DistanceMeter::handle_reply(ConnectionId connection, const proto::PresenceReply& reply,
                                 Instant now) {
  const auto entry = samples_.find(connection);
  const std::int64_t now_us = to_microseconds(now.time_since_epoch());
  if (entry == samples_.end() || reply.send_time_us() <= 0 || reply.send_time_us() > now_us) return;
  Duration& round_trip = entry->second.min_round_trip;
  round_trip = std::min<Duration>({round_trip, 1us * (now_us - reply.send_time_us()), 1s});
}

PeerDistance DistanceMeter::measure_distance(Instant now) {
  if (now < request_time_) return distance_;
  request_time_ = now + log_timing.distance_request_interval;
  proto::FromReplica message;
  message.mutable_presence_request()->set_send_time_us(to_microseconds(now.time_since_epoch()));
  std::erase_if(samples_,
                [&](const auto& entry) { return peers_.find_peer(entry.first) == nullptr; });
  std::map<Role, std::pair<Duration, int>> sums;
  for (const ConnectionId connection : peers_.collect_connections()) {
    const Peer& peer = *peers_.find_peer(connection);
    const Role role = peer.identity.role;
    if (!peer.has_sent_hello || (role != Role::gateway && role != Role::simulation)) continue;
    auto& [round_trip, request_count] = samples_[connection];
    ++request_count;
    if (request_count <= initial_request_count || request_count % later_request_divisor == 0)
      peers_.send(connection, message);
    if (round_trip == Duration::max()) continue;
    sums[role].first += round_trip;
    ++sums[role].second;
  }
  distance_ = {.role_count = static_cast<std::uint32_t>(sums.size())};
  for (const auto& [role, sum] : sums) distance_.round_trip_sum += sum.first / sum.second;
  return distance_;
}

}  // namespace nimbara::shard
