// Player tokens and scenario files.
#include <fstream>
#include <jwt/jwt.hpp>

#include "auth/token.h"
#include "tests/fuzz/targets/support.h"
#include "tools/scenario/parser.h"

namespace nimbara::fuzz {
namespace {

constexpr const char* secret = "secret";

// The steps are the token's parts. The lowest bit of `control` encodes a part, and the next bit
// appends a valid signature, so that the JSON parser is reached.
constexpr std::uint8_t encoding_bit = 0x01;
constexpr std::uint8_t signature_bit = 0x02;

bool run_token(const Input& input) {
  std::string token;
  for (const Step& step : input) {
    if (!token.empty()) token += '.';
    token += (step.control & encoding_bit) != 0 ? encode_base64_url(step.payload) : step.payload;
    if ((step.control & signature_bit) == 0) continue;
    token += '.' + encode_base64_url(jwt::HMACSign<jwt::algo::HS256>::sign(secret, token).first);
  }
  return std::holds_alternative<TokenClaims>(verify_token(token, secret, WallTime{1s}));
}

std::vector<Input> make_token_seeds() {
  return {{{encoding_bit, R"({"alg":"HS256","typ":"JWT"})"},
           {encoding_bit | signature_bit, R"({"sub":"a","exp":9,"privileged":true})"}},
          {{0, sign_token({"a", WallTime{9s}}, secret)}}};
}

// Each step is a line.
bool run_scenario(const Input& input) {
  std::string text;
  for (const Step& step : input) text += step.payload + '\n';
  try {
    std::ignore = bench::parse_scenario(text);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

std::vector<Input> make_scenario_seeds() {
  std::vector<Input> seeds;
  for (const auto& entry : std::filesystem::directory_iterator(NIMBARA_SCENARIO_DIRECTORY)) {
    if (entry.path().extension() != ".toml") continue;
    std::ifstream file(entry.path());
    Input& lines = seeds.emplace_back();
    for (std::string line; std::getline(file, line);) lines.push_back({0, line});
  }
  std::ranges::sort(seeds, {}, encode_input);
  return seeds;
}

}  // namespace

std::string encode_base64_url(std::string_view bytes) {
  std::string text = jwt::base64_encode(bytes.data(), bytes.size());
  text.resize(jwt::base64_uri_encode(text.data(), text.size()));
  return text;
}

std::vector<Target> list_text_targets() {
  return {{"token", nullptr, run_token, make_token_seeds},
          {"scenario", nullptr, run_scenario, make_scenario_seeds}};
}

}  // namespace nimbara::fuzz
