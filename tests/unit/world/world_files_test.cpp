#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "game/transaction/content.h"
#include "game/transaction/objects.h"
#include "tests/support/temporary_directory.h"
#include "world/validation_error.h"
#include "world/world.h"

namespace nimbara::world {
namespace {

using testing::HasSubstr;

// Returns the errors of the starter world with one more file.
std::string describe_errors(const std::string& text, const std::string& path = "world/x.toml") {
  SourceFiles files = get_starter_files();
  files[path] = text;
  try {
    std::ignore = parse_world(files);
  } catch (const InvalidWorld& error) {
    return error.what();
  }
  return "";
}

TEST(WorldFilesTest, ConvertsUnitsAndAppliesTypeDefaults) {
  const World world = parse_world(get_starter_files());

  EXPECT_EQ(world.definition.bounds().max_x(), 400 * quanta_per_meter);
  EXPECT_EQ(world.definition.spawn_points(0).heading(), 16'384U);
  EXPECT_EQ(world.definition.new_character().balance(), 500);
  EXPECT_EQ(world.definition.view().near_object_count(), 64U);
  const proto::Object& sedan = world.placements.at("red_sedan").objects.at(0);
  const proto::PublicState state = game::get_public_state(sedan.data());
  EXPECT_EQ(sedan.data().unique_key(), "plate:NIM-001");
  EXPECT_EQ(state.name(), "Sedan");
  EXPECT_EQ(state.type_name(), "sedan");
  EXPECT_EQ(state.fields(0).value().text(), "red");
  const proto::Object& door = world.placements.at("apartment_entrance").objects.at(0);
  EXPECT_TRUE(game::get_public_state(door.data()).is_locked());
  EXPECT_EQ(game::get_public_state(door.data()).destination().instance(), 1U);
  const proto::Object& stroller = world.placements.at("stroller").objects.at(0);
  EXPECT_EQ(game::get_server_state(stroller.data()).route().speed_mm_per_s(), 1'400U);
  EXPECT_FALSE(world.placements.at("treasury").objects.at(0).has_pose());
  EXPECT_EQ(world.content.scripts(0).name(), "scripts/coffee.lua");
}

TEST(WorldFilesTest, DividesAQuantityIntoStacksAndStoresFieldsByVisibility) {
  SourceFiles files = get_starter_files();
  files["world/x.toml"] = R"([placements.x]
    type = "coffee_machine"
    position_m = [1, 2.5]
    fields = { cup_price = 2, sold_count = 7 }
    items = [{ type = "coffee", quantity = 23 }])";

  const std::vector<proto::Object> objects = parse_world(files).placements.at("x").objects;

  ASSERT_EQ(objects.size(), 4U);
  EXPECT_EQ(game::get_public_state(objects[0].data()).fields_size(), 0);
  EXPECT_EQ(game::get_server_state(objects[0].data()).fields(0).value().integer(), 7);
  EXPECT_EQ(objects[1].data().quantity(), 10);
  EXPECT_EQ(objects[3].data().quantity(), 3);
  EXPECT_EQ(objects[3].holder(), 1U);
}

TEST(WorldFilesTest, TemplateNeedsALowIdAFreeRangeAndAnExit) {
  const std::string header = "[instances.x]\nis_template = true\n";
  const std::string exit = "exit = { position_m = [1, 1] }\n";
  EXPECT_EQ(describe_errors(header + exit + "id = 127"), "");
  EXPECT_THAT(describe_errors(header + exit + "id = 128"), HasSubstr("template is at most 127"));
  EXPECT_THAT(describe_errors(header + "id = 2"),
              HasSubstr("x.exit: this required key is missing"));
  EXPECT_THAT(describe_errors(header + "id = 2\nexit = { position_m = [-1, 1] }"),
              HasSubstr("instances.x.exit.position_m: [-1, 1, 0] is outside"));
  EXPECT_THAT(describe_errors("[instances.x]\nid = 2\n" + exit), HasSubstr("with is_template"));
  EXPECT_THAT(describe_errors(header + exit + "id = 2\n[instances.y]\nid = 33554440"),
              HasSubstr("the ids of its copies include 33554440, that of instances.y"));
  EXPECT_THAT(describe_errors("nimbara.on_eviction('apartment', print)", "scripts/x.lua"),
              HasSubstr("no instance 'apartment' with is_template"));
}

TEST(WorldFilesTest, NamesFileLineAndCause) {
  const std::string door = "[placements.x]\ntype = 'door'\n";
  const std::string shop = "[placements.x]\ntype = 'shop'\nposition_m = [1, 1]\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\n[types.x\n", "world/x.toml:2: "},
      {door + "position = [1, 1]",
       "x.toml:3: placements.x.position: unknown key; did you mean \"position_m\"?"},
      {door, "x.toml:1: placements.x.position_m: this required key is missing"},
      {door + "position_m = [1, 400]", ":3: placements.x.position_m: [1, 400, 0] is outside"},
      {door + "position_m = [1, nan]", ":3: placements.x.position_m: expected [x, y]"},
      {door + "position_m = [1, 1]\nis_open = 1", ":4: placements.x.is_open: expected true or"},
      {shop + "instance = 'apartmnt'", "unknown instance \"apartmnt\"; did you mean \"apartment\""},
      {shop + "balance = -1", ":4: placements.x.balance: -1 is outside the range 0 to"},
      {shop + "items = [{ type = 'cofee' }]", "items[1].type: unknown type \"cofee\"; did you"},
      {shop + "items = [{ type = 'sedan' }]", "expected a type of kind \"item\""},
      {shop + "items = [{ type = 'item', quantity = 4000 }, { type = 'item', quantity = 97 }]",
       "holds at most 4096 stacks"},
      {shop + "unique_key = 'bank:treasury'", "another object has the key"},
      {shop + "unique_key = 'account:x'", "belong to players' logins"},
      {shop + "fields = { color = 'red' }", "placements.x.fields.color: unknown key"},
      {"[placements.treasury]\ntype = 'account'", "world/placements.toml defines this name too"},
      {"[placements.x]\ntype = 'coffee'", "an item belongs in the `items`"},
      {"[placements.x]\ntype = 'sedan'\nposition_m = [9, 9]\nfields.color = 3",
       ":4: placements.x.fields.color: expected a string"},
      {"[[placements]]\nkey = 'x'", "expected tables, each headed [placements.NAME]"},
      {"[[spawn_points]]\nposition_m = [180, 220]",
       ":2: spawn_points[1].position_m: the position is inside"},
      {"[[buildings]]\narea_m = [5, 5, 1, 9]", "each minimum below its maximum"},
      {"[zones.x]\narea_m = [5, 5, 401, 9]", "the area is not inside bounds_m [0, 0, 400, 400]"},
      {"[instances.x]\nid = 1", "another instance has this id"},
      {"[types.door]\nkind = 'door'", "the name of a built-in kind"},
      {"[types.'a b']\nkind = 'door'", "a name has 1 to 64 bytes"},
      {"[types.x]\nkind = 'prop'\nfields.a = { type = 'string' }", "expected one of: boolean"},
      {"[types.x]\nkind = 'prop'\nfields.a = { type = 'table', default = [[[[[[[[[1]]]]]]]]] }",
       "at most 8 levels deep"},
      {"tick_hz = 30", "x.toml:1: tick_hz: unknown key"},
  };
  for (const auto& [text, expected_cause] : cases) {
    EXPECT_THAT(describe_errors(text), HasSubstr(expected_cause)) << text;
  }
}

// The changes of 600 such zones exceeded the server section, so none of their handlers ran.
TEST(WorldFilesTest, LimitsTheZonesAtOnePoint) {
  std::string text;
  for (int index = 0; index < 128; ++index)
    text += "[zones.z" + std::to_string(index) + "]\narea_m = [2, 2, 4, 4]\n";
  text += "[zones.last]\n";
  for (const char* keys : {"area_m = [4, 2, 6, 4]", "area_m = [2, 0, 4, 2]",
                           "area_m = [2, 2, 4, 4]\ninstance = 'apartment'"}) {
    EXPECT_EQ(describe_errors(text + keys), "") << keys;
  }
  EXPECT_THAT(describe_errors(text + "area_m = [3, 1, 5, 3]"),
              HasSubstr("zones: more than 128 zones overlap at a point of \"last\""));
}

TEST(WorldFilesTest, ListsEveryErrorOnce) {
  const std::string text =
      "[types.x]\nkind = 'itme'\nprice = 1\n[placements.x]\ntype = 'x'\nposition_m = [1, 1]\n"
      "[zones.x]\n[channels.x]\nis_open = 'yes'";
  EXPECT_THAT(describe_errors(text), HasSubstr("have 3 mistakes"));
}

TEST(WorldFilesTest, ReportsScriptErrors) {
  EXPECT_THAT(describe_errors("return function(item) return item.exists end", "scripts/x.lua"),
              HasSubstr("`is_accessible`"));
  EXPECT_THAT(describe_errors("\n-- caf\xE9", "scripts/x.lua"),
              HasSubstr("scripts/x.lua:2: the file or its name is not UTF-8"));
}

TEST(WorldFilesTest, WindowsFilesAndEditorBackupsGiveTheSameWorld) {
  SourceFiles files = get_starter_files();
  const World expected = parse_world(files);
  for (auto& [path, text] : files)
    text = "\xEF\xBB\xBF" + boost::replace_all_copy(text, "\n", "\r\n");
  files["world/.#map.toml"] = files["scripts/coffee.lua~"] = "invalid";
  const TemporaryDirectory directory;
  write_source_files(directory.get_path(), files);

  const World world = load_world(directory.get_path());

  EXPECT_EQ(world.make_initial_definition().SerializeAsString(),
            expected.make_initial_definition().SerializeAsString());
  EXPECT_EQ(world.placements.at("stroller").digest, expected.placements.at("stroller").digest);
}

TEST(WorldFilesTest, FileExtensionsAreCaseInsensitive) {
  SourceFiles files = get_starter_files();
  files["world/x.TOML"] = "[placements.vault]\ntype = 'account'";
  files["scripts/prices.LUA"] = "return 3";
  files["scripts/x.lua"] = "assert(require('prices') == 3)";
  const TemporaryDirectory directory;
  write_source_files(directory.get_path(), files);

  EXPECT_TRUE(load_world(directory.get_path()).placements.contains("vault"));
}

std::string repeat_text(const std::string& text, int count) {
  std::string result;
  for (int index = 0; index < count; ++index) result += text;
  return result;
}

TEST(WorldFilesTest, RefusesAKeyWithTooManyParts) {
  for (const char* part : {"a.", "'=' . ", R"("\",#".)", "''."}) {
    const std::string key = repeat_text(part, 200'000) + "a";
    for (const std::string& line :
         {key + " = 1", "[" + key + "]", R"(x = { y = """a"""", z = '\', )" + key + " = 1 }"}) {
      EXPECT_THAT(describe_errors("# It's a comment.\n" + line),
                  HasSubstr("x.toml:2: a key has more than 32 parts"));
    }
  }
}

TEST(WorldFilesTest, DotsOfValuesAndCommentsAreNoKeyParts) {
  const std::string dots(40, '.');
  EXPECT_EQ(describe_errors("#" + dots + "\n[placements.x]\ntype = 'npc_pedestrian'\n" +
                            "name = '''it's " + dots + "'''\nposition_m = [1.5, 1.5]\n" +
                            "route = { speed_mps = 1.5, waypoints_m = [" +
                            repeat_text("[1.5, 2.5], ", 20) + "] }"),
            "");
}

TEST(WorldFilesTest, RefusesDeeplyNestedValues) {
  const std::string level = "{ " + repeat_text("a.", 31) + "a = ";
  const auto describe_nesting = [&](int depth) {
    return describe_errors("[placements.x]\ntype = 'account'\nfields = " +
                           repeat_text(level, depth) + "1" + repeat_text(" }", depth));
  };
  EXPECT_THAT(describe_nesting(32), HasSubstr("x.toml:3: placements.x.fields.a"));
  EXPECT_THAT(describe_nesting(33), HasSubstr("x.toml:3: a value has more than 32 levels"));
}

}  // namespace
}  // namespace nimbara::world
