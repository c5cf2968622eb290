#include "net/openssl.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <stdexcept>
#include <system_error>

#include "net/system_authorities.h"

namespace nimbara::net {
namespace {

OpenSslPointer<BIO> open_string(const std::string& text) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// OpenSSL's default prompts on the terminal, which stops a process in a background process group.
int refuse_passphrase(char* /*buffer*/, int /*capacity*/, int /*is_writing*/, void* /*context*/) {
  return -1;
}

std::string read_subject_field(const X509& certificate, int field_id) {
  std::array<char, 256> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field_id, text.data(),
                            text.size());
  return text.data();
}

OpenSslPointer<SSL_CTX> make_context(int min_version) {
  OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  check_openssl(context != nullptr &&
                    SSL_CTX_set_min_proto_version(context.get(), min_version) == 1 &&
                    SSL_CTX_set_num_tickets(context.get(), 0) == 1,
                "create a TLS context");
  return context;
}

// Game engines' TLS libraries may lack version 1.3.
OpenSslPointer<SSL_CTX> make_player_context() {
  auto context = make_context(TLS1_2_VERSION);
  check_openssl(SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM:ECDHE+CHACHA20") == 1,
                "select the ciphers of TLS 1.2");
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  return context;
}

}  // namespace

std::string take_openssl_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason == nullptr ? "no reason given" : reason;
}

void check_openssl(bool has_succeeded, std::string_view operation) {
  if (has_succeeded) return;
  throw std::runtime_error(fmt::format("cannot {}: {}", operation, take_openssl_error()));
}

std::string draw_random_hex(int byte_count) {
  std::basic_string<unsigned char> bytes(byte_count, 0);
  check_openssl(RAND_bytes(bytes.data(), byte_count) == 1, "draw random bytes");
  std::string text;
  boost::algorithm::hex_lower(bytes, std::back_inserter(text));
  return text;
}

OpenSslPointer<X509> parse_certificate(const std::string& pem) {
  OpenSslPointer<X509> certificate(
      PEM_read_bio_X509_AUX(open_string(pem).get(), nullptr, nullptr, nullptr));
  check_openssl(certificate != nullptr, "parse a PEM certificate");
  return certificate;
}

OpenSslPointer<EVP_PKEY> parse_private_key(const std::string& pem) {
  OpenSslPointer<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(open_string(pem).get(), nullptr, refuse_passphrase, nullptr));
  check_openssl(key != nullptr, "parse an unencrypted PEM private key");
  return key;
}

std::optional<PeerIdentity> read_identity(const X509& certificate) {
  const std::string role_name = read_subject_field(certificate, NID_organizationalUnitName);
  for (const Role role : certified_roles) {
    if (get_role_name(role) == role_name) {
      return PeerIdentity{role, read_subject_field(certificate, NID_commonName)};
    }
  }
  return std::nullopt;
}

OpenSslPointer<SSL_CTX> make_tls_context(const Credentials& credentials) {
  auto owner = make_context(TLS1_3_VERSION);
  SSL_CTX* context = owner.get();
  check_openssl(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1,
                "select the cipher");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);

  // There are two authorities while one replaces the other.
  const auto authorities = open_string(credentials.authority_certificate);
  OpenSslPointer<X509> authority(
      PEM_read_bio_X509_AUX(authorities.get(), nullptr, nullptr, nullptr));
  check_openssl(authority != nullptr, "parse a PEM certificate");
  while (authority != nullptr) {
    check_openssl(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1,
                  "trust the authority certificate");
    authority.reset(PEM_read_bio_X509_AUX(authorities.get(), nullptr, nullptr, nullptr));
  }
  check_openssl(ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE,
                "parse a further PEM certificate of the authority file");
  ERR_clear_error();
  const auto certificate = parse_certificate(credentials.certificate);
  check_openssl(SSL_CTX_use_certificate(context, certificate.get()) == 1, "use the certificate");
  check_openssl(
      SSL_CTX_use_PrivateKey(context, parse_private_key(credentials.private_key).get()) == 1,
      "use the private key");
  return owner;
}

OpenSslPointer<SSL_CTX> make_server_context(const ServerCertificate& files) {
  auto context = make_player_context();
  check_openssl(SSL_CTX_use_certificate_chain_file(context.get(), files.chain_file.c_str()) == 1,
                "load the certificate chain " + files.chain_file.string());
  SSL_CTX_set_default_passwd_cb(context.get(), refuse_passphrase);
  check_openssl(
      SSL_CTX_use_PrivateKey_file(context.get(), files.key_file.c_str(), SSL_FILETYPE_PEM) == 1 &&
          SSL_CTX_check_private_key(context.get()) == 1,
      "load the unencrypted private key " + files.key_file.string());
  return context;
}

OpenSslPointer<SSL_CTX> make_client_context(const std::filesystem::path& authority_file,
                                            const std::string& key_exchange_groups) {
  auto context = make_player_context();
  check_openssl(key_exchange_groups.empty() ||
                    SSL_CTX_set1_groups_list(context.get(), key_exchange_groups.c_str()) == 1,
                "select the key exchange groups " + key_exchange_groups);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  const auto file = authority_file.empty() ? find_system_authority_file() : authority_file;
  if (authority_file.empty()) {
    check_openssl(SSL_CTX_set_default_verify_dir(context.get()) == 1,
                  "use the directory of trusted certificates");
  }
  check_openssl(file.empty() || SSL_CTX_load_verify_file(context.get(), file.c_str()) == 1,
                "load the trusted certificates " + file.string());
  return context;
}

}  // namespace nimbara::net
