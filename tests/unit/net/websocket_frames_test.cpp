#include "net/websocket_frames.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

namespace nimbara::net {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;

constexpr std::size_t max_message_byte_count = 70'000;
constexpr std::uint32_t masking_key = 0x37FA213D;

struct RecordingDecoder final : FrameHandler {
  explicit RecordingDecoder(bool expects_mask)
      : decoder(*this, expects_mask, max_message_byte_count) {}

  void handle_message(std::string_view message) override {
    events.push_back(fmt::format("message {}", message));
  }
  void handle_ping(std::string_view payload) override {
    events.push_back(fmt::format("ping {}", payload));
  }
  void handle_close(CloseStatus status, const std::string& /*cause*/) override {
    events.push_back(fmt::format("close {}", static_cast<int>(status)));
  }

  FrameDecoder decoder;
  std::vector<std::string> events;
};

std::vector<std::string> decode_stream(std::string bytes, bool expects_mask = false) {
  RecordingDecoder recorder(expects_mask);
  recorder.decoder.decode_bytes(bytes);
  return recorder.events;
}

std::string encode_fragment(Opcode opcode, std::string payload,
                            std::optional<std::uint32_t> key = std::nullopt) {
  std::string frame = encode_frame(opcode, std::move(payload), key);
  frame[0] &= 0x7F;
  return frame;
}

// The expected bytes are the examples of RFC 6455, section 5.7.
TEST(WebSocketFramesTest, EncodesTheExamplesOfTheSpecification) {
  EXPECT_EQ(encode_frame(Opcode::ping, "Hello", std::nullopt), "\x89\x05Hello");
  EXPECT_EQ(encode_frame(Opcode::pong, "Hello", masking_key),
            "\x8A\x85\x37\xFA\x21\x3D\x7F\x9F\x4D\x51\x58");
  EXPECT_EQ(encode_frame(Opcode::binary, std::string(256, 'x'), std::nullopt).substr(0, 5),
            "\x82\x7E\x01\x00x"s);
  EXPECT_EQ(encode_frame(Opcode::binary, std::string(65'536, 'x'), std::nullopt).substr(0, 11),
            "\x82\x7F\0\0\0\0\0\x01\0\0x"s);
}

TEST(WebSocketFramesTest, EventsDoNotDependOnReadBoundaries) {
  constexpr std::array sizes{0, 1, 5, 125, 126, 127, 3'000, 65'535, 65'536, 70'000};
  for (unsigned seed = 0; seed < 40; ++seed) {
    std::mt19937 generator(seed);
    const bool is_masked = seed % 2 == 0;
    const auto draw_key = [&] {
      return is_masked ? std::optional<std::uint32_t>(generator()) : std::nullopt;
    };
    std::string stream;
    std::vector<std::string> expected_events;
    for (int index = 0; index < 12; ++index) {
      std::string message(sizes.at(generator() % sizes.size()), 0);
      std::ranges::generate(message, std::ref(generator));
      Opcode opcode = Opcode::binary;
      std::size_t offset = 0;
      for (; generator() % 2 == 0; opcode = Opcode::continuation) {
        const std::size_t size = generator() % (message.size() - offset + 1);
        stream += encode_fragment(opcode, message.substr(offset, size), draw_key());
        stream += encode_frame(Opcode::ping, "p", draw_key());
        stream += encode_frame(Opcode::pong, "ignored", draw_key());
        expected_events.emplace_back("ping p");
        offset += size;
      }
      stream += encode_frame(opcode, message.substr(offset), draw_key());
      expected_events.push_back("message " + message);
    }
    RecordingDecoder recorder(is_masked);
    const std::size_t max_read_size = seed % 4 < 2 ? 7 : 100'000;
    for (std::span<char> bytes = stream; !bytes.empty();) {
      const std::size_t size = std::min(bytes.size(), 1 + generator() % max_read_size);
      recorder.decoder.decode_bytes(bytes.first(size));
      bytes = bytes.subspan(size);
    }
    EXPECT_TRUE(recorder.events == expected_events) << "seed " << seed;
  }
}

TEST(WebSocketFramesTest, InvalidOrCloseFrameEndsTheStreamWithAStatus) {
  const std::vector<std::tuple<std::string, std::string, int>> cases{
      {"reserved bit", "\xC2\x00"s, 1002},
      {"reserved data opcode", "\x83\x00"s, 1002},
      {"reserved control opcode", "\x8B\x00"s, 1002},
      {"masked server frame", encode_frame(Opcode::binary, "x", masking_key), 1002},
      {"fragmented ping", "\x09\x00"s, 1002},
      {"ping of 126 bytes", "\x89\x7E\x00\x7E"s, 1002},
      {"continuation without a start", "\x80\x00"s, 1002},
      {"message inside a message", "\x02\x00\x82\x00"s, 1002},
      {"text", "\x81\x01x", 1003},
      {"length of 70,001", "\x82\x7F\0\0\0\0\0\x01\x11\x71"s, 1009},
      {"largest length after a fragment", "\x02\x01x\x80\x7F"s + std::string(8, '\xFF'), 1009},
      {"fragments of 70,001 bytes",
       encode_fragment(Opcode::binary, std::string(max_message_byte_count, 'x')) + "\x80\x01",
       1009},
      {"close without a status", "\x88\x00"s, 1000},
      {"close with a status and a reason", "\x88\x04\x03\xE9ok", 1001},
      {"close with half a status", "\x88\x01\x03", 1002},
      {"close with status 1005", "\x88\x02\x03\xED", 1002},
  };
  const std::string valid_frame = encode_frame(Opcode::binary, "valid", std::nullopt);
  for (const auto& [name, bytes, expected_status] : cases) {
    EXPECT_THAT(decode_stream(fmt::format("{0}{1}{0}", valid_frame, bytes)),
                ElementsAre("message valid", fmt::format("close {}", expected_status)))
        << name;
  }
  EXPECT_THAT(decode_stream(valid_frame, /*expects_mask=*/true), ElementsAre("close 1002"));
}

TEST(WebSocketFramesTest, RandomBytesYieldAtMostOneCloseAsTheLastEvent) {
  std::mt19937 generator(1);
  for (int run_index = 0; run_index < 5'000; ++run_index) {
    RecordingDecoder recorder(run_index % 2 == 0);
    for (int read_index = 0; read_index < 8; ++read_index) {
      std::vector<char> bytes(generator() % 16);
      // Clearing bits makes valid headers and short payloads likely.
      std::ranges::generate(bytes,
                            [&] { return generator() & (run_index % 3 == 0 ? 0xFF : 0x8A); });
      recorder.decoder.decode_bytes(bytes);
    }
    for (std::size_t index = 0; index + 1 < recorder.events.size(); ++index) {
      ASSERT_FALSE(recorder.events[index].starts_with("close")) << "run " << run_index;
    }
  }
}

}  // namespace
}  // namespace nimbara::net
