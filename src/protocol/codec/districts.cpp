#include "protocol/codec/districts.h"

#include <algorithm>

#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"

namespace nimbara {

std::size_t get_shard_count(const proto::WorldDefinition& definition) {
  return std::max(definition.districts_size(), 1);
}

ShardId get_home_shard(const proto::WorldDefinition& definition, ObjectId id) {
  for (const proto::RetiredShard& retired : definition.retired_shards()) {
    if (ShardId{retired.shard()} == get_object_shard(id)) return ShardId{retired.home_shard()};
  }
  return get_object_shard(id);
}

ShardId find_district(const proto::WorldDefinition& definition, const Vector3& position) {
  for (const proto::District& district : definition.districts()) {
    if (is_in_tile(district.area(), position)) return ShardId{district.shard()};
  }
  return ShardId{definition.shard()};
}

Rectangle get_district_area(const proto::WorldDefinition& definition, ShardId shard) {
  for (const proto::District& district : definition.districts()) {
    if (ShardId{district.shard()} == shard) return from_proto(district.area());
  }
  return whole_area;
}

Rectangle get_own_area(const proto::WorldDefinition& definition) {
  return get_district_area(definition, ShardId{definition.shard()});
}

std::optional<Pose> find_console_pose(const proto::WorldDefinition& definition,
                                      std::string_view key) {
  const std::optional<AccountKey> parsed = parse_account_key(key);
  if (get_shard_count(definition) == 1 || !parsed ||
      !parsed->account.starts_with(console_account_prefix)) {
    return std::nullopt;
  }
  // The corner of the bounds, unless the area of directory_shard ends before it.
  const proto::Rectangle& bounds = definition.bounds();
  const Rectangle area = get_district_area(definition, directory_shard);
  return Pose{.position = {std::clamp(bounds.min_x(), area.min_x, area.max_x - 1),
                           std::max(bounds.min_y(), area.min_y)}};
}

std::vector<ShardId> find_nearby_districts(const proto::WorldDefinition& definition,
                                           const Rectangle& area, std::int64_t margin) {
  if (definition.districts().empty()) return {ShardId{definition.shard()}};
  std::vector<ShardId> shards;
  for (const proto::District& district : definition.districts()) {
    const proto::Rectangle& other = district.area();
    if (other.min_x() - margin <= area.max_x && area.min_x < other.max_x() + margin &&
        other.min_y() - margin <= area.max_y && area.min_y < other.max_y() + margin) {
      shards.push_back(ShardId{district.shard()});
    }
  }
  return shards;
}

}  // namespace nimbara
