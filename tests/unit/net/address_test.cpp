#include "net/address.h"

#include "protocol/codec/addresses.h"
#include "tests/support/error_matchers.h"

namespace nimbara::net {
namespace {

TEST(AddressTest, ParsesAndFormatsEachForm) {
  EXPECT_EQ(parse_address("log.example:7101"), (Address{false, "log.example", 7101}));
  EXPECT_EQ(parse_address("ws://[::1]:80"), (Address{true, "::1", 80}));
  EXPECT_EQ(format_address({true, "::1", 80}), "ws://[::1]:80");
}

TEST(AddressTest, EmptyHostIsLoopback) { EXPECT_EQ(parse_address(":1").host, "127.0.0.1"); }

TEST(AddressTest, AcceptsWebSocketUrlAsUsersTypeIt) {
  EXPECT_EQ(format_address(parse_address("WS://host:80/")), "ws://host:80");
}

TEST(AddressTest, NamesSchemeOrWhiteSpaceAsCause) {
  EXPECT_THAT([] { return parse_address("http://host:80"); }, throws_error_containing("scheme"));
  EXPECT_THAT([] { return parse_address("host:80 "); }, throws_error_containing("white space"));
}

TEST(AddressTest, NamesMalformedText) {
  for (const char* text :
       {"", "host", "host:", "host:65536", "host:-1", "host:1x", "::1:80", "http://host:80"}) {
    EXPECT_THAT([&] { return parse_address(text); },
                throws_error_containing("\"" + std::string(text) + "\" is malformed"));
  }
}

TEST(AddressTest, SecureSchemeHasDefaultPort) {
  EXPECT_EQ(format_address(parse_address("WSS://city.example/")), "wss://city.example:443");
  EXPECT_EQ(format_address(parse_address("wss://[::1]")), "wss://[::1]:443");
  EXPECT_EQ(format_address(parse_address("wss://city.example:7201")), "wss://city.example:7201");
}

TEST(AddressTest, WebSocketAddressKeepsItsPathAndQuery) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"wss://city.example/Gateway0", "wss://city.example:443/Gateway0"},
           {"ws://city.example/gateway0/", "ws://city.example:80/gateway0/"},
           {"wss://[::1]/a:1/b%20c", "wss://[::1]:443/a:1/b%20c"},
           {"wss://city.example:8443?target=ws://a", "wss://city.example:8443/?target=ws://a"}}) {
    EXPECT_EQ(format_address(parse_address(text)), expected);
    EXPECT_EQ(parse_address(expected), parse_address(text));
  }
}

TEST(AddressTest, HostOfAnAdvertisedAddressExcludesItsPath) {
  EXPECT_EQ(get_host("wss://city.example:443/gateway:0"), "city.example");
  EXPECT_EQ(get_host("ws://[::1]:80"), "[::1]");
}

TEST(AddressTest, RefusesAPathThatIsNoRequestTarget) {
  for (const char* text :
       {"wss://host/a\r\nHeader:1", "wss://host/a#b", "wss://host#b", "wss://host/é"}) {
    EXPECT_THAT([&] { return parse_address(text); }, throws_error_containing("percent-encode"));
  }
  EXPECT_THAT([] { return parse_address("wss:///a"); }, throws_error_containing("expected HOST"));
  EXPECT_THAT([] { return parse_address("host:1/a"); }, throws_error_containing("is malformed"));
}

TEST(AddressTest, RecognizesLoopback) {
  for (const auto* text : {":1", "localhost:1", "127.9.9.9:1", "[::1]:1"}) {
    EXPECT_TRUE(is_loopback(parse_address(text))) << text;
  }
  for (const auto* text : {"0.0.0.0:1", "[::]:1", "localhost.example:1", "192.0.2.1:1"}) {
    EXPECT_FALSE(is_loopback(parse_address(text))) << text;
  }
}

}  // namespace
}  // namespace nimbara::net
