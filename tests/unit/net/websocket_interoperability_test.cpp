// Player links against Beast's WebSocket implementation, which blocks on a second thread.
#include <gmock/gmock.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket.hpp>
#include <future>
#include <numeric>

#include "core/limits.h"
#include "net/address.h"
#include "net/asio_types.h"
#include "tests/unit/net/scripted_process.h"

namespace nimbara::net {
namespace {

namespace beast = boost::beast;
namespace websocket = beast::websocket;
using asio::ip::tcp;
using testing::ElementsAre;
using testing::IsEmpty;

class InteroperabilityFixture : public testing::Test {
 protected:
  InteroperabilityFixture() {
    stream_.binary(true);
    process_.message_callback = [this](ConnectionId id) {
      process_.host.send(id, process_.messages.back());
    };
  }

  // Runs the echoing process until its connection has ended and `script` has returned.
  void run_script(const std::function<void()>& script) {
    process_.disconnect_callback = [this] { process_.is_shutdown_requested = true; };
    std::future<void> completion = std::async(std::launch::async, [&] {
      try {
        script();
      } catch (...) {
        loop_.stop();
        throw;
      }
    });
    loop_.run();
    completion.get();
  }

  void connect_to_process() {
    stream_.next_layer().connect(
        {asio::ip::address_v4::loopback(), parse_address(process_.host.get_listen_address()).port});
  }

  std::string read_message() {
    beast::flat_buffer buffer;
    stream_.read(buffer);
    return beast::buffers_to_string(buffer.data());
  }

  int read_close_status() {
    beast::flat_buffer buffer;
    ErrorCode error;
    stream_.read(buffer, error);
    return stream_.reason().code;
  }

  EventLoop loop_{{.player_read_interval = 100us}};
  ScriptedProcess process_{loop_, {.listen_address = "ws://:0"}};
  asio::io_context context_;
  websocket::stream<tcp::socket, /*deflateSupported=*/false> stream_{context_};
  tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
};

// The parameter is true if Beast is the client.
class InteroperabilityTest : public InteroperabilityFixture,
                             public testing::WithParamInterface<bool> {
 protected:
  void run_after_handshake(const std::function<void()>& script) {
    if (!GetParam()) {
      std::ignore =
          process_.host.dial("ws://:" + std::to_string(acceptor_.local_endpoint().port()));
    }
    run_script([&] {
      if (GetParam()) {
        connect_to_process();
        stream_.handshake("localhost", "/");
      } else {
        acceptor_.accept(stream_.next_layer());
        stream_.accept();
      }
      stream_.next_layer().set_option(tcp::no_delay(true));
      script();
    });
  }
};

INSTANTIATE_TEST_SUITE_P(, InteroperabilityTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "BeastClient" : "BeastServer";
});

TEST_P(InteroperabilityTest, EchoesWholeAndFragmentedMessagesAndClosesCleanly) {
  run_after_handshake([this] {
    for (const bool is_fragmented : {false, true}) {
      stream_.auto_fragment(is_fragmented);
      stream_.write_buffer_bytes(100);
      for (const std::size_t size : {0, 1, 125, 126, 127, 4'000, 65'535}) {
        std::string message(size, 0);
        std::iota(message.begin(), message.end(), 'a');
        stream_.write(asio::buffer(message));
        EXPECT_TRUE(read_message() == message) << size << " bytes";
      }
    }
    stream_.close(websocket::close_code::going_away);
  });
  EXPECT_EQ(process_.disconnect_count, 1U);
}

TEST_P(InteroperabilityTest, AnswersAPingBetweenFragments) {
  std::vector<std::string> pong_payloads;
  stream_.control_callback([&](websocket::frame_type type, beast::string_view payload) {
    if (type == websocket::frame_type::pong) pong_payloads.emplace_back(payload);
  });
  run_after_handshake([this] {
    stream_.write_some(false, asio::buffer("first", 5));
    stream_.ping("probe");
    stream_.pong("unsolicited");
    stream_.write_some(true, asio::buffer("last", 4));
    EXPECT_EQ(read_message(), "firstlast");
    stream_.write(asio::buffer("next", 4));  // Its echo follows the pong.
    EXPECT_EQ(read_message(), "next");
    stream_.close(websocket::close_code::normal);
  });
  EXPECT_THAT(pong_payloads, ElementsAre("probe"));
}

TEST_P(InteroperabilityTest, ClosesWithStatus1003AfterText) {
  run_after_handshake([this] {
    stream_.text(true);
    stream_.write(asio::buffer("text", 4));
    EXPECT_EQ(read_close_status(), 1003);
  });
  EXPECT_THAT(process_.messages, IsEmpty());
}

TEST_P(InteroperabilityTest, ClosesWithStatus1009AfterOversizedFragments) {
  run_after_handshake([this] {
    stream_.write_some(false, asio::buffer(std::string(max_client_message_byte_count, 'x')));
    stream_.write_some(true, asio::buffer("x", 1));
    EXPECT_EQ(read_close_status(), 1009);
  });
  EXPECT_THAT(process_.messages, IsEmpty());
}

TEST_P(InteroperabilityTest, CloseSendsTheQueueAndStatus1000) {
  process_.connect_callback = [this](ConnectionId id) {
    process_.host.send(id, "last");
    process_.host.close(id);
    process_.is_shutdown_requested = true;
  };
  run_after_handshake([this] {
    EXPECT_EQ(read_message(), "last");
    EXPECT_EQ(read_close_status(), 1000);
  });
}

using HandshakeTest = InteroperabilityFixture;

TEST_F(HandshakeTest, DeliversAFrameThatSharesASegmentWithALargeRequest) {
  run_script([this] {
    connect_to_process();
    const std::string request =
        "GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nCookie: a=" +
        std::string(6'000, 'x') + "\r\n\r\n\x82\x82    HI";
    asio::write(stream_.next_layer(), asio::buffer(request));
    beast::flat_buffer buffer;
    beast::http::response<beast::http::empty_body> response;
    beast::http::read(stream_.next_layer(), buffer, response);
    EXPECT_EQ(response.result_int(), 101U);
    stream_.next_layer().close();
  });
  EXPECT_THAT(process_.messages, ElementsAre("hi"));
}

}  // namespace
}  // namespace nimbara::net
