// Batches and checkpoints that are large enough for the replay to use several threads.
#include <gmock/gmock.h>

#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/movement.h"
#include "protocol/codec/partition_map.h"
#include "tests/support/world_definition.h"
#include "tools/checker/driver/log_merge.h"
#include "tools/checker/evidence/decoded_record.h"

namespace nimbara::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t npc_count = 3 * min_lane_row_count + 100;
constexpr std::uint32_t session = 2;

class ParallelReplayTest : public testing::Test {
 protected:
  ParallelReplayTest() {
    proto::CreateWorld& world = harness_.initial_world;
    *world.mutable_definition() = make_world_definition(1000);
    proto::Route route;
    route.set_speed_mm_per_s(1000);
    for (std::uint64_t id = 1; id <= npc_count; ++id) {
      *world.add_objects() = game::make_npc(proto::KIND_NPC_PEDESTRIAN, ObjectId{id},
                                            {.position = start_position}, route);
    }
    *add_entry().mutable_record()->mutable_create_world() = world;
    add_entry().mutable_record()->mutable_open_session();
    proto::DumpEntry& entry = add_entry();
    proto::Takeover& takeover = *entry.mutable_record()->mutable_takeover();
    takeover.set_session(to_number(genesis_session));
    takeover.mutable_map()->set_version(1);
    proto::PartitionMap::Partition& partition = *takeover.mutable_map()->add_partitions();
    partition.set_id(1);
    partition.set_session(session);
    *partition.mutable_area() = to_proto(whole_area);
    for (std::uint64_t id = 1; id <= npc_count; ++id) {
      proto::DumpEntry::Grant& grant = *entry.add_grants();
      grant.set_object(id);
      grant.set_session(session);
      grant.set_partition(1);
      grant.set_epoch(2);
    }
  }

  static Vector3 get_acceleration(std::uint64_t id) {
    return {static_cast<std::int32_t>(1 + id % 7), static_cast<std::int32_t>(id % 5), 0};
  }

  static std::vector<MovementRow> make_rows() {
    std::vector<MovementRow> rows;
    for (std::uint64_t id = 1; id <= npc_count; ++id) {
      rows.push_back({ObjectId{id}, Epoch{2}, get_acceleration(id)});
    }
    return rows;
  }

  proto::DumpEntry& add_entry() {
    proto::DumpEntry& entry = log_.emplace_back();
    entry.set_index(log_.size());
    entry.set_term(1);
    return entry;
  }

  proto::Batch& add_step(const std::vector<MovementRow>& rows) {
    proto::SessionRecord& record = *add_entry().mutable_record()->mutable_session_record();
    record.set_session(session);
    record.set_sequence(++step_count_);
    proto::BatchHeader& header = *record.mutable_batch()->mutable_header();
    header.set_partition(1);
    header.set_slot(step_count_);
    header.set_tick(step_count_);
    record.mutable_batch()->add_slices()->set_rows(encode_movement(rows));
    return *record.mutable_batch();
  }

  Timeline replay_log() {
    return replay_logs(harness_, {make_dump_stream(log_)}, false, findings_, std::launch::async,
                       {});
  }

  PromiseResult get_result(Promise promise) const {
    return findings_.summarize_promises()[to_number(promise) - 1];
  }

  static constexpr Vector3 start_position{100'000, 100'000, 0};
  HarnessRecord harness_;
  std::vector<proto::DumpEntry> log_;
  std::uint64_t step_count_ = 0;
  Findings findings_;
};

TEST_F(ParallelReplayTest, KeepsEveryVersionAndCountsEveryRow) {
  for (int step = 0; step < 10; ++step) add_step(make_rows());
  const Timeline timeline = replay_log();
  for (const PromiseResult& result : findings_.summarize_promises()) {
    EXPECT_THAT(result.violations, testing::IsEmpty());
  }
  EXPECT_EQ(timeline.batches.back().movement_row_count, npc_count);
  EXPECT_EQ(timeline.batches.back().state_change_count, npc_count);
  for (std::uint64_t id = 1; id <= npc_count; ++id) {
    VersionCursor version(timeline, timeline.find_object(ObjectId{id}));
    Vector3 expected_velocity;
    Vector3 expected_position = start_position;
    for (std::uint64_t step = 1; step <= step_count_; ++step) {
      version.advance();
      expected_velocity = expected_velocity + get_acceleration(id);
      expected_position = expected_position + expected_velocity;
      ASSERT_EQ(version.get_position(), expected_position) << "object " << id << " step " << step;
    }
  }
}

TEST_F(ParallelReplayTest, ReportsTheFaultOfEveryRow) {
  std::vector<MovementRow> rows = make_rows();
  for (MovementRow& row : rows) row = {row.id, Epoch{1}, {5'000, 0, 0}};
  add_step(rows);
  replay_log();
  EXPECT_EQ(get_result(Promise::write_fencing).violation_count, npc_count);
  EXPECT_EQ(get_result(Promise::exact_replay).violation_count, npc_count);
}

TEST_F(ParallelReplayTest, ReportsObjectInTwoSlices) {
  const MovementRow row{ObjectId{700}, Epoch{2}};
  add_step(make_rows()).add_slices()->set_rows(encode_movement({&row, 1}));
  replay_log();
  EXPECT_THAT(get_result(Promise::complete_log).violations,
              ElementsAre(HasSubstr("object 700 has no pose, or moves twice")));
}

TEST_F(ParallelReplayTest, UsesSeveralLanesOnlyWithoutRepeatedObject) {
  const std::vector<InitialObject> initial_objects = replay_log().initial_objects;
  const auto count_lanes = [&](std::span<const InitialObject> objects) {
    DecodedRecord decoded;
    decode_record(log_.back().record(), objects, decoded);
    return decoded.lane_count;
  };
  proto::Batch& batch = add_step(make_rows());
  EXPECT_EQ(count_lanes(initial_objects), 3);
  EXPECT_EQ(count_lanes({}), 3);
  const MovementRow row{ObjectId{700}, Epoch{2}};
  batch.add_slices()->set_rows(encode_movement({&row, 1}));
  EXPECT_EQ(count_lanes(initial_objects), 1);
  EXPECT_EQ(count_lanes({}), 1);
}

TEST_F(ParallelReplayTest, ComparesEveryObjectOfCheckpoint) {
  proto::DumpEntry entry;
  entry.set_index(log_.size());
  // The objects lack their grants, and the checkpoint its metadata.
  *entry.mutable_checkpoint()->mutable_objects() = harness_.initial_world.objects();
  log_.push_back(entry);
  replay_log();
  EXPECT_EQ(get_result(Promise::exact_replay).violation_count, npc_count + 1);
}

}  // namespace
}  // namespace nimbara::bench
