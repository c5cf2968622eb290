// The tables of fields within one handler, with and without pcall.
#include "tests/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

constexpr const char* formatter_source = R"(
  local function format_value(value)
    if type(value) ~= 'table' then return tostring(value) end
    local parts = {}
    for key, element in pairs(value) do parts[#parts + 1] = key .. '=' .. format_value(element) end
    return '{' .. table.concat(parts, ',') .. '}'
  end)";

class TableFieldTest : public RuntimeFixture {
 protected:
  std::string evaluate_text(const std::string& body, const std::string& prelude = "") {
    const Outcome outcome = run_lua(body, prelude + formatter_source);
    EXPECT_EQ(outcome.result.code(), proto::RESULT_OK) << outcome.error;
    proto::Value value;
    value.ParseFromString(outcome.result.detail());
    return value.text();
  }
  std::string format_history() {
    return evaluate_text("return format_value(alice.fields.history)");
  }
};

TEST_F(TableFieldTest, NestedTableStaysBoundAfterAFailedPcall) {
  evaluate_text("alice.fields.history = {{amount = 1000}, {amount = 10}}");
  evaluate_text(R"(
    for _, bill in ipairs({table.unpack(alice.fields.history)}) do
      bill.is_paid = pcall(function() bill.is_tried = true nimbara.burn_money(alice, bill.amount) end)
    end)");
  EXPECT_EQ(format_history(),
            "{1={amount=1000,is_paid=false},2={amount=10,is_paid=true,is_tried=true}}");
}

TEST_F(TableFieldTest, AssignmentCopiesTheTable) {
  evaluate_text(R"(
    local cart = nimbara.mint_item(alice, 'water').fields.notes
    cart[1] = 'paid' alice.fields.history = cart cart[1] = nil)");
  EXPECT_EQ(format_history(), "{1=paid}");
}

TEST_F(TableFieldTest, TableThatIsFilledAfterItsAssignmentIsSaved) {
  for (const std::string statements :
       {"list[1] = 10", "assert(#alice.fields.history == 0) list[1] = 10",
        "assert(pcall(table.insert, list, 10))",
        "table.insert(list, 10) table.insert(alice.fields.history, 10)"}) {
    evaluate_text("pcall(error) local list = {} alice.fields.history = list " + statements);
    EXPECT_EQ(format_history(), "{1=10}") << statements;
  }
}

TEST_F(TableFieldTest, FilledTableIsSavedBeforeItsItemIsMergedOrSent) {
  const std::string prefix = R"(
    local item, notes = nimbara.mint_item(alice, 'water'), {}
    item.fields.notes = notes notes[1] = 'poisoned' )";
  evaluate_text(prefix + "nimbara.mint_item(bob, 'water') nimbara.transfer_item(item, alice, bob)");
  EXPECT_EQ(evaluate_text("return format_value(bob.items[#bob.items - 1].fields.notes)"),
            "{1=poisoned}");
  evaluate_text(prefix + "nimbara.send_message(alice, bob, 'gift', {items = {item}})");
  EXPECT_THAT(record_.SerializeAsString(), HasSubstr("poisoned"));
}

TEST_F(TableFieldTest, FilledTableOverwritesNoOtherValue) {
  const std::pair<std::string, std::string> cases[] = {
      {"alice.fields.history = {1} list[1] = 2", "{1=1}"},
      {"alice.fields.history = nil list[1] = 2", "{}"},
      {"list[1] = 2 bob.fields.history = list", "{}"},
      {"list[1] = 2 bob.fields.history = {list}", "{}"},
      {"list[1] = 2 bob.fields.history[1] = list", "{}"},
      {"list[1] = 1 table.insert(alice.fields.history, 1) list[1] = nil", "{1=1}"},
      {"pcall(function() list[1] = 1 error() end) alice.fields.history = list", "{1=1}"},
      {"list[2] = 2 pcall(type, 1) list[1] = 1 alice.fields.history = list", "{1=1,2=2}"},
      {"list = {} pcall(function() alice.fields.history = list error() end) list[1] = 1", "{}"},
      {"bob.fields.history = {{}} list = bob.fields.history[1] bob.fields.history = nil "
       "alice.fields.history = list list[1] = 1",
       "{}"}};
  for (const auto& [statements, expected] : cases) {
    evaluate_text("local list = {} alice.fields.history = list " + statements);
    EXPECT_EQ(format_history(), expected) << statements;
  }
}

TEST_F(TableFieldTest, AmbiguousWriteAfterAnAssignmentIsAnError) {
  for (const std::string statements :
       {"list[1] = 1 alice.fields.history[1] = 2", "pcall(function() list[1] = 1 error() end)"}) {
    EXPECT_THAT(describe_run("local list = {} alice.fields.history = list " + statements),
                HasSubstr("assigned to field 'history'"));
  }
}

