#include "net/websocket_frames.h"

#include <fmt/core.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <utility>

namespace nimbara::net {
namespace {

namespace endian = boost::endian;

// The first byte of a header.
constexpr unsigned final_bit = 0x80;
constexpr unsigned reserved_bits = 0x70;
constexpr unsigned opcode_bits = 0x0F;
// The second byte. The two highest lengths announce an extended length of 2 or 8 bytes.
constexpr unsigned mask_bit = 0x80;
constexpr unsigned length_bits = 0x7F;
constexpr unsigned max_short_length = 125;  // Also the limit of a control frame.
constexpr unsigned length_16_marker = 126;
constexpr unsigned length_64_marker = 127;

constexpr std::size_t base_header_byte_count = 2;
constexpr std::size_t key_byte_count = 4;
constexpr std::size_t max_header_byte_count = 14;

// Masking and unmasking are the same operation.
void apply_mask(std::span<char> payload, const char* key) {
  for (std::size_t index = 0; index < payload.size(); ++index) {
    payload[index] ^= key[index % key_byte_count];
  }
}

// Section 7.4: 1004 to 1006 and 1015 never appear in a frame, and 1016 to 2999 are unassigned.
bool is_valid_close_status(unsigned status) {
  return (status >= 1000 && status <= 1003) || (status >= 1007 && status <= 1014) ||
         (status >= 3000 && status <= 4999);
}

}  // namespace

std::string encode_frame(Opcode opcode, std::string payload,
                         std::optional<std::uint32_t> masking_key) {
  std::array<unsigned char, max_header_byte_count> header{};
  header[0] = final_bit | static_cast<unsigned>(opcode);
  unsigned char* header_end = &header[base_header_byte_count];
  if (payload.size() <= max_short_length) {
    header[1] = payload.size();
  } else if (payload.size() <= UINT16_MAX) {
    header[1] = length_16_marker;
    endian::store_big_u16(header_end, payload.size());
    header_end += sizeof(std::uint16_t);
  } else {
    header[1] = length_64_marker;
    endian::store_big_u64(header_end, payload.size());
    header_end += sizeof(std::uint64_t);
  }
  if (masking_key) {
    header[1] |= mask_bit;
    endian::store_big_u32(header_end, *masking_key);
    apply_mask(payload, reinterpret_cast<const char*>(header_end));
    header_end += key_byte_count;
  }
  payload.insert(0, reinterpret_cast<const char*>(header.data()), header_end - header.data());
  return payload;
}

std::string encode_close_payload(CloseStatus status) {
  const auto bytes = endian::native_to_big(static_cast<std::uint16_t>(status));
  return {reinterpret_cast<const char*>(&bytes), sizeof bytes};
}

struct FrameDecoder::Header {
  // Returns nothing if `bytes` ends inside the header.
  static std::optional<Header> parse_bytes(std::span<const char> bytes) {
    if (bytes.size() < base_header_byte_count) return std::nullopt;
    const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
    Header header{.opcode = static_cast<Opcode>(data[0] & opcode_bits),
                  .is_final = (data[0] & final_bit) != 0,
                  .has_reserved_bit = (data[0] & reserved_bits) != 0,
                  .is_masked = (data[1] & mask_bit) != 0};
    const unsigned length = data[1] & length_bits;
    if (length == length_16_marker) header.byte_count += sizeof(std::uint16_t);
    if (length == length_64_marker) header.byte_count += sizeof(std::uint64_t);
    if (header.is_masked) header.byte_count += key_byte_count;
    if (bytes.size() < header.byte_count) return std::nullopt;
    const unsigned char* extended_length = data + base_header_byte_count;
    header.payload_byte_count = length == length_16_marker   ? endian::load_big_u16(extended_length)
                                : length == length_64_marker ? endian::load_big_u64(extended_length)
                                                             : length;
    return header;
  }

