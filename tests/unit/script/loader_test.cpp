#include <fstream>
#include <regex>

#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using LoaderTest = RuntimeFixture;

std::string format_errors(proto::Content content) {
  std::string text;
  for (const LoadError& error : validate_scripts(content)) {
    text += fmt::format("{}|{}|{}\n", error.file, error.line, error.message);
  }
  return text;
}

void add_script(proto::Content& content, const std::string& name, const std::string& source) {
  content.add_scripts()->set_name(name);
  content.mutable_scripts()->rbegin()->set_source(source);
}

TEST_F(LoaderTest, ListsThePublicActionsThatTakeNoTarget) {
  proto::Content content;
  add_script(content, "scripts/main.lua", R"(
    nimbara.define_action("text", function(player, arguments) end)
    nimbara.define_action("phone", function() end)
    nimbara.define_action("park", function(player, _, car) end)
    nimbara.define_action("wrapped", function(...) end)
    nimbara.define_action("secret", function() end, {is_privileged = true}))");
  ASSERT_TRUE(validate_scripts(content).empty());
  EXPECT_THAT(content.untargeted_actions(), testing::ElementsAre("phone", "text"));
}

TEST_F(LoaderTest, NamesFileLineAndCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"local x = = 1", "unexpected symbol near '='"},
      {"Config = {}", "can't write 'Config'"},
      {"error('custom')", "custom"},
      {"while true do end", "the script exceeds the limit of 20000000 instructions"},
      {"require('absent')", "the world has no script 'absent'"},
      {"require('main')", "script 'main' requires itself"},
      {"math.random()", "this works only inside a handler"},
      {"nimbara.on_zone_enter('park', print)", "the world has no zone 'park'"},
      {"nimbara.before_action('steal', print)", "'steal' is not a built-in action"},
      {"nimbara.on_create('water', print)", "on_create is not for items"},
      {"nimbara.define_migration('sign', 2, print)", "the version of the migration must be"},
      {"nimbara.define_action('a', print, {privileged = true})",
       "the table may have only the keys is_privileged"},
      {"nimbara.define_action('a', print) nimbara.define_action('a', print)",
       "action 'a' is defined twice"},
      {"setmetatable({}, {__gc = print})", "a metatable can't have __gc"},
  };
  for (const auto& [source, message] : cases) {
    EXPECT_THAT(format_errors(make_content("\xEF\xBB\xBF-- Café\r\n\r\n" + source)),
                testing::StartsWith("scripts/main.lua|3|" + message));
  }
}

TEST_F(LoaderTest, RefusesBytecodeAndKeptIterators) {
  EXPECT_THAT(format_errors(make_content("\x1bLua")), HasSubstr("bytecode"));
  EXPECT_THAT(format_errors(make_content("\x1b[200~return 1")),
              testing::ContainsRegex("^scripts/main.lua.*starts with an escape character"));
  EXPECT_THAT(format_errors(make_content("return ('a b'):gmatch('%a')")), HasSubstr("iterator"));
  EXPECT_THAT(format_errors(make_content("return pairs({1})")), HasSubstr("iterator"));
}

TEST_F(LoaderTest, RunsARequiredScriptOnceAndFreezesIt) {
  proto::Content content = make_content(R"(
    local config = require('shared.config')
    nimbara.define_action('read', function() return require('scripts/shared/config.lua').wage end)
    nimbara.define_action('write', function() config.wage = 1 end))");
  add_script(content, "scripts/shared/config.lua",
             "nimbara.define_action('once', print) return {wage = 12}");
  load_content(content);
  EXPECT_EQ(format_detail(perform_action(make_script_action("read")).result), "integer: 12");
  EXPECT_THAT(perform_action(make_script_action("write")).error, HasSubstr("constant"));
}

// Returns the first capture of each match in the annotations between two markers.
std::set<std::string> collect_annotations(const std::string& pattern,
                                          const std::string& start = "---@meta",
                                          const std::string& end = "no such marker") {
  std::ifstream file(ANNOTATIONS_PATH);
  std::string text(std::istreambuf_iterator<char>(file), {});
  text = text.substr(text.find(start));
  text = text.substr(0, text.find(end));
  const std::regex expression(pattern);
  return {std::sregex_token_iterator(text.begin(), text.end(), expression, 1), {}};
}

TEST_F(LoaderTest, AnnotationsListExactlyTheFunctions) {
  proto::Value names;
  names.ParseFromString(run_lua("local names = {} for name in pairs(nimbara) do names[#names + 1] "
                                "= name end return names")
                            .result.detail());
  std::set<std::string> actual_names;
  for (const proto::Value& name : names.list().elements()) actual_names.insert(name.text());
  EXPECT_EQ(actual_names, collect_annotations(R"(\nfunction nimbara\.(\w+))"));
}

TEST_F(LoaderTest, AnnotatedPropertiesAreReadableAndWritableAsStated) {
  const auto collect_properties = [](const std::string& suffix) {
    return collect_annotations(R"(@field (\w+))" + suffix, "@class Object\n",
                               "@class ActionOptions");
  };
  const std::set<std::string> writable_names = collect_properties(".*Writable");
  ASSERT_GT(writable_names.size(), 1U);
  for (const std::string& name : collect_properties("")) {
    EXPECT_EQ(describe_run("local _ = alice." + name), "RESULT_OK");
    if (name == "fields") continue;
    EXPECT_EQ(run_lua(fmt::format("door.{0} = door.{0}", name)).error.empty(),
              writable_names.contains(name))
        << name;
  }
}

}  // namespace
}  // namespace nimbara::script
