#include "operations/backup/district_replacement.h"

#include <fmt/core.h>

#include "authority/reshard/resharding.h"
#include "protocol/codec/directory_area.h"

namespace nimbara::backup {
namespace {

std::size_t get_state_byte_count(const Authority& shard) {
  return shard.get_live_objects().get_byte_count() +
         shard.get_store().get_dormant_table().get_byte_count() +
         shard.get_state().indexes.get_byte_count();
}

}  // namespace

history::CityState replace_districts(const history::CityState& city, std::size_t shard_count,
                                     const GrowthLimits& limits) {
  std::vector<const Authority*> former_shards;
  std::size_t max_byte_count = limits.max_state_byte_count;
  for (const history::CityState::Shard& shard : city.get_shards()) {
    former_shards.push_back(&shard.authority);
    max_byte_count = std::max(max_byte_count, get_state_byte_count(shard.authority));
  }
  history::CityState replacement;
  for (proto::ShardState& state : reshard_city(former_shards, shard_count)) {
    const std::uint32_t shard = state.definition().shard();
    Authority& authority = replacement.get_shard(ShardId{shard}).authority;
    authority = Authority(std::exchange(state, {}));
    if (get_state_byte_count(authority) <= max_byte_count) continue;
    throw std::runtime_error(fmt::format(
        "with a shard count of {}, shard {} would have {} MiB, and refuse to create objects above "
        "{} MiB. Choose a higher count",
        shard_count, shard, get_state_byte_count(authority) >> 20U,
        limits.max_state_byte_count >> 20U));
  }
  return replacement;
}

std::vector<std::string> describe_districts(const history::CityState& city) {
  std::vector<std::string> descriptions;
  for (const history::CityState::Shard& shard : city.get_shards()) {
    const proto::WorldDefinition& definition = *shard.authority.get_metadata().definition;
    const Rectangle area = get_own_area(definition);
    const proto::Rectangle& bounds = definition.bounds();
    if (descriptions.empty() && is_directory_without_district(definition)) {
      descriptions.push_back(fmt::format("{} objects, without a district",
                                         shard.authority.get_store().get_object_count()));
      continue;
    }
    descriptions.push_back(fmt::format("{} objects, from [{:.0f}, {:.0f}] to [{:.0f}, {:.0f}]",
                                       shard.authority.get_store().get_object_count(),
                                       to_meters(std::max(area.min_x, bounds.min_x())),
                                       to_meters(std::max(area.min_y, bounds.min_y())),
                                       to_meters(std::min(area.max_x, bounds.max_x())),
                                       to_meters(std::min(area.max_y, bounds.max_y()))));
  }
  return descriptions;
}

}  // namespace nimbara::backup
