#include <gtest/gtest.h>

#include "net/files.h"
#include "tests/support/report_checks.h"
#include "tests/system/process/command_runner.h"

namespace nimbara {
namespace {

TEST(PackageTest, BothPackagesRunACityUnderFaultsOutsideTheCheckout) {
  const TemporaryDirectory directory;
  CommandRunner commands;
  const CommandResult unpacking = commands.wait_for_exit(
      commands.start_command({UNPACK_SCRIPT, NIMBARA_EXECUTABLE, directory.get_path()}));
  ASSERT_EQ(unpacking.exit_code, 0) << unpacking.output;

  for (const auto& prefix : {directory.get_path() / "tarball", directory.get_path() / "deb/usr"}) {
    const CommandResult result = commands.wait_for_exit(
        commands.start_command({"/usr/bin/env", "--chdir", prefix, "bin/nimbara", "bench",
                                "share/nimbara/scenarios/smoke.toml", "--report", "report.json"}));

    SCOPED_TRACE(result.output);
    expect_no_safety_violation(nlohmann::json::parse(net::read_file(prefix / "report.json")));
  }
}

}  // namespace
}  // namespace nimbara
