#include "operations/login/sealer.h"

#include "auth/base64url.h"

namespace nimbara::login {

std::string Sealer::seal_value(std::string_view purpose, const nlohmann::json& value,
                               WallTime expiry_time) const {
  return encode_base64url(encrypt_message(
      key_, purpose, nlohmann::json::array({expiry_time.time_since_epoch() / 1s, value}).dump()));
}

std::optional<nlohmann::json> Sealer::open_value(std::string_view purpose, std::string_view text,
                                                 WallTime now) const {
  const std::optional<std::string> json = decrypt_message(key_, purpose, decode_base64url(text));
  if (!json) return std::nullopt;
  const auto pair = nlohmann::json::parse(*json);
  if (now.time_since_epoch() / 1s >= pair.at(0).get<std::int64_t>()) return std::nullopt;
  return std::make_optional(pair.at(1));
}

}  // namespace nimbara::login
