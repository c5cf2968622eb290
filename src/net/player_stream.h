// The TLS session and the send queue of an established player link. Private to src/net.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

#include "net/tls_session.h"
#include "net/websocket_frames.h"

namespace nimbara::net {

class PlayerStream {
 public:
  // The arguments of encode_frame.
  struct Frame {
    Opcode opcode{};
    std::optional<std::uint32_t> masking_key;
    std::string payload;
  };

  // `tls` is null for ws://. `descriptor` must stay open until detach_socket.
  PlayerStream(std::unique_ptr<TlsSession> tls, int descriptor)
      : tls_(std::move(tls)), descriptor_(descriptor) {}

  [[nodiscard]] bool has_tls() const { return tls_ != nullptr; }
  [[nodiscard]] PlayerStateHint get_state_hint() const;
  // See TlsSession::decrypt. Requires has_tls.
  [[nodiscard]] std::string decrypt(std::string_view records, boost::beast::flat_buffer& plaintext);

  void enqueue_frame(Frame frame);
  // The socket is shut down for sending when it has accepted the queue.
  void enqueue_end();
  [[nodiscard]] std::size_t get_queued_byte_count() const;
  // Returns whether the socket has refused a part of a write, which waits for resume_write.
  [[nodiscard]] bool is_blocked() const;

  // Encrypts the queued frames into shared records, and sends them unless is_blocked.
  void write_queue();
  // Call it when the socket is writable. Returns whether a write was blocked.
  bool resume_write();
  // Later writes do nothing.
  void detach_socket();

 private:
  // The result is valid until its next call on the thread.
  [[nodiscard]] std::string_view take_wire_bytes();
  // Returns how many of `bytes` are sent or discarded.
  [[nodiscard]] std::size_t write_socket(std::string_view bytes) const;
  void shut_down_if_drained() const;

  const std::unique_ptr<TlsSession> tls_;
  int descriptor_;
  bool has_end_ = false;
  boost::container::small_vector<Frame, 1> frames_;  // Enqueued since the latest write.
  std::size_t payload_byte_count_ = 0;               // The sum over frames_.
  // What the socket has not accepted at once. The first written_byte_count_ bytes are sent by now.
  std::string output_;
  std::size_t written_byte_count_ = 0;
};

}  // namespace nimbara::net
