#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/stage.h"
#include "tests/support/server_certificate.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/net/scripted_process.h"

namespace nimbara::net {
namespace {

// The parameter is the scheme.
class PlayerBurstTest : public testing::TestWithParam<std::string> {
 protected:
  // Connects `link_count` links, and runs `send` in a poll of the server. The client echoes each
  // short message. Returns when all have ended.
  void run_links(std::size_t link_count, const std::function<void()>& send) {
    server_.connect_callback = [&](ConnectionId id) { server_links_.push_back(id); };
    server_.poll_callback = [&] {
      if (server_links_.size() == link_count) send();
      return Instant::max();
    };
    client_.message_callback = [&](ConnectionId id) {
      std::string message = std::move(client_.messages.back());
      if (message.size() < 100) client_.host.send(id, message);
      received_messages_[id].push_back(std::move(message));
    };
    client_.disconnect_callback = [&] {
      if (client_.disconnect_count == link_count) loop_.stop();
    };
    for (std::size_t index = 0; index < link_count; ++index) client_.dial_process(server_);
    loop_.run();
    ASSERT_EQ(received_messages_.size(), link_count);
  }

  void send_to_all_links(const std::string& message) {
    for (const ConnectionId id : server_links_) {
      server_.host.send(id, message);
      server_.host.flush_messages();
    }
  }
  void close_all_links() {
    for (const ConnectionId id : std::exchange(server_links_, {})) server_.host.close(id);
  }

  TemporaryDirectory directory_;
  ServerCertificate certificate_ = make_server_certificate(directory_.get_path());
  EventLoop loop_;
  ScriptedProcess server_{
      loop_, {.listen_address = GetParam() + "://:0", .server_certificate = certificate_}};
  ScriptedProcess client_{loop_, {.gateway_authority_file = certificate_.chain_file}};
  std::vector<ConnectionId> server_links_;
  std::map<ConnectionId, std::vector<std::string>> received_messages_;
};

INSTANTIATE_TEST_SUITE_P(, PlayerBurstTest, testing::Values("ws", "wss"),
                         [](const auto& parameter) { return parameter.param; });

// Each burst waits for the echoes of the previous one's first message only.
TEST_P(PlayerBurstTest, BurstsArriveInOrderAndBeforeTheClose) {
  constexpr std::size_t link_count = 100;
  constexpr std::size_t burst_count = 30;
  std::vector<std::string> sent_messages;
  run_links(link_count, [&] {
    if (server_.messages.size() + 2 * link_count < sent_messages.size() * link_count) return;
    for (int index = 0; index < 3; ++index)
      send_to_all_links(sent_messages.emplace_back(fmt::format("frame {}", sent_messages.size())));
    if (sent_messages.size() == 3 * burst_count) close_all_links();
  });
  for (const auto& [id, messages] : received_messages_) ASSERT_EQ(messages, sent_messages);
}

TEST_P(PlayerBurstTest, TransferDuringABurstLosesNoMessage) {
  std::vector<std::string> sent_messages;
  run_links(100, [&] {
    for (const std::size_t byte_count : {10, 5'000, 20})
      send_to_all_links(sent_messages.emplace_back(byte_count, 'A' + sent_messages.size()));
    if (sent_messages.size() == 30) return close_all_links();
    StageHost& host = get_stage_host(server_.host);
    for (const ConnectionId id : std::exchange(server_links_, {}))
      host.adopt_connection(host.release_connection(id));
  });
  ASSERT_EQ(sent_messages.size(), 30U);
  for (const auto& [id, messages] : received_messages_) ASSERT_TRUE(messages == sent_messages);
}

TEST_P(PlayerBurstTest, LoopContinuesTheWritesThatTheSocketsRefuse) {
  std::vector<std::string> sent_messages;
  std::size_t queued_byte_count = 0;
  run_links(4, [&] {
    if (sent_messages.empty()) {
      for (char letter = 'A'; letter <= 'z'; ++letter)
        send_to_all_links(sent_messages.emplace_back(60'000, letter));
      send_to_all_links(sent_messages.emplace_back("last"));
      queued_byte_count = server_.host.get_queued_byte_count(server_links_.front());
    } else if (server_.messages.size() == server_links_.size()) {
      close_all_links();
    }
  });
  EXPECT_GT(queued_byte_count, 1'000'000U);
  for (const auto& [id, messages] : received_messages_) ASSERT_TRUE(messages == sent_messages);
}

}  // namespace
}  // namespace nimbara::net
