#include "protocol/codec/directory_area.h"

#include <algorithm>

#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"

namespace nimbara {
namespace {

// From the bounds. It exceeds district_margin plus the widest view, and fits the coordinate range.
constexpr std::int64_t directory_area_distance = std::int64_t{8'192} * quanta_per_meter;

}  // namespace

bool is_directory_without_district(const proto::WorldDefinition& definition) {
  return get_district_area(definition, directory_shard).max_x < definition.bounds().min_x();
}

void assign_district_areas(std::size_t shard_count,
                           const std::function<std::vector<Rectangle>(std::size_t)>& divide_bounds,
                           proto::WorldDefinition& definition) {
  definition.clear_districts();
  if (shard_count == 1) return;
  const auto add_district = [&](const Rectangle& area) -> proto::Rectangle& {
    proto::District& district = *definition.add_districts();
    district.set_shard(definition.districts_size() - 1);
    return *district.mutable_area() = to_proto(area);
  };
  Rectangle city_area = whole_area;
  if (shard_count >= min_shard_count_without_directory_district) {
    city_area.min_x = static_cast<std::int32_t>(std::max<std::int64_t>(
        definition.bounds().min_x() - directory_area_distance, whole_area.min_x + 1));
    add_district({whole_area.min_x, whole_area.min_y, city_area.min_x, whole_area.max_y});
  }
  for (const Rectangle& area : divide_bounds(shard_count - definition.districts_size()))
    extend_outer_edges(add_district(area), definition.bounds(), city_area);
}

void extend_outer_edges(proto::Rectangle& area, const proto::Rectangle& bounds,
                        const Rectangle& outer_area) {
  if (area.min_x() <= bounds.min_x()) area.set_min_x(outer_area.min_x);
  if (area.min_y() <= bounds.min_y()) area.set_min_y(outer_area.min_y);
  if (area.max_x() >= bounds.max_x()) area.set_max_x(outer_area.max_x);
  if (area.max_y() >= bounds.max_y()) area.set_max_y(outer_area.max_y);
}

}  // namespace nimbara
