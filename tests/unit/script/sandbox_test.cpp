#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using SandboxTest = RuntimeFixture;

TEST_F(SandboxTest, HasNoAccessToTheOutside) {
  for (const std::string name : {"io", "os", "debug", "package", "load", "loadfile", "dofile",
                                 "coroutine", "collectgarbage"}) {
    EXPECT_THAT(describe_run("return " + name), HasSubstr("'" + name + "' is not defined"));
  }
  EXPECT_EQ(
      describe_run("assert(not string.dump and not math.randomseed and not getmetatable(''))"),
      "RESULT_OK");
}

TEST_F(SandboxTest, RefusesEveryWriteThatWouldOutliveTheHandler) {
  const std::string prelude = R"(
    local count, zero, absent = 0, 0, nil
    local prices = {bread = 1, list = {3, 2}}
    local Class = {} Class.__index = Class
    local instance = setmetatable({}, Class)
    local leaky = setmetatable({}, {__index = function(self) return self end})
    local function increment() count = count + 1 end)";
  for (const char* write : {"total = 1",
                            "print = nil",
                            "_G.total = 1",
                            "_ENV.total = 1",
                            "_ENV = {}",
                            "string.x = 1",
                            "math.pi = 3",
                            "nimbara.refuse = nil",
                            "count = 1",
                            "zero = 0.0",
                            "absent = {}",
                            "increment()",
                            "prices.bread = 2",
                            "prices.milk = 2",
                            "prices.list[1] = 2",
                            "table.insert(prices.list, 1)",
                            "table.remove(prices.list)",
                            "table.sort(prices.list)",
                            "setmetatable(prices, nil)",
                            "getmetatable(instance).x = 1",
                            "getmetatable(setmetatable({}, Class)).x = 1",
                            "leaky.self.x = 1",
                            "require('main').x = 1",
                            "pcall(increment)",
                            "(function() (function() count = 2 end)() end)()"}) {
    EXPECT_THAT(describe_run(std::string("nimbara.mint_money(alice, 1); ") + write, prelude),
                testing::AnyOf(HasSubstr("constant"), HasSubstr("attempt to index a boolean")))
        << write;
  }
  EXPECT_EQ(get_balance(alice), 100);
}

TEST_F(SandboxTest, RestoresAnUpvalueAfterItsHandlerFails) {
  load_script(R"(
    local count = 0
    nimbara.define_action('write', function() count = 5 nimbara.refuse() end)
    nimbara.define_action('read', function() return count end))");
  EXPECT_THAT(perform_action(make_script_action("write")).error,
              HasSubstr("'count' of scripts/main.lua"));
  EXPECT_EQ(format_detail(perform_action(make_script_action("read")).result), "integer: 0");
}

TEST_F(SandboxTest, ConstantTablesReadLikeOthers) {
  EXPECT_EQ(describe_run(R"(
    assert(#list == 3 and table.concat(list, ',') == '5,6,7' and select('#', table.unpack(list)) == 3)
    local sum = 0
    for _, n in ipairs(list) do sum = sum + n end
    for _, n in pairs(list) do sum = sum + n end
    assert(sum == 36 and next(list) == 1 and getmetatable(list) == nil)
    assert(origin:get() == 0 and getmetatable(origin) == Point and (origin + Point.new(2)):get() == 2)
    assert(getmetatable(Point.new(1)) == Point and ('a'):upper() == 'A')
    alice.fields.history = list
    assert(alice.fields.history[3] == 7))",
                         R"(
    local list = {5, 6, 7}
    local Point = {} Point.__index = Point
    function Point.new(x) return setmetatable({x = x}, Point) end
    function Point:get() return self.x end
    function Point.__add(a, b) return Point.new(a.x + b.x) end
    local origin = Point.new(0))"),
            "RESULT_OK");
}

TEST_F(SandboxTest, EndsRunawayHandlersEvenInsidePcall) {
  const std::pair<std::string, std::string> cases[] = {
      {"while true do end", "instructions"},
      {"local function f() return 1 + f() end f()", "exceeds the limit"},
      {"local s = ('x'):rep(60000) for i = 1, 1e9 do local _ = s .. i end", "allocated bytes"},
      {"local s = 'x' while true do s = s .. s end", "string exceeds"},
      {"(''):rep(1 << 60)", "instructions"},
      {R"(local s = ('\0'):rep(60000) local a, b = s .. 'a', s .. 'b' while a < b do end)",
       "CPU time"},
      {"table.move({}, 1, 1 << 60, 1)", "instructions"},
      {"table.insert(setmetatable({}, {__len = function() return 1 << 60 end}), 1, 1)",
       "instructions"},
      {"('a'):rep(300):match(('a*'):rep(20) .. 'b')", "instructions"},
      {"('a'):rep(60000):gsub('.-b', '')", "instructions"},
      {"for _ in ('('):rep(60000):gmatch('%b()') do end", "instructions"},
      {"local t = setmetatable({}, {__index = function(t, k) return t[k + 1] end}) return t[1]",
       "nest too deeply"},
      {"local x <close> = setmetatable({}, {__close = function() while true do end end}) while "
       "true do end",
       "instructions"},
      {"for i = 1, 1000 do nimbara.emit_event('e') end", "256 events"},
      {"for i = 100, 1000 do local _ = nimbara.get_object(i).is_accessible end",
       "more than 64 objects"},
  };
  for (const auto& [body, message] : cases) {
    EXPECT_THAT(describe_run("pcall(function() " + body + " end) return 1"), HasSubstr(message))
        << body;
    EXPECT_THAT(perform_action(make_script_action("test")).error, HasSubstr(message)) << body;
  }
}

