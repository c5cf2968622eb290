#include "launcher/free_ports.h"

#include <gmock/gmock.h>

namespace nimbara {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::Gt;
using testing::Lt;

TEST(FreePortsTest, AvoidsALoweredEphemeralRange) {
  const std::vector<std::uint16_t> ports = list_listen_ports(16'384, 32'767);

  EXPECT_EQ(ports.size(), 38'912U);
  EXPECT_THAT(ports, Each(AnyOf(Lt(16'384), Gt(32'767))));
}

TEST(FreePortsTest, UsesEphemeralPortsIfThereAreNoOthers) {
  EXPECT_EQ(list_listen_ports(1'024, 65'535).size(), 55'296U);
}

}  // namespace
}  // namespace nimbara
