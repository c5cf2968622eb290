#include "log/feed/trail_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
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
  sample.position =
      sample.position.value_or(Vector3{}) + Vector3{draw_step(), draw_step(), draw_step()};
  sample.index = LogIndex{to_number(sample.index) + 2 * std::abs(draw_step())};
  if (draw_rare_event()) sample.index = LogIndex{to_number(sample.index) + (1ULL << 31U)};
  sample.source_shard.reset();
  if (draw_rare_event()) sample.position.reset();
  if (draw_rare_event()) sample.source_shard = ShardId{1};
  if (draw_rare_event()) sample.epoch = get_successor(sample.epoch);
  if (draw_rare_event()) sample.instance = get_successor(sample.instance);
  return sample;
}

TEST(TrailTableTest, EqualsAQueueOfWholeSamplesPerCharacter) {
  std::mt19937 generator(1);
  TrailTable table;
  std::map<ObjectId, std::deque<TrailSample>> expected_trails;  // Latest first.
  std::int64_t time_us = 0;
  for (int step = 0; step < 30'000; ++step) {
    time_us += generator() % 3 == 0 ? 0 : generator() % 50'000;
    const ObjectId character{generator() % 100 == 0 ? 4 : 1 + generator() % 3};
    std::deque<TrailSample>& expected_samples = expected_trails[character];
    if (generator() % 1'000 == 0) {
      table.erase_trail(character);
      expected_samples.clear();
      ASSERT_EQ(table.find_last_sample(character), nullptr);
    }
    TrailSample sample =
        draw_successor(expected_samples.empty() ? TrailSample{} : expected_samples[0], generator);
    sample.world_time_us = time_us;
    table.add_sample(character, sample);
    expected_samples.push_front(sample);
    if (generator() % 60 == 0) {
      const std::int64_t start_time_us =
          time_us - std::uniform_int_distribution(-100'000, 5'000'000)(generator);
      std::vector<ObjectId> expected_idle_ids;
      for (auto& [id, samples] : expected_trails) {
        while (samples.size() > 1 && samples.rbegin()[1].world_time_us <= start_time_us)
          samples.pop_back();
        if (samples[0].world_time_us <= start_time_us) expected_idle_ids.push_back(id);
      }
      ASSERT_TRUE(
          std::ranges::is_permutation(table.expire_samples(start_time_us), expected_idle_ids));
    }
    ASSERT_EQ(*table.find_last_sample(character), sample);
    std::deque<TrailSample> samples;
    table.visit_samples(character, [&](const TrailSample& visited) {
      samples.push_back(visited);
      return true;
    });
    ASSERT_TRUE(samples == expected_samples) << "step " << step;
  }
}

}  // namespace
}  // namespace nimbara::shard
