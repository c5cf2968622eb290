#include "auth/cipher.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <memory>

#include "net/openssl.h"

namespace nimbara {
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
bool run_cipher(bool encrypts, std::string_view key, std::string_view associated_data,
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
         EVP_CipherUpdate(context, nullptr, &size, get_const_data(associated_data),
                          static_cast<int>(associated_data.size())) == 1 &&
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

std::string encrypt_message(std::string_view key, std::string_view associated_data,
                            std::string_view plaintext) {
  std::string message(nonce_byte_count + plaintext.size() + tag_byte_count, '\0');
  plaintext.copy(message.data() + nonce_byte_count, plaintext.size());
  net::check_openssl(RAND_bytes(get_data(message), nonce_byte_count) == 1 &&
                         run_cipher(/*encrypts=*/true, key, associated_data, message),
                     "encrypting a message");
  return message;
}

std::optional<std::string> decrypt_message(std::string_view key, std::string_view associated_data,
                                           std::string message) {
  if (message.size() < nonce_byte_count + tag_byte_count ||
      !run_cipher(/*encrypts=*/false, key, associated_data, message)) {
    ERR_clear_error();
    return std::nullopt;
  }
  message.resize(message.size() - tag_byte_count);
  message.erase(0, nonce_byte_count);
  return message;
}

}  // namespace nimbara