TEST_F(SandboxTest, MetersLibraryLoopsOverTablesWithMetamethods) {
  const std::string prelude = R"(
    local function make_list()
      local length = 0
      return setmetatable({}, {__len = function() local previous = length length = 1 << 60 return previous end})
    end
    local function make_chain()
      local chain = {}
      for _ = 1, 1990 do chain = setmetatable({}, {__index = chain}) end
      return chain
    end)";
  EXPECT_EQ(describe_run("local list = make_list() table.insert(list, 1, 7) assert(list[1] == 7) "
                         "assert(table.remove(make_list(), 1) == nil)",
                         prelude),
            "RESULT_OK");
  for (const char* body :
       {"table.concat(setmetatable({}, {__index = table.concat}), '', 1, 1 << 60)",
        "table.move(make_chain(), 1, 900000, 1, {})"}) {
    EXPECT_THAT(describe_run(body, prelude), HasSubstr("exceeds the limit")) << body;
  }
  EXPECT_EQ(describe_run(R"(
    local list = setmetatable({1, 2, 3}, {})
    assert(table.move(list, 1, 3, 2) == list and table.move({9}, 1, 1, 1, list) == list)
    table.insert(list, 2, table.remove(list, 4))
    assert(table.concat(list, ' ') == '9 3 1 2' and select(4, table.unpack(list)) == 2)
    assert(('ab'):gsub('.', setmetatable({}, {__index = {a = 'x'}})) == 'xb'))"),
            "RESULT_OK");
}

TEST_F(SandboxTest, ClosesNoVariableAfterALimit) {
  // The error of the last __close function that runs would replace that of the limit.
  for (const std::string metatable : {"constant", "{__close = function() error('closed') end}"}) {
    const std::string declaration = "local value <close> = setmetatable({}, " + metatable + ") ";
    const std::string constant = "local constant = {__close = function() error('closed') end}";
    EXPECT_THAT(describe_run(declaration, constant), HasSubstr("closed"));
    EXPECT_THAT(describe_run(declaration + "while true do end", constant),
                HasSubstr("instructions"));
  }
}

TEST_F(SandboxTest, TraversalWithNextCostsLinearTime) {
  EXPECT_EQ(
      describe_run(R"(
    local prices, previous, count = {}, '', 0
    for index = 1, 10000 do prices['item' .. index] = index end
    for key in next, prices do
      assert(previous < key)
      previous, count, prices[key], prices.item2 = key, count + 1, nil, nil
    end
    assert(count == 9999 and next(prices) == nil)
    prices.item1, prices.item1x = 1, 1
    assert(next(prices, next(prices)) == 'item1x' and next(prices, 'a') == 'item1')
    for _ = 1, 10000 do assert(next(constants) == 1) end
    assert(not pcall(next, {1, [print] = 1})))",
                   "local constants = {} for index = 1, 10000 do constants[index] = index end"),
      "RESULT_OK");
}

TEST_F(SandboxTest, AllowsOrdinaryPatterns) {
  EXPECT_EQ(describe_run(R"(
    local text = ('word '):rep(2000)
    assert(select(2, text:gsub('%w+', string.upper)) == 2000)
    assert(select(3, ('/pay 12 bob'):match('^/(%a+)%s+(%d+)%s+(.-)%s*$')) == 'bob')
    assert(('f(a(b))'):match('%b()') == '(a(b))' and ('x "a" y'):match('(["])(.-)%1') == '"')
    assert(('THE (quick)'):find('%f[%l]%l+') == 6 and ('a.b'):find('.', 1, true) == 2)
    assert(not pcall(string.match, 'a', '[a')))"),
            "RESULT_OK");
}

TEST_F(SandboxTest, HasNoResultThatDependsOnAddresses) {
  EXPECT_EQ(format_detail(run_lua(R"(
    local words = {}
    for key in pairs({z = 1, [2] = 1, a = 1, [bob] = 1, [1.5] = 1, [true] = 1, m = 1}) do words[#words + 1] = tostring(key) end
    for key in next, {c = 1, b = 1} do words[#words + 1] = key end
    return table.concat(words, ' ') .. (' %s %s'):format({}, print))")
                              .result),
            R"(text: "1.5 2 a m z true Object 2 b c table function")");
  EXPECT_EQ(describe_run(R"(
    for count = 0, 70 do
      local list = {}
      for index = 1, count do list[index] = {rank = math.random(5), index = index} end
      table.sort(list, function(a, b) return a.rank < b.rank end)
      assert(#list == count)
      for index = 2, count do
        local a, b = list[index - 1], list[index]
        assert(a.rank < b.rank or (a.rank == b.rank and a.index < b.index))
      end
    end)"),
            "RESULT_OK");
}

}  // namespace
}  // namespace nimbara::script
