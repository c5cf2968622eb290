// P22 on scripted timelines: a crowd stands in the west half of the city, and later logs out.
#include <gmock/gmock.h>

#include "protocol/codec/conversions.h"
#include "tools/checker/checks/partition_audit.h"

namespace nimbara::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

Instant get_time(Duration offset) { return Instant{1h} + offset; }

class PartitionAuditTest : public testing::Test {
 protected:
  // A partition as high as the city, up to max_x_m.
  struct Strip {
    std::uint32_t session = 0;
    double max_x_m = 0;
  };

  PartitionAuditTest() {
    *timeline_.definition.mutable_bounds() =
        to_proto(Rectangle{0, 0, to_quanta(1000), to_quanta(1000)});
    history_.harness.load_start_time = get_time(0s);
    history_.harness.load_end_time = history_.harness.drain_end_time = get_time(60s);
    add_map(-1s, {{2, 500}, {3, 1000}});
  }

  void add_crowd(Duration start_offset, Duration end_offset) {
    timeline_.batches = {{}, {.time = get_time(start_offset)}, {.time = get_time(end_offset)}};
    timeline_.details = {{}, {.is_present = true, .has_pose = true, .layers = proto::LAYER_FINE}};
    for (ObjectNumber number = 0; number < 160; ++number) {
      const ObjectId id{number + 1};
      const Vector3 position{to_quanta(170 + number), to_quanta(500), 0};
      ObjectTimeline& object = timeline_.objects.emplace_back(ObjectTimeline{.id = id});
      for (const BatchNumber batch : {0, 1, 2}) {
        object.runs.push_back({batch, batch, position, {}, 0, &timeline_.details[batch % 2]});
      }
      timeline_.object_numbers[id] = number;
      history_.clients.push_back({.character = id});
    }
  }

  // Adds idle objects; call it after add_crowd.
  void add_objects(std::size_t count, double x_m) {
    const VersionRun run{0, 0, {to_quanta(x_m), to_quanta(500), 0}, {}, 0, &timeline_.details[1]};
    for (; count > 0; --count) {
      timeline_.objects.push_back({ObjectId{timeline_.objects.size() + 1}, {run}});
    }
  }

  void add_map(Duration offset, const std::vector<Strip>& strips) {
    proto::PartitionMap& map = timeline_.shard_maps[0].emplace_back(SavedMap{get_time(offset)}).map;
    std::int32_t min_x = 0;
    for (const Strip& strip : strips) {
      proto::PartitionMap::Partition& partition = *map.add_partitions();
      partition.set_id(map.partitions_size());
      partition.set_session(strip.session);
      *partition.mutable_area() =
          to_proto(Rectangle{min_x, 0, to_quanta(strip.max_x_m), to_quanta(1000)});
      min_x = to_quanta(strip.max_x_m);
    }
  }

  // The crowd's east half goes to the node of the city's east half, with which it shares no border.
  void split_crowd(Duration offset) { add_map(offset, {{2, 250}, {3, 500}, {4, 750}, {3, 1000}}); }
  void merge_crowd(Duration offset) { add_map(offset, {{2, 500}, {4, 1000}}); }

  [[nodiscard]] std::vector<std::string> find_violations() const {
    Findings findings;
    audit_partitions(RunContext(history_, timeline_, 3, findings), 0);
    return list_violations({.promises = findings.summarize_promises()});
  }

  History history_;
  Timeline timeline_{.shard_maps = std::vector<std::vector<SavedMap>>(1)};
};

TEST_F(PartitionAuditTest, AcceptsTimelySplitAndMerge) {
  add_crowd(1s, 20s);
  split_crowd(3s);
  merge_crowd(32s);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(PartitionAuditTest, DetectsMissingSplit) {
  add_crowd(1s, 20s);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("needed a split")));
}

TEST_F(PartitionAuditTest, DetectsLateMerge) {
  add_crowd(1s, 20s);
  split_crowd(3s);
  merge_crowd(38s);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("needed a merge")));
}

TEST_F(PartitionAuditTest, DetectsMissingMergeAfterCrowdBetweenTwoSamples) {
  add_crowd(1100ms, 1900ms);
  split_crowd(1500ms);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("needed a merge")));
}

TEST_F(PartitionAuditTest, ExcusesMissingMergeOnlyDuringOverload) {
  add_crowd(1s, 20s);
  split_crowd(3s);
  history_.harness.overloads = {{get_time(0s), get_time(60s), {}}};
  EXPECT_THAT(find_violations(), IsEmpty());
  history_.harness.overloads[0].end_time = get_time(10s);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("needed a merge")));
}

TEST_F(PartitionAuditTest, ExcusesMissingMergeOnlyIfItWouldUnbalanceTheNodes) {
  add_crowd(1s, 20s);
  split_crowd(3s);
  for (const double x_m : {100, 600, 900}) add_objects(3'000, x_m);
  add_objects(1'000, 400);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("needed a merge")));
  add_objects(3'000, 400);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(PartitionAuditTest, IgnoresBalanceAboveFourPartitionsPerNode) {
  add_crowd(1s, 20s);
  std::vector<Strip> strips{{2, 250}, {3, 500}};
  for (std::uint32_t index = 2; index < 9; ++index) {
    strips.push_back({2 + index % 2, 500.0 + 50 * index});
  }
  add_map(3s, strips);
  for (const double x_m : {100, 400}) add_objects(3'000, x_m);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("partition 1 has needed a merge")));
}

TEST_F(PartitionAuditTest, DetectsRepeatedReversal) {
  add_crowd(1s, 50s);
  for (Duration offset = 2s; offset < 20s; offset += 4s) {
    split_crowd(offset);
    merge_crowd(offset + 2s);
  }
  EXPECT_THAT(find_violations(), Contains(HasSubstr("was formed 4 times")));
}

}  // namespace
}  // namespace nimbara::bench
