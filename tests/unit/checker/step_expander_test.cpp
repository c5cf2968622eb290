#include "tools/checker/evidence/step_expander.h"

#include <gtest/gtest.h>

#include "protocol/codec/movement.h"
#include "protocol/codec/slice_list.h"
#include "tests/support/key_omitter.h"

namespace nimbara::bench {
namespace {

class StepExpanderTest : public testing::Test {
 protected:
  // Returns the next record of a node, with one slice.
  proto::DumpEntry make_step(const std::string& rows) {
    proto::DumpEntry entry;
    proto::SessionRecord& record = *entry.mutable_record()->mutable_session_record();
    record.set_session(2);
    record.set_sequence(++sequence_);
    add_movement_slice({InstanceId{1}, -4, 5}, rows, *record.mutable_batch());
    omitter_.omit_repeated_keys(*record.mutable_batch());
    return entry;
  }

  proto::DumpEntry make_packed_step(const std::string& movement) {
    proto::DumpEntry entry = make_step("");
    proto::Batch& batch = *entry.mutable_record()->mutable_session_record()->mutable_batch();
    batch.clear_slices();
    batch.set_movement(movement);
    return entry;
  }

  std::string expand_rows(proto::DumpEntry entry) {
    expander_.expand_entry(entry);
    return entry.record().session_record().batch().slices(0).rows();
  }

  const std::string uniform_rows_ = encode_movement({{{ObjectId{7}, Epoch{2}}}});
  const std::string steering_rows_ = encode_movement({{{ObjectId{7}, Epoch{2}, {1, -2, 0}}}});
  const std::string regranted_rows_ = encode_movement({{{ObjectId{7}, Epoch{3}}}});
  std::uint64_t sequence_ = 0;
  KeyOmitter omitter_;
  StepExpander expander_;
};

TEST_F(StepExpanderTest, RestoresTheRowsThatANodeCompressed) {
  for (const std::string& rows :
       {uniform_rows_, steering_rows_, uniform_rows_, regranted_rows_, regranted_rows_}) {
    EXPECT_EQ(expand_rows(make_step(rows)), rows);
  }
}

TEST_F(StepExpanderTest, ExpandsEditsAndColumnsOfPackedMovement) {
  // No base; objects 7 and 9 enter at epoch 2.
  EXPECT_EQ(expand_rows(make_packed_step({0, 1, 7, 10, 13, 0, 2, 7, 2, 5, 2})),
            encode_movement({{{ObjectId{7}, Epoch{2}}, {ObjectId{9}, Epoch{2}}}}));
  // Row 0 leaves, and object 11 enters as row 1. A sparse column of width 3 steers row 1, and a
  // dense one of width 2 sets both headings.
  EXPECT_EQ(
      expand_rows(make_packed_step({1, 25, 1, 1, 11, 6, 0, 1, 8, 3, 0b011'010'1, 2, 2, 0b11'01})),
      encode_movement(
          {{{ObjectId{9}, Epoch{2}, {}, 0x4000}, {ObjectId{11}, Epoch{3}, {1, -2, 0}, 0xC000}}}));
  EXPECT_EQ(expand_rows(make_packed_step({1, 0})),
            encode_movement({{{ObjectId{9}, Epoch{2}}, {ObjectId{11}, Epoch{3}}}}));
  EXPECT_EQ(expand_rows(make_packed_step({2, 0})), "");
}

TEST_F(StepExpanderTest, RejectedStepSuppliesKeysOnlyToRejectedSteps) {
  expand_rows(make_step(uniform_rows_));
  for (const std::string& rows : {uniform_rows_, regranted_rows_, regranted_rows_}) {
    proto::DumpEntry step = make_step(rows);
    step.set_verdict(proto::VERDICT_SESSION_CLOSED);
    EXPECT_EQ(expand_rows(step), rows);
  }
  EXPECT_EQ(expand_rows(make_step(regranted_rows_)), uniform_rows_);
}

TEST_F(StepExpanderTest, DetectsACheckpointWithOtherKeys) {
  const proto::DumpEntry step = make_step(uniform_rows_);
  expand_rows(step);
  proto::ShardState checkpoint;
  checkpoint.set_rules_version(3);
  EXPECT_FALSE(expander_.matches_checkpoint(checkpoint));
  *checkpoint.add_latest_steps() = step.record().session_record();
  EXPECT_TRUE(expander_.matches_checkpoint(checkpoint));
  checkpoint.mutable_latest_steps(0)->mutable_batch()->mutable_slices(0)->set_rows(regranted_rows_);
  EXPECT_FALSE(expander_.matches_checkpoint(checkpoint));
}

}  // namespace
}  // namespace nimbara::bench
