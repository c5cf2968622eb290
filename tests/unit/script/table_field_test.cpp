// The tables of fields within one handler, with and without pcall.
#include "tests/unit/raft/planted_bug_scope.h"
#include "tests/unit/script/runtime_fixture.h"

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

TEST_F(TableFieldTest, TableMayHaveAGapDuringACallThatDoesNotReadIt) {
  for (const std::string call :
       {"pcall(error)", "nimbara.burn_item(nimbara.mint_item(alice, 'water'), alice)",
        "nimbara.send_message(alice, alice, 'letter')"}) {
    evaluate_text("alice.fields.history = {1, 2} local list = alice.fields.history list[1] = nil " +
                  call + " list[1] = 3");
    EXPECT_EQ(format_history(), "{1=3,2=2}") << call;
  }
}

TEST_F(TableFieldTest, InvalidTableIsAnErrorOnceItIsRead) {
  EXPECT_THAT(describe_run("alice.fields.history[2] = 1 pcall(error)"), HasSubstr("without gaps"));
  EXPECT_THAT(describe_run(R"(
    local water = nimbara.mint_item(alice, 'water', 2)
    water.fields.notes[2] = 1 nimbara.split_stack(water, 1) water.fields.notes[2] = nil)"),
              HasSubstr("without gaps"));
  EXPECT_THAT(describe_run("local list = alice.fields.history list[1] = list pcall(error)"),
              HasSubstr("contains itself"));
}

TEST_F(TableFieldTest, AssignmentCopiesTheTable) {
  evaluate_text(R"(
    local cart = nimbara.mint_item(alice, 'water').fields.notes
    cart[1] = 'paid' alice.fields.history = cart cart[1] = nil)");
  EXPECT_EQ(format_history(), "{1=paid}");
}

TEST_F(TableFieldTest, WriteToAnAssignedTableIsAnError) {
  for (const std::string statements :
       {"list[3] = 10", "list[2] = nil", "list[2] = 2.0", "list[1].is_paid = true",
        "list[7] = print", "list[1][1] = list", "list[3] = 1 alice.fields.history[3] = 2",
        "pcall(function() list[3] = 1 error() end)",
        "list[3] = 1 pcall(function() alice.fields.history = list error() end)",
        "list[3] = 1 alice.fields.history = {table.unpack(alice.fields.history)}"}) {
    EXPECT_THAT(describe_run("local list = {{}, 2}\nalice.fields.history = list\n" + statements),
                HasSubstr("main.lua:2: the table that this line assigned to field 'history'"))
        << statements;
  }
}

TEST_F(TableFieldTest, WriteToTheTableOfAMintedMergedOrSentItemIsAnError) {
  for (const std::string statements :
       {"", "nimbara.mint_item(bob, 'water') nimbara.transfer_item(item, alice, bob)",
        "nimbara.send_message(alice, bob, 'gift', {items = {item}})"}) {
    EXPECT_THAT(describe_run(R"(
      local notes = {}
      local item = nimbara.mint_item(alice, 'water', 1, {fields = {notes = notes}})
      notes[1] = 'poisoned' )" +
                             statements),
                HasSubstr("assigned to field 'notes'"))
        << statements;
  }
}

// The parameter removes `item`, whose field is `notes`.
class RemovedObjectTest : public TableFieldTest, public testing::WithParamInterface<const char*> {
 protected:
  static std::string make_body(const std::string& statements) {
    return fmt::format(R"(
      local function remove_item(item) {} end
      alice.fields.history = nil
      local item = nimbara.mint_item(alice, 'water', 1, {{fields = {{notes = {{{{}}}}}}}})
      local notes = item.fields.notes
      {})",
                       GetParam(), statements);
  }
};

INSTANTIATE_TEST_SUITE_P(
    Removals, RemovedObjectTest,
    testing::Values("nimbara.send_message(alice, bob, 'gift', {items = {item}})",
                    "local bag = nimbara.mint_item(alice, 'water') "
                    "nimbara.transfer_item(item, alice, bag) "
                    "nimbara.send_message(alice, bob, 'gift', {items = {bag}})",
                    "nimbara.mint_item(bob, 'water').fields.notes = "
                    "nimbara.copy_table(item.fields.notes) "
                    "nimbara.transfer_item(item, alice, bob)",
                    "local stack = nimbara.mint_item(alice, 'water') "
                    "stack.fields.notes = nimbara.copy_table(item.fields.notes) "
                    "nimbara.merge_stacks(item, stack)",
                    "nimbara.burn_item(item, alice)"));

