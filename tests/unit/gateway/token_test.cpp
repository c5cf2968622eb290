#include "auth/token.h"

#include <gmock/gmock.h>

#include <jwt/jwt.hpp>

namespace nimbara {
namespace {

using testing::HasSubstr;

constexpr WallTime now{1'000'000s};
constexpr const char* secret = "test secret";

std::string get_error(const std::string& token) {
  const TokenVerdict verdict = verify_token(token, secret, now);
  return std::holds_alternative<TokenError>(verdict) ? std::get<TokenError>(verdict).reason : "";
}

TEST(TokenTest, ReturnsSignedClaims) {
  for (const bool is_privileged : {false, true}) {
    const auto claims = std::get<TokenClaims>(
        verify_token(sign_token({"zoë", now + 10s, is_privileged}, secret), secret, now));
    EXPECT_EQ(claims.account, "zoë");
    EXPECT_EQ(claims.expiry_time, now + 10s);
    EXPECT_EQ(claims.is_privileged, is_privileged);
  }
}

TEST(TokenTest, NamesCauseOfRejection) {
  EXPECT_THAT(get_error(sign_token({"ada", now}, secret)), HasSubstr("expired"));
  EXPECT_THAT(get_error(sign_token({"ada", now + 1h}, "other secret")), HasSubstr("signature"));
  EXPECT_THAT(get_error(sign_token({"", now + 1h}, secret)), HasSubstr("'sub' has 0 bytes"));
  EXPECT_THAT(get_error(sign_token({std::string(121, 'a'), now + 1h}, secret)),
              HasSubstr("'sub' has 121 bytes"));
  EXPECT_THAT(get_error(""), HasSubstr("not a JSON Web Token"));
  EXPECT_THAT(get_error(".."), HasSubstr("signature"));
  EXPECT_THAT(get_error(std::string(5'000, '.')), HasSubstr("limit"));
}

std::string encode_base64_url(const std::string& bytes) {
  std::string text = jwt::base64_encode(bytes.data(), bytes.size());
  text.resize(jwt::base64_uri_encode(text.data(), text.size()));
  return text;
}

std::string get_header_error(const std::string& header) {
  const std::string signed_part =
      encode_base64_url(header) + "." + encode_base64_url(R"({"sub":"ada","exp":2000000})");
  const std::string digest = jwt::HMACSign<jwt::algo::HS256>::sign(secret, signed_part).first;
  return get_error(signed_part + "." + encode_base64_url(digest));
}

TEST(TokenTest, ChecksTheAlgorithmButNotTheTypeOfTheHeader) {
  EXPECT_EQ(get_header_error(R"({"alg":"HS256","typ":"at+jwt"})"), "");
  EXPECT_EQ(get_header_error(R"({"alg":"HS256"})"), "");
  EXPECT_THAT(get_header_error(R"({"alg":"HS512"})"), HasSubstr("algorithm"));
  EXPECT_THAT(get_header_error("{"), HasSubstr("malformed"));
}

TEST(TokenTest, RejectsACriticalHeaderExtension) {
  EXPECT_EQ(get_header_error(R"({"alg":"HS256","region":"eu"})"), "");
  EXPECT_THAT(get_header_error(R"({"alg":"HS256","crit":["region"],"region":"eu"})"),
              HasSubstr("'crit'"));
  EXPECT_THAT(get_header_error(R"({"alg":"HS256","crit":[]})"), HasSubstr("'crit'"));
}

TEST(TokenTest, RequiresExpiryTime) {
  jwt::jwt_object token{jwt::params::algorithm("HS256"), jwt::params::secret(secret)};
  token.add_claim("sub", "ada");
  EXPECT_THAT(get_error(token.signature()), HasSubstr("'exp'"));
}

std::string get_claim_error(const std::string& name, const nlohmann::json& value) {
  jwt::jwt_object token{jwt::params::algorithm("HS256"), jwt::params::secret(secret)};
  token.add_claim(name, value).add_claim("sub", "ada");
  if (name != "exp") token.add_claim("exp", now + 1h);
  return get_error(token.signature());
}

TEST(TokenTest, RejectsExpiryTimeInMilliseconds) {
  EXPECT_EQ(get_claim_error("exp", 1'800'000'000), "");
  EXPECT_THAT(get_claim_error("exp", 1'800'000'000'000), HasSubstr("not milliseconds"));
}

TEST(TokenTest, RejectsFutureStartTime) {
  EXPECT_EQ(get_claim_error("nbf", 1'000'010), "");
  EXPECT_THAT(get_claim_error("nbf", 1'000'011), HasSubstr("not valid before"));
  EXPECT_THAT(get_claim_error("nbf", "tomorrow"), HasSubstr("'nbf' is not a number"));
}

TEST(TokenTest, RejectsForeignAudience) {
  EXPECT_EQ(get_claim_error("aud", "nimbara"), "");
  EXPECT_EQ(get_claim_error("aud", nlohmann::json::array({"forum", "nimbara"})), "");
  EXPECT_THAT(get_claim_error("aud", "forum"), HasSubstr("'aud'"));
  EXPECT_THAT(get_claim_error("aud", nlohmann::json::array({"forum"})), HasSubstr("'aud'"));
  EXPECT_THAT(get_claim_error("aud", 7), HasSubstr("'aud'"));
}

TEST(TokenTest, RejectsOtherAlgorithms) {
  for (const jwt::algorithm algorithm : {jwt::algorithm::NONE, jwt::algorithm::HS512}) {
    jwt::jwt_object token{jwt::params::algorithm(algorithm), jwt::params::secret(secret)};
    token.add_claim("sub", "ada").add_claim("exp", now + 1h);
    EXPECT_THAT(get_error(token.signature()), HasSubstr("HS256"));
  }
}

}  // namespace
}  // namespace nimbara