  Opcode opcode{};
  bool is_final = false;
  bool has_reserved_bit = false;
  bool is_masked = false;
  std::size_t byte_count = base_header_byte_count;  // Ends with the masking key, if there is one.
  std::uint64_t payload_byte_count = 0;
};

// Complete frames are delivered from `bytes` without a copy, unless an incomplete one precedes
// them.
void FrameDecoder::decode_bytes(std::span<char> bytes) {
  if (is_closed_) return;
  if (incomplete_frame_.empty()) {
    const std::span<char> remainder = bytes.subspan(decode_frames(bytes));
    if (!remainder.empty()) incomplete_frame_.assign(remainder.data(), remainder.size());
  } else {
    incomplete_frame_.append(bytes.data(), bytes.size());
    incomplete_frame_.erase(0, decode_frames(incomplete_frame_));
    if (incomplete_frame_.empty()) incomplete_frame_.shrink_to_fit();
  }
}

std::size_t FrameDecoder::decode_frames(std::span<char> bytes) {
  std::size_t offset = 0;
  while (!is_closed_) {
    const std::optional<Header> header = Header::parse_bytes(bytes.subspan(offset));
    if (!header || !validate_header(*header)) break;
    const std::size_t payload_offset = offset + header->byte_count;
    if (bytes.size() - payload_offset < header->payload_byte_count) break;
    const std::span<char> payload = bytes.subspan(payload_offset, header->payload_byte_count);
    if (header->is_masked) apply_mask(payload, payload.data() - key_byte_count);
    offset = payload_offset + payload.size();
    is_at_end_of_input_ = offset == bytes.size();
    deliver_frame(*header, {payload.data(), payload.size()});
  }
  return offset;
}

// It runs before the payload is buffered, so the limits bound the memory of a connection.
bool FrameDecoder::validate_header(const Header& header) {
  const auto reject = [this](const std::string& cause,
                             CloseStatus status = CloseStatus::protocol_error) {
    report_close(status, cause);
    return false;
  };
  if (header.has_reserved_bit) return reject("a frame has a reserved bit set");
  if (header.is_masked != expects_mask_) {
    return reject(expects_mask_ ? "a client's frame is not masked" : "a server's frame is masked");
  }
  switch (header.opcode) {
    case Opcode::close:
    case Opcode::ping:
    case Opcode::pong:
      if (header.is_final && header.payload_byte_count <= max_short_length) return true;
      return reject(
          fmt::format("a control frame is fragmented or over {} bytes", max_short_length));
    case Opcode::text:
      return reject("received a text message", CloseStatus::unsupported_data);
    case Opcode::binary:
    case Opcode::continuation:
      if ((header.opcode == Opcode::continuation) != expects_continuation_) {
        return reject(expects_continuation_ ? "a message starts inside a fragmented message"
                                            : "a continuation frame has no first fragment");
      }
      if (header.payload_byte_count <= max_message_byte_count_ - fragments_.size()) return true;
      return reject(fmt::format("a message exceeds the limit of {} bytes", max_message_byte_count_),
                    CloseStatus::message_too_big);
  }
  return reject(fmt::format("opcode {} is reserved", static_cast<unsigned>(header.opcode)));
}

void FrameDecoder::deliver_frame(const Header& header, std::string_view payload) {
  if (header.opcode == Opcode::pong) return;
  if (header.opcode == Opcode::ping) return handler_->handle_ping(payload);
  if (header.opcode == Opcode::close) return deliver_close(payload);
  expects_continuation_ = !header.is_final;
  if (header.is_final && fragments_.empty()) return handler_->handle_message(payload);
  fragments_.append(payload);
  if (header.is_final) handler_->handle_message(std::exchange(fragments_, {}));
}

// The reason that may follow the status is never used, so its encoding is not checked.
void FrameDecoder::deliver_close(std::string_view payload) {
  if (payload.empty()) return report_close(CloseStatus::normal, "closed by the peer");
  const unsigned status =
      payload.size() < sizeof(CloseStatus)
          ? 0
          : endian::load_big_u16(reinterpret_cast<const unsigned char*>(payload.data()));
  report_close(is_valid_close_status(status) ? static_cast<CloseStatus>(status)
                                             : CloseStatus::protocol_error,
               fmt::format("closed by the peer with status {}", status));
}

void FrameDecoder::report_close(CloseStatus status, const std::string& cause) {
  is_closed_ = true;
  handler_->handle_close(status, cause);
}

}  // namespace nimbara::net
