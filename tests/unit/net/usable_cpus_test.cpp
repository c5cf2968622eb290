#include "net/usable_cpus.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace nimbara::net {
namespace {

TEST(UsableCpusTest, QuotaIsTheLowestOfTheGroupAndItsAncestors) {
  const TemporaryDirectory root;
  const auto write_text = [&](const std::string& name, const char* text) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    std::ofstream(root.get_path() / name) << text;
  };
  EXPECT_EQ(read_cpu_quota(root.get_path()), std::nullopt);
  write_text("proc/self/cgroup", "1:name=systemd:/other\n0::/system.slice/gateway.service\n");
  write_text("sys/fs/cgroup/system.slice/gateway.service/cpu.max", "max 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), std::nullopt);
  write_text("sys/fs/cgroup/cpu.max", "800000 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 8U);
  write_text("sys/fs/cgroup/system.slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 3U);
}

}  // namespace
}  // namespace nimbara::net
