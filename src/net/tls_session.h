// One TLS connection on memory buffers. Private to src/net.
//
// One system call can then carry many records; asio::ssl::stream makes one call per 16 KiB record.
#pragma once

#include <boost/beast/core/flat_buffer.hpp>

#include "net/address.h"
#include "net/openssl.h"
#include "net/player_state_hint.h"

namespace nimbara::net {

class TlsSession {
 public:
  // `dialled_address` is null for an accepted connection. The server of a wss:// address must have
  // a certificate for its host. Throws std::runtime_error.
  //
  // The sending key is replaced after `max_byte_count_per_key`: RFC 8446, section 5.5, limits an
  // AES-GCM key to about 362 GiB, and OpenSSL never replaces one. With TLS 1.2, encrypt then fails.
  TlsSession(SSL_CTX& context, const Address* dialled_address, std::size_t max_byte_count_per_key);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes all of `records`, advances the handshake, and appends what it decrypts to `plaintext`.
  // Returns the cause of a failure, or an empty string. Either way there may be new output.
  [[nodiscard]] std::string decrypt(std::string_view records, boost::beast::flat_buffer& plaintext);
  // Appends to the output. Needs is_established, and returns false after a failure.
  [[nodiscard]] bool encrypt(std::string_view plaintext);
  // Like encrypt, but moves the output to `records`, which many sessions can share.
  [[nodiscard]] bool encrypt_into(std::string_view plaintext, boost::beast::flat_buffer& records);
  // Ends the output. Without that alert, a peer that reads to the end reports a truncation.
  void append_close_notify();
  [[nodiscard]] PlayerStateHint get_state_hint() const;

  // The records to send. The caller consumes them.
  [[nodiscard]] boost::beast::flat_buffer& get_output() { return output_; }
  [[nodiscard]] std::size_t get_output_byte_count() const { return output_.size(); }
  [[nodiscard]] bool is_established() const { return is_established_; }
  // Needs is_established and a context that verifies the peer.
  [[nodiscard]] const X509& get_peer_certificate() const;

 private:
  [[nodiscard]] static OpenSslPointer<BIO_METHOD> make_buffer_method();
  static int read_records(BIO* bio, char* destination, int capacity);
  static int write_records(BIO* bio, const char* source, int byte_count);
  [[nodiscard]] std::string describe_failure() const;

  // OpenSSL's memory BIO would add a copy and a memset in each direction.
  std::string_view input_;
  boost::beast::flat_buffer output_;
  // The destination of the records that OpenSSL writes.
  boost::beast::flat_buffer* destination_ = &output_;
  OpenSslPointer<SSL> session_;
  std::size_t max_byte_count_per_key_;
  std::size_t key_byte_count_ = 0;  // Encrypted since the latest key update.
  bool is_established_ = false;
};

}  // namespace nimbara::net
