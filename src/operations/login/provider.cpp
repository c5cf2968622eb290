#include "operations/login/provider.h"

#include <fmt/core.h>

#include <jwt/base64.hpp>

#include "auth/base64url.h"
#include "auth/cipher.h"
#include "operations/login/login_error.h"
#include "operations/login/sealer.h"

namespace nimbara::login {

RoleObservation Provider::get_current_roles(const Identity& identity) {
  if (!settings_.has_role_checks()) return identity.observation;
  return roles_.merge_observation(identity.subject, identity.observation, WallTime::clock::now());
}

std::string Provider::get_redirect_url() const {
  return configuration_.url + "/callback/" + settings_.name;
}

FormFields Provider::make_authorization_fields(const LoginAttempt& attempt,
                                               const std::string& scope) const {
  return {{"response_type", "code"},
          {"client_id", settings_.client_id},
          {"redirect_uri", get_redirect_url()},
          {"scope", scope},
          {"state", attempt.state},
          {"code_challenge", encode_base64url(compute_sha256(attempt.code_verifier))},
          {"code_challenge_method", "S256"}};
}

nlohmann::json Provider::redeem_code(ProviderRequest request, const std::string& code,
                                     const LoginAttempt& attempt, bool uses_basic_scheme) {
  request.form = {{"grant_type", "authorization_code"},
                  {"code", code},
                  {"redirect_uri", get_redirect_url()},
                  {"code_verifier", attempt.code_verifier}};
  ProviderResponse response = request_tokens(std::move(request), uses_basic_scheme);
  if (get_json_text(response.body, "error") == "invalid_grant") {
    throw LoginError(LoginError::Status::invalid_request,
                     "the provider refused the code, which is used, expired or of another login");
  }
  response.require_success();
  return std::move(response.body);
}

// RFC 6749, section 2.3.1.
ProviderResponse Provider::request_tokens(ProviderRequest request, bool uses_basic_scheme) {
  if (uses_basic_scheme) {
    const std::string pair = encode_url_component(settings_.client_id) + ':' +
                             encode_url_component(settings_.client_secret);
    request.authorization = "Basic " + jwt::base64_encode(pair.data(), pair.size());
  } else {
    request.form.emplace_back("client_id", settings_.client_id);
    request.form.emplace_back("client_secret", settings_.client_secret);
  }
  return send_within_rate_limit(request);
}

ProviderResponse Provider::send_within_rate_limit(const ProviderRequest& request) {
  const Instant now = Instant::clock::now();
  if (const Instant end_time = rate_limit_end_time_; now < end_time) {
    throw LoginError(LoginError::Status::unavailable,
                     fmt::format("the provider limits the rate of logins; try again in {} s",
                                 (end_time - now) / 1s + 1));
  }
  ProviderResponse response = send_provider_request(request);
  if (const Duration delay = response.get_retry_delay(); delay > 0s)
    rate_limit_end_time_ = Instant::clock::now() + delay;
  return response;
}

}  // namespace nimbara::login
