// The timeline and the proximity index against a direct computation.
#include <gmock/gmock.h>

#include <random>

#include "protocol/codec/movement.h"
#include "tests/support/world_definition.h"
#include "tests/unit/checker/example_run.h"
#include "tools/checker/driver/log_merge.h"
#include "tools/checker/evidence/proximity_index.h"

namespace nimbara::bench {
namespace {

TEST(TimelineTest, KeepsEveryStepOfSteeringObjectInFewRuns) {
  ExampleRun run = make_example_run();
  std::mt19937 random(1);
  std::uniform_int_distribution<std::int32_t> draw_speed(-200, 200);
  std::vector<Vector3> velocities(kill_step + 1);
  for (int step = 1; step <= kill_step; ++step)
    velocities[step] = {draw_speed(random), draw_speed(random), 0};
  velocities[20] = velocities[19];
  velocities[70] = {};
  velocities[80].x = 40'000;
  velocities[90].z = 5;
  for (int step = 1; step <= kill_step; ++step) {
    const MovementRow row{npc_id, Epoch{2}, velocities[step] - velocities[step - 1]};
    run.find_batch(step).mutable_slices()->rbegin()->set_rows(encode_movement({&row, 1}));
  }
  Findings findings;
  const Timeline timeline = replay_logs(run.history.harness, run.make_dumps(), false, findings,
                                        std::launch::deferred, {});

  VersionCursor version(timeline, timeline.find_object(npc_id));
  const VersionRun* first_run = &version.get_run();
  Vector3 expected_position = version.get_position();
  for (int step = 1; step <= kill_step; ++step) {
    version.advance();
    expected_position = expected_position + velocities[step];
    ASSERT_EQ(version.get_batch().tick, Tick(step));
    ASSERT_EQ(version.get_velocity(), velocities[step]) << step;
    ASSERT_EQ(version.get_position(), expected_position) << step;
  }
  EXPECT_LT(&version.get_run() - first_run, 10);
}

TEST(TimelineTest, KeepsVelocityBlocksAcrossChunks) {
  VelocityBlockPool pool;
  std::vector<VelocityBlock*> blocks(60'000);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    blocks[index] = &pool.allocate_block();
    blocks[index]->back().x = static_cast<std::int16_t>(index);
  }
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    ASSERT_EQ(blocks[index]->back().x, static_cast<std::int16_t>(index));
  }
}

TEST(TimelineTest, FindsEveryObjectWithinRadius) {
  Timeline timeline{.definition = make_world_definition(1000), .batches = {{}}, .rounds = {{}}};
  const SavedDetails details{.is_present = true, .has_pose = true, .layers = 1};
  std::mt19937 random(1);
  std::uniform_int_distribution<std::int32_t> draw_coordinate(to_quanta(-500), to_quanta(500));
  std::vector<Vector3> positions(500);
  for (Vector3& position : positions) {
    position = {draw_coordinate(random), draw_coordinate(random), 0};
    timeline.objects.push_back({.runs = {{.position = position, .details = &details}}});
  }
  ProximityIndex index(timeline);
  for (ObjectNumber object = 0; object < positions.size(); ++object) index.index_object(object);
  index.sort_block(0);
  for (ObjectNumber observer = 0; observer < positions.size(); ++observer) {
    std::vector<ObjectNumber> expected;
    for (ObjectNumber object = 0; object < positions.size(); ++object) {
      const Vector3 offset = positions[object] - positions[observer];
      if (std::max(std::abs(offset.x), std::abs(offset.y)) <= to_quanta(100))
        expected.push_back(object);
    }
    ASSERT_EQ(index.find_candidates(observer, 0, 300), expected) << observer;
  }
}

}  // namespace
}  // namespace nimbara::bench
