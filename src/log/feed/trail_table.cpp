#include "log/feed/trail_table.h"

namespace nimbara::shard {
namespace {

constexpr std::uint32_t index_mask = INT32_MAX;

}  // namespace

void TrailTable::visit_samples(ObjectId character,
                               const std::function<bool(const TrailSample&)>& visit) const {
  const auto trail = trails_.find(character);
  if (trail == trails_.end()) return;
  auto [sample, number] = trail->second;
  while (visit(sample) && number >= first_entry_number_) {
    const Entry& entry = entries_[number - first_entry_number_];
    sample = restore_sample(entry, sample);
    number = entry.distance == 0 ? 0 : number - entry.distance;
  }
}

void TrailTable::add_sample(ObjectId character, const TrailSample& sample) {
  const auto [position, is_new] = trails_.try_emplace(character);
  Trail& trail = position->second;
  if (!is_new) {
    if (marks_.empty() || marks_.back().time_us < sample.world_time_us)
      marks_.push_back(make_end_mark(sample.world_time_us));
    std::optional<Entry> entry = make_difference(trail.last_sample, sample);
    if (!entry) {
      entry.emplace().is_whole = 1;
      entry->index = (first_whole_number_ + whole_samples_.size()) & index_mask;
      whole_samples_.push_back(trail.last_sample);
    }
    if (trail.entry_number >= first_entry_number_)
      entry->distance = static_cast<std::uint32_t>(end_entry_number_ - trail.entry_number);
    entries_.push_back(*entry);
    trail.entry_number = end_entry_number_++;
  }
  trail.last_sample = sample;
}

std::vector<ObjectId> TrailTable::expire_samples(std::int64_t time_us) {
  while (!marks_.empty() && marks_.front().time_us <= time_us) marks_.pop_front();
  const Mark start = marks_.empty() ? make_end_mark(time_us) : marks_.front();
  const auto drop_start = [](auto& log, std::uint64_t& first_number, std::uint64_t number) {
    log.erase(log.begin(), log.begin() + static_cast<std::ptrdiff_t>(number - first_number));
    first_number = number;
  };
  drop_start(entries_, first_entry_number_, start.entry_number);
  drop_start(whole_samples_, first_whole_number_, start.whole_number);
  std::vector<ObjectId> idle_characters;
  for (const auto& [character, trail] : trails_) {
    if (trail.last_sample.world_time_us <= time_us) idle_characters.push_back(character);
  }
  return idle_characters;
}

std::optional<TrailTable::Entry> TrailTable::make_difference(const TrailSample& sample,
                                                             const TrailSample& successor) {
  if (!sample.position || !successor.position || sample.source_shard ||
      sample.epoch != successor.epoch || sample.instance != successor.instance) {
    return std::nullopt;
  }
  const Vector3 displacement = *sample.position - *successor.position;
  const std::int64_t interval_us = successor.world_time_us - sample.world_time_us;
  const std::uint64_t index_increase = to_number(successor.index) - to_number(sample.index);
  // The fields truncate, which the comparisons detect.
  const Entry entry{interval_us, displacement.x, displacement.y, displacement.z,
                    static_cast<std::uint32_t>(index_increase & index_mask)};
  const bool is_exact = entry.time_us == interval_us && entry.x == displacement.x &&
                        entry.y == displacement.y && entry.z == displacement.z &&
                        index_increase <= index_mask;
  return is_exact ? std::optional(entry) : std::nullopt;
}

TrailSample TrailTable::restore_sample(const Entry& entry, const TrailSample& successor) const {
  const std::uint64_t index = entry.index;
  if (entry.is_whole != 0) return whole_samples_[(index - first_whole_number_) & index_mask];
  const Vector3 displacement{static_cast<std::int32_t>(entry.x), static_cast<std::int32_t>(entry.y),
                             static_cast<std::int32_t>(entry.z)};
  return {successor.world_time_us - entry.time_us,
          successor.epoch,
          successor.instance,
          *successor.position + displacement,
          std::nullopt,
          LogIndex{to_number(successor.index) - index}};
}

}  // namespace nimbara::shard
