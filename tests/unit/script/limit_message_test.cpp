// The message of each limit names the script, the line and the limit, and the field if it has one.
#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using LimitMessageTest = RuntimeFixture;
using testing::ContainsRegex;

// The handler starts in line 1, and its body in line 2.
TEST_F(LimitMessageTest, NamesPositionAndLimit) {
  const std::pair<std::string, std::string> cases[] = {
      {"alice.fields.job = ('x'):rep(9000)", "2: field 'job': .* 8192 bytes"},
      {"local _ = alice.fields.history\nalice.fields.history[1] = ('x'):rep(9000)\n",
       "3: field 'history': .* 8192 bytes"},
      {"alice.fields.history[1] = alice.fields.history", "2: field 'history': .* 16 tables"},
      {"alice.fields.history[1] = '\\xFF'", "2: field 'history': .* UTF-8"},
      {"alice.fields.count = 1 << 60\nalice.fields.history[1] = ('x'):rep(8170)",
       "3: field 'history': .* visibility .* the limit is 8192"},
      {"return ('x'):rep(9000)", "1: the return value: .* 8192 bytes"},
      {"for _ = 1, 100 do nimbara.find_by_key('shop') end",
       "2: .* 1000000 instructions; this call of 'find_by_key' counts as 10000"},
      {"local text = ('x'):rep(60000)\nreturn #(text .. text)", "3: a string .* 65536 bytes"},
      {"local text = ('x'):rep(60000)\nfor index = 1, 999 do local _ = text .. index end",
       "3: .* 16777216 allocated bytes"},
      {"nimbara.mint_item(alice, 'water', 11)", "2: quantity 11 .* 10 of type 'water'"},
      {"for _ = 1, 99 do alice = nimbara.mint_item(alice, 'water') end",
       "2: object [0-9]+ would nest more than [0-9]+ holders"},
      {"nimbara.mint_money(alice, math.maxinteger)",
       "2: amount [0-9]+ exceeds the limit of [0-9]+"},
      {"for index = 1, 17 do nimbara.claim_key(shop, 'key' .. index) end", "2: .*claim"},
      {"for index = 1, 99 do nimbara.set_channel_membership(alice, 'radio' .. index, true) end",
       "2: .* limit of [0-9]+ channels"},
      {"nimbara.set_timer(alice, 'bell', 1, {arguments = ('x'):rep(5000)})",
       "2: the timers .* 4096 bytes"}};
  for (const auto& [body, expected] : cases) {
    EXPECT_THAT(run_lua("\n" + body, "nimbara.on_timer('bell', print)").get_failure_message(),
                ContainsRegex("^scripts/main.lua:" + expected))
        << body;
  }
}

TEST_F(LimitMessageTest, OnlyAPrivilegedTokenGetsTheMessageOfARefusal) {
  load_script(
      "nimbara.define_action('mint', function(actor) nimbara.mint_item(actor, 'water', 11) end)");
  const proto::ActionResult result = perform_action(make_script_action("mint")).result;
  EXPECT_EQ(result.code(), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(result.detail(), "");
  EXPECT_THAT(format_detail(perform_action(make_script_action("mint"), true).result),
              HasSubstr("scripts/main.lua:1: quantity 11"));
}

TEST_F(LimitMessageTest, CaughtRefusalHasTheMessage) {
  EXPECT_EQ(describe_run(R"(
    local _, refusal = pcall(nimbara.mint_item, alice, 'water', 11)
    assert(refusal.code == 'limit_exceeded' and refusal.reason == nil)
    assert(refusal.message:find('max_stack_size')))"),
            "RESULT_OK");
}

}  // namespace
}  // namespace nimbara::script
