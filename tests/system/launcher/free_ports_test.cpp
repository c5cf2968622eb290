#include "operations/launcher/free_ports.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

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

TEST(FreePortsTest, OnlyAServerCanBindAFoundPort) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  const tcp::endpoint endpoint(boost::asio::ip::address_v4::loopback(), find_free_port());

  EXPECT_THROW(tcp::acceptor(context, endpoint, /*reuse_addr=*/false), boost::system::system_error);
  EXPECT_NO_THROW(tcp::acceptor(context, endpoint, /*reuse_addr=*/true));
}

}  // namespace
}  // namespace nimbara
