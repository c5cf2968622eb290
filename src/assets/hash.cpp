#include "assets/hash.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>

#include "core/check.h"

namespace nimbara::assets {

Hash compute_hash(std::string_view bytes) {
  Hash hash{};
  const int status =
      EVP_Digest(bytes.data(), bytes.size(), hash.data(), nullptr, EVP_sha256(), nullptr);
  NIMBARA_CHECK(status == 1, "EVP_Digest returned {}", status);
  return hash;
}

std::string format_hash(const Hash& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

std::string encode_hash(const Hash& hash) { return {hash.begin(), hash.end()}; }

Hash decode_hash(std::string_view field) {
  Hash hash{};
  if (field.size() == hash.size()) std::ranges::copy(field, hash.begin());
  return hash;
}

}  // namespace nimbara::assets
