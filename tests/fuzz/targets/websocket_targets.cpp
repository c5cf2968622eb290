// The WebSocket frame decoder, and the download requests at the same address.
#include <boost/beast/http/parser.hpp>

#include "core/check.h"
#include "net/download_request_parser.h"
#include "net/websocket_frames.h"
#include "tests/fuzz/targets/fuzz_target.h"

namespace nimbara::fuzz {
namespace {

// Each step is one read. In the first step, this bit selects the server's decoder.
constexpr std::uint8_t server_bit = 0x01;
constexpr std::size_t max_message_byte_count = 300;

class RecordingDecoder final : private net::FrameHandler {
 public:
  explicit RecordingDecoder(bool is_server) : decoder_(*this, is_server, max_message_byte_count) {}

  // A buffer of the exact size lets ASan see a read past its end.
  void decode_read(std::string_view read) {
    std::vector<char> buffer(read.begin(), read.end());
    decoder_.decode_bytes(buffer);
  }

  std::vector<std::string> events;
  bool is_closed = false;

 private:
  void handle_message(std::string_view message) override {
    NIMBARA_CHECK(message.size() <= max_message_byte_count, "a message has {} bytes",
                  message.size());
    events.push_back(fmt::format("message {}", message));
  }
  void handle_ping(std::string_view payload) override {
    events.push_back(fmt::format("ping {}", payload));
  }
  void handle_close(net::CloseStatus /*status*/, const std::string& /*cause*/) override {
    is_closed = true;
  }

  net::FrameDecoder decoder_;
};

bool run_reads(const Input& input) {
  const bool is_server = !input.empty() && (input.front().control & server_bit) != 0;
  RecordingDecoder split_decoder(is_server);
  RecordingDecoder whole_decoder(is_server);
  std::string stream;
  for (const Step& step : input) {
    split_decoder.decode_read(step.payload);
    stream += step.payload;
  }
  whole_decoder.decode_read(stream);
  NIMBARA_CHECK(split_decoder.events == whole_decoder.events &&
                    split_decoder.is_closed == whole_decoder.is_closed,
                "the events of {} bytes depend on the read boundaries", stream.size());
  return !whole_decoder.is_closed;
}

// Each step is the header of one request.
bool run_download_requests(const Input& input) {
  return std::ranges::all_of(input, [](const Step& step) {
    boost::beast::http::request_parser<boost::beast::http::empty_body> parser;
    boost::system::error_code error;
    parser.put(boost::asio::buffer(step.payload), error);
    const auto request =
        error || !parser.is_done() ? std::nullopt : net::parse_download_request(parser.get());
    // A redirect repeats the query in a header field.
    NIMBARA_CHECK(!request || request->query.find_first_of("\r\n") == std::string::npos,
                  "the query has a line break");
    return request.has_value();
  });
}

std::vector<Input> make_download_request_seeds() {
  return {
      {{0,
        "GET /a/play/files/0/%C3%A9.js?b=c HTTP/1.1\r\nAccept-Encoding: br, gzip;q=0.5\r\n\r\n"}},
      {{0, "HEAD /levels/0.glb HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"}}};
}

std::vector<Input> make_read_seeds() {
  std::vector<Input> seeds;
  for (const std::uint8_t control : {std::uint8_t{0}, server_bit}) {
    const auto key = control == server_bit ? std::optional<std::uint32_t>(7) : std::nullopt;
    std::string fragment = net::encode_frame(net::Opcode::binary, std::string(200, 'a'), key);
    fragment[0] &= 0x7F;
    seeds.push_back({{control, fragment.substr(0, 3)},
                     {control, fragment.substr(3)},
                     {control, net::encode_frame(net::Opcode::ping, "b", key)},
                     {control, net::encode_frame(net::Opcode::continuation, "c", key)}});
  }
  return seeds;
}

}  // namespace

std::vector<Target> list_websocket_targets() {
  return {{"websocket", nullptr, run_reads, make_read_seeds},
          {"download_request", nullptr, run_download_requests, make_download_request_seeds}};
}

}  // namespace nimbara::fuzz
