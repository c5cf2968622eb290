#include "auth/signature_keys.h"

#include <fmt/core.h>
#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/param_build.h>
#include <openssl/pem.h>

#include <array>
#include <nlohmann/json.hpp>

#include "auth/base64url.h"
#include "net/openssl.h"

namespace nimbara {
namespace {

constexpr int min_rsa_bit_count = 2'048;
constexpr std::size_t p256_number_byte_count = 32;

template <typename Object>
using OwnedObject = std::unique_ptr<Object, void (*)(Object*)>;

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

OwnedObject<BIGNUM> parse_number(std::string_view bytes) {
  return {BN_bin2bn(get_bytes(bytes), static_cast<int>(bytes.size()), nullptr), BN_free};
}

std::string_view find_algorithm(const EVP_PKEY* key) {
  if (EVP_PKEY_is_a(key, "ED25519") == 1) return "EdDSA";
  if (EVP_PKEY_is_a(key, "RSA") == 1 && EVP_PKEY_get_bits(key) >= min_rsa_bit_count) return "RS256";
  std::array<char, 32> group{};
  EVP_PKEY_get_group_name(key, group.data(), group.size(), nullptr);
  return std::string_view(group.data()) == "prime256v1" ? "ES256" : "";
}

// RFC 7518, section 3.4, concatenates the two numbers that OpenSSL expects in DER.
std::string convert_ecdsa_signature(std::string_view signature) {
  if (signature.size() != 2 * p256_number_byte_count) return {};
  const OwnedObject<ECDSA_SIG> numbers(ECDSA_SIG_new(), ECDSA_SIG_free);
  ECDSA_SIG_set0(numbers.get(), parse_number(signature.substr(0, p256_number_byte_count)).release(),
                 parse_number(signature.substr(p256_number_byte_count)).release());
  std::string der(i2d_ECDSA_SIG(numbers.get(), nullptr), '\0');
  auto* output = reinterpret_cast<unsigned char*>(der.data());
  i2d_ECDSA_SIG(numbers.get(), &output);
  return der;
}

// Returns null if the parameters are not those of a public key of `type`.
EVP_PKEY* import_key(const char* type, OSSL_PARAM_BLD* builder) {
  const OwnedObject<OSSL_PARAM> parameters(OSSL_PARAM_BLD_to_param(builder), OSSL_PARAM_free);
  const OwnedObject<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new_from_name(nullptr, type, nullptr),
                                          EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  if (EVP_PKEY_fromdata_init(context.get()) == 1)
    EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_PUBLIC_KEY, parameters.get());
  return key;
}

template <typename Writer>
std::string write_pem_text(Writer write_key) {
  const net::OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  net::check_openssl(write_key(output.get()) == 1, "encoding a key");
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size};
}

}  // namespace

std::optional<PublicKey> PublicKey::adopt_key(EVP_PKEY* key) {
  std::shared_ptr<EVP_PKEY> owner(key, EVP_PKEY_free);
  const std::string_view algorithm = key == nullptr ? "" : find_algorithm(key);
  ERR_clear_error();
  if (algorithm.empty()) return std::nullopt;
  return PublicKey(std::move(owner), algorithm);
}

std::optional<PublicKey> PublicKey::parse_jwk(const nlohmann::json& jwk) try {
  if (jwk.value("use", "sig") != "sig") return std::nullopt;
  const auto decode_member = [&](const char* name) {
    return decode_base64url(jwk.at(name).get<std::string>());
  };
  const OwnedObject<OSSL_PARAM_BLD> builder(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  if (jwk.at("kty") == "RSA") {
    const auto modulus = parse_number(decode_member("n"));
    const auto exponent = parse_number(decode_member("e"));
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_N, modulus.get());
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_E, exponent.get());
    return adopt_key(import_key("RSA", builder.get()));
  }
  const bool is_p256 = jwk.at("crv") == "P-256";
  if (!is_p256 && jwk.at("crv") != "Ed25519") return std::nullopt;
  const std::string point =
      is_p256 ? '\x04' + decode_member("x") + decode_member("y") : decode_member("x");
  if (is_p256)
    OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, "P-256", 0);
  OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, point.data(),
                                   point.size());
  return adopt_key(import_key(is_p256 ? "EC" : "ED25519", builder.get()));
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

bool PublicKey::has_signed(std::string_view token) const {
  const std::size_t separator = token.rfind('.');
  if (separator == std::string_view::npos) return false;
  std::string signature = decode_base64url(token.substr(separator + 1));
  if (algorithm_ == "ES256") signature = convert_ecdsa_signature(signature);
  const OwnedObject<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, algorithm_ == "EdDSA" ? nullptr : EVP_sha256(),
                           nullptr, key_.get()) == 1 &&
      EVP_DigestVerify(context.get(), get_bytes(signature), signature.size(), get_bytes(token),
                       separator) == 1;
  ERR_clear_error();  // A TLS call of this thread would report the error as its own.
  return is_valid;
}

std::string PublicKey::format_pem() const {
  return write_pem_text([&](BIO* output) { return PEM_write_bio_PUBKEY(output, key_.get()); });
}

PublicKeys parse_public_keys(const std::string& pem) {
  constexpr std::string_view marker = "-----BEGIN ";
  PublicKeys keys;
  for (std::size_t start = pem.find(marker); start != std::string::npos;) {
    if (keys.size() == max_token_key_count)
      throw std::runtime_error(fmt::format("it has more than {} keys", max_token_key_count));
    const std::size_t end = pem.find(marker, start + 1);
    const std::string_view block = std::string_view(pem).substr(start, end - start);
    const net::OpenSslPointer<BIO> input(
        BIO_new_mem_buf(block.data(), static_cast<int>(block.size())));
    std::optional<PublicKey> key;
    if (block.starts_with("-----BEGIN PUBLIC KEY-----"))
      key = PublicKey::adopt_key(PEM_read_bio_PUBKEY(input.get(), nullptr, nullptr, nullptr));
    if (!key) {
      throw std::runtime_error(fmt::format(
          "block {} is not a PUBLIC KEY of the type Ed25519, P-256, or RSA with at least {} bits",
          keys.size() + 1, min_rsa_bit_count));
    }
    keys.push_back(*std::move(key));
    start = end;
  }
  if (keys.empty()) throw std::runtime_error("it has no PEM block");
  return keys;
}

std::string SigningKey::generate_pem() {
  const net::OpenSslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  net::check_openssl(key != nullptr, "generating a key");
  return write_pem_text([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

SigningKey::SigningKey(const std::string& pem) : key_(net::parse_private_key(pem)) {
  if (EVP_PKEY_is_a(key_.get(), "ED25519") != 1)
    throw std::runtime_error("the private key is not of the type Ed25519");
}

std::string SigningKey::sign_claims(std::string_view claims_json) const {
  const std::string body =
      encode_base64url(R"({"alg":"EdDSA","typ":"JWT"})") + '.' + encode_base64url(claims_json);
  std::string signature(EVP_PKEY_get_size(key_.get()), '\0');
  std::size_t size = signature.size();
  const OwnedObject<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  net::check_openssl(
      EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_.get()) == 1 &&
          EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                         get_bytes(body), body.size()) == 1,
      "signing a token");
  return body + '.' + encode_base64url(signature);
}

PublicKey SigningKey::get_public_key() const {
  return parse_public_keys(
             write_pem_text([&](BIO* output) { return PEM_write_bio_PUBKEY(output, key_.get()); }))
      .front();
}

}  // namespace nimbara
