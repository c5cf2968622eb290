#pragma once

#include <gmock/gmock.h>

#include "script/sandbox/limits.h"
#include "tests/support/report_checks.h"

namespace nimbara::bench {

// The only permitted violation of P23 is that of the completeness, which the report lists last. In
// so short a run, one 100 ms stall of the test machine causes it.
inline void expect_seamless_city(const nlohmann::json& report) {
  if (report.at("promises").at("P23") != "violated") return;
  EXPECT_THAT(report.at("violations").at("P23").at("first").get<std::vector<std::string>>(),
              testing::Each(testing::EndsWith("of the required view updates")));
}

// Checks the report of scenarios/smoke.toml: every fault was injected, the run is valid, and only a
// promise about speed can have made it fail.
inline void expect_correct_smoke_run(const nlohmann::json& report, int exit_code) {
  expect_no_safety_violation(report);
  // With a sanitizer, an object may need over 1 s to enter a view.
  if (script::sanitizer_slowdown == 1) expect_seamless_city(report);
  EXPECT_EQ(exit_code, report.at("verdict") == "pass" ? 0 : 1);
  EXPECT_EQ(report.at("faults").size(), 3U);
  for (const nlohmann::json& criterion : report.at("criteria")) {
    EXPECT_TRUE(criterion.at("level") == "advisory" || criterion.at("passed") == true) << criterion;
  }
}

}  // namespace nimbara::bench
