#include "net/credentials.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <boost/asio/ip/address.hpp>
#include <regex>
#include <stdexcept>

#include "net/files.h"
#include "net/openssl.h"
#include "net/secret_text.h"

namespace nimbara::net {
namespace {

namespace fs = std::filesystem;

constexpr auto authority_directory_name = "authority";
constexpr auto authority_file_name = "authority.crt";
constexpr auto certificate_file_name = "certificate.crt";
constexpr auto private_key_file_name = "private.key";
constexpr auto token_secret_file_name = "token_secret";
constexpr unsigned public_mode = 0644;
constexpr unsigned private_mode = 0600;
constexpr int validity_day_count = 20 * 365;

struct CertifiedKey {
  OpenSslPointer<EVP_PKEY> key;
  OpenSslPointer<X509> certificate;
};

bool has_token_secret(Role role) { return role == Role::gateway || role == Role::administrator; }

bool add_subject_field(X509* certificate, int field_id, const std::string& value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field_id, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1,
                                    0) == 1;
}

bool add_extension(X509* certificate, int extension_id, const char* value) {
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value));
  return extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1;
}

// Without an `issuer`, the result is a self-signed authority. `alternative_names` has OpenSSL's
// syntax.
CertifiedKey issue_certificate(const std::string& unit, const std::string& name,
                               const CertifiedKey* issuer,
                               const std::string& alternative_names = "") {
  const std::uint64_t serial_number = std::stoull(draw_random_hex(8), nullptr, 16);
  CertifiedKey subject{OpenSslPointer<EVP_PKEY>(EVP_EC_gen("P-256")),
                       OpenSslPointer<X509>(X509_new())};
  check_openssl(subject.key != nullptr && subject.certificate != nullptr, "generate a key");
  const CertifiedKey& signer = issuer == nullptr ? subject : *issuer;
  X509* certificate = subject.certificate.get();
  // Validity starts a day early, for hosts whose clocks are behind.
  check_openssl(
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), validity_day_count, 0, nullptr) !=
              nullptr &&
          add_subject_field(certificate, NID_organizationalUnitName, unit) &&
          add_subject_field(certificate, NID_commonName, name) &&
          X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) == 1 &&
          X509_set_pubkey(certificate, subject.key.get()) == 1 &&
          add_extension(certificate, NID_basic_constraints,
                        issuer == nullptr ? "critical,CA:TRUE,pathlen:0" : "critical,CA:FALSE") &&
          (alternative_names.empty() ||
           add_extension(certificate, NID_subject_alt_name, alternative_names.c_str())) &&
          X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0,
      "issue the certificate of " + unit);
  return subject;
}

CertifiedKey issue_shared_certificate(const std::string& unit, const CertifiedKey* issuer) {
  return issue_certificate(unit, unit + "-" + draw_random_hex(4), issuer);
}

template <typename Encoder>
std::string encode_pem(Encoder encode) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  check_openssl(output != nullptr && encode(output.get()) == 1, "encode PEM");
  char* data = nullptr;
  const auto byte_count = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, byte_count};
}

std::string encode_certificate(const CertifiedKey& subject) {
  return encode_pem(
      [&](BIO* output) { return PEM_write_bio_X509(output, subject.certificate.get()); });
}

std::string encode_key(const CertifiedKey& subject) {
  return encode_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, subject.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
}

void write_key_directory(const fs::path& directory, const CertifiedKey& subject) {
  write_new_file(directory / certificate_file_name, encode_certificate(subject), public_mode);
  fs::permissions(directory, fs::perms::owner_all);
  write_new_file(directory / private_key_file_name, encode_key(subject), private_mode);
}

fs::path get_issued_file(const fs::path& directory, const std::string& name) {
  return directory / authority_directory_name / "issued" / (name + ".crt");
}

void check_secret_length(const std::string& secret) {
  constexpr std::size_t min_secret_byte_count = 32;
  if (secret.size() >= min_secret_byte_count) return;
  throw std::runtime_error(fmt::format("{} is missing or shorter than {} bytes",
                                       token_secret_file_name, min_secret_byte_count));
}

std::string read_token_secret(const fs::path& role_directory) {
  return parse_secret(read_file(role_directory / token_secret_file_name), token_secret_file_name);
}

}  // namespace

std::string get_role_name(Role role) {
  constexpr std::array names{"replica",       "simulation", "gateway",
                             "administrator", "player",     "voice"};
  return names.at(static_cast<std::size_t>(role));
}

fs::path get_role_directory(const fs::path& directory, Role role) {
  return directory / get_role_name(role);
}

ServerCertificate get_default_certificate(const fs::path& role_directory) {
  const fs::path directory = role_directory / "tls";
  return {directory / "fullchain.pem", directory / "privkey.pem"};
}

void write_self_signed_certificate(const ServerCertificate& files,
                                   const std::set<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    boost::system::error_code error;
    std::ignore = boost::asio::ip::make_address(host, error);
    names.push_back((error ? "DNS:" : "IP:") + host);
  }
  const CertifiedKey subject =
      issue_certificate("server", "self-signed", nullptr, fmt::to_string(fmt::join(names, ",")));
  write_new_file(files.chain_file, encode_certificate(subject), public_mode);
  write_new_file(files.key_file, encode_key(subject), private_mode);
}

