#include <gmock/gmock.h>

#include "world/validation_error.h"
#include "world/world.h"

namespace nimbara::world {
namespace {

using testing::HasSubstr;

// `text` continues the table of the type "record".
World parse_type(const std::string& text, const std::string& kind = "record") {
  SourceFiles files = get_starter_files();
  files["world/x.toml"] = "[types.record]\nkind = '" + kind +
                          "'\nfields.price.type = 'integer'\nfields.title.type = 'text'\n"
                          "fields.tags.type = 'table'\n" +
                          text;
  return parse_world(files);
}

TEST(IndexReaderTest, ReadsIndexAndPlacedRecord) {
  const World world =
      parse_type("indexes.by_title.fields = ['title', 'price']\n[placements.x]\ntype = 'record'");
  const auto type =
      std::ranges::find(world.content.types(), "record", &proto::TypeDefinition::name);
  EXPECT_THAT(type->indexes(0).field_names(), testing::ElementsAre("title", "price"));
  const proto::Object& record = world.placements.at("x").objects.at(0);
  EXPECT_EQ(record.data().kind(), proto::KIND_RECORD);
  EXPECT_FALSE(record.has_pose());
}

TEST(IndexReaderTest, ReportsErrors) {
  const auto throws = [](const std::string& cause) {
    return testing::ThrowsMessage<InvalidWorld>(
        testing::AllOf(HasSubstr("x.toml:6: types.record.indexes.x"), HasSubstr(cause)));
  };
  for (const auto& [fields, cause] : std::map<std::string, std::string>{
           {"['prise']", R"(unknown field "prise"; did you mean "price"?)"},
           {"['tags']", "is a table"},
           {"['price', 'price']", "is listed twice"},
           {"[]", "1 to 4 field names"},
           {"'price'", "1 to 4 field names"},
           {"['price', 1]", "1 to 4 field names"}}) {
    const std::string text = "indexes.x.fields = " + fields;
    EXPECT_THAT([&] { parse_type(text); }, throws(cause));
  }
  EXPECT_THAT([] { parse_type("indexes.x.fields = ['price']", "item"); },
              throws("an item has no index"));
}

TEST(PersonalFieldTest, ReadsTheSubject) {
  const auto read_subject = [](const std::string& text, const std::string& kind) {
    const World world = parse_type(text, kind);
    const auto& fields =
        std::ranges::find(world.content.types(), "record", &proto::TypeDefinition::name)->fields();
    const auto title = std::ranges::find(fields, "title", &proto::FieldDefinition::name);
    return title->has_personal_to() ? std::optional(title->personal_to()) : std::nullopt;
  };
  EXPECT_EQ(read_subject("", "record"), std::nullopt);
  EXPECT_EQ(read_subject("fields.title.is_personal = false", "item"), std::nullopt);
  EXPECT_EQ(read_subject("fields.title.is_personal = true", "item"), "");
  EXPECT_EQ(
      read_subject("fields.title.personal_to = 'user'\nfields.user.type = 'object'", "record"),
      "user");
}

TEST(PersonalFieldTest, ReportsAMissingSubject) {
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"is_personal = true", "expected the name of the object field"},
           {"personal_to = ''", "expected the name of the object field"},
           {"personal_to = 7", "personal_to"},
           {"personal_to = 'user'", R"(personal_to of title is "user"; expected a field of type)"},
           {"personal_to = 'price'", R"(is "price"; expected a field of type "object")"}}) {
    const std::string line = "fields.title." + text;
    EXPECT_THAT([&] { parse_type(line); }, testing::ThrowsMessage<InvalidWorld>(testing::AllOf(
                                               HasSubstr("x.toml:"), HasSubstr(cause))));
  }
}

TEST(PersonalFieldTest, SubjectMayBeDeclaredInAnotherFile) {
  SourceFiles files = get_starter_files();
  files["world/a.toml"] =
      "[types.character.fields]\nnote = { type = 'text', personal_to = 'partner' }";
  files["world/b.toml"] = "[types.character.fields]\npartner = { type = 'object' }";
  EXPECT_NO_THROW(std::ignore = parse_world(files));
}

}  // namespace
}  // namespace nimbara::world
