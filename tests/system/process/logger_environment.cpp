// spdlog creates its registry at the first use, behind a guard that ThreadSanitizer can't see in
// the uninstrumented library. Creating it before any thread avoids a false report.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace nimbara {
namespace {

class LoggerEnvironment : public testing::Environment {
  void SetUp() override { ASSERT_NE(spdlog::default_logger_raw(), nullptr); }
};

[[maybe_unused]] const testing::Environment* const logger_environment =
    testing::AddGlobalTestEnvironment(new LoggerEnvironment);

}  // namespace
}  // namespace nimbara
