// A faulty client affects only its own connection and its own character.
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>

#include "auth/token.h"
#include "core/limits.h"
#include "net/address.h"
#include "protocol/client.pb.h"
#include "protocol/codec/client_rows.h"
#include "protocol/codec/conversions.h"
#include "tests/system/process/test_city.h"

namespace nimbara {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using Close = proto::FromGateway::Close;

// A blocking WebSocket that, unlike the client library, sends any bytes. The gateway's timeout for
// a silent connection ends each read.
class RawClient {
 public:
  explicit RawClient(const std::string& gateway_address) {
    const net::Address address = net::parse_address(gateway_address);
    stream_.next_layer().connect({asio::ip::make_address(address.host), address.port});
    stream_.handshake(address.host, "/");
    stream_.binary(true);
  }

  // Returns false once the connection has ended.
  bool send_bytes(const std::string& bytes) {
    beast::error_code error;
    stream_.write(asio::buffer(bytes), error);
    return !error;
  }

  // Returns the next message of `type`, or an empty one if the connection ends first.
  proto::FromGateway read_message(proto::FromGateway::TypeCase type) {
    proto::FromGateway message;
    while (message.type_case() != type) {
      beast::flat_buffer buffer;
      beast::error_code error;
      stream_.read(buffer, error);
      if (error) return {};
      EXPECT_TRUE(message.ParseFromString(beast::buffers_to_string(buffer.data())));
    }
    return message;
  }

  proto::Frame read_frame() { return read_message(proto::FromGateway::kFrame).frame(); }
  Close::Reason read_close_reason() {
    return read_message(proto::FromGateway::kClose).close().reason();
  }

 private:
  asio::io_context context_;
  beast::websocket::stream<asio::ip::tcp::socket, /*deflateSupported=*/false> stream_{context_};
};

proto::ToGateway make_hello(const std::string& token) {
  proto::ToGateway message;
  message.mutable_hello()->set_protocol_version(client_protocol_version);
  message.mutable_hello()->set_token(token);
  return message;
}

// Pads with an unknown field, whose tag and length take 4 bytes at the sizes used here.
std::string serialize_with_size(proto::ToGateway message, std::size_t byte_count) {
  const std::string padding(byte_count - message.ByteSizeLong() - 4, ' ');
  proto::ToGateway::GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(15,
                                                                                        padding);
  EXPECT_EQ(message.ByteSizeLong(), byte_count);
  return message.SerializeAsString();
}

class ClientIsolationTest : public testing::Test {
 protected:
  void SetUp() override {
    city_.start_servers();
    city_.players.log_in(world_.characters, /*is_privileged=*/false);
    // A player's standby connection shows that both gateways listen.
    wait_until("a player has a standby connection", [&] {
      return !city_.players
                  .read_client(world_.characters[0], std::mem_fn(&Client::get_standby_address))
                  .empty();
    });
  }

  void TearDown() override {
    if (HasFailure()) return;
    city_.players.wait_for_progress();
    for (const bench::ClientHistory& client : city_.finish_and_check().clients) {
      for (const bench::ConnectionEvent& event : client.connection_events) {
        EXPECT_NE(event.type, bench::ConnectionEventType::connection_lost) << event.detail;
      }
    }
  }