TEST_P(RemovedObjectTest, LaterWriteToItsTableIsAnError) {
  for (const std::string statements :
       {"remove_item(item) notes[2] = 1", "remove_item(item) notes[1].is_sealed = true",
        "remove_item(item) notes[2] = notes pcall(type, 1)",
        "assert(pcall(remove_item, item)) notes[1] = nil"}) {
    EXPECT_THAT(describe_run(make_body(statements)),
                HasSubstr("main.lua:2: a table of field 'notes' was changed after this line"))
        << statements;
  }
}

TEST_P(RemovedObjectTest, HidesNoWriteToAnAssignedTable) {
  EXPECT_THAT(
      describe_run(make_body("alice.fields.history = notes notes[2] = 1 remove_item(item)")),
      HasSubstr("assigned to field 'history'"));
}

TEST_P(RemovedObjectTest, EarlierOrSavedWriteIsNoError) {
  for (const std::string statements :
       {"notes[2] = 1 remove_item(item) alice.fields.history = nimbara.copy_table(notes)",
        "remove_item(item) notes[2] = 1 alice.fields.history = notes",
        "pcall(function() remove_item(item) error() end) notes[2] = 1 "
        "alice.fields.history = nimbara.copy_table(item.fields.notes)"}) {
    evaluate_text(make_body(statements));
    EXPECT_EQ(format_history(), "{1={},2=1}") << statements;
  }
}

TEST_F(TableFieldTest, WriteThatAFieldSavesOrThatFollowsACopyIsNoError) {
  const std::pair<std::string, std::string> cases[] = {
      {"list[1] = 2 bob.fields.history = list", "{}"},
      {"list[1] = 2 bob.fields.history = {list}", "{}"},
      {"list[1] = 2 bob.fields.history[1] = list", "{}"},
      {"list[1] = 1 table.insert(alice.fields.history, 1) list[1] = nil", "{1=1}"},
      {"pcall(function() list[1] = 1 error() end) alice.fields.history = list", "{1=1}"},
      {"list[2] = 2 pcall(type, 1) list[1] = 1 alice.fields.history = list", "{1=1,2=2}"},
      {"list = {} pcall(function() alice.fields.history = list error() end) list[1] = 1", "{}"},
      {"list = bob.fields.history alice.fields.history = {list} list[1] = 1", "{1={}}"},
      {"list = {{1}} alice.fields.history = nimbara.copy_table(list) list[1][1] = nil",
       "{1={1=1}}"}};
  for (const auto& [statements, expected] : cases) {
    evaluate_text("bob.fields.history = nil local list = {} alice.fields.history = list " +
                  statements);
    EXPECT_EQ(format_history(), expected) << statements;
  }
}

