#include "operations/launcher/world_division.h"

#include <fmt/core.h>

#include <boost/pending/disjoint_sets.hpp>
#include <numeric>
#include <set>

#include "core/containers.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/directory_area.h"
#include "protocol/codec/partition_map.h"

namespace nimbara {
namespace {

void split_area(const Rectangle& area, std::int64_t district_count, std::vector<Rectangle>& areas) {
  if (district_count == 1) return areas.push_back(area);
  const std::int64_t width = std::int64_t{area.max_x} - area.min_x;
  const std::int64_t height = std::int64_t{area.max_y} - area.min_y;
  const std::int64_t lower_count = district_count / 2;
  Rectangle lower = area;
  Rectangle upper = area;
  if (width >= height) {
    lower.max_x = upper.min_x =
        static_cast<std::int32_t>(area.min_x + width * lower_count / district_count);
  } else {
    lower.max_y = upper.min_y =
        static_cast<std::int32_t>(area.min_y + height * lower_count / district_count);
  }
  split_area(lower, lower_count, areas);
  split_area(upper, district_count - lower_count, areas);
}

// The edges of the areas form a grid. The areas tile if each grid cell is in exactly one.
void check_tiling(const proto::WorldDefinition& definition) {
  std::set<std::int32_t> edges_x{whole_area.min_x};
  std::set<std::int32_t> edges_y{whole_area.min_y};
  for (const proto::District& district : definition.districts()) {
    const proto::Rectangle& area = district.area();
    if (area.min_x() >= area.max_x() || area.min_y() >= area.max_y()) {
      throw std::runtime_error(fmt::format("the area of district {} is empty", district.shard()));
    }
    edges_x.insert({area.min_x(), area.max_x()});
    edges_y.insert({area.min_y(), area.max_y()});
  }
  const proto::Rectangle& bounds = definition.bounds();
  for (const std::int32_t x : edges_x) {
    for (const std::int32_t y : edges_y) {
      const auto count = std::ranges::count_if(definition.districts(), [&](const auto& district) {
        return is_in_tile(district.area(), {x, y});
      });
      if (count == 1) continue;
      throw std::runtime_error(fmt::format("the point [{}, {}] is in {} districts, expected 1",
                                           to_meters(std::max(x, bounds.min_x())),
                                           to_meters(std::max(y, bounds.min_y())), count));
    }
  }
}

// Returns the first shard of each object, by index. A reference to an unknown id is ignored here,
// and refused when the shard is formatted.
std::vector<ShardId> find_first_shards(const proto::CreateWorld& world,
                                       const HashMap<std::uint64_t, int>& indexes) {
  const int object_count = world.objects_size();
  boost::disjoint_sets_with_storage<> groups(object_count);
  for (int index = 0; index < object_count; ++index) {
    const auto join_object = [&](std::uint64_t id) {
      const auto other = indexes.find(id);
      if (other != indexes.end()) groups.union_set(index, other->second);
    };
    join_object(world.objects(index).holder());
    std::ranges::for_each(world.objects(index).data().links(), join_object);
  }
  struct Group {
    const proto::Object* anchor = nullptr;
    bool has_unique_key = false;
  };
  const auto get_priority = [](const proto::Object& object) {
    return std::tuple(object.holder() == 0, object.data().anchor_rank(),
                      max_object_counter - get_object_counter(ObjectId{object.id()}));
  };
  std::vector<Group> summaries(object_count);
  for (int index = 0; index < object_count; ++index) {
    const proto::Object& object = world.objects(index);
    Group& group = summaries[groups.find_set(index)];
    group.has_unique_key |= !object.data().unique_key().empty();
    if (group.anchor == nullptr || get_priority(object) > get_priority(*group.anchor)) {
      group.anchor = &object;
    }
  }
  std::vector<ShardId> shards(object_count);
  for (int index = 0; index < object_count; ++index) {
    const Group& group = summaries[groups.find_set(index)];
    if (group.has_unique_key || !group.anchor->has_pose()) continue;
    shards[index] = find_district(world.definition(), from_proto(group.anchor->pose().position()));
  }
  return shards;
}

}  // namespace

void define_districts(proto::WorldDefinition& definition, std::size_t shard_count) {
  const auto split_bounds = [&](std::size_t district_count) {
    std::vector<Rectangle> areas;
    split_area(from_proto(definition.bounds()), static_cast<std::int64_t>(district_count), areas);
    return areas;
  };
  if (definition.districts().empty()) {
    assign_district_areas(shard_count, split_bounds, definition);
  } else if (get_shard_count(definition) != shard_count) {
    throw std::runtime_error(fmt::format("the world has {} districts, but shard_count is {}",
                                         definition.districts_size(), shard_count));
  }
  if (shard_count == 1) return definition.clear_districts();
  const bool is_extended = is_directory_without_district(definition);
  std::uint32_t shard = 0;
  for (proto::District& district : *definition.mutable_districts()) {
    district.set_shard(shard++);
    if (!is_extended) extend_outer_edges(*district.mutable_area(), definition.bounds(), whole_area);
  }
  check_tiling(definition);
}

void assign_first_shards(proto::CreateWorld& world) {
  if (world.definition().districts().empty()) return;
  HashMap<std::uint64_t, int> indexes;
  for (int index = 0; index < world.objects_size(); ++index) {
    indexes.emplace(world.objects(index).id(), index);
  }
  const std::vector<ShardId> shards = find_first_shards(world, indexes);
  for (int index = 0; index < world.objects_size(); ++index) {
    // A holder or a linked object is in the same shard, so links stay in ascending order.
    const auto convert_id = [&](std::uint64_t id) {
      return to_number(make_object_id(shards[index], {}, get_object_counter(ObjectId{id})));
    };
    proto::Object& object = *world.mutable_objects(index);
    object.set_id(convert_id(object.id()));
    if (object.holder() != 0) object.set_holder(convert_id(object.holder()));
    if (object.data().links().empty()) continue;
    for (std::uint64_t& link : *object.mutable_data()->mutable_links()) link = convert_id(link);
  }
}

std::vector<proto::CreateWorld> divide_world(
    proto::CreateWorld world, const std::vector<std::vector<std::string>>& replica_addresses) {
  proto::WorldDefinition& definition = *world.mutable_definition();
  define_districts(definition, replica_addresses.size());
  if (replica_addresses.size() == 1) return {std::move(world)};
  for (proto::District& district : *definition.mutable_districts()) {
    const std::vector<std::string>& addresses = replica_addresses[district.shard()];
    district.mutable_replica_addresses()->Assign(addresses.begin(), addresses.end());
  }
  assign_first_shards(world);
  std::vector<proto::CreateWorld> shard_worlds(replica_addresses.size());
  for (std::uint32_t shard = 0; shard < shard_worlds.size(); ++shard) {
    *shard_worlds[shard].mutable_definition() = definition;
    *shard_worlds[shard].mutable_asset_chunks() = world.asset_chunks();
    shard_worlds[shard].mutable_definition()->set_shard(shard);
  }
  for (proto::Object& object : *world.mutable_objects()) {
    const ShardId shard = get_object_shard(ObjectId{object.id()});
    *shard_worlds[to_number(shard)].add_objects() = std::move(object);
  }
  shard_worlds.front().mutable_dormant_groups()->Swap(world.mutable_dormant_groups());
  return shard_worlds;
}

}  // namespace nimbara
