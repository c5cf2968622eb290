// An OpenID Connect provider. The protocol has no list of users, so each check of a user's roles
// spends a request with that user's refresh token.
#include <fmt/format.h>

#include "operations/login/background_work.h"
#include "operations/login/id_token.h"
#include "operations/login/login_error.h"
#include "operations/login/provider.h"

namespace nimbara::login {
namespace {

using nlohmann::json;

constexpr std::size_t max_provider_key_count = 32;
// Requests to a silent provider would otherwise occupy every worker.
constexpr Duration refresh_pause_after_outage = 2s;

struct ProviderMetadata {
  std::string authorization_url;
  std::string token_url;
  std::string key_set_url;
  std::string user_info_url;  // May be empty.
  bool uses_basic_scheme = true;
};

class OidcProvider final : public Provider {
 public:
  using Provider::Provider;

  std::string make_authorization_url(const LoginAttempt& attempt) override {
    const bool needs_refresh_token = get_settings().has_role_checks();
    std::set<std::string> scopes(get_settings().scopes.begin(), get_settings().scopes.end());
    scopes.insert("openid");
    if (needs_refresh_token) scopes.insert("offline_access");
    FormFields fields = make_authorization_fields(attempt, fmt::to_string(fmt::join(scopes, " ")));
    fields.emplace_back("nonce", attempt.nonce);
    // OpenID Connect Core 1.0, section 11, requires it for offline_access.
    if (needs_refresh_token) fields.emplace_back("prompt", "consent");
    return append_query(get_metadata().authorization_url, fields);
  }

  Identity exchange_code(const std::string& code, const LoginAttempt& attempt) override {
    const ProviderMetadata metadata = get_metadata();
    const WallTime request_time = WallTime::clock::now();
    const json tokens =
        redeem_code({metadata.token_url}, code, attempt, metadata.uses_basic_scheme);
    json claims = read_id_token(tokens, attempt.nonce);
    const std::string subject = claims["sub"];
    if (!claims.contains("name") || lacks_roles(claims)) add_user_info(tokens, subject, claims);
    Identity identity{subject, get_json_text(claims, "name"), {read_roles(claims), request_time}};
    if (identity.name.empty()) identity.name = get_json_text(claims, "preferred_username");
    if (!get_settings().has_role_checks()) return identity;
    identity.observation.refresh_token = get_json_text(tokens, "refresh_token");
    if (!identity.observation.refresh_token.empty()) return identity;
    throw LoginError(LoginError::Status::invalid_response,
                     "the provider issued no refresh token, which the checks of roles need; allow "
                     "the scope offline_access for this client");
  }

  // check_roles keeps the roles of an active user younger than two intervals.
  RoleObservation get_current_roles(const Identity& identity) override {
    RoleObservation known = Provider::get_current_roles(identity);
    if (WallTime::clock::now() < known.time + 2 * get_configuration().role_check_interval)
      return known;
    try {
      return refresh_roles(identity.subject, known);
    } catch (const LoginError&) {
      return known;  // check_roles logs the cause.
    }
  }

  void check_roles(const std::vector<std::string>& online_subjects,
                   const std::stop_token& stop_token) override {
    const WallTime now = WallTime::clock::now();
    RoleTable& table = get_role_table();
    table.erase_observations_before(now - credential_lifetime);
    std::vector<std::string> subjects = table.list_token_holders(now);
    subjects.insert(subjects.end(), online_subjects.begin(), online_subjects.end());
    std::ranges::sort(subjects);
    subjects.erase(std::unique(subjects.begin(), subjects.end()), subjects.end());
    // After a failure that skips the others, the users with the oldest roles go first.
    std::vector<std::pair<std::string, RoleObservation>> users;
    for (const std::string& subject : subjects) {
      if (auto known = table.find_observation(subject)) users.emplace_back(subject, *known);
    }
    std::ranges::sort(users, {}, [](const auto& user) { return user.second.time; });
    std::exception_ptr first_error;
    visit_in_parallel(users, stop_token, [&](const auto& user) {
      try {
        std::ignore =
            refresh_roles(user.first, table.find_observation(user.first).value_or(user.second));
      } catch (const std::exception&) {
        const std::scoped_lock lock(mutex_);
        if (!first_error) first_error = std::current_exception();
      }
    });
    if (first_error) std::rethrow_exception(first_error);
  }

 private:
  [[nodiscard]] ProviderMetadata get_metadata() {
    if (const std::scoped_lock lock(mutex_); metadata_) return *metadata_;
    const std::string& issuer = get_settings().url;
    const ProviderResponse response = send_provider_request(
        {issuer + (issuer.ends_with('/') ? "" : "/") + ".well-known/openid-configuration"});
    response.require_success();
    const json& document = response.body;
    if (get_json_text(document, "issuer") != issuer) {
      throw LoginError(LoginError::Status::invalid_response,
                       fmt::format("the provider's issuer is \"{:.200}\"; `url` must equal it",
                                   get_json_text(document, "issuer")));
    }
    const json methods = document.value("token_endpoint_auth_methods_supported", json::array());
    const ProviderMetadata metadata{
        get_json_text(document, "authorization_endpoint"),
        get_json_text(document, "token_endpoint"), get_json_text(document, "jwks_uri"),
        get_json_text(document, "userinfo_endpoint"),
        methods.empty() || std::count(methods.begin(), methods.end(), "client_secret_basic") > 0};
    if (const auto url = parse_url(metadata.authorization_url); !url || !url->is_secure) {
      throw LoginError(LoginError::Status::invalid_response,
                       "the provider's authorization_endpoint is not an https:// URL");
    }
    const std::scoped_lock lock(mutex_);
    return metadata_.emplace(metadata);
  }

