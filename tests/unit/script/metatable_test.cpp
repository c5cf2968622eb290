// Metatables, and the loops in which Lua runs no instruction.
#include <ctime>

#include "script/sandbox/limits.h"
#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using MetatableTest = RuntimeFixture;

TEST_F(MetatableTest, CyclicCallMetamethodIsAnError) {
  const std::string prelude = R"(
    local Order = {} setmetatable(Order, {__call = Order})
    local Class = {} Class.__call = setmetatable({}, Class))";
  for (const std::string body :
       {"Order()", "setmetatable({}, Class)()", "local t = {} setmetatable(t, {__call = t})()",
        "local m = {} m.__call = setmetatable({}, m) m.__call()",
        "local m = {__call = print} m.__call = setmetatable({}, m) for _ in m.__call do end"}) {
    EXPECT_THAT(describe_run("pcall(function() " + body + " end)", prelude),
                HasSubstr("nest too deeply"))
        << body;
  }
}

TEST_F(MetatableTest, ModeThatIsAddedLaterHasNoEffect) {
  EXPECT_EQ(describe_run(R"(
    local metatable = {}
    local entries = setmetatable({}, metatable)
    metatable.__mode = 'v'
    for index = 1, 100 do entries[index] = {} end
    local text = ('x'):rep(30000)
    for index = 1, 400 do local _ = text .. index end
    for index = 1, 100 do assert(entries[index]) end)"),
            "RESULT_OK");
}

TEST_F(MetatableTest, WritableMetatableBehavesAsInStandardLua) {
  EXPECT_EQ(describe_run(R"(
    local metatable = {}
    local value, plain = setmetatable({7}, metatable), setmetatable({}, {})
    value.key = 1
    assert(getmetatable(value) == metatable and #value == 1 and value.key == 1 and value.absent == nil)
    assert(value ~= plain and tostring(value) == 'table')
    for _, operate in ipairs({value, function() return value + 1 end, function() return 'a' .. value end,
                              function() return -value end, function() return value < plain end,
                              function() local _ <close> = value end}) do
      assert(not pcall(operate))
    end
    for _, name in ipairs({'add', 'sub', 'mul', 'div', 'mod', 'pow', 'idiv', 'band', 'bor', 'bxor', 'shl',
                           'shr', 'concat', 'unm', 'bnot', 'len', 'tostring', 'eq'}) do
      metatable['__' .. name] = function() return name end
    end
    assert(table.concat({plain + value, 1 - value, '2' * value, value / 1, value % 1, value ^ 1, value // 1,
                         value & 1, value | 1, value ~ 1, value << 1, value >> 1, 'a' .. value, -value,
                         ~value, #value, tostring(value)}, ' ') ==
           'add sub mul div mod pow idiv band bor bxor shl shr concat unm bnot len tostring')
    function metatable.__lt(left) return rawequal(left, value) end
    assert(plain == value and value < plain and value <= plain and not (plain <= value))
    function metatable.__call(self, ...) return self[1], ... end
    assert(select('#', value(nil, nil)) == 3 and value() == 7)
    local parent = setmetatable({inherited = 2}, {__index = function(self, key) return self.inherited .. key end})
    metatable.__index, metatable.__newindex = parent, parent
    value.written = 3
    assert(value.inherited == 2 and value.x == '2x' and parent.written == 3)
    function metatable.__pairs() return ipairs({'only'}) end
    for _, element in pairs(value) do assert(element == 'only') end
    assert(getmetatable(setmetatable(plain, nil)) == nil)
    metatable.__metatable = 'protected'
    assert(getmetatable(value) == 'protected' and not pcall(setmetatable, value, {})))"),
            "RESULT_OK");
}

TEST_F(MetatableTest, VariableThatLostItsMetatableIsNotClosedAfterALimit) {
  EXPECT_THAT(describe_run("local value <close> = setmetatable({}, {__close = type}) "
                           "setmetatable(value, nil) while true do end"),
              HasSubstr("instructions"));
}

// A sanitized build has a longer limit, so the first missing metamethod may end it.
TEST_F(MetatableTest, ManyVariablesThatLostTheirMetatableEndNearTheCpuTimeLimit) {
  const std::clock_t start_time = std::clock();
  EXPECT_THAT(
      describe_run(
          "local value = setmetatable({}, {__close = type}) local function nest(depth) "
          "local _ <close> = value if depth > 0 then nest(depth - 1) end setmetatable(value, nil) "
          "end "
          "for _ = 1, 500000 do end nest(40000)"),
      testing::AnyOf(
          HasSubstr("exceeds the limit"),
          HasSubstr(sanitizer_slowdown > 1 ? "metamethod __close" : "exceeds the limit")));
  EXPECT_LT(static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC,
            to_seconds(10 * handler_budget.cpu_time));
}

class LibraryLoopTest : public RuntimeFixture, public testing::WithParamInterface<const char*> {};

TEST_P(LibraryLoopTest, EndsNearTheCpuTimeLimit) {
  const std::string prelude = R"(
    local function repeat_value(value, count)
      local list = {}
      for index = 1, count do list[index] = value end
      return table.unpack(list)
    end
    local function make_slow_iterator() return ('a'):rep(400):gmatch('.-b') end)";
  const std::clock_t start_time = std::clock();
  EXPECT_THAT(describe_run(GetParam(), prelude), HasSubstr("exceeds the limit"));
  EXPECT_LT(static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC,
            to_seconds(10 * handler_budget.cpu_time));
}

INSTANTIATE_TEST_SUITE_P(
    Loops, LibraryLoopTest,
    testing::Values(
        "math.max(repeat_value(string.char(0):rep(65000), 50000))",
        "string.char(repeat_value((' '):rep(65000) .. 1, 60000))",
        "utf8.char(repeat_value((' '):rep(65000) .. 1, 60000))",
        "string.format(('%d'):rep(32000), repeat_value((' '):rep(65000) .. 1, 32000))",
        "math.min(repeat_value(string.char(0):rep(65000), 50000))",
        "local slow = make_slow_iterator() while true do string.gsub(('a'):rep(60000), '.', slow) "
        "end"));

}  // namespace
}  // namespace nimbara::script