TEST_F(TableFieldTest, FilledTableIsSavedAfterFailedCallsThatLeftItUnchanged) {
  evaluate_text(R"(
    local list = {}
    alice.fields.history = list
    for index = 1, 300 do pcall(function() assert(index % 2 == 0) list[#list + 1] = {index} end) end)");
  evaluate_text("assert(#alice.fields.history == 150)");
  EXPECT_THAT(describe_run("local list = {} alice.fields.history = list list[1] = {1} "
                           "pcall(function() list[1][1] = 2 error() end)"),
              HasSubstr("assigned to field 'history'"));
}

TEST_F(TableFieldTest, TableStaysBoundWhenAssignedToItsOwnField) {
  evaluate_text(R"(
    local list = alice.fields.history
    list[1] = 'removed' alice.fields.history = list list[1] = nil)");
  EXPECT_EQ(format_history(), "{}");
}

TEST_F(TableFieldTest, AssignmentDoesNotChangeTheAssignedTable) {
  evaluate_text("local contract = {job} alice.fields.history = contract assert(contract[1] == job)",
                "local job = {}");
}

TEST_F(TableFieldTest, PcallIsNotChargedForAssignedTables) {
  evaluate_text(R"(
    for _ = 1, 20 do nimbara.mint_item(alice, 'water').fields.notes = {('x'):rep(100):byte(1, -1)} end
    for _ = 1, 300 do pcall(type, 1) end)");
}

TEST_F(TableFieldTest, NextVisitsAKeyThatARollbackRestored) {
  EXPECT_EQ(evaluate_text(R"(
    alice.fields.history = {a = 1, b = 2, c = 3}
    local bills, names = alice.fields.history, ''
    for name in next, bills do
      names = names .. name
      pcall(function() bills.b = nil for _ in next, bills do end error() end)
    end
    return names)"),
            "abc");
}

TEST_F(TableFieldTest, AssignedConstantIsCopied) {
  const std::string prelude = "local defaults = {list = {1}}";
  evaluate_text("alice.fields.history = defaults alice.fields.history.list[2] = 2", prelude);
  EXPECT_EQ(format_history(), "{list={1=1,2=2}}");
  evaluate_text("alice.fields.history = {{defaults}} alice.fields.history[1][1].list[1] = 3",
                prelude);
  EXPECT_EQ(format_history(), "{1={1={list={1=3}}}}");
}

TEST_F(TableFieldTest, ObjectOfAFailedPcallSharesNothingWithTheNextOne) {
  evaluate_text(R"(
    local undone
    pcall(function() undone = nimbara.mint_item(alice, 'water') undone.fields.notes[1] = 'a' error() end)
    local kept = nimbara.mint_item(alice, 'water')
    assert(#kept.fields.notes == 0 and kept ~= undone and not undone.is_accessible))");
}

TEST_F(TableFieldTest, PcallCatchesNoLimitOfAValue) {
  for (const std::string value : {"{('x'):rep(9000)}", "cycle"}) {
    EXPECT_THAT(describe_run("local cycle = {} cycle[1] = cycle "
                             "pcall(function() alice.fields.history = " +
                             value + " end)"),
                HasSubstr("a value "));
  }
}

TEST_F(TableFieldTest, ReadingAnEmptyDefaultChangesNothing) {
  proto::Content content = make_content(
      "nimbara.define_action('read', function(actor) return #actor.fields.history end)");
  content.mutable_types(0)->mutable_fields(3)->mutable_default_value()->mutable_table();
  load_content(content);
  ASSERT_EQ(format_detail(perform_action(make_script_action("read")).result), "integer: 0");
  EXPECT_TRUE(game::collect_saved_fields(*store_.get(alice).data).empty());
}

// The model is an ordinary table, to which the statements of failed calls are never applied.
TEST_F(TableFieldTest, RandomStatementsMatchOrdinaryTables) {
  const std::string body = R"(
    local function draw(count) seed = (seed * 1103515245 + 12345) % (1 << 31) return (seed >> 8) % count + 1 end
    local function draw_block(depth)
      local block = {}
      for index = 1, depth == 0 and 30 or 4 do
        local kind = draw(depth < 3 and 8 or 6)
        block[index] = {kind = kind, register = draw(3), key = 'k' .. draw(2), value = draw(99),
                        block = kind > 6 and draw_block(depth + 1)}
      end
      return block
    end
    local function run_block(block, fields, registers, is_model)
      for _, statement in ipairs(block) do
        local kind, register, key = statement.kind, statement.register, statement.key
        local target = registers[register]
        if kind == 1 then registers[register] = fields.history
        elseif kind == 2 then fields.history = {} if statement.value < 50 then registers[register] = fields.history end
        elseif kind == 3 then registers[register] = {} fields.history[key] = registers[register]
        elseif kind == 4 or kind == 5 then target[key] = statement.value
        elseif kind == 6 then if statement.value < 20 then fields.history = nil else target[key] = nil end
        elseif kind == 7 then assert(pcall(run_block, statement.block, fields, registers, is_model))
        elseif not is_model then
          pcall(function() run_block(statement.block, fields, {table.unpack(registers)}) error() end)
        end
      end
    end
    local block = draw_block(0)
    local model = setmetatable({}, {__index = function(self) self.history = {} return self.history end})
    run_block(block, model, {{}, {}, {}}, true)
    run_block(block, alice.fields, {{}, {}, {}})
    return format_value(model.history))";
  for (int seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    evaluate_text("alice.fields.history = nil");
    const std::string expected = evaluate_text(fmt::format("local seed = {}{}", seed, body));
    EXPECT_EQ(format_history(), expected) << "seed " << seed;
  }
}

TEST_F(TableFieldTest, TableThatAFailedPcallReadFirstStaysBound) {
  evaluate_text("alice.fields.history = {{}}");
  evaluate_text(R"(
    local entry
    pcall(function()
      assert(pcall(function() entry = alice.fields.history[1] entry.undone = 1 end))
      alice.fields.history = {'undone'}
      error()
    end)
    entry.kept = 1)");
  EXPECT_EQ(format_history(), "{1={kept=1}}");
}

class ThrowingHostTest : public RuntimeFixture {
 protected:
  std::uint64_t get_random_seed() override { throw std::runtime_error("no entropy"); }
};

TEST_F(ThrowingHostTest, PcallCatchesNoCppException) {
  for (const char* body : {"math.random()", "pcall(math.random)", "pcall(pcall, math.random)"})
    EXPECT_THAT(describe_run(body), HasSubstr("C++ exception")) << body;
}

}  // namespace
}  // namespace nimbara::script
