// The index that orders the events of a stream. A forced recovery reuses the log indexes of the
// lost records, whose events gateways and clients may have. So an event index has the number of the
// shard's recoveries in the bits above the log index.
#pragma once

#include <google/protobuf/repeated_field.h>

#include "core/ids.h"

namespace nimbara {

inline constexpr unsigned log_index_bit_count = 44;

[[nodiscard]] constexpr LogIndex to_event_index(LogIndex log_index, std::uint64_t recovery_count) {
  return LogIndex{recovery_count << log_index_bit_count | to_number(log_index)};
}

[[nodiscard]] constexpr LogIndex to_log_index(LogIndex event_index) {
  return LogIndex{to_number(event_index) & ((std::uint64_t{1} << log_index_bit_count) - 1)};
}

[[nodiscard]] constexpr std::uint64_t get_recovery_count(LogIndex event_index) {
  return to_number(event_index) >> log_index_bit_count;
}

// `indexes` has an event index for each shard, or omits the last ones. Returns 0 for an omitted
// one.
[[nodiscard]] inline LogIndex get_known_index(
    const google::protobuf::RepeatedField<std::uint64_t>& indexes, ShardId shard) {
  const auto index = static_cast<int>(to_number(shard));
  return LogIndex{index >= 0 && index < indexes.size() ? indexes[index] : 0};
}

}  // namespace nimbara
