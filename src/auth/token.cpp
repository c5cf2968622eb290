#include "auth/token.h"

#include <fmt/core.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <jwt/jwt.hpp>

#include "auth/base64url.h"
#include "core/limits.h"
#include "protocol/codec/accounts.h"

namespace nimbara {
namespace {

constexpr double max_expiry_s = 9e9;  // WallTime overflows at 9.2e9.
// Many libraries set 'nbf' to the present time of the issuer's clock.
constexpr Duration max_issuer_clock_lead = 10s;
constexpr double max_priority = 1e9;
constexpr const char* token_audience = "nimbara";

bool is_ascii(char character) { return static_cast<unsigned char>(character) < 0x80; }

// Compares in constant time, and before any part of the token is parsed.
bool has_valid_signature(std::string_view token, const std::string& secret) {
  const std::size_t separator = token.rfind('.');
  const std::string_view signed_part = token.substr(0, separator);
  const auto [digest, error] = jwt::HMACSign<jwt::algo::HS256>::sign(
      secret, jwt::string_view(signed_part.data(), signed_part.size()));
  const std::string expected = encode_base64url(digest);
  const std::string_view signature = token.substr(separator + 1);
  return !error && signature.size() == expected.size() &&
         CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
}

// RFC 7519, section 4.1.3: the claim is optional, and is one audience or an array of them.
bool has_own_audience(const nlohmann::json& claims) {
  const auto audience = claims.find("aud");
  if (audience == claims.end()) return true;
  const auto is_own = [](const nlohmann::json& name) { return name == token_audience; };
  return audience->is_array() ? std::ranges::any_of(*audience, is_own) : is_own(*audience);
}

// Throws if `json` is malformed.
TokenVerdict read_claims(std::string json, std::optional<WallTime> now) {
  const auto claims = nlohmann::json::parse(json);
  const auto subject = claims.find("sub");
  if (subject == claims.end() || !subject->is_string()) {
    return TokenError{"the token has no string claim 'sub'"};
  }
  const auto account = subject->get<std::string>();
  if (account.empty() || account.size() > max_account_byte_count) {
    return TokenError{fmt::format("claim 'sub' has {} bytes; the range is 1 to {}", account.size(),
                                  max_account_byte_count)};
  }
  if (account.find(character_number_separator) != std::string::npos)
    return TokenError{"claim 'sub' has the reserved character U+001F"};
  if (!has_own_audience(claims)) {
    return TokenError{fmt::format("claim 'aud' is present and lacks \"{}\"", token_audience)};
  }
  const auto expiry = claims.find("exp");
  if (expiry == claims.end() || !expiry->is_number()) {
    return TokenError{"the token has no numeric claim 'exp'"};
  }
  if (expiry->get<double>() > max_expiry_s) {
    return TokenError{fmt::format(
        "claim 'exp' is {}; expected seconds since 1970, not milliseconds", expiry->dump())};
  }
  const WallTime expiry_time{
      std::chrono::seconds(static_cast<std::int64_t>(std::max(expiry->get<double>(), 0.0)))};
  if (now && expiry_time <= *now) return TokenError{expired_token_reason};
  if (const auto start = claims.find("nbf"); start != claims.end()) {
    if (!start->is_number()) return TokenError{"claim 'nbf' is not a number"};
    if (now && start->get<double>() > to_seconds(now->time_since_epoch() + max_issuer_clock_lead)) {
      return TokenError{fmt::format("the token is not valid before its 'nbf', {}", start->dump())};
    }
  }
  const auto has_flag = [&](const char* name) {
    const auto flag = claims.find(name);
    return flag != claims.end() && *flag == true;
  };
  // An issuer may have had another use for the name, so any other type counts as 0.
  const auto priority = claims.find("priority");
  const double number =
      priority != claims.end() && priority->is_number() ? priority->get<double>() : 0;
  return TokenClaims{account,
                     expiry_time,
                     has_flag("privileged") || has_flag("service"),
                     has_flag("service"),
                     static_cast<std::int32_t>(std::clamp(number, -max_priority, max_priority)),
                     std::move(json),
                     has_flag("reserved_slot")};
}

}  // namespace

std::string sign_token(const TokenClaims& claims, const std::string& secret) {
  jwt::jwt_object token{jwt::params::algorithm("HS256"), jwt::params::secret(secret)};
  const auto other_claims = nlohmann::json::parse(claims.json.empty() ? "{}" : claims.json, nullptr,
                                                  /*allow_exceptions=*/false);
  if (!other_claims.is_object())
    throw std::runtime_error("the further claims are not a JSON object: " + claims.json);
  for (const auto& [name, value] : other_claims.items()) token.add_claim(name, value);
  if (claims.priority != 0) token.add_claim("priority", claims.priority);
  token.add_claim("sub", claims.account).add_claim("exp", claims.expiry_time);
  if (claims.is_privileged) token.add_claim("privileged", true);
  if (claims.has_reserved_slot) token.add_claim("reserved_slot", true);
  if (claims.is_service) token.add_claim("service", true);
  return token.signature();
}

TokenVerdict verify_token(std::string_view token, const std::string& secret,
                          std::optional<WallTime> now, const PublicKeys& keys) {
  if (token.size() > max_token_byte_count) {
    return TokenError{
        fmt::format("the token has {} bytes; the limit is {}", token.size(), max_token_byte_count)};
  }
  if (std::ranges::count(token, '.') != 2 || !std::ranges::all_of(token, is_ascii)) {
    return TokenError{"the token is not a JSON Web Token"};
  }
  std::string_view algorithm = "HS256";
  if (secret.empty() || !has_valid_signature(token, secret)) {
    const auto key =
        std::ranges::find_if(keys, [&](const PublicKey& other) { return other.has_signed(token); });
    if (key == keys.end()) {
      return TokenError{"the token has no valid HS256 signature, and no token key has signed it",
                        /*is_signature_mismatch=*/true};
    }
    algorithm = key->get_algorithm();
  }
  try {
    // jwt::decode would refuse any `typ` but "JWT", such as the "at+jwt" of RFC 9068.
    const std::size_t header_size = token.find('.');
    const auto header = nlohmann::json::parse(decode_base64url(token.substr(0, header_size)));
    if (header.at("alg") != algorithm)
      return TokenError{fmt::format("the token's algorithm is not {}", algorithm)};
    // RFC 7515, section 4.1.11: a recipient must implement each extension that `crit` lists.
    if (header.contains("crit")) {
      return TokenError{"the token's header has 'crit', but no extension is supported"};
    }
    TokenVerdict verdict = read_claims(
        decode_base64url(token.substr(0, token.rfind('.')).substr(header_size + 1)), now);
    auto* claims = std::get_if<TokenClaims>(&verdict);
    if (claims == nullptr || algorithm == "HS256") return verdict;
    if (claims->is_privileged)
      return TokenError{"only the token secret can sign the claims 'privileged' and 'service'"};
    claims->is_signed_by_key = true;
    return verdict;
  } catch (const std::exception& error) {
    return TokenError{fmt::format("the token is malformed: {}", error.what())};
  }
}

}  // namespace nimbara
