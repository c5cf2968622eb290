#include "tests/simulator/private_state_audit.h"

#include <fmt/core.h>

#include <algorithm>

namespace nimbara {
namespace {

using bench::ConnectionEventType;

// A gateway's round waits for a step.
constexpr Duration max_round_delay = 100ms;
// Half of one from the leader, half of one to the client, and one to subscribe to the holder in
// the shard that the character has entered.
constexpr int steady_round_trip_count = 2;
// A thread that takes a session over also dials a follower and the leader, subscribes to the
// character, and confirms its feeds.
constexpr int new_session_round_trip_count = 8;
// A failover may take 5 s, and the drain starts 1 s after the faults have ended.
constexpr Duration max_failover_duration = 4s;

bool is_logged_in(const bench::ClientHistory& client, Instant start_time, Instant end_time) {
  bool is_open = false;
  for (const bench::ConnectionEvent& event : client.connection_events) {
    if (event.type == ConnectionEventType::logged_in && event.time <= start_time) is_open = true;
    if (event.time <= end_time && (event.type == ConnectionEventType::close_requested ||
                                   event.type == ConnectionEventType::session_ended))
      is_open = false;
  }
  return is_open;
}

// Returns when the session resumed, if its active connection was lost at `time`.
std::optional<Instant> find_resumption_time(const bench::ClientHistory& client, Instant time) {
  std::uint32_t gateway_index = 0;
  bool is_lost = false;
  for (const bench::ConnectionEvent& event : client.connection_events) {
    if (event.type == ConnectionEventType::connection_lost) {
      is_lost = is_lost || (event.gateway_index == gateway_index && event.time <= time);
    } else if (event.type == ConnectionEventType::logged_in ||
               event.type == ConnectionEventType::gateway_switched) {
      if (event.time > time) return is_lost ? std::optional(event.time) : std::nullopt;
      gateway_index = event.gateway_index;
      is_lost = false;
    }
  }
  return std::nullopt;
}

}  // namespace

void PrivateStateAudit::record_entry(ShardId shard, const Authority& authority, Instant now) {
  const ObjectStore& store = authority.get_store();
  for (const Object& object : store.get_elements()) {
    if (object.id == ObjectId{} || object.data->kind() != proto::KIND_PLAYER_CHARACTER ||
        object.is_lent())
      continue;
    if (std::exchange(shards_[object.id], shard) != shard) {
      arrival_times_.emplace(object.id, now);
      last_change_time_ = now;
    }
    const std::span<const ObjectId> items = store.get_held_ids(object.id);
    std::vector<Version>& versions = versions_[object.id];
    if (!versions.empty() && versions.back().balance == object.data->balance() &&
        std::ranges::equal(versions.back().items, items))
      continue;
    versions.push_back({now, object.data->balance(), {items.begin(), items.end()}});
    last_change_time_ = now;
  }
}

Instant PrivateStateAudit::get_last_deadline() const {
  return std::max(start_time_, last_change_time_) + get_max_latency(/*has_new_session=*/true);
}

std::string PrivateStateAudit::check_client(const bench::ClientHistory& client) const {
  const std::vector<Version>& versions = versions_.at(client.character);
  for (auto version = versions.begin(); version != versions.end(); ++version) {
    Instant save_time = std::max(start_time_, version->time);
    // A character that enters another shard before the answer needs another subscription.
    for (auto [arrival, end] = arrival_times_.equal_range(client.character);
         arrival != end && arrival->second <= save_time + get_max_latency(false); ++arrival)
      save_time = std::max(save_time, arrival->second);
    // The faults may have left the client without a gateway. Its first frame then has the change.
    const Instant resumption_time =
        std::min(find_resumption_time(client, save_time).value_or(save_time),
                 start_time_ + max_failover_duration);
    const Instant latest_time = save_time + get_max_latency(/*has_new_session=*/true);
    if (!is_logged_in(client, save_time, latest_time)) continue;
    const Duration max_latency = get_max_latency(
        std::ranges::any_of(client.connection_events, [&](const bench::ConnectionEvent& event) {
          return event.type == ConnectionEventType::gateway_switched && save_time < event.time &&
                 event.time <= latest_time;
        }));
    const auto next_update = std::ranges::upper_bound(
        client.private_updates, std::max(save_time + max_latency, resumption_time), {},
        &bench::PrivateUpdate::time);
    const auto is_received = [&](const Version& candidate) {
      const bench::PrivateUpdate& update = *std::prev(next_update);
      return update.balance == candidate.balance &&
             std::ranges::is_permutation(update.items, candidate.items);
    };
    if (next_update == client.private_updates.begin() ||
        std::none_of(version, versions.end(), is_received)) {
      return fmt::format(
          "P13: client {} lacks a private state after {} ms, from {:.3f} s into the drain",
          to_number(client.character), max_latency / 1ms, to_seconds(save_time - start_time_));
    }
  }
  return "";
}

Duration PrivateStateAudit::get_max_latency(bool has_new_session) const {
  return max_round_delay + max_round_trip_ * (has_new_session ? new_session_round_trip_count
                                                              : steady_round_trip_count);
}

}  // namespace nimbara
