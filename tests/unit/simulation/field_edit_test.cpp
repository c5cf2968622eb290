// Saved custom fields across edits of the world's files.
#include <boost/algorithm/string/replace.hpp>

#include "game/transaction/custom_fields.h"
#include "protocol/codec/client_definition.h"
#include "tests/unit/simulation/script_fixture.h"
#include "world/change_planner.h"

namespace nimbara::simulation {
namespace {

using testing::HasSubstr;
using testing::Not;

class FieldEditTest : public ScriptFixture {
 protected:
  FieldEditTest() {
    definition_ = world::parse_world(files_).make_initial_definition();
    start_cluster();
  }

  void edit_types(const std::string& text, const std::string& replacement) {
    ASSERT_THAT(files_["world.toml"], HasSubstr(text));
    boost::replace_all(files_["world.toml"], text, replacement);
  }
  void add_migration(const std::string& body) {
    edit_types("version = 1", "version = 2");
    set_migration(body);
  }
  void set_migration(const std::string& body) {
    files_["scripts/migration.lua"] =
        "nimbara.define_migration('card', 2, function(fields) " + body + " end)";
  }
  void apply_files() {
    install_definition(
        world::plan_change(world::parse_world(files_), definition_).value().change.definition());
  }
  // Release 0.2.0 saved no history.
  void apply_files_without_history() {
    proto::WorldDefinition definition = world::parse_world(files_).make_initial_definition();
    definition.set_version(definition_.version() + 1);
    install_definition(definition);
  }

  void run_script(ObjectId actor, const std::string& name, const std::string& arguments = "") {
    ASSERT_EQ(run_action(actor, make_script_action(name, {}, arguments)), proto::RESULT_OK);
  }
  ObjectId mint_card(ObjectId holder, const std::string& color_argument = "") {
    run_script(holder, "mint", color_argument);
    return get_store().get_held_ids(holder).back();
  }

  // As the client libraries compute them, from the public section and their definition.
  [[nodiscard]] std::string format_public_fields(ObjectId card) const {
    const game::Content content(make_client_definition(definition_));
    std::map<std::string, proto::Value> values;
    for (const proto::FieldDefinition& field : content.find_type("card")->fields()) {
      if (field.visibility() == proto::FieldDefinition::VISIBILITY_PUBLIC)
        values[field.name()] = field.default_value();
    }
    const proto::PublicState state = game::get_public_state(*get_object(card).data);
    for (const proto::Field& field : state.fields()) values[field.name()] = field.value();
    std::string text;
    for (const auto& [name, value] : values) text += name + "=" + value.text() + ";";
    return text;
  }

  // Checks each saved state in which bob is online.
  void expect_login_without_leak(ObjectId card, const std::string& secret) {
    proto::Input input = make_input(bob_);
    input.mutable_login()->set_nonce(99);
    for (int attempt = 0; attempt < 20; ++attempt) {
      send_input(input);
      if (cluster_.run_until([&] { return get_object(bob_).layers != 0; }, 20ms)) break;
    }
    ASSERT_NE(get_object(bob_).layers, 0);
    const proto::ObjectData data = *get_object(card).data;
    EXPECT_THAT(data.public_state() + data.controller_state(), Not(HasSubstr(secret)));
  }
  void make_bob_dormant() {
    log_out(bob_);
    ASSERT_TRUE(cluster_.run_until([&] { return get_object(bob_).session == SessionId{}; }, 5s));
  }

