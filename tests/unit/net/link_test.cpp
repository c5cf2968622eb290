#include <gmock/gmock.h>
#include <netinet/in.h>
#include <openssl/pem.h>
#include <sys/socket.h>

#include <random>
#include <thread>

#include "core/limits.h"
#include "core/segment_counter.h"
#include "net/address.h"
#include "net/files.h"
#include "net/openssl.h"
#include "tests/support/error_matchers.h"
#include "tests/support/server_certificate.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/net/scripted_process.h"

namespace nimbara::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LinkFixture : public testing::Test {
 protected:
  explicit LinkFixture(const LoopOptions& options = {}) : loop_(options) {
    generate_credentials(directory_.get_path() / "own");
    generate_credentials(directory_.get_path() / "other");
  }

  [[nodiscard]] Credentials load_role(Role role, const std::string& cluster = "own") const {
    return load_credentials(get_role_directory(directory_.get_path() / cluster, role), role);
  }

  TemporaryDirectory directory_;
  ServerCertificate certificate_ = make_server_certificate(directory_.get_path() / "tls");
  EventLoop loop_;
  std::function<void()> stop_loop_ = [this] { loop_.stop(); };
};

// The parameter starts with the scheme of a player link, or names a variant of peer links.
class LinkTest : public LinkFixture, public testing::WithParamInterface<std::string> {
 protected:
  LinkTest()
      : LinkFixture({.sender_count = GetParam() == "senders" ? 2U : 0U,
                     .min_sender_utilization = 0,
                     .handshake_thread_count = GetParam() == "wss_threads" ? 2U : 0U}) {}

  [[nodiscard]] HostOptions make_server_options() const {
    return {.credentials = load_role(Role::replica),
            .listen_address = is_player_link() ? GetParam().substr(0, 3) + "://:0" : ":0",
            .server_certificate = certificate_,
            .gateway_authority_file = certificate_.chain_file};
  }
  [[nodiscard]] HostOptions make_client_options() const {
    return {.credentials = load_role(Role::simulation),
            .gateway_authority_file = certificate_.chain_file};
  }
  [[nodiscard]] static bool is_player_link() { return GetParam().starts_with("ws"); }
};

INSTANTIATE_TEST_SUITE_P(, LinkTest, testing::Values("peer", "senders", "ws", "wss", "wss_threads"),
                         [](const auto& parameter) { return parameter.param; });

// Returns TCP_RTO_MIN_US of each of this process's TCP sockets.
std::vector<int> read_min_retransmission_timeouts_us() {
  constexpr int tcp_rto_min_us = 45;
  std::vector<int> timeouts_us;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    int timeout_us = 0;
    socklen_t byte_count = sizeof timeout_us;
    if (::getsockopt(descriptor, IPPROTO_TCP, tcp_rto_min_us, &timeout_us, &byte_count) == 0)
      timeouts_us.push_back(timeout_us);
  }
  return timeouts_us;
}

