// Which shard serves which part of the city.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "core/geometry.h"
#include "core/ids.h"
#include "protocol/object.pb.h"

namespace nimbara {

inline constexpr std::size_t max_shard_count = 256;
// After every record, a visible root is at most this far outside the district of its shard.
inline constexpr std::int32_t district_margin = 256 * quanta_per_meter;
// A group with a visible member beyond this margin leaves at once. The rest of district_margin is
// for the steps that it takes until then.
inline constexpr std::int32_t eviction_margin = 224 * quanta_per_meter;
// A group moves to another shard for an action only if every visible member is within this margin
// of that district. It covers max_group_width, the handoff hysteresis and a few steps.
inline constexpr std::int32_t visit_margin = 192 * quanta_per_meter;
// The largest distance along x or y between two members of a group, with more than one shard.
inline constexpr std::int32_t max_group_width = 160 * quanta_per_meter;
// The shard with the directory of unique keys and the node pool.
inline constexpr ShardId directory_shard{0};

// Returns at least 1.
[[nodiscard]] std::size_t get_shard_count(const proto::WorldDefinition& definition);

// Returns the shard that allocated `id`. It may be retired.
[[nodiscard]] constexpr ShardId get_object_shard(ObjectId id) {
  return ShardId{static_cast<std::uint32_t>(to_number(id) >>
                                            (object_session_bit_count + object_counter_bit_count))};
}

// Returns the shard where a lookup of `id` starts. For an invalid id, it may not exist.
[[nodiscard]] ShardId get_home_shard(const proto::WorldDefinition& definition, ObjectId id);

[[nodiscard]] ShardId find_district(const proto::WorldDefinition& definition,
                                    const Vector3& position);

// Returns whole_area unless the city has a district for `shard`.
[[nodiscard]] Rectangle get_district_area(const proto::WorldDefinition& definition, ShardId shard);

// Returns the area of definition.shard: whole_area in a city with one shard.
[[nodiscard]] Rectangle get_own_area(const proto::WorldDefinition& definition);

// A console's character issues every staff command, so it must need no shard but directory_shard.
// Returns a pose in that district, unless `key` is that of another object or the city has one
// shard.
[[nodiscard]] std::optional<Pose> find_console_pose(const proto::WorldDefinition& definition,
                                                    std::string_view key);

// Returns the shards whose area is within `margin` of `area`, in ascending order.
[[nodiscard]] std::vector<ShardId> find_nearby_districts(const proto::WorldDefinition& definition,
                                                         const Rectangle& area,
                                                         std::int64_t margin);

}  // namespace nimbara
