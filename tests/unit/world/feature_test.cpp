#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"
#include "world/validation_error.h"
#include "world/world.h"

namespace nimbara::world {
namespace {

World parse_with_starter(SourceFiles files) {
  files.merge(get_starter_files());
  return parse_world(files);
}

std::string describe_errors(const std::string& first_text, const std::string& second_text) {
  try {
    std::ignore = parse_with_starter(
        {{"features/a/types.toml", first_text}, {"features/b/types.toml", second_text}});
  } catch (const InvalidWorld& error) {
    return error.what();
  }
  return "";
}

TEST(FeatureTest, DividedTypeEqualsTheTypeOfOneFile) {
  const std::string definition = "[types.note]\nkind = 'record'\n";
  const std::string extension = "[types.note]\n";
  const std::string first = "fields.z = {type = 'text'}\nindexes.y = {fields = ['a']}\n";
  const std::string second = "fields.a = {type = 'text'}\nindexes.b = {fields = ['z']}\n";
  const std::string placement = "[placements.note]\ntype = 'note'\nfields = {a = '1', z = '2'}";

  const World expected =
      parse_with_starter({{"world/x.toml", definition + first + second + placement}});
  const World actual = parse_with_starter({{"features/a/x.toml", extension + first + placement},
                                           {"features/b/x.toml", extension + second},
                                           {"world/x.toml", definition}});

  EXPECT_EQ(actual.content.DebugString(), expected.content.DebugString());
  EXPECT_EQ(actual.placements.at("note").objects.at(0).DebugString(),
            expected.placements.at("note").objects.at(0).DebugString());
}

TEST(FeatureTest, ConflictNamesBothFiles) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[types.character.fields]\nfuel = {type = 'text'}", "2: types.character.fields.fuel"},
      {"[types.sedan.indexes]\ncolor = {fields = ['color']}", "2: types.sedan.indexes.color"},
      {"[types.pump]\nkind = 'prop'", "1: types.pump"}};
  for (const auto& [text, position] : cases) {
    EXPECT_THAT(describe_errors(text, text),
                testing::HasSubstr("features/b/types.toml:" + position +
                                   ": features/a/types.toml defines this name too"));
  }
}

TEST(FeatureTest, ReportsAnErrorInTheFileOfTheExtension) {
  EXPECT_THAT(describe_errors("", "[types.sedan.fields]\nfuel = {type = 'float'}"),
              testing::HasSubstr("features/b/types.toml:2: types.sedan.fields.fuel.type: unknown"));
  EXPECT_THAT(describe_errors("", "[types.sedna.fields]\nfuel = {type = 'number'}"),
              testing::HasSubstr("features/b/types.toml:1: types.sedna.kind: this required key"));
}

TEST(FeatureTest, SeparatesTestsFromTheDefinition) {
  const TemporaryDirectory directory;
  const SourceFiles sources{{"world.toml", ""},
                            {"features/fuel/types.toml", ""},
                            {"features/fuel/lib/pump.lua", ""},
                            {"scripts/a/tests/exam.lua", ""}};
  const SourceFiles tests{{"features/fuel/tests/pump.lua", ""}, {"tests/bank.lua", ""}};
  write_source_files(directory.get_path(), sources);
  write_source_files(directory.get_path(), tests);

  EXPECT_EQ(read_source_files(directory.get_path()), sources);
  EXPECT_EQ(read_test_files(directory.get_path()), tests);
}

}  // namespace
}  // namespace nimbara::world
