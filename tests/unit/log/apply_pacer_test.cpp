#include "log/replica/apply_pacer.h"

#include <gtest/gtest.h>

namespace nimbara {
namespace {

ApplyPacer make_pacer(Duration entry_cost) {
  ApplyPacer pacer;
  for (int count = 0; count < 200; ++count) pacer.record_poll(10, 10 * entry_cost);
  return pacer;
}

TEST(ApplyPacerTest, PollTakesAboutTheMaximumDuration) {
  EXPECT_EQ(make_pacer(290us).get_entry_limit(0), 10);
  EXPECT_NEAR(make_pacer(10us).get_entry_limit(0), 300, 3);
  EXPECT_EQ(ApplyPacer().get_entry_limit(0), SIZE_MAX);
}

TEST(ApplyPacerTest, BacklogLengthensThePolls) {
  EXPECT_EQ(make_pacer(290us).get_entry_limit(80), 10);
  EXPECT_EQ(make_pacer(290us).get_entry_limit(8'000), 1'000);
}

TEST(ApplyPacerTest, LimitRecoversFromOneLongEntry) {
  ApplyPacer pacer = make_pacer(290us);
  pacer.record_poll(1, 1s);
  for (int count = 0; count < 600; ++count) pacer.record_poll(1, 290us);
  EXPECT_EQ(pacer.get_entry_limit(0), 10);
}

}  // namespace
}  // namespace nimbara
