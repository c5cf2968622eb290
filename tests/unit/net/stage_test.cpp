#include "core/stage.h"

#include <gmock/gmock.h>

#include <thread>

#include "core/mailbox.h"
#include "tests/support/server_certificate.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/net/scripted_process.h"

namespace nimbara::net {
namespace {

using testing::ElementsAre;
using StageTask = std::function<void(Environment&)>;

// Runs the tasks of its mailbox, and returns each received message with a prefix.
class EchoStage final : public Process {
 public:
  EchoStage(Environment& environment, Mailbox<StageTask>& tasks)
      : environment_(environment), tasks_(tasks) {
    tasks.set_waker(get_stage_host(environment).make_waker());
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    environment_.send(connection, peer.role == Role::gateway ? "gateway" : "other");
  }
  void handle_message(ConnectionId connection, std::string_view message) override {
    environment_.send(connection, "echo " + std::string(message));
  }
  void handle_disconnect(ConnectionId /*connection*/) override { is_finished_ = true; }
  Instant poll() override {
    for (const StageTask& task : tasks_.take_messages()) task(environment_);
    return Instant::max();
  }
  void request_shutdown() override { is_finished_ = true; }
  [[nodiscard]] bool is_finished() const override { return is_finished_; }

 private:
  Environment& environment_;
  Mailbox<StageTask>& tasks_;
  bool is_finished_ = false;
};

class StageTest : public testing::Test {
 protected:
  [[nodiscard]] Credentials load_role(Role role) const {
    const std::filesystem::path path = directory_.get_path() / "credentials";
    if (!std::filesystem::exists(path)) generate_credentials(path);
    return load_credentials(get_role_directory(path, role), role);
  }

  void post_task(StageTask task) {
    tasks_.push_message(std::move(task));
    tasks_.wake_receiver();
  }

  void transfer_to_stage(ConnectionId connection) {
    const auto transfer = std::make_shared<std::unique_ptr<ConnectionTransfer>>(
        stage_host_.release_connection(connection));
    post_task([transfer](Environment& environment) {
      get_stage_host(environment).adopt_connection(std::move(*transfer));
    });
  }

  void stop_after_messages(std::size_t message_count) {
    client_.message_callback = [this, message_count](ConnectionId) {
      if (client_.messages.size() == message_count) loop_.stop();
    };
  }

