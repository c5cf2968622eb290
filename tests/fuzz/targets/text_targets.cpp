// Player tokens, feed cursors, scenario files and import files.
#include <fstream>
#include <jwt/jwt.hpp>

#include "auth/token.h"
#include "core/check.h"
#include "operations/history/database/feed_cursor.h"
#include "operations/import/row_reader.h"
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

// Each step is a line.
bool read_import_file(const std::string& name, const Input& input) {
  static const proto::WorldDefinition definition = world::parse_world({{"world.toml", R"(
    bounds_m = [0, 0, 100, 100]
    spawn_points = [{ position_m = [1, 1] }]
    types.bag = { kind = "item", fields = { owner = { type = "object" }, tags = { type = "table" } } }
  )"}}).make_initial_definition();
  std::stringstream stream;
  for (const Step& step : input) stream << step.payload << '\n';
  try {
    data_import::RowReader reader(definition, /*runs_on_create=*/false);
    reader.read_file(name, stream);
    return !std::move(reader).take_rows().rows.empty();
  } catch (const data_import::InvalidImport&) {
    return false;
  }
}

bool run_import_csv(const Input& input) { return read_import_file("rows.csv", input); }

bool run_feed_cursor(const Input& input) try {
  const history::FeedCursor cursor =
      history::parse_feed_cursor(input.empty() ? "" : input.front().payload);
  NIMBARA_CHECK(history::parse_feed_cursor(history::format_feed_cursor(cursor)) == cursor,
                "a feed cursor differs after its formatting");
  return true;
} catch (const std::invalid_argument&) {
  return false;
}

std::vector<Input> make_feed_cursor_seeds() {
  return {{{0, "c0"}}, {{0, "cmk_0.2e1zq.3mv.-1.hpt5w_1.9a.4.0.hpt5x"}}};
}

bool run_import_json(const Input& input) { return read_import_file("rows.jsonl", input); }

std::vector<Input> make_import_csv_seeds() {
  return {{{0, "type,id,account,holder,balance,x_m,y_m,fields.owner,fields.tags"},
           {0, "character,1,ada,,5,2.5,3,,"},
           {0, R"(bag,2,,1,,,,1,"[""a""]")"},
           {0, "bag,,,bag:2,,,,,"}}};
}

std::vector<Input> make_import_json_seeds() {
  return {{{0, R"({"type":"character","account":"ada","items":[{"type":"bag","quantity":2}]})"},
           {0, R"({"type":"bag","holder":"ada","fields":{"owner":"ada","tags":{"a":[1.5]}}})"}}};
}

}  // namespace

std::string encode_base64_url(std::string_view bytes) {
  std::string text = jwt::base64_encode(bytes.data(), bytes.size());
  text.resize(jwt::base64_uri_encode(text.data(), text.size()));
  return text;
}

std::vector<Target> list_text_targets() {
  return {{"token", nullptr, run_token, make_token_seeds},
          {"scenario", nullptr, run_scenario, make_scenario_seeds},
          {"feed_cursor", nullptr, run_feed_cursor, make_feed_cursor_seeds},
          {"import_csv", nullptr, run_import_csv, make_import_csv_seeds},
          {"import_json", nullptr, run_import_json, make_import_json_seeds}};
}

}  // namespace nimbara::fuzz
