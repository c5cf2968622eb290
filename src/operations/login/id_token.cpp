#include "operations/login/id_token.h"

#include <algorithm>

#include "auth/base64url.h"
#include "operations/login/http_client.h"
#include "operations/login/login_error.h"

namespace nimbara::login {
namespace {

constexpr Duration max_provider_clock_lag = 60s;

void require_id_token(bool is_satisfied, const std::string& violation) {
  if (!is_satisfied)
    throw LoginError(LoginError::Status::invalid_response, "the ID token " + violation);
}

// A token for several audiences must name this client as its authorized party.
bool is_for_client(const nlohmann::json& claims, const std::string& client_id) {
  const auto audience = claims.find("aud");
  if (audience == claims.end() || audience->is_object() ||
      std::find(audience->begin(), audience->end(), nlohmann::json(client_id)) == audience->end()) {
    return false;
  }
  return get_json_text(claims, "azp") == client_id ||
         (audience->size() == 1 && !claims.contains("azp"));
}

}  // namespace

std::optional<nlohmann::json> verify_id_token(std::string_view token, const PublicKeys& keys,
                                              const IdTokenExpectations& expected, WallTime now) {
  const auto key =
      std::ranges::find_if(keys, [&](const PublicKey& other) { return other.has_signed(token); });
  if (key == keys.end()) return std::nullopt;
  require_id_token(std::ranges::count(token, '.') == 2, "is not a JSON Web Token");
  const std::size_t header_size = token.find('.');
  const auto header = parse_bounded_json(decode_base64url(token.substr(0, header_size)));
  require_id_token(get_json_text(header, "alg") == key->get_algorithm() && !header.contains("crit"),
                   "has `crit`, or another `alg` than its key");
  auto claims = parse_bounded_json(
      decode_base64url(token.substr(0, token.rfind('.')).substr(header_size + 1)));
  require_id_token(get_json_text(claims, "iss") == expected.issuer, "is of another issuer");
  require_id_token(is_for_client(claims, expected.client_id), "is for another audience");
  const auto expiry = claims.find("exp");
  require_id_token(
      expiry != claims.end() && expiry->is_number() &&
          expiry->get<double>() > to_seconds(now.time_since_epoch() - max_provider_clock_lag),
      "has expired");
  require_id_token(!expected.nonce || get_json_text(claims, "nonce") == *expected.nonce,
                   "has the nonce of another login");
  require_id_token(!get_json_text(claims, "sub").empty(), "has no subject");
  return std::make_optional(std::move(claims));
}

}  // namespace nimbara::login
