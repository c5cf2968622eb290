// The data framing of RFC 6455, section 5, for binary messages and without extensions. It has no
// I/O. journal/transport.md compares it with Beast's. Private to src/net.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace nimbara::net {

enum class Opcode : std::uint8_t {
  continuation = 0,
  text = 1,
  binary = 2,
  close = 8,
  ping = 9,
  pong = 10,
};

// Section 7.4.1. A peer may also send values that have no name here.
enum class CloseStatus : std::uint16_t {
  normal = 1000,
  protocol_error = 1002,
  unsupported_data = 1003,
  message_too_big = 1009,
};

// Returns one final frame. A client passes a `masking_key`, and a server does not.
[[nodiscard]] std::string encode_frame(Opcode opcode, std::string payload,
                                       std::optional<std::uint32_t> masking_key);
[[nodiscard]] std::string encode_close_payload(CloseStatus status);

class FrameHandler {
 public:
  virtual ~FrameHandler() = default;
  virtual void handle_message(std::string_view message) = 0;
  virtual void handle_ping(std::string_view payload) = 0;
  // The peer sent a close frame or an invalid frame. `status` is for the close frame in response.
  virtual void handle_close(CloseStatus status, const std::string& cause) = 0;
};

class FrameDecoder {
 public:
  // A server expects masked frames, and a client expects unmasked ones.
  FrameDecoder(FrameHandler& handler, bool expects_mask, std::size_t max_message_byte_count)
      : handler_(&handler),
        expects_mask_(expects_mask),
        max_message_byte_count_(max_message_byte_count) {}

  void set_handler(FrameHandler& handler) { handler_ = &handler; }
  // Consumes the next part of the stream, which it overwrites while unmasking. Ignores everything
  // after handle_close.
  void decode_bytes(std::span<char> bytes);
  // Returns whether the frame that is being delivered ends the argument of decode_bytes.
  [[nodiscard]] bool is_at_end_of_input() const { return is_at_end_of_input_; }

 private:
  struct Header;

  // Returns the number of bytes in the complete frames at the start of `bytes`.
  std::size_t decode_frames(std::span<char> bytes);
  [[nodiscard]] bool validate_header(const Header& header);
  void deliver_frame(const Header& header, std::string_view payload);
  void deliver_close(std::string_view payload);
  void report_close(CloseStatus status, const std::string& cause);

  FrameHandler* handler_;
  bool expects_mask_;
  std::size_t max_message_byte_count_;
  std::string incomplete_frame_;
  std::string fragments_;  // The payloads of a fragmented message so far.
  bool expects_continuation_ = false;
  bool is_closed_ = false;
  bool is_at_end_of_input_ = false;
};

}  // namespace nimbara::net
