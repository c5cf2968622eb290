// The checks of OpenID Connect Core 1.0, section 3.1.3.7.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "auth/signature_keys.h"
#include "core/time.h"

namespace nimbara::login {

struct IdTokenExpectations {
  std::string issuer;
  std::string client_id;
  std::optional<std::string> nonce;  // A refreshed token needs none.
};

// Returns the token's claims, or no value unless one of `keys` has signed it. Throws LoginError
// for a signed token that is not valid.
[[nodiscard]] std::optional<nlohmann::json> verify_id_token(std::string_view token,
                                                            const PublicKeys& keys,
                                                            const IdTokenExpectations& expected,
                                                            WallTime now);

}  // namespace nimbara::login