// Runs each program on two models, in which an assignment copies or keeps a reference, and then on
// fields. It may fail only if it writes to a table that it has assigned. Otherwise it has the
// result of both models, or of the first alone if it relies on the copy: it assigns a table twice
// or from a field, or it changes the field's copy and then reads the original or removes a key from
// it.
class RandomAssignmentTest : public TableFieldTest {
 protected:
  static constexpr int seed_count = 1'500;
  static constexpr const char* source = R"(
    local function format_fields(owners) return format_value({owners[1].history, owners[2].history}) end
    local function mark_tables(value, marks)
      if type(value) ~= 'table' then return false end
      local was_marked = marks[value]
      marks[value] = true
      for _, element in pairs(value) do was_marked = mark_tables(element, marks) or was_marked end
      return was_marked
    end
    local function copy_value(value, originals)
      if type(value) ~= 'table' then return value end
      local copy = {}
      for key, element in pairs(value) do copy[key] = copy_value(element, originals) end
      if originals then originals[copy] = value end
      return copy
    end
    local function contains_marked_table(value, marks)
      if type(value) ~= 'table' then return false end
      for _, element in pairs(value) do if contains_marked_table(element, marks) then return true end end
      return marks[value]
    end
    local function run_program(seed, owners, mode)
      local function draw(count) seed = (seed * 1103515245 + 12345) % (1 << 31) return (seed >> 16) % count + 1 end
      local registers, assigned, related = {{}, {k1 = 0}, {}}, {}, {}
      local originals, outdated = {}, {}
      local has_alias, has_later_write, uses_outdated = false, false, false
      for step = 1, 4 + draw(10) do
        local kind, index, other, key, owner = draw(12), draw(3), draw(3), 'k' .. draw(2), owners[draw(2)]
        local target = registers[index]
        if kind == 6 and outdated[target] or kind == 10 and contains_marked_table(target, outdated) then uses_outdated = true end
        if kind <= 6 then
          if originals[target] then outdated[originals[target]] = true end
          has_later_write = has_later_write or assigned[target]
          target[key] = kind <= 2 and step or kind <= 5 and {} or nil
          if type(target[key]) == 'table' then registers[other] = target[key] end
          if related[target] then mark_tables(target, related) end
        elseif kind <= 8 then
          has_alias = mark_tables(target, related) or has_alias
          mark_tables(target, assigned)
          if mode == 'copy' and target ~= owner.history then target = copy_value(target, originals) end
          if kind == 7 then owner.history = target else assert(pcall(function() owner.history = target end)) end
        elseif kind == 9 then
          registers[index] = owner.history
          mark_tables(owner.history, related)
        elseif kind == 10 then owner.history = (mode == 'fields' and nimbara.copy_table or copy_value)(target)
        elseif kind == 11 then owner.history = mode ~= 'fields' and {} or nil
        elseif mode == 'fields' then
          pcall(function() owner.history[key] = -1 owner.history = target error() end)
        end
      end
      return format_fields(owners), has_alias or false, has_later_write or false, uses_outdated
    end
    nimbara.define_action('run_models', function(alice, seed)
      alice.fields.history, nimbara.get_object(2).fields.history = nil, nil
      local copy_result, _, has_later_write, uses_outdated = run_program(seed, {{history = {}}, {history = {}}}, 'copy')
      local reference_result, has_alias = run_program(seed, {{history = {}}, {history = {}}}, 'reference')
      return {copy_result, has_later_write, has_alias or uses_outdated or copy_result == reference_result}
    end)
    nimbara.define_action('run_program', function(alice, seed)
      run_program(seed, {alice.fields, nimbara.get_object(2).fields}, 'fields')
    end)
    nimbara.define_action('format_fields', function(alice)
      return format_fields({alice.fields, nimbara.get_object(2).fields})
    end))";

  Outcome call_action(const std::string& name, int seed) {
    return perform_action(make_script_action(name, {}, fmt::format("integer: {}", seed)));
  }

  proto::Value evaluate_action(const std::string& name, int seed) {
    const Outcome outcome = call_action(name, seed);
    if (!outcome.error.empty()) throw std::runtime_error(outcome.error);
    proto::Value value;
    value.ParseFromString(outcome.result.detail());
    return value;
  }

  std::vector<int> find_violating_seeds() {
    load_script(std::string(formatter_source) + source);
    std::vector<int> seeds;
    for (int seed = 1; seed <= seed_count; ++seed) {
      const proto::Value::List models = evaluate_action("run_models", seed).list();
      const bool may_fail = models.elements(1).boolean();
      const bool may_commit = models.elements(2).boolean();
      const std::string error = call_action("run_program", seed).error;
      const std::string saved = evaluate_action("format_fields", seed).text();
      if (!error.empty()) ++error_count_;
      const bool is_valid =
          error.empty() ? may_commit && saved == models.elements(0).text()
                        : may_fail && saved == "{1={},2={}}" &&
                              error.find("assigned to field 'history'") != std::string::npos;
      if (!is_valid) seeds.push_back(seed);
    }
    return seeds;
  }

  int error_count_ = 0;
};

TEST_F(RandomAssignmentTest, LosesNoWriteSilently) {
  EXPECT_THAT(find_violating_seeds(), testing::IsEmpty());
  EXPECT_GT(error_count_, seed_count / 10);
  EXPECT_LT(error_count_, seed_count / 2);
}

TEST_F(RandomAssignmentTest, DetectsThePlantedBug) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const raft::PlantedBugScope scope("ignore_nested_assigned_table");
  EXPECT_THAT(find_violating_seeds(), testing::Not(testing::IsEmpty()));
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
