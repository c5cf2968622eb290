// The HTTP endpoints of the login service.
//
//   GET  /?return_to=PAGE  seals the attempt into a cookie, and redirects to the provider
//   GET  /callback/NAME    redeems the code, and redirects to PAGE#credential=CREDENTIAL
//   POST /token            exchanges that credential for a token and a newer credential
#pragma once

#include <span>

#include "http/http_server.h"
#include "operations/login/key_files.h"
#include "operations/login/provider.h"
#include "operations/login/sealer.h"

namespace nimbara::login {

// Thread-safe.
class LoginSite {
 public:
  // `configuration` has a page URL. Throws std::runtime_error if a key is unusable.
  LoginSite(Configuration configuration, KeyFiles keys);
  LoginSite(const LoginSite&) = delete;
  LoginSite& operator=(const LoginSite&) = delete;

  [[nodiscard]] HttpResponse handle_request(const HttpRequest& request);
  // Keeps the former key if the file is unusable.
  void reload_signing_key();

  [[nodiscard]] const Configuration& get_configuration() const { return configuration_; }
  [[nodiscard]] std::span<const std::unique_ptr<Provider>> get_providers() const {
    return providers_;
  }

 private:
  [[nodiscard]] HttpResponse start_login(const HttpRequest& request);
  [[nodiscard]] HttpResponse finish_login(const HttpRequest& request, Provider& provider);
  [[nodiscard]] HttpResponse issue_token(const HttpRequest& request);

  [[nodiscard]] Provider& find_provider(std::string_view name) const;
  [[nodiscard]] std::string check_return_url(const std::string& url) const;
  [[nodiscard]] std::string get_cookie_name(const std::string& state) const;
  [[nodiscard]] std::string make_cookie(const std::string& state, const std::string& value,
                                        Duration lifetime) const;
  [[nodiscard]] std::string seal_credential(const Provider& provider, const Identity& identity,
                                            WallTime login_time) const;

  Configuration configuration_;
  std::string path_prefix_;
  KeyFiles keys_;
  Sealer sealer_;
  std::vector<std::unique_ptr<Provider>> providers_;
  std::mutex mutex_;
  SigningKey signing_key_;  // Guarded by mutex_.
  std::string key_error_;   // Only reload_signing_key uses it.
};

}  // namespace nimbara::login
