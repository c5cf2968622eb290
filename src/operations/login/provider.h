// An identity provider, with the OAuth 2.0 authorization code flow and PKCE.
#pragma once

#include <atomic>
#include <memory>
#include <stop_token>

#include "operations/login/http_client.h"
#include "operations/login/role_table.h"

namespace nimbara::login {

// After it, the user goes through the provider again.
inline constexpr Duration credential_lifetime = std::chrono::hours(24);

// The random values of one login.
struct LoginAttempt {
  std::string state;
  std::string code_verifier;
  std::string nonce;
};

struct Identity {
  std::string subject;
  std::string name;  // For display; may be empty.
  RoleObservation observation;
};

// Thread-safe. The functions that ask the provider throw LoginError.
class Provider {
 public:
  // Both arguments outlive the provider.
  Provider(const Configuration& configuration, const ProviderSettings& settings)
      : configuration_(configuration), settings_(settings), roles_(settings) {}
  virtual ~Provider() = default;

  [[nodiscard]] const ProviderSettings& get_settings() const { return settings_; }
  [[nodiscard]] RoleTable& get_role_table() { return roles_; }

  [[nodiscard]] virtual std::string make_authorization_url(const LoginAttempt& attempt) = 0;
  [[nodiscard]] virtual Identity exchange_code(const std::string& code,
                                               const LoginAttempt& attempt) = 0;
  // Returns the newest known roles, also while the provider is down.
  [[nodiscard]] virtual RoleObservation get_current_roles(const Identity& identity);
  // Updates the role table for at least `online_subjects` and the holders of valid tokens.
  virtual void check_roles(const std::vector<std::string>& online_subjects,
                           const std::stop_token& stop_token) = 0;

 protected:
  [[nodiscard]] const Configuration& get_configuration() const { return configuration_; }
  [[nodiscard]] FormFields make_authorization_fields(const LoginAttempt& attempt,
                                                     const std::string& scope) const;
  // Both add the client's credentials to `request`, which names the token endpoint.
  [[nodiscard]] nlohmann::json redeem_code(ProviderRequest request, const std::string& code,
                                           const LoginAttempt& attempt, bool uses_basic_scheme);
  [[nodiscard]] ProviderResponse request_tokens(ProviderRequest request, bool uses_basic_scheme);
  // Sends nothing while an earlier response's rate limit lasts.
  [[nodiscard]] ProviderResponse send_within_rate_limit(const ProviderRequest& request);

 private:
  // Each provider has its own, so that one can't obtain the code of another (RFC 9700, 4.4.2.2).
  [[nodiscard]] std::string get_redirect_url() const;

  const Configuration& configuration_;
  const ProviderSettings& settings_;
  RoleTable roles_;
  std::atomic<Instant> rate_limit_end_time_ = Instant::min();
};

[[nodiscard]] std::unique_ptr<Provider> make_discord_provider(const Configuration& configuration,
                                                              const ProviderSettings& settings);
[[nodiscard]] std::unique_ptr<Provider> make_oidc_provider(const Configuration& configuration,
                                                           const ProviderSettings& settings);

}  // namespace nimbara::login
