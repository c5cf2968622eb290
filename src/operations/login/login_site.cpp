#include "operations/login/login_site.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "core/limits.h"
#include "net/openssl.h"
#include "operations/login/login_error.h"
#include "operations/login/pages.h"
#include "protocol/codec/accounts.h"

namespace nimbara::login {
namespace {

using nlohmann::json;
using Status = LoginError::Status;

constexpr Duration attempt_lifetime = 10min;
constexpr std::size_t max_return_url_byte_count = 1'024;
constexpr std::size_t max_display_name_byte_count = 100;
constexpr std::string_view callback_prefix = "/callback/";

HttpResponse make_redirect(const std::string& url, const std::string& cookie) {
  return {
      .status_code = 303,
      .headers = {{"Location", url}, {"Set-Cookie", cookie}, {"Referrer-Policy", "no-referrer"}}};
}

// The credential is in the body, and no cookie counts, so any origin may read the response.
HttpResponse make_token_response(unsigned status_code, const json& body) {
  return {status_code,
          "application/json",
          body.dump(-1, ' ', false, json::error_handler_t::replace),
          {{"Access-Control-Allow-Origin", "*"}}};
}

// A browser's address has a host in lower case, and no default port.
std::string normalize_page_url(std::string url) {
  const std::size_t path_index = std::min(url.find('/', url.find("//") + 2), url.size());
  const std::string path = path_index < url.size() ? url.substr(path_index) : "/";
  url.resize(path_index);
  boost::to_lower(url);
  if (url.ends_with(url.starts_with("https") ? ":443" : ":80")) url.resize(url.rfind(':'));
  return url + path;
}

std::int64_t count_nanoseconds(WallTime time) { return time.time_since_epoch() / 1ns; }

WallTime read_wall_time(const json& value) {
  return WallTime(std::chrono::nanoseconds(value.get<std::int64_t>()));
}

void require_admission(const ProviderSettings& settings, const std::optional<RoleNames>& roles) {
  if (settings.is_admitted(roles)) return;
  if (roles) throw LoginError(Status::forbidden, "you lack a role that admits you to this city");
  if (settings.type == ProviderSettings::Type::discord)
    throw LoginError(Status::forbidden, "you are not a member of this city's Discord server");
  throw LoginError(Status::unauthenticated, "the provider has ended your login");
}

}  // namespace

LoginSite::LoginSite(Configuration configuration, KeyFiles keys)
    : configuration_(std::move(configuration)),
      path_prefix_(parse_url(configuration_.url).value_or(UrlParts()).path),
      keys_(std::move(keys)),
      sealer_(keys_.load_sealing_key()),
      signing_key_(keys_.load_signing_key()) {
  if (path_prefix_ == "/") path_prefix_.clear();
  for (std::string& url : configuration_.page_urls) url = normalize_page_url(url);
  for (const ProviderSettings& settings : configuration_.providers) {
    providers_.push_back(settings.type == ProviderSettings::Type::discord
                             ? make_discord_provider(configuration_, settings)
                             : make_oidc_provider(configuration_, settings));
  }
}

void LoginSite::reload_signing_key() try {
  SigningKey key = keys_.load_signing_key();
  key_error_.clear();
  const std::scoped_lock lock(mutex_);
  if (key.get_public_key().format_pem() != signing_key_.get_public_key().format_pem())
    spdlog::info("the signing key has changed");
  signing_key_ = std::move(key);
} catch (const std::runtime_error& error) {
  if (std::exchange(key_error_, error.what()) != error.what())
    spdlog::error("kept the former signing key: {}", error.what());
}

HttpResponse LoginSite::handle_request(const HttpRequest& request) try {
  std::string_view path = request.path;
  if (path.starts_with(path_prefix_)) path.remove_prefix(path_prefix_.size());
  if (request.is_post) {
    if (path == "/token") return issue_token(request);
  } else if (path.empty() || path == "/") {
    return start_login(request);
  } else if (path.starts_with(callback_prefix)) {
    return finish_login(request, find_provider(path.substr(callback_prefix.size())));
  } else if (path == "/healthz") {
    return {.body = "ok\n"};
  }
  throw LoginError(Status::not_found, "the login service has no such page");
} catch (const LoginError& error) {
  const auto status_code = static_cast<unsigned>(error.get_status());
  if (status_code >= 500) spdlog::warn("a login failed: {}", error.what());
  if (request.is_post) return make_token_response(status_code, {{"error", error.what()}});
  HttpResponse page = make_page(status_code, "The login failed", error.what(),
                                {{"Try again", configuration_.url + "/"}});
  // The cookies of many failed attempts would exceed the limit of a request's headers.
  if (const std::string state = get_value(request.query, "state");
      request.cookies.contains(get_cookie_name(state)))
    page.headers.emplace_back("Set-Cookie", make_cookie(state, "", 0s));
  return page;
}

HttpResponse LoginSite::start_login(const HttpRequest& request) {
  const std::string return_url = check_return_url(get_value(request.query, "return_to"));
  std::string name = get_value(request.query, "provider");
  if (name.empty() && providers_.size() > 1) {
    std::vector<PageLink> links;
    links.reserve(providers_.size());
    for (const ProviderSettings& settings : configuration_.providers) {
      links.push_back(
          {settings.name, append_query(configuration_.url + "/",
                                       {{"provider", settings.name}, {"return_to", return_url}})});
    }
    return make_page(200, "Log in", "Choose where you have your account", links);
  }
  if (name.empty()) name = configuration_.providers.front().name;
  const LoginAttempt attempt{net::draw_random_hex(16), net::draw_random_hex(32),
                             net::draw_random_hex(16)};
  const std::string url = find_provider(name).make_authorization_url(attempt);
  const std::string sealed_attempt = sealer_.seal_value(
      fmt::format("attempt {} {}", name, attempt.state),
      {{"code_verifier", attempt.code_verifier}, {"nonce", attempt.nonce}, {"url", return_url}},
      WallTime::clock::now() + attempt_lifetime);
  return make_redirect(url, make_cookie(attempt.state, sealed_attempt, attempt_lifetime));
}

// The cookie binds `state` to the browser that began the login, and to its provider.
HttpResponse LoginSite::finish_login(const HttpRequest& request, Provider& provider) {
  const ProviderSettings& settings = provider.get_settings();
  const std::string state = get_value(request.query, "state");
  const std::optional<json> attempt = sealer_.open_value(
      fmt::format("attempt {} {}", settings.name, state),
      get_value(request.cookies, get_cookie_name(state)), WallTime::clock::now());
  if (!attempt) {
    throw LoginError(Status::invalid_request,
                     "this browser has not begun this login in the last 10 minutes, or it refuses "
                     "cookies");
  }
  const std::string code = get_value(request.query, "code");
  if (code.empty()) {
    throw LoginError(Status::forbidden, fmt::format("the provider has not authorized it ({:.100})",
                                                    get_value(request.query, "error")));
  }
  Identity identity =
      provider.exchange_code(code, {state, attempt->at("code_verifier"), attempt->at("nonce")});
  const std::string account = settings.name + ':' + identity.subject;
  if (account.size() > max_account_byte_count || !is_valid_account(account)) {
    throw LoginError(
        Status::invalid_response,
        fmt::format("the user's id gives no account of at most {} bytes without U+001F",
                    max_account_byte_count));
  }
  if (identity.name.size() > max_display_name_byte_count) identity.name.clear();
  require_admission(settings, identity.observation.roles);
  identity.observation = provider.get_current_roles(identity);
  // A fragment reaches no server, and no Referer header.
  return make_redirect(fmt::format("{}#credential={}", attempt->at("url").get<std::string>(),
                                   seal_credential(provider, identity, WallTime::clock::now())),
                       make_cookie(state, "", 0s));
}

HttpResponse LoginSite::issue_token(const HttpRequest& request) {
  const std::optional<json> credential = sealer_.open_value(
      "credential", get_value(parse_form(request.body), "credential"), WallTime::clock::now());
  if (!credential ||
      std::ranges::count(configuration_.providers, credential->at("provider").get<std::string>(),
                         &ProviderSettings::name) == 0) {
    throw LoginError(Status::unauthenticated, "the credential is invalid or has expired");
  }
  Provider& provider = find_provider(credential->at("provider").get<std::string>());
  const ProviderSettings& settings = provider.get_settings();
  Identity identity{credential->at("subject"),
                    credential->at("name"),
                    {credential->at("roles").get<RoleNames>(),
                     read_wall_time(credential->at("role_time")), credential->at("refresh_token")}};
  if (settings.type == ProviderSettings::Type::oidc && settings.has_role_checks() &&
      identity.observation.refresh_token.empty()) {
    throw LoginError(Status::unauthenticated, "the login precedes the city's roles");
  }
  identity.observation = provider.get_current_roles(identity);
  require_admission(settings, identity.observation.roles);

  const WallTime expiry_time = WallTime::clock::now() + configuration_.token_lifetime;
  provider.get_role_table().record_token(identity.subject, expiry_time);
  json claims = settings.make_claims(identity.observation.roles.value_or(RoleNames()));
  claims.update({{"sub", settings.name + ':' + identity.subject},
                 {"aud", "nimbara"},
                 {"exp", expiry_time.time_since_epoch() / 1s}});
  if (!identity.name.empty()) claims["name"] = identity.name;
  std::unique_lock lock(mutex_);
  const SigningKey key = signing_key_;
  lock.unlock();
  return make_token_response(
      200, {{"token", key.sign_claims(claims.dump())},
            {"credential",
             seal_credential(provider, identity, read_wall_time(credential->at("login_time")))}});
}

Provider& LoginSite::find_provider(std::string_view name) const {
  for (const auto& provider : providers_) {
    if (provider->get_settings().name == name) return *provider;
  }
  throw LoginError(Status::not_found, "the login service has no such provider");
}

// Only the query may differ from a configured URL, so no parser has to agree with a browser's.
std::string LoginSite::check_return_url(const std::string& url) const {
  if (url.empty()) return configuration_.page_urls.front();
  std::string page_url = url.substr(0, url.find('#'));
  if (page_url.size() > max_return_url_byte_count ||
      !std::ranges::all_of(page_url, is_visible_ascii) ||
      std::ranges::count(configuration_.page_urls, page_url.substr(0, page_url.find('?'))) == 0) {
    throw LoginError(Status::invalid_request,
                     fmt::format("the parameter return_to is not one of the service's page_urls "
                                 "with a query, in at most {} bytes",
                                 max_return_url_byte_count));
  }
  return page_url;
}

// Each attempt has its own cookie, so that two tabs can log in at once. With the prefix, no other
// host of the domain can set it.
std::string LoginSite::get_cookie_name(const std::string& state) const {
  return (configuration_.url.starts_with("https") ? "__Host-login_" : "login_") + state;
}

std::string LoginSite::make_cookie(const std::string& state, const std::string& value,
                                   Duration lifetime) const {
  return fmt::format("{}={}; Max-Age={}; Path=/; HttpOnly; SameSite=Lax{}", get_cookie_name(state),
                     value, lifetime / 1s,
                     configuration_.url.starts_with("https") ? "; Secure" : "");
}

std::string LoginSite::seal_credential(const Provider& provider, const Identity& identity,
                                       WallTime login_time) const {
  const RoleObservation& observation = identity.observation;
  require_admission(provider.get_settings(), observation.roles);
  return sealer_.seal_value("credential",
                            {{"provider", provider.get_settings().name},
                             {"subject", identity.subject},
                             {"name", identity.name},
                             {"login_time", count_nanoseconds(login_time)},
                             {"roles", observation.roles.value_or(RoleNames())},
                             {"role_time", count_nanoseconds(observation.time)},
                             {"refresh_token", observation.refresh_token}},
                            login_time + credential_lifetime);
}

}  // namespace nimbara::login
