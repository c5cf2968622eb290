#include "tools/checker/evidence/step_expander.h"

#include <gtest/gtest.h>

#include "protocol/codec/movement.h"
#include "protocol/codec/step_history.h"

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
    history_.compress_record(record);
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
  StepHistory history_;
  StepExpander expander_;
};

TEST_F(StepExpanderTest, RestoresTheRowsThatANodeCompressed) {
  for (const std::string& rows :
       {uniform_rows_, steering_rows_, uniform_rows_, regranted_rows_, regranted_rows_}) {
    EXPECT_EQ(expand_rows(make_step(rows)), rows);
  }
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
  expand_rows(make_step(uniform_rows_));
  proto::ShardState checkpoint;
  checkpoint.set_rules_version(3);
  EXPECT_FALSE(expander_.matches_checkpoint(checkpoint));
  history_.save_steps(checkpoint);
  EXPECT_TRUE(expander_.matches_checkpoint(checkpoint));
  checkpoint.mutable_latest_steps(0)->mutable_batch()->mutable_slices(0)->set_rows(regranted_rows_);
  EXPECT_FALSE(expander_.matches_checkpoint(checkpoint));
}

}  // namespace
}  // namespace nimbara::bench
