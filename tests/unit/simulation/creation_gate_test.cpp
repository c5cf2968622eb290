// on_create must not overwrite a write of an action or of another handler.
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

// create_sign stores its sign in the field `partner` of character 1, where increment_count finds
// it.
const std::string common_source = R"(
  local function create_sign(actor, x)
    actor.fields.partner = nimbara.create_object('sign', {position = {x = x, y = 100}})
  end
  local function increment_count()
    local sign = nimbara.get_object(1).fields.partner
    sign.fields.count = sign.fields.count + 1
  end
  local function await_target_reply() return nimbara.get_object(999).is_accessible end
  nimbara.define_action('create', function(actor) create_sign(actor, 400) end)
  nimbara.define_action('increment', increment_count)
  nimbara.define_action('increment_target', function(actor, arguments, sign)
    sign.fields.count = sign.fields.count + 1
  end)
  nimbara.define_action('report', function(actor)
    nimbara.emit_event('count_' .. actor.fields.partner.fields.count)
  end) )";
const std::string reset_source =
    "nimbara.on_create('sign', function(sign) sign.fields.count = 10 end) ";

class CreationGateTest : public ScriptFixture {
 protected:
  std::string read_count_event() {
    cluster_.run_for(3s);
    EXPECT_EQ(run_action(alice_, make_script_action("report")), proto::RESULT_OK);
    const std::vector<std::string> names = collect_event_names();
    return names.empty() ? "" : names.back();
  }

  [[nodiscard]] ObjectId find_sign() const {
    for (const Object& object : get_store().get_elements()) {
      if (object.id != ObjectId{} && object.data->kind() == proto::KIND_PROP) return object.id;
    }
    return {};
  }

  const ObjectId carol_ = add_character(480, 100);
};

TEST_F(CreationGateTest, ActionInTheStepOfTheCreationWaits) {
  start_with_script(common_source + reset_source);
  send_input(make_action_input(alice_, 1, make_script_action("create")));
  send_input(make_action_input(carol_, 1, make_script_action("increment")));
  EXPECT_EQ(read_count_event(), "count_11");
}

TEST_F(CreationGateTest, HandlerInTheSliceOfTheCreationWaits) {
  start_with_script(common_source + reset_source + R"(
    nimbara.on_timer('create', function(actor) create_sign(actor, 400) end)
    nimbara.on_timer('increment', increment_count)
    nimbara.define_action('start', function(actor)
      nimbara.set_timer(actor, 'create', 0.5)
      nimbara.set_timer(actor, 'increment', 0.5)
    end))");
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  EXPECT_EQ(read_count_event(), "count_11");
}

TEST_F(CreationGateTest, ContinuousCreationDoesNotDelayAnEdit) {
  const std::string source = R"(
    local function create_sign() nimbara.create_object('sign', {position = {x = 400, y = 100}}) end
    nimbara.on_create('sign', function() create_sign() nimbara.emit_event('create') end)
    nimbara.define_action('start', create_sign))";
  start_with_script(source);
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  reload_script(source + " nimbara.on_timer('unused', type)");
  cluster_.run_for(1s);
  EXPECT_GT(collect_event_names().size(), 10U);
  EXPECT_EQ(
      get_leader().get_heartbeats().at(get_session("west")).edit_progress().definition_version(),
      definition_.version());
}

TEST_F(CreationGateTest, ActionOnAnotherNodeWaits) {
  start_with_script(common_source + R"(
    nimbara.on_create('sign', function(sign) await_target_reply() sign.fields.count = 10 end))");
  get_leader().withholds_target_replies = true;
  ASSERT_EQ(run_action(alice_, make_script_action("create")), proto::RESULT_OK);
  send_input(make_action_input(bob_, 1, make_script_action("increment")));
  cluster_.run_for(1500ms);  // Longer than PartyPin::max_duration.
  get_leader().withholds_target_replies = false;
  EXPECT_EQ(read_count_event(), "count_11");
}