  world::SourceFiles files_{{"world.toml", R"(
    bounds_m = [0, 0, 1000, 1000]
    spawn_points = [{ position_m = [1, 1] }]
    [types.card]
    kind = "item"
    version = 1
    max_stack_size = 10
    fields.color = { type = "text", visibility = "public", default = "white" }
    fields.notes = { type = "text", visibility = "controller" }
    fields.pin = { type = "text" })"},
                            {"scripts/main.lua", R"(
    nimbara.define_action('mint', function(actor, color) nimbara.mint_item(actor, 'card', 1, {fields = {color = color}}) end)
    nimbara.define_action('paint', function(actor, color) actor.items[1].fields.color = color end)
    nimbara.define_action('expect', function(actor, color) assert(actor.items[1].fields.color == color) end)
    nimbara.define_action('merge', function(actor) nimbara.merge_stacks(actor.items[2], actor.items[1]) end)
    nimbara.define_action('fill', function(actor)
      for _, name in ipairs({'color', 'notes', 'pin'}) do actor.items[1].fields[name] = ('x'):rep(8000) end
    end))"}};
};

TEST_F(FieldEditTest, MigrationThatAFullShardHasRefusedIsRepeated) {
  const ObjectId card = mint_card(alice_);
  const auto set_state_full = [&](bool is_full) {
    run_on_leader([is_full, session = get_object(alice_).session](FakeLeader& leader) {
      proto::FromReplica message;
      message.mutable_restrictions()->set_is_state_full(is_full);
      leader.send_to_session(session, message);
    });
    cluster_.run_for(200ms);
  };
  set_state_full(true);
  add_migration("fields.notes = ('-'):rep(2000)");
  apply_files();
  cluster_.run_for(200ms);
  ASSERT_EQ(get_object(card).data->state_version(), 1U);

  set_state_full(false);
  EXPECT_EQ(get_object(card).data->state_version(), 2U);
}

TEST_F(FieldEditTest, ValuesFollowTheirVisibilityWithoutAHandler) {
  const ObjectId card = mint_card(alice_, "text: 'red'");
  const ObjectId dormant_card = mint_card(bob_, "text: 'red'");
  make_bob_dormant();

  edit_types(R"("public")", R"("server")");
  apply_files();
  EXPECT_EQ(format_public_fields(card), "");
  expect_login_without_leak(dormant_card, "red");
  run_script(bob_, "expect", "text: 'red'");

  edit_types(R"("server")", R"("public")");
  apply_files();
  for (const ObjectId id : {card, dormant_card}) EXPECT_EQ(format_public_fields(id), "color=red;");
  mint_card(alice_, "text: 'red'");
  run_script(alice_, "merge");
}

TEST_F(FieldEditTest, RepairsValuesThatAnEarlierReleaseLeftInTheirFormerSection) {
  const ObjectId card = mint_card(bob_, "text: 'red'");
  make_bob_dormant();
  edit_types(R"("public")", R"("server")");
  apply_files_without_history();
  expect_login_without_leak(card, "red");
}

TEST_F(FieldEditTest, RemovedFieldIsHiddenAndReturnsWithItsValues) {
  const ObjectId red_card = mint_card(alice_, "text: 'red'");
  const ObjectId white_card = mint_card(alice_);
  edit_types("fields.color", "# fields.color");
  apply_files();
  EXPECT_EQ(format_public_fields(red_card), "");
  EXPECT_THAT(make_client_definition(definition_).content(), Not(HasSubstr("white")));

  edit_types("# fields.color", "fields.color");
  edit_types("white", "black");
  apply_files();
  EXPECT_EQ(format_public_fields(red_card), "color=red;");
  EXPECT_EQ(format_public_fields(white_card), "color=white;");
}

TEST_F(FieldEditTest, FullSectionsFitTheServerSection) {
  const ObjectId card = mint_card(alice_);
  run_script(alice_, "fill");
  edit_types(R"("public")", R"("server")");
  edit_types(R"("controller")", R"("server")");
  apply_files();
  EXPECT_EQ(game::get_server_state(*get_object(card).data).fields_size(), 3);
  run_script(alice_, "paint", "text: 'shorter'");
}

TEST_F(FieldEditTest, MigrationReadsAValueThatEqualsTheDefault) {
  const ObjectId card = mint_card(alice_, "text: 'white'");
  const ObjectId dormant_card = mint_card(bob_);
  make_bob_dormant();

  // A field is nil in the migration that adds it, and has its default in the next one.
  files_["world.toml"] += R"(
    fields.border = { type = "text", visibility = "public", default = "thin" }
    fields.label = { type = "text", visibility = "public" })";
  add_migration("fields.label = fields.label or fields.color");
  apply_files();
  EXPECT_EQ(format_public_fields(card), "border=thin;color=white;label=white;");

