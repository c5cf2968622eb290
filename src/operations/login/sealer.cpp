#include "operations/login/sealer.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "auth/base64url.h"
#include "net/openssl.h"

namespace nimbara::login {
namespace {

constexpr std::size_t nonce_byte_count = 12;
constexpr std::size_t tag_byte_count = 16;

unsigned char* get_data(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

const unsigned char* get_const_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// `message` has the nonce, the text and the tag. The text is converted in place.
bool run_cipher(bool encrypts, std::string_view key, std::string_view purpose,
                std::string& message) {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> owner(EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  const int text_size = static_cast<int>(message.size() - nonce_byte_count - tag_byte_count);
  unsigned char* text = get_data(message) + nonce_byte_count;
  unsigned char* tag = text + text_size;
  int size = 0;
  return EVP_CipherInit(context, EVP_aes_256_gcm(), get_const_data(key), get_data(message),
                        encrypts ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context, nullptr, &size, get_const_data(purpose),
                          static_cast<int>(purpose.size())) == 1 &&
         EVP_CipherUpdate(context, text, &size, text, text_size) == 1 &&
         (encrypts ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, tag_byte_count, tag) == 1) &&
         EVP_CipherFinal(context, tag, &size) == 1 &&
         (!encrypts ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, tag_byte_count, tag) == 1);
}

}  // namespace

std::string compute_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(get_const_data(bytes), bytes.size(), get_data(digest));
  return digest;
}

std::string Sealer::seal_value(std::string_view purpose, const nlohmann::json& value,
                               WallTime expiry_time) const {
  std::string message = std::string(nonce_byte_count, '\0') +
                        nlohmann::json::array({expiry_time.time_since_epoch() / 1s, value}).dump() +
                        std::string(tag_byte_count, '\0');
  net::check_openssl(RAND_bytes(get_data(message), nonce_byte_count) == 1 &&
                         run_cipher(/*encrypts=*/true, key_, purpose, message),
                     "sealing a value");
  return encode_base64url(message);
}

std::optional<nlohmann::json> Sealer::open_value(std::string_view purpose, std::string_view text,
                                                 WallTime now) const {
  std::string message = decode_base64url(text);
  if (message.size() <= nonce_byte_count + tag_byte_count ||
      !run_cipher(/*encrypts=*/false, key_, purpose, message)) {
    ERR_clear_error();
    return std::nullopt;
  }
  const auto pair =
      nlohmann::json::parse(message.begin() + nonce_byte_count, message.end() - tag_byte_count);
  if (now.time_since_epoch() / 1s >= pair.at(0).get<std::int64_t>()) return std::nullopt;
  return std::make_optional(pair.at(1));
}

}  // namespace nimbara::login
