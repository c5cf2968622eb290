#include "tools/checker/evidence/proximity_index.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

constexpr std::int64_t max_narrow_width = std::int64_t{128} * quanta_per_meter;
constexpr unsigned band_shift = 20;  // 256 m.

}  // namespace

double get_max_view_radius_m(const proto::ViewContract& view) {
  return std::max({view.near_radius_m(), view.mid_radius_m(), view.far_radius_m()});
}

bool is_visible_from_far(const SavedDetails& details) {
  return details.has_kind(proto::KIND_PLAYER_CHARACTER) ||
         details.has_kind(proto::KIND_PLAYER_VEHICLE);
}

void ProximityIndex::Bounds::include(Vector3 position) {
  min_x = std::min(min_x, position.x);
  min_y = std::min(min_y, position.y);
  max_x = std::max(max_x, position.x);
  max_y = std::max(max_y, position.y);
}

std::pair<std::int64_t, std::int64_t> ProximityIndex::Bounds::get_sort_key() const {
  return {min_y >> band_shift, min_x};
}

ProximityIndex::ProximityIndex(const Timeline& timeline, const Period& period)
    : timeline_(timeline),
      first_block_(timeline.find_round(timeline.find_batch(period.start)) / rounds_per_block),
      blocks_(timeline.find_round(timeline.find_batch(period.end)) / rounds_per_block + 1 -
                  first_block_,
              {std::vector<Bounds>(timeline.objects.size())}),
      view_radii_(timeline.objects.size()) {}

void ProximityIndex::index_object(ObjectNumber object) {
  const proto::ViewContract& view = timeline_.definition.view();
  VersionCursor version(
      timeline_, object,
      first_block_ == 0 ? 0 : timeline_.rounds[first_block_ * rounds_per_block - 1].last_batch);
  bool is_far_object = is_visible_from_far(version.get_details());
  for (std::size_t block = first_block_; block < get_end_block(); ++block) {
    const std::size_t end_round = std::min((block + 1) * rounds_per_block, timeline_.rounds.size());
    const BatchNumber last_batch = timeline_.rounds[end_round - 1].last_batch;
    Bounds bounds;
    for (;; version.advance()) {
      if (version.get_details().is_visible()) bounds.include(version.get_position());
      if (version.get_next_batch() > last_batch) break;
    }
    is_far_object = is_far_object || is_visible_from_far(version.get_details());
    blocks_[block - first_block_].bounds[object] = bounds;
  }
  view_radii_[object] = to_quanta(std::max(
      {view.near_radius_m(), view.mid_radius_m(), is_far_object ? view.far_radius_m() : 0.0}));
}

void ProximityIndex::sort_block(std::size_t block) {
  Block& objects = blocks_[block - first_block_];
  std::vector<std::pair<std::pair<std::int32_t, std::int32_t>, ObjectNumber>> corners;
  for (ObjectNumber object = 0; object < objects.bounds.size(); ++object) {
    const Bounds& bounds = objects.bounds[object];
    const std::int64_t width = std::max(std::int64_t{bounds.max_x} - bounds.min_x,
                                        std::int64_t{bounds.max_y} - bounds.min_y);
    if (width > max_narrow_width) {
      objects.wide_objects.push_back(object);
    } else if (width >= 0) {
      corners.emplace_back(bounds.get_sort_key(), object);
    }
  }
  std::ranges::sort(corners);
  objects.narrow_objects.reserve(corners.size());
  for (const auto& [key, object] : corners) objects.narrow_objects.push_back(object);
}

std::vector<ObjectNumber> ProximityIndex::find_candidates(ObjectNumber observer, std::size_t block,
                                                          double max_radius_m) const {
  const Block& objects = blocks_.at(block - first_block_);
  const std::vector<Bounds>& bounds = objects.bounds;
  const Bounds& own = bounds[observer];
  const std::int64_t reach = to_quanta(max_radius_m);
  std::vector<ObjectNumber> candidates;
  const auto add_if_near = [&](ObjectNumber object) {
    const Bounds& other = bounds[object];
    const std::int64_t gap =
        std::max({std::int64_t{other.min_x} - own.max_x, std::int64_t{own.min_x} - other.max_x,
                  std::int64_t{other.min_y} - own.max_y, std::int64_t{own.min_y} - other.max_y});
    if (gap <= reach && gap <= view_radii_[object]) candidates.push_back(object);
  };
  std::ranges::for_each(objects.wide_objects, add_if_near);
  const std::vector<ObjectNumber>& sorted = objects.narrow_objects;
  const auto get_key = [&](ObjectNumber object) { return bounds[object].get_sort_key(); };
  const std::int64_t margin = reach + max_narrow_width;
  for (std::int64_t band = (own.min_y - margin) >> band_shift;
       band <= (own.max_y + reach) >> band_shift; ++band) {
    for (auto object =
             std::ranges::lower_bound(sorted, std::pair{band, own.min_x - margin}, {}, get_key);
         object != sorted.end() && get_key(*object) <= std::pair{band, own.max_x + reach};
         ++object) {
      add_if_near(*object);
    }
  }
  std::ranges::sort(candidates);
  return candidates;
}

}  // namespace nimbara::bench
