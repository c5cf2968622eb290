#include "net/spin_detector.h"

#include <gtest/gtest.h>

namespace nimbara::net {
namespace {

// Samples a thread every 50 ms for 200 s.
std::optional<Duration> measure_detection_delay(Duration cpu_time_per_sample,
                                                int samples_per_allocation) {
  SpinDetector detector;
  for (int index = 0; index < 4'000; ++index) {
    if (detector.detect_spin({Instant{} + index * 50ms, index * cpu_time_per_sample,
                              static_cast<std::uint64_t>(index / samples_per_allocation)})) {
      return index * 50ms;
    }
  }
  return std::nullopt;
}

TEST(SpinDetectorTest, DetectsALoopWithoutAllocationsAfterThreeSeconds) {
  EXPECT_EQ(measure_detection_delay(50ms, 4'000), 3s);
}

TEST(SpinDetectorTest, ToleratesLongWorkThatAllocates) {
  EXPECT_EQ(measure_detection_delay(50ms, 50), std::nullopt);
}

TEST(SpinDetectorTest, StarvedThreadHasHalfASecondOfCpuTime) {
  EXPECT_EQ(measure_detection_delay(1ms, 4'000), 25s);
}

}  // namespace
}  // namespace nimbara::net
