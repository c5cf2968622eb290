#include "log/feed/trail.h"

namespace nimbara::shard {

std::vector<TrailSample> Trail::decode_samples() const {
  std::vector<TrailSample> samples;
  for (const Block& block : blocks_) {
    samples.push_back(block.first_sample);
    for (std::size_t index = block.begin_index; index < block.end_index; ++index) {
      samples.push_back(apply_delta(samples.back(), block, index));
    }
  }
  return samples;
}

void Trail::add_sample(const TrailSample& sample) {
  if (!try_add_delta(sample)) {
    blocks_.push_back({sample});
    end_index_ = 0;
  }
  last_sample_ = sample;
}

void Trail::expire_samples(std::int64_t time_us) {
  for (; !blocks_.empty(); blocks_.pop_front()) {
    Block& block = blocks_.front();
    for (; block.begin_index < block.end_index; ++block.begin_index) {
      const TrailSample successor = apply_delta(block.first_sample, block, block.begin_index);
      if (successor.world_time_us > time_us) return;
      block.first_sample = successor;
    }
    const auto next_block = std::next(blocks_.begin());
    if (next_block == blocks_.end() || next_block->first_sample.world_time_us > time_us) return;
  }
}

TrailSample Trail::apply_delta(const TrailSample& sample, const Block& block,
                               std::size_t delta_index) {
  const Delta delta = block.deltas[delta_index];
  const Vector3 displacement{static_cast<std::int32_t>(delta.x), static_cast<std::int32_t>(delta.y),
                             static_cast<std::int32_t>(delta.z)};
  return {sample.world_time_us + delta.time_us,
          sample.epoch,
          sample.instance,
          *sample.position + displacement,
          std::nullopt,
          LogIndex{to_number(sample.index) + block.index_deltas[delta_index]}};
}

bool Trail::try_add_delta(const TrailSample& sample) {
  if (!last_sample_.position || !sample.position) return false;
  Block& block = blocks_.back();
  const Vector3 displacement = *sample.position - *last_sample_.position;
  if (end_index_ == block.deltas.size()) return false;
  // The fields truncate, which the comparison detects.
  block.deltas[end_index_] = {sample.world_time_us - last_sample_.world_time_us, displacement.x,
                              displacement.y, displacement.z};
  block.index_deltas[end_index_] =
      static_cast<std::uint16_t>(to_number(sample.index) - to_number(last_sample_.index));
  if (apply_delta(last_sample_, block, end_index_) != sample) return false;
  block.end_index = ++end_index_;
  return true;
}

}  // namespace nimbara::shard
