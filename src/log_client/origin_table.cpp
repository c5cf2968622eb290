#include "log_client/origin_table.h"

#include "protocol/codec/districts.h"

namespace nimbara {

std::optional<ShardId> OriginTable::get_source(ObjectIndex index) const {
  if (!is_merging_) {
    return !departures_.empty() && departures_.contains(index) ? std::nullopt
                                                               : std::optional(ShardId{});
  }
  const std::uint16_t source = origins_[index].source;
  return source == no_source ? std::nullopt : std::optional(ShardId{source});
}

std::uint64_t OriginTable::get_origin_key(ObjectIndex index) const {
  if (const std::optional<ShardId> source = get_source(index)) return to_number(*source);
  const auto& [departure, update_number] = departures_.at(index);
  if (departure.sequence == 0) return no_source + update_number;
  // The members of a sealed group may arrive with the snapshots of different cells.
  return ~((departure.sequence * max_shard_count + to_number(departure.source)) * max_shard_count +
           to_number(departure.destination));
}

bool OriginTable::has_private_state(ObjectIndex index, ObjectId holder) const {
  if (!is_merging_) return get_source(index).has_value();
  return origins_[index].has_private_state && !taken_items_.contains(holder);
}

bool OriginTable::has_controller_sections(ObjectIndex index, ObjectId root) const {
  return has_private_state(index, root) ||
         (is_merging_ && origins_[index].is_lent_with_controller_sections);
}

}  // namespace nimbara
