// The test vectors of displayed poses and corrections.
//
// `interpolation.json` has saved states and the expected displayed poses, in metres and m/s, for 20
// Hz and the default intervals. `correction.json` has reports and saved poses of a character that
// starts at the origin with tick 1.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "correction.h"
#include "interpolation.h"

namespace nimbara::sdk {
namespace {

using Json = nlohmann::json;

constexpr double step_duration_s = 0.05;

Vector3 parse_vector(const Json& components, double factor = 1) {
  const auto [x, y, z] = components.get<std::array<double, 3>>();
  return {to_quanta(x * factor), to_quanta(y * factor), to_quanta(z * factor)};
}

std::uint16_t parse_heading(const Json& pose) {
  return static_cast<std::uint16_t>(std::lround(pose.value("heading_degrees", 0.0) / 360 * 65'536));
}

Pose parse_pose(const Json& pose) {
  return {InstanceId{pose.value("instance", 0U)},
          {to_quanta(pose.at("x"))},
          {pose.value("is_moving", false) ? 1 : 0}};
}

TEST(MotionVectorsTest, TrackHasTheExpectedPoses) {
  const Json cases = Json::parse(std::ifstream(NIMBARA_VECTOR_DIRECTORY "/../interpolation.json"));
  ASSERT_FALSE(cases.empty());
  for (const Json& test_case : cases) {
    UpdateTiming timing{Slot{}, step_duration_s, 4, 10, test_case.value("clock_rate", 1.0)};
    Track track;
    for (const Json& step : test_case.at("steps")) {
      SCOPED_TRACE(test_case.at("name").dump() + step.dump());
      const Instant now = Instant{1h} + step.at("at_ms").get<int>() * 1ms;
      if (step.contains("saved")) {
        const Json& saved = step.at("saved");
        timing.slot = Slot{saved.at("slot").get<std::uint64_t>()};
        track.add_update({.position = parse_vector(saved.at("position")),
                          .heading = parse_heading(saved),
                          .velocity = parse_vector(saved.at("velocity"), step_duration_s)},
                         now, timing);
        continue;
      }
      const Json& expected = step.at("expected");
      const DisplayedPose pose = track.sample_pose(now);
      EXPECT_EQ(get_distance(pose.position, parse_vector(expected.at("position"))), 0);
      EXPECT_EQ(pose.heading, parse_heading(expected));
      EXPECT_NEAR(pose.slot, expected.at("slot"), 1e-6);
    }
  }
}

TEST(MotionVectorsTest, DetectorFindsTheExpectedCorrections) {
  const Json cases = Json::parse(std::ifstream(NIMBARA_VECTOR_DIRECTORY "/../correction.json"));
  ASSERT_FALSE(cases.empty());
  for (const Json& test_case : cases) {
    const bool has_level = test_case.at("has_level");
    CorrectionDetector detector;
    ASSERT_FALSE(detector.detect_correction({.tick = Tick{1}}, has_level));
    for (const Json& step : test_case.at("steps")) {
      if (step.contains("report")) {
        detector.add_report(step.at("report").at("sequence"), parse_pose(step.at("report")));
        continue;
      }
      const Json& saved = step.at("saved");
      const SavedPose pose{parse_pose(saved), Tick{saved.at("tick").get<std::uint64_t>()},
                           saved.at("sequence")};
      EXPECT_EQ(detector.detect_correction(pose, has_level), step.at("is_correction").get<bool>())
          << test_case.at("name") << step;
    }
  }
}

}  // namespace
}  // namespace nimbara::sdk