  TestWorld world_;
  TestCity city_{world_, {.replica_count = 1}};
  std::string gateway_address_ = city_.directory.load_deployment().gateway_addresses.front();
  proto::ToGateway hello_ = make_hello(city_.players.issue_token(world_.spare_character));
};

TEST_F(ClientIsolationTest, MalformedMessageClosesItsConnection) {
  for (const bool is_logged_in : {false, true}) {
    RawClient client(gateway_address_);
    if (is_logged_in) {
      client.send_bytes(hello_.SerializeAsString());
      ASSERT_TRUE(client.read_frame().has_welcome());
    }
    client.send_bytes("\xff\xff\xff");
    EXPECT_EQ(client.read_close_reason(), Close::REASON_PROTOCOL_ERROR);
  }
}

TEST_F(ClientIsolationTest, OversizedMessageClosesItsConnection) {
  for (const std::size_t excess_byte_count : {0, 1}) {
    RawClient client(gateway_address_);
    client.send_bytes(
        serialize_with_size(hello_, max_client_message_byte_count + excess_byte_count));
    EXPECT_EQ(client.read_frame().has_welcome(), excess_byte_count == 0);
  }
}

TEST_F(ClientIsolationTest, MessageFloodClosesItsConnection) {
  RawClient client(gateway_address_);
  client.send_bytes(hello_.SerializeAsString());
  ASSERT_TRUE(client.read_frame().has_welcome());
  proto::ToGateway ping;
  ping.mutable_ping();

  const Instant deadline = Instant::clock::now() + wait_timeout;
  while (client.send_bytes(ping.SerializeAsString())) {
    ASSERT_LT(Instant::clock::now(), deadline) << "the gateway keeps the flooding connection";
  }
}

TEST_F(ClientIsolationTest, ActionFloodIsRefusedAboveTheRateAndLosesNoResult) {
  constexpr int burst_count = 1'024;
  const ObjectId payer = world_.characters[0];
  const Instant start_time = Instant::clock::now();
  std::map<proto::ResultCode, int> result_counts;
  const auto send_burst = [&](const proto::Action& action) {
    std::vector<std::uint64_t> sequences(burst_count);
    for (std::uint64_t& sequence : sequences) sequence = city_.players.send_action(payer, action);
    for (const std::uint64_t sequence : sequences)
      ++result_counts[city_.players.wait_for_result(payer, sequence)];
  };
  proto::Action dismount;
  dismount.mutable_dismount();

  send_burst(dismount);
  ASSERT_EQ(result_counts[proto::RESULT_NOT_COUPLED], burst_count);
  send_burst(make_payment(world_.characters[1]));

  EXPECT_LE(result_counts[proto::RESULT_OK], (Instant::clock::now() - start_time) / 100ms);
  EXPECT_EQ(result_counts[proto::RESULT_OK] + result_counts[proto::RESULT_RATE_LIMITED],
            burst_count);
}

TEST_F(ClientIsolationTest, BadTokenIsRejected) {
  const std::string account = get_account_name(world_.characters[0]);
  const std::string secret = city_.directory.load_credentials(Role::gateway).token_secret;
  const WallTime now = WallTime::clock::now();
  for (const std::string& token : {std::string("not a token"),
                                   sign_token({account, now + 1h}, "the secret of another cluster"),
                                   sign_token({account, now - 1h}, secret)}) {
    RawClient client(gateway_address_);
    client.send_bytes(make_hello(token).SerializeAsString());
    EXPECT_EQ(client.read_close_reason(), Close::REASON_TOKEN_REJECTED) << token;
  }
}

TEST_F(ClientIsolationTest, PlayerControlsOnlyTheirOwnCharacter) {
  const ObjectId actor = world_.characters[1];
  proto::Action action;
  action.set_target(to_number(world_.characters[0]));
  *action.mutable_teleport() = to_proto(make_pose(500, 500));
  EXPECT_EQ(city_.players.run_action(actor, action), proto::RESULT_NOT_PERMITTED);
  action.set_target(to_number(world_.characters[2]));
  action.mutable_remote_give()->set_item(to_number(world_.item));
  EXPECT_EQ(city_.players.run_action(actor, action), proto::RESULT_ITEM_NOT_HELD);

  // The proof of one account's session does not work with the token of another.
  RawClient owner(gateway_address_);
  owner.send_bytes(hello_.SerializeAsString());
  const proto::Frame::Welcome welcome = owner.read_frame().welcome();
  EXPECT_EQ(ObjectId{welcome.character()}, world_.spare_character);
  proto::ToGateway message = make_hello(city_.players.issue_token(actor));
  *message.mutable_hello()->mutable_session() = welcome.session();
  RawClient other(gateway_address_);
  other.send_bytes(message.SerializeAsString());
  message.mutable_activate();
  other.send_bytes(message.SerializeAsString());
  EXPECT_EQ(other.read_close_reason(), Close::REASON_TOKEN_REJECTED);
}

}  // namespace
}  // namespace nimbara
