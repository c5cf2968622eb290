#include "log/directory/character_sampler.h"

#include "protocol/codec/accounts.h"
#include "protocol/codec/area_keys.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// With 20 gateways, the standard deviation of an area's share is then 5% of the mean.
constexpr std::size_t max_sample_count = 8'192;
constexpr std::size_t max_visited_key_count = 4 * max_sample_count;
constexpr std::size_t reads_per_poll = 128;
constexpr Duration read_interval = 5ms;
constexpr std::int64_t grid_side_count = 64;

}  // namespace

Instant CharacterSampler::poll(Instant now) {
  if (now < read_time_ || !ids_) return read_time_;
  for (const std::size_t end_count = std::min(read_count_ + reads_per_poll, ids_->size());
       read_count_ < end_count; ++read_count_) {
    const Object* character = authority_.get_store().find((*ids_)[read_count_]);
    if (character != nullptr && character->has_pose &&
        !authority_.find_foreign_district(*character)) {
      const Pose& pose = character->pose;
      ++character_counts_[get_area_cell(directory_shard, pose.instance, pose.position)];
    }
  }
  if (read_count_ == ids_->size()) finish_sample();
  return read_time_ = loads_ ? Instant::max() : now + read_interval;
}

bool CharacterSampler::has_districts() const {
  return get_shard_count(*authority_.get_metadata().definition) > 1;
}

std::size_t CharacterSampler::count_characters() {
  if (!ids_) {
    ids_ = authority_.get_state().keys.sample_owners(account_key_prefix, max_sample_count,
                                                     max_visited_key_count);
  }
  return ids_->size();
}

const placement::LoadMap* CharacterSampler::predict_loads() {
  if (loads_) return &*loads_;
  std::ignore = count_characters();
  if (read_time_ == Instant::max()) read_time_ = {};
  return nullptr;
}

// This shard lacks the characters of the other districts, so they count as spread evenly over them.
// Each district also has one character of its own, so that an empty city is divided by area.
void CharacterSampler::finish_sample() {
  placement::CellCosts costs;
  auto foreign_count = static_cast<double>(read_count_);
  for (const auto& [cell, count] : std::exchange(character_counts_, {})) {
    costs.emplace_back(cell, estimate_cell_cost(count, count * count));
    foreign_count -= count;
  }
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  const Rectangle bounds = from_proto(definition.bounds());
  const auto interpolate = [](std::int64_t minimum, std::int64_t maximum, std::int64_t index) {
    return static_cast<std::int32_t>(minimum +
                                     (maximum - minimum) * (2 * index + 1) / (2 * grid_side_count));
  };
  std::map<ShardId, std::vector<std::uint64_t>> district_cells;
  for (std::int64_t index = 0; has_districts() && index < grid_side_count * grid_side_count;
       ++index) {
    const Vector3 position{interpolate(bounds.min_x, bounds.max_x, index % grid_side_count),
                           interpolate(bounds.min_y, bounds.max_y, index / grid_side_count)};
    const ShardId district = find_district(definition, position);
    district_cells[district].push_back(get_area_cell(district, InstanceId{}, position));
  }
  const std::size_t foreign_district_count =
      district_cells.size() - district_cells.count(directory_shard);
  const double mean_foreign_count =
      foreign_count / static_cast<double>(std::max<std::size_t>(foreign_district_count, 1));
  for (const auto& [district, cells] : district_cells) {
    const double count = 1 + (district == directory_shard ? 0 : mean_foreign_count);
    for (const std::uint64_t cell : cells)
      costs.emplace_back(cell, count / static_cast<double>(cells.size()));
  }
  loads_.emplace(std::move(costs));
}

}  // namespace nimbara::shard
