#include "script/bindings/source_checks.h"

#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using SourceChecksTest = RuntimeFixture;

TEST_F(SourceChecksTest, SyntaxErrorNamesTheNonAsciiCharacter) {
  const std::pair<std::string, std::string> cases[] = {
      {"return “tea”", "'“' (U+201C) outside a string or a comment; use the ASCII quote"},
      {"return '\\'“', [=[]]”]=] --[[‘]] – 1",
       "'–' (U+2013) outside a string or a comment; use the ASCII hyphen"},
      {"return\u00A01", "(U+00A0) outside a string or a comment; use an ASCII space"},
      {"local café = 1", "'é' (U+00E9)"},
      {"local = 1 return “tea”", "<name> expected near '='"}};
  for (const auto& [source, expected] : cases) {
    proto::Content content = make_content("\uFEFF-- „Zoë“\n" + source);
    const std::vector<LoadError> errors = validate_scripts(content);
    ASSERT_EQ(errors.size(), 1U) << source;
    EXPECT_EQ(errors[0].line, 2) << source;
    EXPECT_THAT(errors[0].message, HasSubstr(expected));
  }
}

TEST_F(SourceChecksTest, FindsEachReadOfExists) {
  const std::vector<LoadError> errors = find_renamed_properties(make_content(
      "--[[\n]] return function(item)\r\nreturn item.exists == false,\nitem.holder . exists end"));
  ASSERT_EQ(errors.size(), 2U);
  EXPECT_EQ(errors[0].line, 3);
  EXPECT_EQ(errors[1].line, 4);
  EXPECT_THAT(errors[0].message, HasSubstr("`is_accessible`"));
}

TEST_F(SourceChecksTest, AcceptsOtherUsesOfExists) {
  for (const char* source : {"return 1 -- item.exists", "return 'item.exists', [[item.exists]]",
                             "return item.fields.exists", "return bank.exists(1)",
                             "local exists = 1 return 'a' .. exists", "return values['exists']",
                             "local reply = {exists = true} return reply.exists"}) {
    EXPECT_TRUE(find_renamed_properties(make_content(source)).empty()) << source;
  }
}

TEST_F(SourceChecksTest, ScriptWithExistsLoadsAndItsErrorNamesTheNewProperty) {
  for (const char* body : {"return bob.exists", "pcall(function() return bob.exists end)"})
    EXPECT_THAT(describe_run(body), HasSubstr("is now named `is_accessible`"));
}

}  // namespace
}  // namespace nimbara::script