void generate_credentials(const fs::path& directory) {
  const CertifiedKey authority = issue_shared_certificate("authority", nullptr);
  write_key_directory(directory / authority_directory_name, authority);
  const std::string token_secret = draw_random_hex(32);
  for (const Role role : certified_roles) {
    const fs::path role_directory = get_role_directory(directory, role);
    write_key_directory(role_directory, issue_shared_certificate(get_role_name(role), &authority));
    write_new_file(role_directory / authority_file_name, encode_certificate(authority),
                   public_mode);
    if (has_token_secret(role)) {
      write_new_file(role_directory / token_secret_file_name, token_secret, private_mode);
    }
  }
}

Credentials issue_credentials(const fs::path& directory, Role role, const std::string& name) {
  if (!std::regex_match(name, std::regex("[A-Za-z0-9][A-Za-z0-9._-]{0,63}"))) {
    throw std::runtime_error(
        fmt::format("the credential name '{}' is invalid; expected 1 to 64 ASCII letters, digits, "
                    "'.', '_' or '-'",
                    name));
  }
  if (is_credential_issued(directory, name)) {
    throw std::runtime_error(
        fmt::format("a credential named '{}' was issued before; choose another name", name));
  }
  const fs::path authority_directory = directory / authority_directory_name;
  // The certificate of a former authority may follow, which the machine then trusts too.
  const std::string trusted_certificates = read_file(authority_directory / certificate_file_name);
  const CertifiedKey authority{
      parse_private_key(read_file(authority_directory / private_key_file_name)),
      parse_certificate(trusted_certificates)};
  const CertifiedKey subject = issue_certificate(get_role_name(role), name, &authority);
  Credentials credentials{.identity = {role, name},
                          .authority_certificate = trusted_certificates,
                          .certificate = encode_certificate(subject),
                          .private_key = encode_key(subject)};
  if (has_token_secret(role))
    credentials.token_secret = read_token_secret(get_role_directory(directory, role));
  write_new_file(get_issued_file(directory, name), credentials.certificate, public_mode);
  return credentials;
}

void add_role_credentials(const fs::path& directory, Role role) {
  const fs::path role_directory = get_role_directory(directory, role);
  if (fs::exists(role_directory / private_key_file_name)) return;
  const Credentials credentials =
      issue_credentials(directory, role, get_role_name(role) + "-" + draw_random_hex(4));
  // An interrupted call may have left the certificates.
  for (const auto& [name, text] :
       {std::pair(authority_file_name, credentials.authority_certificate),
        std::pair(certificate_file_name, credentials.certificate)}) {
    fs::remove(role_directory / name);
    write_new_file(role_directory / name, text, public_mode);
  }
  fs::permissions(role_directory, fs::perms::owner_all);
  write_new_file(role_directory / private_key_file_name, credentials.private_key, private_mode);
}

bool is_credential_issued(const fs::path& directory, const std::string& name) {
  return fs::exists(get_issued_file(directory, name));
}

Credentials check_credentials(Credentials credentials, Role expected_role) {
  credentials.identity =
      read_identity(*parse_certificate(credentials.certificate)).value_or(PeerIdentity{});
  if (credentials.identity.role != expected_role) {
    throw std::runtime_error(fmt::format("the certificate is for role {}, expected {}",
                                         get_role_name(credentials.identity.role),
                                         get_role_name(expected_role)));
  }
  std::ignore = make_tls_context(credentials);  // Throws unless the key matches the certificate.
  // A join token of an earlier release has the bytes of the file, including a byte order mark.
  credentials.token_secret = parse_secret(credentials.token_secret, token_secret_file_name);
  if (has_token_secret(expected_role)) check_secret_length(credentials.token_secret);
  return credentials;
}

Credentials load_credentials(const fs::path& role_directory, Role expected_role) {
  try {
    const bool needs_secret =
        has_token_secret(expected_role) && fs::exists(role_directory / token_secret_file_name);
    return check_credentials(
        {.authority_certificate = read_file(role_directory / authority_file_name),
         .certificate = read_file(role_directory / certificate_file_name),
         .private_key = read_file(role_directory / private_key_file_name),
         .token_secret = needs_secret ? read_token_secret(role_directory) : ""},
        expected_role);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("credentials directory {}: {}", role_directory.string(), error.what()));
  }
}

std::string load_token_secret(const fs::path& role_directory) {
  std::string secret = read_token_secret(role_directory);
  check_secret_length(secret);
  return secret;
}

std::optional<std::string> find_shared_credential_name(const fs::path& directory, Role role) {
  const fs::path file = get_role_directory(directory, role) / certificate_file_name;
  if (!fs::exists(file)) return std::nullopt;
  const auto identity = read_identity(*parse_certificate(read_file(file)));
  return identity ? std::optional(identity->credential_name) : std::nullopt;
}

std::string extract_leaf_certificate(const std::string& chain) {
  return encode_certificate({.certificate = parse_certificate(chain)});
}

}  // namespace nimbara::net
