// Ownership of OpenSSL objects, certificate parsing and TLS contexts. It exposes OpenSSL, so
// include it only from .cpp files.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <string>

#include "net/credentials.h"

namespace nimbara::net {

struct OpenSslDeleter {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(BIO_METHOD* method) const { BIO_meth_free(method); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter>;

// Returns the oldest error of this thread, and clears its error queue.
[[nodiscard]] std::string take_openssl_error();
// Throws std::runtime_error with `operation` and OpenSSL's error unless `has_succeeded`.
void check_openssl(bool has_succeeded, std::string_view operation);

[[nodiscard]] std::string draw_random_hex(int byte_count);

[[nodiscard]] OpenSslPointer<X509> parse_certificate(const std::string& pem);
// Returns the first certificate of `chain`. Both are PEM.
[[nodiscard]] std::string extract_leaf_certificate(const std::string& chain);
[[nodiscard]] OpenSslPointer<EVP_PKEY> parse_private_key(const std::string& pem);
// The subject's organizational unit is the role, and its common name is the credential name.
[[nodiscard]] std::optional<PeerIdentity> read_identity(const X509& certificate);
// Returns a TLS 1.3 context that presents `credentials` and trusts only their authority.
[[nodiscard]] OpenSslPointer<SSL_CTX> make_tls_context(const Credentials& credentials);
// Returns a new reference to `context`.
[[nodiscard]] inline OpenSslPointer<SSL_CTX> share_context(SSL_CTX& context) {
  SSL_CTX_up_ref(&context);
  return OpenSslPointer<SSL_CTX>(&context);
}
// The two ends of wss://. An empty `authority_file` or `key_exchange_groups` means the system's.
[[nodiscard]] OpenSslPointer<SSL_CTX> make_server_context(const ServerCertificate& files);
[[nodiscard]] OpenSslPointer<SSL_CTX> make_client_context(
    const std::filesystem::path& authority_file, const std::string& key_exchange_groups = "");

}  // namespace nimbara::net
