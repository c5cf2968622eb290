// The linker redirects this executable's calls of getaddrinfo to the wrapper below.
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "net/address.h"
#include "tests/unit/net/scripted_process.h"

namespace {

std::atomic<int> started_lookup_count = 0;  // Counts the lookups of "slow.invalid", as is the next.
std::atomic<int> finished_lookup_count = 0;
std::atomic<bool> is_lookup_blocked = false;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the names of ld --wrap.
extern "C" int __real_getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                                  addrinfo** results);

extern "C" int __wrap_getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                                  addrinfo** results) {
  using namespace std::chrono_literals;
  if (host == nullptr || std::string_view(host) != "slow.invalid")
    return __real_getaddrinfo(host, service, hints, results);
  ++started_lookup_count;
  for (int count = 0; count < 2'000 && is_lookup_blocked; ++count)
    std::this_thread::sleep_for(10ms);
  ++finished_lookup_count;
  return EAI_AGAIN;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace nimbara::net {
namespace {

class HostResolverTest : public ::testing::Test {
 protected:
  HostResolverTest() {
    started_lookup_count = finished_lookup_count = 0;
    is_lookup_blocked = true;
  }

  ~HostResolverTest() override {
    is_lookup_blocked = false;
    while (finished_lookup_count < started_lookup_count) std::this_thread::sleep_for(1ms);
  }
};

TEST_F(HostResolverTest, BlockedLookupDelaysNeitherAnotherDialNorTheDestructor) {
  {
    EventLoop loop;
    HostOptions options;
    options.handshake_timeout = 5min;
    ScriptedProcess client(loop, options);
    options.listen_address = "ws://127.0.0.1:0";
    const ScriptedProcess server(loop, options);
    Address address = parse_address(server.host.get_listen_address());
    address.host = "localhost";
    client.connect_callback = [&](ConnectionId) { loop.stop(); };
    client.disconnect_callback = [&] { loop.stop(); };
    std::ignore = client.host.dial("ws://slow.invalid:1");
    while (started_lookup_count == 0) std::this_thread::sleep_for(1ms);
    std::ignore = client.host.dial(format_address(address));
    loop.run();
    EXPECT_EQ(client.peers.size(), 1U);
  }
  EXPECT_EQ(finished_lookup_count, 0);
}

TEST_F(HostResolverTest, DialsOfOneHostShareOnlyAPendingLookup) {
  EventLoop loop;
  HostOptions options;
  options.handshake_timeout = 5min;
  ScriptedProcess client(loop, options);
  int failure_count = 0;
  client.disconnect_callback = [&] {
    if (++failure_count == 2) std::ignore = client.host.dial("ws://slow.invalid:3");
    if (failure_count == 3) loop.stop();
  };
  std::ignore = client.host.dial("ws://slow.invalid:1");
  std::ignore = client.host.dial("ws://slow.invalid:2");
  is_lookup_blocked = false;
  loop.run();
  EXPECT_EQ(started_lookup_count, 2);
}

}  // namespace
}  // namespace nimbara::net