  TemporaryDirectory directory_;
  EventLoop loop_;
  ScriptedProcess server_{loop_, {.credentials = load_role(Role::replica), .listen_address = ":0"}};
  ScriptedProcess client_{loop_, {.credentials = load_role(Role::gateway)}};
  StageHost& stage_host_ = get_stage_host(server_.host);
  Mailbox<StageTask> tasks_{/*max_byte_count=*/1'000};
  std::unique_ptr<Stage> stage_ = stage_host_.start_stage("echo", [this](Environment& environment) {
    return std::make_unique<EchoStage>(environment, tasks_);
  });
};

TEST_F(StageTest, RunsOnAnotherThreadAndWakesItsParentWhenFinished) {
  std::thread::id stage_thread = std::this_thread::get_id();
  post_task([&](Environment&) { stage_thread = std::this_thread::get_id(); });
  server_.poll_callback = [&] {
    if (stage_->is_finished()) loop_.stop();
    stage_->request_shutdown();
    return Instant::max();
  };
  loop_.run();
  EXPECT_NE(stage_thread, std::this_thread::get_id());
}

TEST_F(StageTest, ExceptionOfStageStopsItsParent) {
  post_task([](Environment&) { throw std::runtime_error("planted failure"); });
  EXPECT_THAT([&] { loop_.run(); }, testing::ThrowsMessage<std::runtime_error>("planted failure"));
}

TEST_F(StageTest, ReportsCpuTimeOfItsOwnThread) {
  post_task([&](Environment& environment) {
    environment.consume_cpu(20ms);
    loop_.post([&] {
      EXPECT_GE(stage_->get_cpu_time(), 20ms);
      server_.host.consume_cpu(200ms);
      EXPECT_LT(stage_->get_cpu_time(), 200ms);
      loop_.stop();
    });
  });
  loop_.run();
}

// The transfer happens with unsent output, and with a part of a message in the decoder.
TEST_F(StageTest, TransferredPlayerLinkLosesNoByteAndStillCountsAsAccepted) {
  const ServerCertificate certificate = make_server_certificate(directory_.get_path());
  ScriptedProcess gateway(loop_, {.listen_address = "wss://:0",
                                  .server_certificate = certificate,
                                  .max_accepted_connection_count = 1});
  ScriptedProcess player(loop_, {.gateway_authority_file = certificate.chain_file});
  std::vector<std::string> messages;
  messages.reserve(100);
  for (char byte = 0; byte < 100; ++byte) messages.emplace_back(60'000, byte);
  std::optional<ConnectionId> accepted;
  gateway.connect_callback = [&](ConnectionId connection) { accepted = connection; };
  gateway.poll_callback = [&] {
    if (!accepted || gateway.messages.empty()) return Instant::max();
    for (const std::string& message : messages) gateway.host.send(*accepted, message);
    const auto transfer = std::make_shared<std::unique_ptr<ConnectionTransfer>>(
        get_stage_host(gateway.host).release_connection(*std::exchange(accepted, std::nullopt)));
    post_task([transfer](Environment& environment) {
      get_stage_host(environment).adopt_connection(std::move(*transfer));
    });
    return Instant::max();
  };
  player.connect_callback = [&](ConnectionId connection) {
    if (player.peers.size() > 1) return loop_.stop();
    for (const std::string& message : messages) player.host.send(connection, message);
  };
  player.message_callback = [&](ConnectionId) {
    if (player.messages.back() == "echo " + messages.back()) player.dial_process(gateway);
  };
  player.disconnect_callback = [&] { loop_.stop(); };
  player.dial_process(gateway);
  loop_.run();

  std::vector<std::string> expected_messages = messages;
  expected_messages.emplace_back("other");
  for (std::size_t index = gateway.messages.size(); index < messages.size(); ++index)
    expected_messages.push_back("echo " + messages[index]);
  EXPECT_TRUE(player.messages == expected_messages);
  EXPECT_EQ(player.peers.size(), 1U);
}

TEST_F(StageTest, TransferredConnectionKeepsItsIdentityAndEarlyMessages) {
  server_.connect_callback = [&](ConnectionId connection) { transfer_to_stage(connection); };
  client_.connect_callback = [&](ConnectionId connection) {
    client_.host.send(connection, "first");
    client_.host.send(connection, "second");
  };
  stop_after_messages(3);
  client_.dial_process(server_);
  loop_.run();
  EXPECT_THAT(client_.messages, ElementsAre("gateway", "echo first", "echo second"));
  EXPECT_THAT(server_.messages, testing::IsEmpty());
}

TEST_F(StageTest, DiscardedTransferClosesTheConnection) {
  server_.connect_callback = [&](ConnectionId connection) {
    std::ignore = stage_host_.release_connection(connection);
  };
  client_.disconnect_callback = [&] { loop_.stop(); };
  client_.dial_process(server_);
  loop_.run();
  EXPECT_EQ(server_.disconnect_count, 0U);
}

TEST_F(StageTest, StoppedParentClosesTheConnectionsOfItsStage) {
  server_.connect_callback = [&](ConnectionId connection) { transfer_to_stage(connection); };
  client_.message_callback = [&](ConnectionId) { server_.host.stop(); };
  client_.disconnect_callback = [&] { loop_.stop(); };
  client_.dial_process(server_);
  loop_.run();
  EXPECT_THAT(client_.messages, ElementsAre("gateway"));
}

// The messages exceed the socket's buffer, so the stage must continue its parent's blocked writes.
TEST_F(StageTest, TwoThreadsSendOnOneConnectionInTheirOwnOrder) {
  constexpr std::size_t message_count = 200;
  const auto send_messages = [](SharedConnection& connection, char sender) {
    for (std::size_t index = 0; index < message_count; ++index) {
      connection.send(std::string(index * 500 + 1, sender));
      connection.flush_messages();
    }
  };
  server_.connect_callback = [&](ConnectionId connection) {
    const auto shared = stage_host_.share_connection(connection);
    transfer_to_stage(connection);
    post_task([=](Environment&) { send_messages(*shared, 's'); });
    send_messages(*shared, 'p');
  };
  stop_after_messages(2 * message_count + 1);
  client_.dial_process(server_);
  loop_.run();
  std::erase(client_.messages, "gateway");
  std::map<char, std::size_t> counts;
  for (const std::string& message : client_.messages) {
    ASSERT_TRUE(message == std::string(counts[message[0]]++ * 500 + 1, message[0]));
  }
  EXPECT_THAT(counts, ElementsAre(std::pair('p', message_count), std::pair('s', message_count)));
}

TEST(MailboxTest, IsFullFromItsByteLimitUntilTheMessagesAreTaken) {
  Mailbox<int> mailbox(/*max_byte_count=*/100);
  mailbox.push_message(1, /*heap_byte_count=*/50);
  EXPECT_FALSE(mailbox.is_full());
  mailbox.push_message(2, /*heap_byte_count=*/50);
  EXPECT_TRUE(mailbox.is_full());
  EXPECT_THAT(mailbox.take_messages(), ElementsAre(1, 2));
  EXPECT_FALSE(mailbox.is_full());
}

}  // namespace
}  // namespace nimbara::net
