// The failover test vectors.
//
// `failover.json` has timed cases for a new client with the gateways `ws://a.invalid:1` and
// `ws://b.invalid:1`, whose random numbers are all 0. Connections are numbered from 1 in the order
// of their dials. A case has these keys:
// - `inputs`: At `at_ms`, `connection` gets the `event` `connect` or `disconnect`, or a `message`
//   in Protobuf's JSON form. With `until_ms`, the input repeats every 50 ms up to that time.
// - `expected`: Every dial, close, `hello`, `activate`, `deactivate` and `probe` (a `ping` with
//   `padding_byte_count`) up to `duration_ms`, as "time connection output".
// - `expected_with_browser_delays`: Replaces `expected` for a client with the TypeScript client's
//   delays.
// - `gateways`: Replaces the two addresses.
// - `ping_connection`: The other pings on this connection are outputs too, as `ping`.
// - `expected_causes`: The `detail` of each `switched` event; none by default.
#include <gmock/gmock.h>
#include <google/protobuf/util/json_util.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "client.h"
#include "protocol/client.pb.h"

namespace nimbara {
namespace {

using Json = nlohmann::json;

class FailoverRunner final : private Environment, private ClientObserver {
 public:
  explicit FailoverRunner(std::vector<std::string> addresses)
      : client_(*this, {.gateway_addresses = std::move(addresses)}, *this) {}

  // Returns the client's outputs. It polls only after an input and at the requested time.
  std::vector<std::string> run_case(const Json& test_case) {
    ping_connection_ = ConnectionId{test_case.value("ping_connection", 0U)};
    Instant poll_time = client_.poll();
    for (; time_ms_ <= test_case.at("duration_ms").get<int>(); ++time_ms_) {
      for (const Json& input : test_case.at("inputs")) {
        const int start_ms = input.at("at_ms");
        if (time_ms_ < start_ms || time_ms_ > input.value("until_ms", start_ms) ||
            (time_ms_ - start_ms) % 50 != 0) {
          continue;
        }
        deliver_input(input);
        poll_time = client_.poll();
      }
      if (poll_time <= get_time()) poll_time = client_.poll();
    }
    return outputs_;
  }

  std::vector<std::string> switch_causes;

 private:
  void handle_connection_event(const ConnectionEvent& event) override {
    if (event.type == ConnectionEvent::Type::switched) switch_causes.push_back(event.detail);
  }

  void deliver_input(const Json& input) {
    const ConnectionId connection{input.at("connection").get<std::uint64_t>()};
    if (input.value("event", "") == "connect") return client_.handle_connect(connection, {});
    if (input.value("event", "") == "disconnect") return client_.handle_disconnect(connection);
    proto::FromGateway message;
    ASSERT_TRUE(
        google::protobuf::util::JsonStringToMessage(input.at("message").dump(), &message).ok());
    client_.handle_message(connection, message.SerializeAsString());
  }

  void record_output(ConnectionId connection, const std::string& output) {
    outputs_.push_back(std::to_string(time_ms_) + " " + std::to_string(to_number(connection)) +
                       " " + output);
  }

  Instant get_time() override { return Instant{1h} + time_ms_ * 1ms; }
  WallTime get_wall_time() override { return {}; }
  std::uint64_t draw_random_number() override { return 0; }
  ConnectionId dial(const std::string& address) override {
    const ConnectionId connection{++connection_count_};
    record_output(connection, "dial " + address);
    return connection;
  }
  void send(ConnectionId connection, std::string bytes) override {
    proto::ToGateway message;
    ASSERT_TRUE(message.ParseFromString(bytes));
    if (message.has_hello()) record_output(connection, "hello");
    if (message.has_activate()) record_output(connection, "activate");
    if (message.has_deactivate()) record_output(connection, "deactivate");
    if (message.ping().has_padding_byte_count())
      record_output(connection, "probe");
    else if (message.has_ping() && connection == ping_connection_)
      record_output(connection, "ping");
  }
  void close(ConnectionId connection) override { record_output(connection, "close"); }
  std::size_t get_queued_byte_count(ConnectionId /*connection*/) override { return 0; }
  void run_in_background(WorkQueue /*queue*/, std::function<void()> /*work*/,
                         std::function<void()> /*completion*/) override {}
  void consume_cpu(Duration /*duration*/) override {}

  int time_ms_ = 0;
  std::uint64_t connection_count_ = 0;
  std::vector<std::string> outputs_;
  ConnectionId ping_connection_{};  // The only one whose pings are outputs.
  Client client_;
};

TEST(FailoverVectorsTest, ClientHasTheExpectedOutputs) {
  const Json cases = Json::parse(std::ifstream(NIMBARA_VECTOR_DIRECTORY "/../failover.json"));
  ASSERT_FALSE(cases.empty());
  for (const Json& test_case : cases) {
    SCOPED_TRACE(test_case.at("name").get<std::string>());
    FailoverRunner runner(test_case.value(
        "gateways", std::vector<std::string>{"ws://a.invalid:1", "ws://b.invalid:1"}));
    EXPECT_EQ(runner.run_case(test_case), test_case.at("expected").get<std::vector<std::string>>());
    EXPECT_EQ(runner.switch_causes, test_case.value("expected_causes", std::vector<std::string>()));
  }
}

}  // namespace
}  // namespace nimbara
