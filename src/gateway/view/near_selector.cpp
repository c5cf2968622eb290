#include "gateway/view/near_selector.h"

#include <numeric>

namespace nimbara::gateway {
namespace {

constexpr int cell_shift = 7;  // 4 m, in view units.
constexpr std::size_t grid_side = tile_side >> cell_shift;
constexpr std::size_t max_undivided_object_count = 64;
constexpr std::size_t bucket_count = 64;
constexpr float search_growth_factor = 1.08F;  // A larger change of the radius repeats the search.
// In a packed crowd, the rows of the whole margin would exceed a client's downlink. The margin then
// ends at this multiple of the required count, but keeps a share of its width.
constexpr std::size_t max_count_factor = 4;
constexpr float min_margin_share = 0.2F;

// Returns the nearest column or line of a grid.
std::size_t find_cell(std::int32_t coordinate, std::int32_t tile_coordinate) {
  return std::clamp(coordinate - tile_coordinate * tile_side, 0, tile_side - 1) >> cell_shift;
}

}  // namespace

void NearSelector::begin_round(const TileProxy& tiles, Slot slot, std::uint32_t period,
                               bool omits_early_steps) {
  clocks_ = tiles.get_clocks();
  omits_early_steps_ = omits_early_steps;
  slot_ = slot;
  period_ = period;
  grids_.clear();
  entries_.clear();
  offsets_.clear();
}

std::span<const NearObject> NearSelector::select_objects(const ViewPolicy& policy,
                                                         const NearQuery& query, float& radius) {
  const float max_radius = policy.near_radius + policy.near_margin;
  float search_radius = radius == 0 ? max_radius : radius * search_growth_factor;
  while (true) {
    search_radius = std::min(search_radius, max_radius);
    collect_objects(query, search_radius);
    const float distance = find_distance(query.required_count, search_radius);
    const float packed_distance =
        find_distance(max_count_factor * query.required_count, search_radius);
    const float margin =
        packed_distance >= search_radius
            ? policy.near_margin
            : std::clamp(packed_distance - distance, min_margin_share * policy.near_margin,
                         policy.near_margin);
    radius = std::min(distance + margin, max_radius);
    if (radius <= search_radius) break;
    search_radius *= 2;
  }
  const float limit = radius * radius;
  std::size_t selected_count = 0;
  for (const NearObject object : std::span(objects_).first(object_count_)) {
    objects_[selected_count] = object;
    selected_count += std::size_t{object.change_age < query.period_count} &
                      std::size_t{object.squared_distance <= limit};
  }
  return std::span(objects_).first(selected_count);
}

[[gnu::always_inline]] inline NearSelector::GridEntry NearSelector::make_entry(
    const Tile& tile, std::uint32_t element) const {
  const ElementState state = tile.states[element].evaluate_state(clocks_);
  const auto convert = [&](RowField field) {
    return static_cast<float>(static_cast<std::int32_t>(state[field]));
  };
  const bool is_omitted = omits_early_steps_ && state.has_stepped_in(get_successor(slot_));
  const std::uint32_t change_age = is_omitted ? max_period_count : state.get_change_age(period_);
  return {convert(x_field),
          convert(y_field),
          convert(z_field),
          {.element = element,
           .change_age = static_cast<std::uint8_t>(change_age),
           .has_stepped = state.has_stepped_in(slot_),
           .has_links = state.has_links()}};
}

const NearSelector::Grid& NearSelector::open_grid(Tile& tile) {
  std::uint32_t& index = tile.near_selector_index;
  if (index < grids_.size() && grids_[index].key == tile.key) return grids_[index];
  index = grids_.size();
  const Grid& grid = grids_.emplace_back(Grid{tile.key, offsets_.size()});
  const auto visit_changing_elements = [&](auto visit) {
    for (std::uint32_t element = 0; element < tile.states.size(); ++element) {
      const ElementState state = tile.states[element].evaluate_state(clocks_);
      if (state.get_change_age(period_) == max_period_count && !state.has_stepped_in(slot_))
        continue;
      const std::size_t line =
          find_cell(static_cast<std::int32_t>(state[y_field]), tile.key.cell.y);
      visit(
          line * grid_side + find_cell(static_cast<std::int32_t>(state[x_field]), tile.key.cell.x),
          element);
    }
  };
  // A counting sort: each offset is the end of its cell, and then descends to the start.
  offsets_.resize(offsets_.size() + grid_side * grid_side + 1);
  const std::span offsets = std::span(offsets_).subspan(grid.first_offset);
  offsets.front() = entries_.size();
  visit_changing_elements([&](std::size_t cell, std::uint32_t /*element*/) { ++offsets[cell]; });
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  entries_.resize(offsets.back());
  visit_changing_elements([&](std::size_t cell, std::uint32_t element) {
    entries_[--offsets[cell]] = make_entry(tile, element);
  });
  return grid;
}

void NearSelector::collect_objects(const NearQuery& query, float radius) {
  const Vector3 center = query.center;
  const auto reach = static_cast<std::int32_t>(radius) + 1;
  const auto center_x = static_cast<float>(center.x);
  const auto center_y = static_cast<float>(center.y);
  const auto center_z = static_cast<float>(center.z);
  const float limit = radius * radius;
  std::size_t count = 0;
  for (std::uint32_t tile_index = 0; tile_index < query.tiles.size(); ++tile_index) {
    Tile& tile = *query.tiles[tile_index];
    if (!tile.key.intersects_circle(tile.key.cell.instance, center, radius)) continue;
    objects_.resize(std::max(objects_.size(), count + tile.states.size()));
    const auto add_entry =
        [&, objects = objects_.data() ](const GridEntry& entry) __attribute__((always_inline)) {
      const float x = entry.x - center_x;
      const float y = entry.y - center_y;
      const float z = entry.z - center_z;
      const float squared_distance = x * x + y * y + z * z;
      // Without a branch, which would be mispredicted along the circle.
      objects[count] = entry.object;
      objects[count].squared_distance = squared_distance;
      objects[count].tile_index = tile_index;
      count += squared_distance <= limit ? 1 : 0;
    };
    if (tile.states.size() <= max_undivided_object_count) {
      for (std::uint32_t element = 0; element < tile.states.size(); ++element)
        add_entry(make_entry(tile, element));
      continue;
    }
    const Grid& grid = open_grid(tile);
    const std::size_t first_column = find_cell(center.x - reach, tile.key.cell.x);
    const std::size_t last_column = find_cell(center.x + reach, tile.key.cell.x);
    const std::size_t last_line = find_cell(center.y + reach, tile.key.cell.y);
    for (std::size_t line = find_cell(center.y - reach, tile.key.cell.y); line <= last_line;
         ++line) {
      const std::uint32_t* offsets = &offsets_[grid.first_offset + line * grid_side];
      for (const GridEntry& entry : std::span(entries_.data() + offsets[first_column],
                                              entries_.data() + offsets[last_column + 1]))
        add_entry(entry);
    }
  }
  object_count_ = count;
}

float NearSelector::find_distance(std::size_t rank, float search_radius) const {
  if (object_count_ < rank) return search_radius;
  const float buckets_per_area = bucket_count / (search_radius * search_radius);
  std::array<std::uint32_t, bucket_count + 1> histogram{};  // The radius itself is the last.
  for (const NearObject& object : std::span(objects_).first(object_count_)) {
    histogram[static_cast<std::uint32_t>(object.squared_distance * buckets_per_area)] +=
        object.has_stepped ? 1 : 0;
  }
  std::size_t bucket = 0;
  for (std::size_t count = 0; bucket < bucket_count && count < rank;) count += histogram[bucket++];
  if (bucket == bucket_count) return search_radius;
  return std::sqrt(static_cast<float>(bucket) / buckets_per_area);
}

}  // namespace nimbara::gateway
