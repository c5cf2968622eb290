// Player tokens: JSON Web Tokens signed with the secret (HS256), or with an asymmetric key.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "auth/signature_keys.h"
#include "core/time.h"

namespace nimbara {

inline constexpr std::size_t max_token_byte_count = 4'096;

struct TokenClaims {
  std::string account;         // "sub": 1 to 120 bytes of UTF-8.
  WallTime expiry_time;        // "exp", in whole seconds; required.
  bool is_privileged = false;  // "privileged": permits teleport and the other privileged actions.
  bool is_service = false;     // "service": a privileged login whose character is never visible.
  std::int32_t priority = 0;   // "priority": logins with a higher one precede in the queue.
  // Every claim, as a JSON object. In sign_token it may be empty, and has only further claims.
  std::string json{};
  bool has_reserved_slot = false;  // "reserved_slot": the login may use a reserved slot.
  bool is_signed_by_key = false;   // Only verify_token sets it.
};

inline constexpr const char* expired_token_reason = "the token has expired";

struct TokenError {
  std::string reason;
  bool is_signature_mismatch = false;  // The token may be valid under another secret.
};

using TokenVerdict = std::variant<TokenClaims, TokenError>;

[[nodiscard]] std::string sign_token(const TokenClaims& claims, const std::string& secret);

// Accepts a token with a valid signature that is meant for this audience and for `now`. Without
// `now`, neither 'exp' nor 'nbf' refuses it. Only `secret` can sign a privileged token.
[[nodiscard]] TokenVerdict verify_token(std::string_view token, const std::string& secret,
                                        std::optional<WallTime> now, const PublicKeys& keys = {});

}  // namespace nimbara
