#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using LibrarySupportTest = RuntimeFixture;

TEST_F(LibrarySupportTest, RawFunctionsSkipMetamethods) {
  const std::string prelude = R"(
    local metatable = {__index = function() return 7 end, __len = function() return 9 end,
                       __newindex = function() error("called") end}
    local constant = setmetatable({4, 5}, metatable))";
  EXPECT_EQ(describe_run(R"(
    local writable = rawset(setmetatable({4}, metatable), 2, 5)
    for _, list in ipairs({constant, writable}) do
      assert(rawget(list, 2) == 5 and rawget(list, 3) == nil and list[3] == 7)
      assert(rawlen(list) == 2 and #list == 9)
    end)",
                         prelude),
            "RESULT_OK");
}

TEST_F(LibrarySupportTest, RawsetWritesNoConstantTable) {
  for (const std::string table : {"constant", "_G", "string", "require('math')", "placeholders"}) {
    EXPECT_THAT(
        describe_run("rawset(" + table + ", 'x', 2)", "local constant, placeholders = {x = 1}, os"),
        HasSubstr("constant"))
        << table;
  }
  for (const char* call : {"rawset(alice, 'x', 1)", "rawget(alice.fields, 'x')", "rawlen(alice)"})
    EXPECT_THAT(describe_run(call), HasSubstr("bad argument #1")) << call;
}

TEST_F(LibrarySupportTest, RawsetLosesNoWriteToAField) {
  EXPECT_THAT(describe_run("local list = {} alice.fields.history = list rawset(list, 1, 5)"),
              HasSubstr("field 'history'"));
  EXPECT_EQ(describe_run("rawset(alice.fields.history, 1, 6)"), "RESULT_OK");
  EXPECT_EQ(describe_run("assert(alice.fields.history[1] == 6)"), "RESULT_OK");
}

TEST_F(LibrarySupportTest, XpcallUndoesTheCallAndCatchesNoLimit) {
  EXPECT_EQ(describe_run(R"(
    local is_successful, message = xpcall(function(amount)
      nimbara.mint_money(alice, amount)
      error("cause", 0)
    end, string.upper, 5)
    assert(not is_successful and message == "CAUSE")
    assert(select("#", xpcall(function() return 1, nil end, error)) == 3))"),
            "RESULT_OK");
  EXPECT_EQ(get_balance(alice), 100);
  EXPECT_THAT(describe_run("xpcall(function() while true do end end, function() end)"),
              HasSubstr("exceeds the limit"));
}

TEST_F(LibrarySupportTest, LibraryDetectsItsPlatformButCallsNothingOutside) {
  const std::string prelude = R"(
    local unpack, get_time, compile = unpack or table.unpack, os.time, loadstring or load
    assert(require("debug") == debug and not debug.getmetatable)
    assert(not jit and not io.stdout and package.config:sub(1, 1) == "/"))";
  EXPECT_EQ(describe_run("assert(unpack({3}) == 3)", prelude), "RESULT_OK");
  EXPECT_THAT(describe_run("get_time()", prelude), HasSubstr("'os.time' is not available"));
  EXPECT_THAT(describe_run("compile('')", prelude), HasSubstr("'load' is not available"));
  EXPECT_THAT(describe_run("require('io')"), HasSubstr("'io' is not defined"));
  EXPECT_THROW(load_script("io.open('world.toml')"), std::runtime_error);
  EXPECT_THROW(load_script("local value = misspelled_name"), std::runtime_error);
}

TEST_F(LibrarySupportTest, RequireFindsInitFilesAndStandardModules) {
  proto::Content content = make_content(
      "assert(require('json') == require('json.init') and require('json').string == string)");
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/json/init.lua");
  script.set_source("return {string = require('string')}");
  EXPECT_NO_THROW(load_content(content));
}

}  // namespace
}  // namespace nimbara::script
