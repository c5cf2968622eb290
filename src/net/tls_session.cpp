#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <cstring>

namespace nimbara::net {
namespace {

// OpenSSL requires that a flush succeeds, and treats 0 as "unsupported" for other commands.
long handle_bio_command(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

// RFC 6066 forbids an IP address as the server name.
void expect_host(SSL* session, const std::string& host) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) == 1) return;
  check_openssl(SSL_set1_host(session, host.c_str()) == 1 &&
                    SSL_set_tlsext_host_name(session, host.c_str()) == 1,
                "set the server name " + host);
}

}  // namespace

TlsSession::TlsSession(SSL_CTX& context, const Address* dialled_address,
                       std::size_t max_byte_count_per_key)
    : session_(SSL_new(&context)), max_byte_count_per_key_(max_byte_count_per_key) {
  static const OpenSslPointer<BIO_METHOD> method = make_buffer_method();
  BIO* bio = session_ ? BIO_new(method.get()) : nullptr;
  check_openssl(bio != nullptr, "create a TLS session");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  if (dialled_address == nullptr) {
    SSL_set_accept_state(session_.get());
    return;
  }
  SSL_set_connect_state(session_.get());
  if (dialled_address->is_secure_websocket) expect_host(session_.get(), dialled_address->host);
}

std::string TlsSession::decrypt(std::string_view records, boost::beast::flat_buffer& plaintext) {
  ERR_clear_error();
  input_ = records;
  int result = is_established_ ? 1 : SSL_do_handshake(session_.get());
  is_established_ = result == 1;
  const std::size_t output_byte_count = output_.size();
  while (result > 0) {
    const auto space = plaintext.prepare(SSL3_RT_MAX_PLAIN_LENGTH);
    result = SSL_read(session_.get(), space.data(), static_cast<int>(space.size()));
    plaintext.commit(std::max(result, 0));
    // OpenSSL answers each attempt with an alert, without a limit, even if the peer never reads.
    if (output_.size() > output_byte_count && SSL_version(session_.get()) < TLS1_3_VERSION &&
        ERR_peek_error() == 0) {
      input_ = {};
      return "TLS: the peer attempted a renegotiation";
    }
    // Without read-ahead OpenSSL holds no further record, so another call would only fail.
    if (result > 0 && input_.empty()) return "";
  }
  input_ = {};
  // After the peer's close_notify, the end of the TCP stream ends the connection.
  const int status = SSL_get_error(session_.get(), result);
  return status == SSL_ERROR_WANT_READ || status == SSL_ERROR_ZERO_RETURN ? "" : describe_failure();
}

bool TlsSession::encrypt(std::string_view plaintext) {
  if (key_byte_count_ >= max_byte_count_per_key_) {
    if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return false;
    key_byte_count_ = 0;
  }
  key_byte_count_ += plaintext.size();
  return plaintext.empty() ||
         SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size())) > 0;
}

bool TlsSession::encrypt_into(std::string_view plaintext, boost::beast::flat_buffer& records) {
  records.commit(boost::asio::buffer_copy(records.prepare(output_.size()), output_.cdata()));
  output_.clear();
  destination_ = &records;
  const bool has_succeeded = encrypt(plaintext);
  destination_ = &output_;
  return has_succeeded;
}

void TlsSession::append_close_notify() {
  if (SSL_shutdown(session_.get()) < 0) ERR_clear_error();
}

PlayerStateHint TlsSession::get_state_hint() const {
  return {.tls_session = this, .bio = SSL_get_rbio(session_.get()), .ssl = session_.get()};
}

const X509& TlsSession::get_peer_certificate() const {
  return *SSL_get0_peer_certificate(session_.get());
}

OpenSslPointer<BIO_METHOD> TlsSession::make_buffer_method() {
  OpenSslPointer<BIO_METHOD> method(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "record buffers"));
  check_openssl(method != nullptr && BIO_meth_set_read(method.get(), read_records) == 1 &&
                    BIO_meth_set_write(method.get(), write_records) == 1 &&
                    BIO_meth_set_ctrl(method.get(), handle_bio_command) == 1,
                "create a BIO method");
  return method;
}

int TlsSession::read_records(BIO* bio, char* destination, int capacity) {
  std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t byte_count = input.copy(destination, capacity);
  input.remove_prefix(byte_count);
  return static_cast<int>(byte_count);
}

int TlsSession::write_records(BIO* bio, const char* source, int byte_count) {
  boost::beast::flat_buffer& output = *static_cast<TlsSession*>(BIO_get_data(bio))->destination_;
  std::memcpy(output.prepare(byte_count).data(), source, byte_count);
  output.commit(byte_count);
  return byte_count;
}

std::string TlsSession::describe_failure() const {
  std::string cause = (is_established_ ? "TLS: " : "TLS handshake: ") + take_openssl_error();
  if (const long result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
    cause += std::string(": ") + X509_verify_cert_error_string(result);
  }
  return cause;
}

}  // namespace nimbara::net
