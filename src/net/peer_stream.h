// The TLS session and the send queue of a peer link. Private to src/net.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "net/tls_session.h"

namespace nimbara::net {

inline constexpr std::size_t peer_prefix_byte_count = 4;

// enqueue and the methods that write may run on any thread; the others belong to the loop's thread.
class PeerStream {
 public:
  enum class WriteResult : std::uint8_t {
    finished,
    unfinished,  // Call write_queue again.
    blocked,     // Call write_queue again when the socket is writable.
  };

  // `descriptor` must stay open until detach_socket.
  PeerStream(SSL_CTX& tls_context, const Address* dialled_address, int descriptor);

  // See TlsSession::decrypt. Its output is sent by the next write.
  [[nodiscard]] std::string decrypt(std::string_view records, boost::beast::flat_buffer& plaintext);
  [[nodiscard]] bool is_established() const { return tls_.is_established(); }
  [[nodiscard]] std::optional<PeerIdentity> read_peer_identity();

  void enqueue(std::string message);  // Ignored after enqueue_end.
  // The next write shuts the socket down for sending, after the queue.
  void enqueue_end();
  [[nodiscard]] std::size_t get_queued_byte_count() const { return queued_byte_count_; }

  // Returns false if an unfinished write will send the queue. Otherwise the caller must call
  // write_queue until that returns WriteResult::finished.
  [[nodiscard]] bool begin_write();
  // Encrypts and sends a bounded part of the queue.
  [[nodiscard]] WriteResult write_queue();
  // Repeats write_queue. Returns true if it has finished, and false if it is blocked.
  [[nodiscard]] bool write_until_blocked();
  // `handler` makes the loop that reads the socket continue a blocked write. It may be null.
  void set_blocked_write_handler(std::function<void()> handler);
  // Leaves the rest of a blocked write to that loop.
  void report_blocked_write();
  // Waits for a system call in progress. Later writes discard their bytes.
  void detach_socket();

 private:
  // Replaces chunk_, and returns whether the queue had one.
  [[nodiscard]] bool take_chunk();
  void encrypt_chunks();
  // Returns false if the socket does not accept all of records_ yet.
  [[nodiscard]] bool send_records();
  void shut_down_socket(int direction);

  std::mutex tls_mutex_;
  TlsSession tls_;

  std::mutex queue_mutex_;          // Guards the next three.
  std::deque<std::string> chunks_;  // Plaintext, with the length prefixes.
  bool is_writing_ = false;
  bool has_end_ = false;
  std::atomic<std::size_t> queued_byte_count_ = 0;  // In chunks_, chunk_ and records_.

  std::mutex descriptor_mutex_;  // Guards the next two.
  int descriptor_;
  std::function<void()> blocked_write_handler_;

  std::mutex write_mutex_;  // Held by write_queue, which alone uses the following members.
  std::string chunk_;
  std::size_t chunk_offset_ = 0;  // The bytes of chunk_ that are encrypted already.
  boost::beast::flat_buffer records_;
};

}  // namespace nimbara::net