TEST_P(LinkTest, ShortensRetransmissionTimeoutOfPeerLinksOnly) {
  ScriptedProcess server(loop_, make_server_options());
  ScriptedProcess client(loop_, make_client_options());
  std::vector<int> timeouts_us;
  server.connect_callback = [&](ConnectionId) {
    timeouts_us = read_min_retransmission_timeouts_us();
    loop_.stop();
  };
  client.dial_process(server);
  loop_.run();
  if (timeouts_us.empty()) GTEST_SKIP() << "TCP_RTO_MIN_US needs Linux 6.15";
  EXPECT_THAT(timeouts_us, testing::Contains(testing::Le(20'000)).Times(is_player_link() ? 0 : 2));
}

TEST_P(LinkTest, CountsSegments) {
  ScriptedProcess server(loop_, make_server_options());
  ScriptedProcess client(loop_, make_client_options());
  std::optional<SegmentCounts> counts;
  server.connect_callback = [&](ConnectionId connection) {
    counts = dynamic_cast<SegmentCounter&>(server.host).read_segment_counts(connection);
    loop_.stop();
  };
  client.dial_process(server);
  loop_.run();
  EXPECT_GT(counts.value_or(SegmentCounts{}).sent_count, 0U);
}

TEST_F(LinkFixture, SecureClientRefusesUntrustedOrMisnamedServer) {
  const ServerCertificate misnamed =
      make_server_certificate(directory_.get_path() / "misnamed", "DNS:example.test");
  ScriptedProcess server(loop_, {.listen_address = "wss://:0", .server_certificate = certificate_});
  ScriptedProcess misnamed_server(loop_,
                                  {.listen_address = "wss://:0", .server_certificate = misnamed});
  ScriptedProcess client(loop_, {.gateway_authority_file = misnamed.chain_file});
  client.connect_callback = [&](ConnectionId) { loop_.stop(); };
  client.disconnect_callback = [&] {
    if (client.disconnect_count == 2) loop_.stop();
  };
  client.dial_process(server);
  client.dial_process(misnamed_server);
  loop_.run();
  EXPECT_THAT(client.peers, IsEmpty());
}

TEST_F(LinkFixture, SecureListenerNamesMissingCertificate) {
  EXPECT_THAT(
      [&] {
        std::ignore = loop_.add_host(
            {.listen_address = "wss://:0", .server_certificate = {"absent.pem", "key.pem"}});
      },
      throws_error_containing("absent.pem: No such file"));
}

TEST_F(LinkFixture, SecureListenerRefusesEncryptedKeyWithoutPrompt) {
  const auto key = parse_private_key(read_file(certificate_.key_file));
  std::string passphrase = "passphrase";
  ASSERT_EQ(PEM_write_bio_PrivateKey(
                OpenSslPointer<BIO>(BIO_new_file(certificate_.key_file.c_str(), "w")).get(),
                key.get(), EVP_aes_128_cbc(), nullptr, 0, nullptr, passphrase.data()),
            1);
  EXPECT_THAT([&] { std::ignore = make_server_context(certificate_); },
              throws_error_containing("cannot load the unencrypted private key"));
}

TEST_P(LinkTest, EchoesMessagesWholeAndInOrder) {
  const std::size_t largest_size = is_player_link() ? max_client_message_byte_count : 9'000'000;
  std::mt19937 generator(1);
  std::vector<std::string> expected_messages;
  for (std::size_t index = 0; index < 500; ++index) {
    const std::size_t size = index == 100 ? largest_size : index % 7 * (generator() % 3'000);
    std::ranges::generate(expected_messages.emplace_back(size, 0), std::ref(generator));
  }
  ScriptedProcess server(loop_, make_server_options());
  ScriptedProcess client(loop_, make_client_options());
  client.connect_callback = [&](ConnectionId id) {
    for (const auto& message : expected_messages) client.host.send(id, message);
    // A sender thread writes meanwhile.
    if (GetParam() != "senders") {
      EXPECT_GT(client.host.get_queued_byte_count(id), largest_size);
    }
  };
  server.message_callback = [&](ConnectionId id) { server.host.send(id, server.messages.back()); };
  client.message_callback = [&](ConnectionId id) {
    if (client.messages.size() < expected_messages.size()) return;
    while (GetParam() == "senders" && client.host.get_queued_byte_count(id) > 0) {
      std::this_thread::yield();  // The echo can overtake the return of the system call.
    }
    EXPECT_EQ(client.host.get_queued_byte_count(id), 0U);
    loop_.stop();
  };
  client.disconnect_callback = stop_loop_;
  client.dial_process(server);
  loop_.run();
  EXPECT_TRUE(client.messages == expected_messages);
}

TEST_P(LinkTest, CloseWritesTheQueueAndReportsOnlyToThePeer) {
  ScriptedProcess server(loop_, make_server_options());
  ScriptedProcess client(loop_, make_client_options());
  server.connect_callback = [&](ConnectionId id) {
    server.host.send(id, "first");
    server.host.send(id, "last");
    server.host.close(id);
    server.host.send(id, "ignored");
  };
  client.connect_callback = [&](ConnectionId id) { client.host.send(id, "unread"); };
  client.disconnect_callback = stop_loop_;
  client.dial_process(server);
  loop_.run();
  EXPECT_THAT(client.messages, ElementsAre("first", "last"));
  EXPECT_THAT(server.messages, IsEmpty());
  EXPECT_EQ(server.disconnect_count, 0U);
}

TEST_P(LinkTest, DeliversMoreThanOneReadBeforeTheEndOfTheStream) {
  const std::vector<std::string> expected_messages(8, std::string(60'000, 'x'));
  ScriptedProcess server(loop_, make_server_options());
  ScriptedProcess client(loop_, make_client_options());
  client.connect_callback = [&](ConnectionId id) {
    for (const auto& message : expected_messages) client.host.send(id, message);
    client.host.close(id);
  };
  server.disconnect_callback = stop_loop_;
  client.dial_process(server);
  loop_.run();
  EXPECT_TRUE(server.messages == expected_messages);
}

TEST_P(LinkTest, OversizedMessageClosesOnlyItsConnection) {
  const std::size_t limit =
      is_player_link() ? max_client_message_byte_count : max_peer_message_byte_count;
  ScriptedProcess server(loop_, make_server_options());
  ScriptedProcess client(loop_, make_client_options());
  std::vector<ConnectionId> connections;
  client.connect_callback = [&](ConnectionId id) {
    connections.push_back(id);
    if (connections.size() == 2) client.host.send(id, std::string(limit + 1, 'x'));
  };
  client.disconnect_callback = [&] { client.host.send(connections.front(), "valid"); };
  server.message_callback = [&](ConnectionId) { loop_.stop(); };
  client.dial_process(server);
  client.dial_process(server);
  loop_.run();
  EXPECT_TRUE(server.messages == std::vector<std::string>{"valid"});
  EXPECT_EQ(client.disconnect_count, 1U);
}

TEST_P(LinkTest, OtherProtocolIsClosedWithoutAnEvent) {
  ScriptedProcess server(loop_, make_server_options());
  ScriptedProcess client(loop_, make_client_options());
  Address address = parse_address(server.host.get_listen_address());
  address = {.is_websocket = !address.is_websocket, .host = address.host, .port = address.port};
  client.disconnect_callback = stop_loop_;
  std::ignore = client.host.dial(format_address(address));
  loop_.run();
  EXPECT_THAT(client.peers, IsEmpty());
  EXPECT_THAT(server.peers, IsEmpty());
  EXPECT_EQ(server.disconnect_count, 0U);
}

TEST_P(LinkTest, DialTimesOutIfTheListenerNeverAnswers) {
  const Host& unstarted_server = loop_.add_host(make_server_options());
  HostOptions options = make_client_options();
  options.handshake_timeout = 20ms;
  ScriptedProcess client(loop_, options);
  client.disconnect_callback = stop_loop_;
  std::ignore = client.host.dial(unstarted_server.get_listen_address());
  loop_.run();
  EXPECT_THAT(client.peers, IsEmpty());
  EXPECT_EQ(client.disconnect_count, 1U);
}

TEST_P(LinkTest, ClosesConnectionsAboveTheLimit) {
  HostOptions options = make_server_options();
  options.max_accepted_connection_count = 2;
  ScriptedProcess server(loop_, options);
  ScriptedProcess client(loop_, make_client_options());
  client.poll_callback = [&] {
    if (client.peers.size() + client.disconnect_count == 3) loop_.stop();
    return Instant::max();
  };
  for (int index = 0; index < 3; ++index) client.dial_process(server);
  loop_.run();
  EXPECT_EQ(client.peers.size(), 2U);
}

TEST_P(LinkTest, DialOverrideReachesAHostName) {
  ScriptedProcess server(loop_, make_server_options());
  Address address = parse_address(server.host.get_listen_address());
  address.host = "localhost";
  HostOptions options = make_client_options();
  options.dial_overrides["replaced"] = format_address(address);
  ScriptedProcess client(loop_, options);
  client.connect_callback = [&](ConnectionId) { loop_.stop(); };
  client.disconnect_callback = stop_loop_;
  std::ignore = client.host.dial("replaced");
  loop_.run();
  EXPECT_EQ(client.peers.size(), 1U);
}

// The state after SIGCONT: more sockets are ready than one epoll_wait returns, and the poll is due.
TEST_P(LinkTest, DeliversEveryReadySocketBeforeAnOverduePoll) {
  constexpr std::size_t connection_count = 300;
  HostOptions options = make_server_options();
  options.handshake_timeout = 5min;
  ScriptedProcess server(loop_, options);
  ScriptedProcess client(loop_, options);
  std::vector<ConnectionId> connections;
  client.connect_callback = [&](ConnectionId id) { connections.push_back(id); };
  client.poll_callback = [&] {
    if (connections.size() < connection_count || server.peers.size() < connection_count) {
      return client.host.get_time();
    }
    for (const ConnectionId id : connections) client.host.send(id, "ready");
    client.host.consume_cpu(50ms);  // Writes the messages first.
    loop_.post([&] {
      server.poll_callback = [&] {
        EXPECT_EQ(server.messages.size(), connection_count);
        loop_.stop();
        return Instant::max();
      };
      server.host.request_poll();
    });
    connections.clear();
    return Instant::max();
  };
  for (std::size_t index = 0; index < connection_count; ++index) client.dial_process(server);
  loop_.run();
}

using PeerLinkTest = LinkFixture;

TEST_F(PeerLinkTest, IdentitiesComeFromTheCertificates) {
  ScriptedProcess server(loop_, {.credentials = load_role(Role::replica), .listen_address = ":0"});
  ScriptedProcess client(loop_, {.credentials = load_role(Role::gateway)});
  server.connect_callback = [&](ConnectionId) { loop_.stop(); };
  client.dial_process(server);
  loop_.run();
  ASSERT_EQ(client.peers.size(), 1U);
  EXPECT_EQ(client.peers[0].role, Role::replica);
  EXPECT_EQ(server.peers[0].role, Role::gateway);
  EXPECT_EQ(server.peers[0].credential_name, load_role(Role::gateway).identity.credential_name);
}

TEST_F(PeerLinkTest, WritesTheFirstMessagesAtOnceAndCoalescesABurst) {
  constexpr std::size_t message_count = 100;
  ScriptedProcess server(loop_, {.credentials = load_role(Role::replica), .listen_address = ":0"});
  ScriptedProcess client(loop_, {.credentials = load_role(Role::gateway)});
  client.connect_callback = [&](ConnectionId id) {
    client.host.send(id, "first");
    EXPECT_EQ(client.host.get_queued_byte_count(id), 0U);
    for (std::size_t index = 1; index < message_count; ++index) client.host.send(id, "later");
    EXPECT_GT(client.host.get_queued_byte_count(id), 0U);
  };
  server.message_callback = [&](ConnectionId) {
    if (server.messages.size() == message_count) loop_.stop();
  };
  client.dial_process(server);
  loop_.run();
  EXPECT_EQ(server.messages.front(), "first");
}

TEST_F(PeerLinkTest, ReplicaCoalescesItsMessagesUntilAFlush) {
  ScriptedProcess server(loop_, {.credentials = load_role(Role::replica), .listen_address = ":0"});
  ScriptedProcess client(loop_, {.credentials = load_role(Role::gateway)});
  server.connect_callback = [&](ConnectionId id) {
    server.host.send(id, "update");
    EXPECT_GT(server.host.get_queued_byte_count(id), 0U);
    server.host.flush_messages();
    EXPECT_EQ(server.host.get_queued_byte_count(id), 0U);
  };
  client.message_callback = [&](ConnectionId) { loop_.stop(); };
  client.dial_process(server);
  loop_.run();
  EXPECT_THAT(client.messages, ElementsAre("update"));
}

TEST_F(PeerLinkTest, ServerRefusesACertificateOfAnotherCluster) {
  Credentials credentials = load_role(Role::administrator, "other");
  credentials.authority_certificate = load_role(Role::replica).authority_certificate;
  ScriptedProcess server(loop_, {.credentials = load_role(Role::replica), .listen_address = ":0"});
  ScriptedProcess client(loop_, {.credentials = credentials});
  server.connect_callback = [&](ConnectionId) { loop_.stop(); };
  client.disconnect_callback = stop_loop_;
  client.dial_process(server);
  loop_.run();
  EXPECT_THAT(server.peers, IsEmpty());
}

TEST_F(PeerLinkTest, ClientRefusesACertificateOfAnotherCluster) {
  Credentials credentials = load_role(Role::replica, "other");
  credentials.authority_certificate = load_role(Role::replica).authority_certificate;
  ScriptedProcess server(loop_, {.credentials = credentials, .listen_address = ":0"});
  ScriptedProcess client(loop_, {.credentials = load_role(Role::gateway)});
  client.connect_callback = [&](ConnectionId) { loop_.stop(); };
  client.disconnect_callback = stop_loop_;
  client.dial_process(server);
  loop_.run();
  EXPECT_THAT(client.peers, IsEmpty());
}

TEST_F(PeerLinkTest, MalformedAddressIsReportedAfterDialReturns) {
  ScriptedProcess client(loop_, {.credentials = load_role(Role::gateway)});
  client.disconnect_callback = stop_loop_;
  std::ignore = client.host.dial("no port");
  EXPECT_EQ(client.disconnect_count, 0U);
  loop_.run();
  EXPECT_EQ(client.disconnect_count, 1U);
}

}  // namespace
}  // namespace nimbara::net