  [[nodiscard]] PublicKeys fetch_keys() {
    const ProviderResponse response = send_provider_request({get_metadata().key_set_url});
    response.require_success();
    PublicKeys keys;
    for (const json& jwk : response.body.value("keys", json::array())) {
      if (keys.size() == max_provider_key_count) break;
      if (std::optional<PublicKey> key = PublicKey::parse_jwk(jwk)) keys.push_back(*std::move(key));
    }
    const std::scoped_lock lock(mutex_);
    return keys_ = keys;
  }

  [[nodiscard]] PublicKeys get_cached_keys() {
    const std::scoped_lock lock(mutex_);
    return keys_;
  }

  // An unknown signature may follow a rotation of the provider's keys.
  [[nodiscard]] json read_id_token(const json& tokens, const std::optional<std::string>& nonce) {
    const std::string token = get_json_text(tokens, "id_token");
    const IdTokenExpectations expected{get_settings().url, get_settings().client_id, nonce};
    auto claims = verify_id_token(token, get_cached_keys(), expected, WallTime::clock::now());
    if (!claims) claims = verify_id_token(token, fetch_keys(), expected, WallTime::clock::now());
    if (claims) return *std::move(claims);
    throw LoginError(
        LoginError::Status::invalid_response,
        "the ID token has no RS256, ES256 or EdDSA signature by a key of the provider");
  }

  void add_user_info(const json& tokens, const std::string& subject, json& claims) {
    const std::string url = get_metadata().user_info_url;
    if (url.empty()) return;
    const ProviderResponse response =
        send_within_rate_limit({url, "Bearer " + get_json_text(tokens, "access_token")});
    response.require_success();
    require_subject(response.body, subject);
    claims.insert(response.body.begin(), response.body.end());
  }

  static void require_subject(const json& claims, const std::string& subject) {
    if (get_json_text(claims, "sub") != subject)
      throw LoginError(LoginError::Status::invalid_response, "the provider described another user");
  }

  [[nodiscard]] const json* find_roles_claim(const json& claims) const {
    const json* value = &claims;
    for (const std::string& name : get_settings().roles_claim_path) {
      if (!value->contains(name)) return nullptr;
      value = &value->at(name);
    }
    return value;
  }

  [[nodiscard]] bool lacks_roles(const json& claims) const {
    return get_settings().has_role_checks() && find_roles_claim(claims) == nullptr;
  }

  [[nodiscard]] RoleNames read_roles(const json& claims) const {
    const json* ids = find_roles_claim(claims);
    return ids == nullptr ? RoleNames() : get_settings().find_role_names(*ids);
  }

  [[nodiscard]] RoleObservation refresh_roles(const std::string& subject,
                                              const RoleObservation& known) {
    if (known.refresh_token.empty()) return known;
    RoleObservation observation{.time = WallTime::clock::now()};
    const ProviderResponse response = send_refresh_token(known.refresh_token);
    if (response.status_code / 100 != 4 ||
        get_json_text(response.body, "error") != "invalid_grant") {
      response.require_success();
      observation.refresh_token = get_json_text(response.body, "refresh_token");
      if (observation.refresh_token.empty()) observation.refresh_token = known.refresh_token;
      // The former token may be spent, so the new one must outlast a failure of the next requests.
      get_role_table().merge_observation(
          subject, {known.roles, known.time + 1ns, observation.refresh_token}, observation.time);
      json claims = json::object();
      if (response.body.contains("id_token")) {
        claims = read_id_token(response.body, std::nullopt);
        require_subject(claims, subject);
      }
      if (lacks_roles(claims)) add_user_info(response.body, subject, claims);
      observation.roles = read_roles(claims);
    }
    return get_role_table().merge_observation(subject, observation, WallTime::clock::now());
  }

  [[nodiscard]] ProviderResponse send_refresh_token(const std::string& refresh_token) {
    if (Instant::clock::now() < refresh_pause_end_time_.load())
      throw LoginError(LoginError::Status::unavailable, "the provider has just failed to answer");
    try {
      const ProviderMetadata metadata = get_metadata();
      return request_tokens(
          {.url = metadata.token_url,
           .form = {{"grant_type", "refresh_token"}, {"refresh_token", refresh_token}}},
          metadata.uses_basic_scheme);
    } catch (const LoginError&) {
      refresh_pause_end_time_ = Instant::clock::now() + refresh_pause_after_outage;
      throw;
    }
  }

  std::mutex mutex_;
  std::optional<ProviderMetadata> metadata_;
  PublicKeys keys_;
  std::atomic<Instant> refresh_pause_end_time_ = Instant::min();
};

}  // namespace

std::unique_ptr<Provider> make_oidc_provider(const Configuration& configuration,
                                             const ProviderSettings& settings) {
  return std::make_unique<OidcProvider>(configuration, settings);
}

}  // namespace nimbara::login