// A timer creates the sign within a step, so the sign leaves the west node before its on_create.
TEST_F(CreationGateTest, ActionWaitsOnANodeThatHasNotLoadedTheOnCreate) {
  start_with_script(common_source);
  east_host_.background_delay = {1s, 1s};
  reload_script(common_source + reset_source +
                R"(
    nimbara.on_timer('create', function(actor) create_sign(actor, 899) end)
    nimbara.define_action('start', function(actor) nimbara.set_timer(actor, 'create', 0.1) end))");
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  cluster_.run_for(300ms);
  ASSERT_EQ(run_action(bob_, make_script_action("increment_target", find_sign())),
            proto::RESULT_OK);
  EXPECT_EQ(read_count_event(), "count_11");
}

TEST_F(CreationGateTest, OnCreateHandlersThatUseEachOtherDoNotDeadlock) {
  start_with_script(R"(
    nimbara.on_create('sign', function(sign)
      nimbara.get_object(sign.fields.count).fields.text = 'paired'
      nimbara.emit_event('create')
    end)
    nimbara.define_action('start', function()
      for _, x in ipairs({410, 800}) do
        local first = nimbara.create_object('sign', {position = {x = 400, y = 100}})
        local second = nimbara.create_object('sign', {position = {x = x, y = 100}})
        first.fields.count, second.fields.count = second.id, first.id
      end
    end))");
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  cluster_.run_for(3s);
  EXPECT_THAT(collect_event_names(), ElementsAre("create", "create", "create", "create"));
}

// The sign's handler never uses the bank, so the two handlers form no cycle.
TEST_F(CreationGateTest, OnCreateWaitsForAnOnCreateThatWaits) {
  start_with_script(common_source + R"(
    nimbara.on_create('sign', function(sign) await_target_reply() sign.fields.count = 10 end)
    nimbara.on_create('bank', function() increment_count() nimbara.emit_event('increment') end)
    nimbara.define_action('create_bank', function() nimbara.create_object('bank') end))");
  get_leader().withholds_target_replies = true;
  ASSERT_EQ(run_action(alice_, make_script_action("create")), proto::RESULT_OK);
  cluster_.run_for(200ms);
  ASSERT_EQ(run_action(alice_, make_script_action("create_bank")), proto::RESULT_OK);
  cluster_.run_for(200ms);
  get_leader().withholds_target_replies = false;
  const std::string count_event = read_count_event();
  EXPECT_THAT(collect_event_names(), testing::Contains("increment"));
  EXPECT_EQ(count_event, "count_11");
}

// Each of the 5 signs of the cycle also has a waiter outside it. The signs alternate between nodes.
TEST_F(CreationGateTest, CycleOpensNoRootToAHandlerOutsideIt) {
  start_with_script(R"(
    nimbara.on_create('sign', function(sign)
      local is_in_cycle = sign.fields.text == 'cycle'
      local is_early = nimbara.get_object(sign.fields.count).fields.text ~= 'created'
      sign.fields.text = 'created'
      nimbara.emit_event(is_in_cycle and 'cycle' or is_early and 'early' or 'waiter')
    end)
    nimbara.on_timer('create', function()
      local signs = {}
      for index = 1, 10 do
        signs[index] = nimbara.create_object('sign', {position = {x = 400 + index % 2 * 400, y = 100}})
      end
      for index, sign in ipairs(signs) do
        sign.fields.count = signs[index % 5 + 1].id
        sign.fields.text = index <= 5 and 'cycle' or 'waiter'
      end
    end)
    nimbara.define_action('start', function(actor) nimbara.set_timer(actor, 'create', 0.1) end))");
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  cluster_.run_for(5s);
  const std::vector<std::string> names = collect_event_names();
  EXPECT_EQ(std::ranges::count(names, "cycle"), 5);
  EXPECT_EQ(std::ranges::count(names, "waiter"), 5);
}

}  // namespace
}  // namespace nimbara::simulation
