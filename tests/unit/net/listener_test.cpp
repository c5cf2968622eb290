#include "net/listener.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

namespace nimbara::net {
namespace {

class ListenerTest : public testing::Test {
 protected:
  static constexpr int descriptor_limit = 200;

  void SetUp() override {
    ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original_limit_), 0);
    const rlimit limit{descriptor_limit, original_limit_.rlim_max};
    ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  }
  void TearDown() override { ::setrlimit(RLIMIT_NOFILE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

TEST_F(ListenerTest, AcceptedConnectionsLeaveDescriptorsForFiles) {
  asio::io_context context;
  Listener listener(context.get_executor(), parse_address(":0"));
  std::vector<Socket> accepted_sockets;
  listener.start([&](Socket socket) { accepted_sockets.push_back(std::move(socket)); });
  const auto connect_client = [&] {
    Socket(context.get_executor())
        .connect({asio::ip::address_v4::loopback(), listener.get_address().port});
    context.run_one();
  };

  for (int count = 0; count < descriptor_limit; ++count) connect_client();

  std::vector<std::ifstream> files;
  while (files.size() < 40) ASSERT_TRUE(files.emplace_back("/dev/null").is_open());
  EXPECT_GT(accepted_sockets.size(), descriptor_limit / 2U);
  accepted_sockets.clear();
  connect_client();
  EXPECT_EQ(accepted_sockets.size(), 1U);
}

}  // namespace
}  // namespace nimbara::net
