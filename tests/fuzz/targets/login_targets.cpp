// The requests of the login service, and the responses of its providers.
#include "auth/base64url.h"
#include "operations/login/id_token.h"
#include "operations/login/login_error.h"
#include "operations/login/login_site.h"
#include "tests/fuzz/targets/support.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::fuzz {
namespace {

// Only a sealed cookie leads to a request to the provider, whose URL is also empty.
login::LoginSite& get_login_site() {
  static const auto site = [] {
    const TemporaryDirectory directory;
    const login::KeyFiles keys(directory.get_path());
    keys.add_key();
    return std::make_unique<login::LoginSite>(
        login::Configuration{.url = "https://login.test",
                             .page_urls = {"https://city.test/"},
                             .providers = {{.name = "discord"}}},
        keys);
  }();
  return *site;
}

// The steps are the path, the query, the cookies as a form, and the body of a POST.
bool run_login_request(const Input& input) {
  const auto get_part = [&](std::size_t index) {
    return index < input.size() ? input[index].payload : "";
  };
  const HttpResponse response = get_login_site().handle_request({.is_post = input.size() > 3,
                                                                 .path = get_part(0),
                                                                 .query = parse_form(get_part(1)),
                                                                 .cookies = parse_form(get_part(2)),
                                                                 .body = get_part(3)});
  NIMBARA_CHECK(response.status_code < 500 && (input.size() <= 3 || response.status_code != 200),
                "a request without a sealed value got status {}", response.status_code);
  return response.status_code < 400;
}

std::vector<Input> make_login_request_seeds() {
  return {{{0, "/"}, {0, "provider=discord&return_to=https://city.test/?a%23b"}, {0, "login_a=b"}},
          {{0, "/healthz"}}};
}

// The steps are a JSON Web Key, and claims that another key signs.
bool run_id_token(const Input& input) {
  if (input.size() < 2) return false;
  static const SigningKey signing_key(SigningKey::generate_pem());
  static const PublicKey public_key = signing_key.get_public_key();
  PublicKeys keys;
  if (auto key = PublicKey::parse_jwk(login::parse_bounded_json(input[0].payload)))
    keys.push_back(*std::move(key));
  keys.push_back(public_key);
  try {
    return login::verify_id_token(signing_key.sign_claims(input[1].payload), keys,
                                  {"issuer", "client", "nonce"}, WallTime{100s})
        .has_value();
  } catch (const login::LoginError&) {
    return false;
  }
}

std::vector<Input> make_id_token_seeds() {
  const std::string claims =
      R"({"iss":"issuer","aud":["client"],"azp":"client","exp":99,"nonce":"nonce","sub":"a"})";
  const auto make_number = [](std::size_t size) {
    return encode_base64url(std::string(size, '\xf1'));
  };
  return {
      {{0, fmt::format(R"({{"kty":"RSA","n":"{}","e":"AQAB"}})", make_number(256))}, {0, claims}},
      {{0, fmt::format(R"({{"kty":"EC","crv":"P-256","x":"{0}","y":"{0}"}})", make_number(32))},
       {0, claims}},
      {{0, fmt::format(R"({{"kty":"OKP","crv":"Ed25519","x":"{}"}})", make_number(32))},
       {0, claims}}};
}

}  // namespace

std::vector<Target> list_login_targets() {
  return {{"login_request", nullptr, run_login_request, make_login_request_seeds},
          {"id_token", nullptr, run_id_token, make_id_token_seeds}};
}

}  // namespace nimbara::fuzz
