#include "gateway/balancing/load_state.h"

#include "protocol/codec/move_limits.h"

namespace nimbara::gateway {

bool LoadState::is_departure_advised(ShardId shard, ObjectId character) const {
  const proto::MoveLimits& limits = advisor.get_move_limits();
  if (delays.get_delays(shard).minimum <= get_departure_threshold(limits)) return false;
  const std::uint64_t group_count = std::max(
      limits.departure_group_count(), delays.is_slowed_by_load() ? min_departure_group_count : 1);
  const std::uint64_t hash = to_number(character) * 0x9E3779B97F4A7C15U >> 32U;
  const auto period =
      static_cast<std::uint64_t>(delays.get_update_time().time_since_epoch() / departure_period);
  // A worker that waits for a CPU sends too few frames within one period, or skips it. Longer turns
  // overlap, so the rate of departures stays the same.
  const std::uint64_t turn_period_count = delays.get_lateness() > departure_period / 10 ? 3 : 1;
  return (period + group_count - (hash * group_count >> 32U)) % group_count < turn_period_count;
}

bool LoadState::decide_arrival(ShardId shard, Environment& environment, Instant now) const {
  const proto::MoveLimits& limits = advisor.get_move_limits();
  const bool lacks_room = limits.departure_group_count() != 0 &&
                          delays.get_delays(shard).minimum > get_arrival_threshold(limits);
  if (recovery.is_recovering(now) || lacks_room) return false;
  return limits.arrival_group_count() == 0 ||
         environment.draw_random_number() % limits.arrival_group_count() == 0;
}

}  // namespace nimbara::gateway
