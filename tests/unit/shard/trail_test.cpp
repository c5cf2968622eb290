#include "log/feed/trail.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace nimbara::shard {
namespace {

// Mostly small steps, with some of every change that a delta cannot hold.
TrailSample draw_successor(TrailSample sample, std::mt19937& generator) {
  const auto draw_rare_event = [&] { return generator() % 300 == 0; };
  const auto draw_step = [&] {
    const std::int32_t limit = draw_rare_event() ? 40'000 : 400;
    return std::uniform_int_distribution(-limit, limit)(generator);
  };
  sample.world_time_us += 50'000 + 20 * draw_step();
  sample.position =
      sample.position.value_or(Vector3{}) + Vector3{draw_step(), draw_step(), draw_step()};
  sample.index = LogIndex{to_number(sample.index) + 2 * std::abs(draw_step())};
  sample.source_shard.reset();
  if (draw_rare_event()) sample.position.reset();
  if (draw_rare_event()) sample.source_shard = ShardId{1};
  if (draw_rare_event()) sample.epoch = get_successor(sample.epoch);
  if (draw_rare_event()) sample.instance = get_successor(sample.instance);
  return sample;
}

TEST(TrailTest, EqualsAQueueOfWholeSamples) {
  std::mt19937 generator(1);
  Trail trail;
  std::deque<TrailSample> expected_samples;
  TrailSample sample;
  for (int step = 0; step < 10'000; ++step) {
    sample = draw_successor(sample, generator);
    trail.add_sample(sample);
    expected_samples.push_back(sample);
    if (generator() % 20 == 0) {
      const std::int64_t time_us =
          sample.world_time_us - std::uniform_int_distribution(-100'000, 5'000'000)(generator);
      trail.expire_samples(time_us);
      while (expected_samples.size() > 1 && expected_samples[1].world_time_us <= time_us) {
        expected_samples.pop_front();
      }
    }
    ASSERT_EQ(trail.get_last_sample(), sample);
    ASSERT_TRUE(std::ranges::equal(trail.decode_samples(), expected_samples)) << "step " << step;
  }
}

}  // namespace
}  // namespace nimbara::shard