  edit_types("version = 2", "version = 3");
  files_["scripts/migration.lua"] += R"(
    nimbara.define_migration('card', 3, function(fields) fields.border = fields.border:upper() end))";
  apply_files();
  log_in(bob_);
  run_script(bob_, "expect", "text: 'white'");
  for (const ObjectId id : {card, dormant_card})
    EXPECT_EQ(format_public_fields(id), "border=THIN;color=white;label=white;");
}

TEST_F(FieldEditTest, ChangedDefaultAppliesOnlyToLaterObjects) {
  const ObjectId card = mint_card(alice_);
  const ObjectId dormant_card = mint_card(bob_, "text: 'white'");
  make_bob_dormant();
  edit_types("white", "black");
  apply_files();
  const ObjectId black_card = mint_card(alice_);
  edit_types("black", "green");
  apply_files();

  for (const ObjectId id : {card, dormant_card, mint_card(alice_, "text: 'white'")})
    EXPECT_EQ(format_public_fields(id), "color=white;");
  EXPECT_EQ(format_public_fields(black_card), "color=black;");
  log_in(bob_);
  run_script(bob_, "expect", "text: 'white'");
  run_script(bob_, "paint");
  EXPECT_EQ(format_public_fields(dormant_card), "color=green;");

  add_migration("");
  apply_files();
  EXPECT_EQ(get_object(card).data->state_version(), 2U);
  EXPECT_EQ(format_public_fields(card), "color=white;");
}

TEST_F(FieldEditTest, MigratesObjectsThatNoScriptReads) {
  const ObjectId card = mint_card(alice_);
  const ObjectId dormant_card = mint_card(bob_, "text: 'red'");
  make_bob_dormant();
  edit_types("fields.color", "fields.paint");
  edit_types("white", "black");
  add_migration("fields.paint = fields.color");
  apply_files();
  EXPECT_EQ(format_public_fields(card), "paint=white;");
  expect_login_without_leak(dormant_card, "color");
  EXPECT_EQ(format_public_fields(dormant_card), "paint=red;");
}

TEST_F(FieldEditTest, FailingMigrationLosesAndRevealsNothing) {
  const ObjectId card = mint_card(alice_);
  run_script(alice_, "fill");
  edit_types(R"("public")", R"("server")");
  edit_types(R"(pin = { type = "text")", R"(pin = { type = "text", visibility = "public")");
  add_migration("error('broken')");
  apply_files();
  cluster_.run_for(1s);
  EXPECT_EQ(format_public_fields(card), "pin=;");
  EXPECT_THAT(collect_event_names(), ElementsAre("script_error"));

  set_migration("fields.pin = #fields.pin .. ' digits'");
  apply_files();
  EXPECT_EQ(format_public_fields(card), "pin=8000 digits;");
}

TEST_F(FieldEditTest, HandlerDoesNotFailOverQueuedMigrations) {
  for (int index = 0; index < 20; ++index) mint_card(bob_);
  make_bob_dormant();
  east_host_.script_instruction_duration = 50ns;
  add_migration("for _ = 1, 300000 do end");
  files_["scripts/login.lua"] = R"(
    nimbara.on_login(function(actor)
      for _, card in ipairs(actor.items) do assert(card.fields.color) end
      if #actor.items > 0 then nimbara.emit_event('login') end
    end))";
  apply_files();
  log_in(bob_);
  cluster_.run_for(2s);
  EXPECT_THAT(collect_event_names(), ElementsAre("login"));
}

TEST_F(FieldEditTest, ScriptErrorDoesNotWaitForQueuedMigrations) {
  for (int index = 0; index < 200; ++index) mint_card(bob_);
  east_host_.script_instruction_duration = 500ns;
  add_migration("for _ = 1, 30000 do end");
  files_["scripts/read.lua"] = R"(
    nimbara.define_action('read_last_card', function(actor)
      assert(actor.items[200].fields.color)
      error('unrelated to the migrations')
    end))";
  apply_files();
  EXPECT_EQ(run_action(bob_, make_script_action("read_last_card", {}, "")),
            proto::RESULT_SCRIPT_ERROR);
  const auto is_unmigrated = [&](ObjectId id) { return get_object(id).data->state_version() == 1; };
  EXPECT_GT(std::ranges::count_if(get_store().get_held_ids(bob_), is_unmigrated), 100);
}

TEST_F(FieldEditTest, ItemOfAnEarlierDefinitionIsUpdatedWhenItArrives) {
  const ObjectId card = mint_card(bob_, "text: 'red'");
  east_host_.background_delay = {5s, 5s};
  edit_types(R"("public")", R"("server")");
  apply_files();
  ASSERT_EQ(run_action(bob_, make_item_action(alice_, "remote_give", card)), proto::RESULT_OK);
  ASSERT_TRUE(cluster_.run_until([&] { return !get_store().get_held_ids(alice_).empty(); }, 1s));
  EXPECT_EQ(format_public_fields(card), "");
}

TEST_F(FieldEditTest, NodeWithAnEarlierDefinitionNeitherRevealsNorMisreadsAnObject) {
  const ObjectId card = mint_card(alice_, "text: 'red'");
  east_host_.background_delay = {1500ms, 1500ms};
  edit_types(R"("public")", R"("server")");
  add_migration("fields.color = 'dark ' .. fields.color");
  boost::replace_all(files_["scripts/main.lua"], "== color", "== 'dark ' .. color");
  apply_files();
  ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(800, 100))),
            proto::RESULT_OK);
  cluster_.run_for(500ms);
  ASSERT_EQ(get_object(alice_).partition, east_partition);
  EXPECT_EQ(format_public_fields(card), "");
  run_script(alice_, "expect", "text: 'red'");
}

TEST_F(FieldEditTest, NodeWithAnEarlierDefinitionDoesNotResetAWidenedField) {
  files_["world.toml"] += "\nfields.credit.type = 'integer'";
  files_["scripts/credit.lua"] = R"(
    nimbara.define_action('add', function(actor, amount)
      actor.items[1].fields.credit = actor.items[1].fields.credit + amount
    end))";
  apply_files();
  const ObjectId card = mint_card(alice_);
  east_host_.background_delay = {1500ms, 1500ms};
  edit_types("'integer'", "'number'");
  apply_files();
  run_script(alice_, "add", "number: 1000.5");
  ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(800, 100))),
            proto::RESULT_OK);
  cluster_.run_for(500ms);
  run_script(alice_, "add", "integer: 1");
  EXPECT_EQ(game::collect_saved_fields(*get_object(card).data)["credit"].number(), 1001.5);
}

}  // namespace
}  // namespace nimbara::simulation
