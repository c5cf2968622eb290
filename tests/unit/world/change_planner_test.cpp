#include "world/change_planner.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "authority/apply/authority.h"
#include "game/transaction/content.h"
#include "game/transaction/objects.h"
#include "tests/support/error_matchers.h"

namespace nimbara::world {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ChangePlannerTest : public testing::Test {
 protected:
  ChangePlannerTest() {
    proto::Record record;
    *record.mutable_create_world()->mutable_definition() =
        parse_world(files).make_initial_definition();
    authority.apply(LogIndex{1}, record);
  }

  std::optional<PlannedChange> plan_next_change() {
    return plan_change(parse_world(files), *authority.get_metadata().definition);
  }

  proto::Verdict apply_change(const PlannedChange& plan) {
    proto::Record record;
    *record.mutable_change_definition() = plan.change;
    return authority.apply(get_successor(authority.get_metadata().index), record).verdict;
  }

  PlannedChange apply_files() {
    PlannedChange plan = plan_next_change().value_or(PlannedChange{});
    EXPECT_EQ(apply_change(plan), proto::VERDICT_ACCEPTED);
    return plan;
  }

  SourceFiles files = get_starter_files();
  Authority authority;
};

TEST_F(ChangePlannerTest, ConcurrentChangesCreateEachPlacementOnce) {
  const PlannedChange concurrent_plan = plan_next_change().value_or(PlannedChange{});
  apply_files();

  EXPECT_EQ(apply_change(concurrent_plan), proto::VERDICT_STALE_DEFINITION);
  EXPECT_FALSE(plan_next_change());
  EXPECT_EQ(authority.get_store().get_object_count(), concurrent_plan.change.new_objects_size());
}

TEST_F(ChangePlannerTest, EditingRemovingAndRestoringAPlacementKeepsItsObject) {
  apply_files();
  const std::size_t object_count = authority.get_store().get_object_count();
  std::string text = files["world/placements.toml"];
  boost::replace_first(text, "balance = 100000", "balance = 1");

  files["world/placements.toml"] = text;
  EXPECT_THAT(apply_files().edited_keys, ElementsAre("treasury"));
  files["world/placements.toml"] = "";
  EXPECT_FALSE(plan_next_change());
  files["world/placements.toml"] = text + "[placements.second]\ntype = 'account'";
  const PlannedChange plan = apply_files();

  EXPECT_THAT(plan.created_keys, ElementsAre("second"));
  EXPECT_THAT(plan.edited_keys, IsEmpty());
  EXPECT_EQ(authority.get_store().get_object_count(), object_count + 1);
  EXPECT_EQ(authority.get_store().get(authority.find_key_owner("bank:treasury")).data->balance(),
            100'000);
}

TEST_F(ChangePlannerTest, RemembersWeapons) {
  const auto has_weapons = [&] {
    return game::Content(*authority.get_metadata().definition).has_weapons();
  };
  files = {{"world.toml", "bounds_m = [0, 0, 9, 9]\nspawn_points = [{ position_m = [1, 1] }]"}};
  authority = {};
  proto::Record record;
  *record.mutable_create_world()->mutable_definition() =
      parse_world(files).make_initial_definition();
  authority.apply(LogIndex{1}, record);
  files["world/types.toml"] = "[types.antique]\nkind = 'item'";
  apply_files();
  EXPECT_FALSE(has_weapons());

  files["world/crate.toml"] =
      "[placements.crate]\ntype = 'container'\nposition_m = [2, 2]\n"
      "items = [{ type = 'antique', weapon_damage = 5 }]";
  apply_files();
  EXPECT_TRUE(has_weapons());
  files.erase("world/crate.toml");
  EXPECT_FALSE(plan_next_change());
}

TEST_F(ChangePlannerTest, NewCharactersAwaitOnlyTheLatestEditOfALevel) {
  World world = parse_world(files);
  proto::WorldDefinition definition = *authority.get_metadata().definition;
  definition.add_districts();
  const auto apply_world = [&] {
    definition = plan_change(world, definition).value_or(PlannedChange{}).change.definition();
    return game::get_server_state(definition.new_character()).terrain_version();
  };
  EXPECT_EQ(apply_world(), 0U);
  world.definition.add_levels()->mutable_collision()->set_hash("bridge");
  const std::uint64_t version = apply_world();
  EXPECT_EQ(version, definition.version());
  EXPECT_FALSE(plan_change(world, definition));
  world.definition.set_interaction_radius_m(3);
  EXPECT_EQ(apply_world(), version);
}

TEST_F(ChangePlannerTest, RenamingAPlacementNeverCreatesItAgain) {
  std::string& text = files["world/vault.toml"] =
      "[placements.vault]\ntype = 'account'\nbalance = 9\n";
  apply_files();
  const std::size_t object_count = authority.get_store().get_object_count();

  text = "[placements.safe]\ntype = 'account'\nbalance = 8\n";
  EXPECT_THAT([&] { plan_next_change(); },
              throws_error_containing("placements.safe is new and placements.vault is missing"));
  text += "former_key = 'vault'\n";
  EXPECT_THAT(apply_files().edited_keys, ElementsAre("safe"));
  EXPECT_EQ(authority.get_store().get_object_count(), object_count);

  text = "[placements.safe]\ntype = 'account'\nbalance = 8\n[placements.till]\ntype = 'account'";
  const PlannedChange plan = apply_files();
  EXPECT_THAT(plan.created_keys, ElementsAre("till"));
  EXPECT_THAT(plan.edited_keys, IsEmpty());
}

TEST_F(ChangePlannerTest, FormerKeyCreatesThePlacementInANewWorld) {
  files["world/placements.toml"] = "[placements.safe]\ntype = 'account'\nformer_key = 'vault'";

  EXPECT_THAT(apply_files().created_keys, ElementsAre("safe"));
}

TEST_F(ChangePlannerTest, DeclaredRemovalAdmitsNewPlacements) {
  files["world/more.toml"] = "[placements.vault]\ntype = 'account'";
  apply_files();

  files["world.toml"].insert(0, "removed_placements = ['vault']\n");
  EXPECT_THAT([&] { plan_next_change(); }, throws_error_containing("placements.vault exists"));
  files["world/more.toml"] = "[placements.till]\ntype = 'account'";

  EXPECT_THAT(apply_files().created_keys, ElementsAre("till"));
}

TEST_F(ChangePlannerTest, InstanceCanBeRenamedButKeepsItsId) {
  std::string& text = files["world/more.toml"] = "instances = { cellar.id = 77, attic.id = 78 }";
  apply_files();

  text = "instances.attic.id = 78";
  EXPECT_THAT([&] { plan_next_change(); }, throws_error_containing("instances.cellar is missing"));
  text = "instances = { cellar.id = 78, attic.id = 77 }";
  EXPECT_THAT([&] { plan_next_change(); }, throws_error_containing("has another id"));
  text = "instances = { basement.id = 77, attic.id = 78 }";
  EXPECT_TRUE(plan_next_change());
}

TEST_F(ChangePlannerTest, FirstTemplateCreatesTheRegistryAndStaysATemplate) {
  apply_files();
  const std::string settings = "is_template = true, exit = { position_m = [1, 1] } }\n";
  std::string& text = files["world/more.toml"] = "instances.cellar = { id = 77, " + settings;
  EXPECT_THAT(apply_files().created_keys, ElementsAre("nimbara:instances"));
  text += "instances.attic = { id = 78, " + settings;
  EXPECT_THAT(apply_files().created_keys, testing::IsEmpty());

  text = "instances = { cellar.id = 77, attic.id = 78 }";
  EXPECT_THAT([&] { plan_next_change(); }, throws_error_containing("lacks is_template"));
}

TEST_F(ChangePlannerTest, ManyPlacementsTakeSeveralChanges) {
  std::string& text = files["world/placements.toml"] = "";
  for (int index = 0; index < 10; ++index) {
    text += fmt::format(
        "[placements.p{}]\ntype = 'account'\nitems = [{{ type = 'apartment_key', quantity = 2000 "
        "}}]\n",
        index);
  }
  int change_count = 1;
  while (apply_files().has_remaining_placements) ++change_count;

  EXPECT_GT(change_count, 1);
  EXPECT_EQ(authority.get_store().get_object_count(), 20'010U);
  EXPECT_FALSE(plan_next_change());
}

// Returns accounts whose keys are the prefix "p" and an index.
std::string make_large_placements(int count, bool has_unique_keys) {
  std::string text;
  for (int index = 0; index < count; ++index) {
    text += fmt::format(
        "[placements.p{}]\ntype = 'account'\n"
        "items = [{{ type = 'apartment_key', name = '{}', quantity = 2000 }}]\n",
        index, std::string(120, 'n'));
    if (has_unique_keys) text += fmt::format("unique_key = 'bank:{}'\n", index);
  }
  return text;
}

constexpr const char* keyed_account = "type = 'account'\nunique_key = 'bank:vault'\n";

TEST_F(ChangePlannerTest, FirstChangeCreatesEveryUniqueKey) {
  files["world/placements.toml"] =
      make_large_placements(5, false) + "[placements.vault]\n" + keyed_account +
      "[placements.wallet]\ntype = 'account'\n"
      "items = [{ type = 'apartment_key', unique_key = 'key:master' }]\n";

  const PlannedChange plan = apply_files();

  EXPECT_TRUE(plan.has_remaining_placements);
  EXPECT_THAT(plan.created_keys, testing::IsSupersetOf({"vault", "wallet"}));
}

TEST_F(ChangePlannerTest, TakenUniqueKeyRefusesTheFirstChange) {
  files["world/placements.toml"] = std::string("[placements.first]\n") + keyed_account;
  apply_files();
  files["world.toml"].insert(0, "removed_placements = ['first']\n");
  files["world/placements.toml"] =
      make_large_placements(5, true) + "[placements.vault]\n" + keyed_account;

  EXPECT_EQ(apply_change(plan_next_change().value_or(PlannedChange{})), proto::VERDICT_KEY_TAKEN);
}

TEST_F(ChangePlannerTest, DividesPlacementsWithUniqueKeysThatExceedOneChange) {
  files["world/placements.toml"] = make_large_placements(60, true);
  const World world = parse_world(files);

  while (const auto plan = plan_change(world, *authority.get_metadata().definition)) {
    ASSERT_LT(plan->change.ByteSizeLong(), 1U << 20U);
    ASSERT_EQ(apply_change(*plan), proto::VERDICT_ACCEPTED);
  }

  for (int index = 0; index < 60; ++index)
    EXPECT_NE(authority.find_key_owner(fmt::format("bank:{}", index)), ObjectId{});
}

// `apply` has looked the later keys up before the first change, but nothing reserves them.
TEST_F(ChangePlannerTest, KnownDefectKeyThatIsClaimedDuringADividedEditStopsIt) {
  files["world/placements.toml"] = "[placements.claimant]\ntype = 'account'\n";
  apply_files();
  proto::Record claim;
  claim.mutable_claim_key()->set_object(to_number(make_object_id({}, {}, 1)));
  claim.mutable_claim_key()->set_key("bank:59");
  files["world/placements.toml"] += make_large_placements(60, true);
  const World world = parse_world(files);
  const auto apply_next_change = [&] {
    return apply_change(plan_change(world, *authority.get_metadata().definition).value());
  };
  ASSERT_EQ(apply_next_change(), proto::VERDICT_ACCEPTED);
  ASSERT_EQ(authority.apply(get_successor(authority.get_metadata().index), claim).verdict,
            proto::VERDICT_ACCEPTED);

  proto::Verdict verdict = proto::VERDICT_ACCEPTED;
  while (verdict == proto::VERDICT_ACCEPTED) verdict = apply_next_change();
  EXPECT_EQ(verdict, proto::VERDICT_KEY_TAKEN);
}

TEST_F(ChangePlannerTest, NewObjectsAwaitNoLaterChange) {
  files["world/placements.toml"] =
      "[types.vault]\nkind = 'account'\n[placements.vault]\ntype = 'vault'\n"
      "unique_key = 'bank:vault'\n" +
      make_large_placements(9, false);

  ASSERT_TRUE(apply_files().has_remaining_placements);

  const Object& object = authority.get_store().get(authority.find_key_owner("bank:vault"));
  EXPECT_EQ(game::get_server_state(*object.data).script().definition_version(),
            authority.get_metadata().definition->version());
}

TEST_F(ChangePlannerTest, NamesATypeThatGetsAFurtherOnCreate) {
  const std::string handler = "nimbara.on_create('car', function() end)\n";
  files["world/more.toml"] = "[types.car]\nkind = 'vehicle'";
  apply_files();
  std::string& script = files["scripts/car.lua"] = handler + handler;
  EXPECT_THAT(apply_files().types_with_added_on_create, IsEmpty());
  script += "-- A comment\n";
  EXPECT_THAT(apply_files().types_with_added_on_create, IsEmpty());

  script += handler;

  EXPECT_THAT(apply_files().types_with_added_on_create, ElementsAre("car"));
}

// Release 0.2.0 saved definitions without migration_versions.
TEST_F(ChangePlannerTest, MigrationsOfADefinitionWithoutTheirListCannotBeRemoved) {
  files["world/more.toml"] = "[types.car]\nkind = 'vehicle'\nversion = 3";
  files["scripts/car.lua"] = "nimbara.define_migration('car', 3, function() end)\n";
  const World incomplete_world = parse_world(files);
  files["scripts/car.lua"] += "nimbara.define_migration('car', 2, function() end)\n";
  const World complete_world = parse_world(files);

  for (const char* script_prefix : {"", "error('this release does not load it') "}) {
    World saved_world = complete_world;
    for (auto& type : *saved_world.content.mutable_types()) type.clear_migration_versions();
    saved_world.content.mutable_scripts(0)->mutable_source()->insert(0, script_prefix);
    const proto::WorldDefinition saved = saved_world.make_initial_definition();

    EXPECT_THAT([&] { std::ignore = plan_change(incomplete_world, saved); },
                throws_error_containing("define_migration(\"car\", 2) was removed"));
    EXPECT_TRUE(plan_change(complete_world, saved));
  }
}

TEST_F(ChangePlannerTest, NewObjectsWaitForTheScriptsOfTheirEdit) {
  const auto get_required_version = [](const proto::ObjectData& data) {
    return game::get_server_state(data).script().definition_version();
  };
  apply_files();
  files["scripts/main.lua"] = "-- first";
  boost::replace_first(files["world.toml"], "balance = 500", "balance = 7");
  files["world/bakery.toml"] = R"(
    types.bakery.kind = "shop"
    placements.bakery = { type = "bakery", position_m = [5, 5] })";
  const proto::ChangeDefinition change = apply_files().change;
  const std::uint64_t version = change.definition().version();
  EXPECT_EQ(get_required_version(change.new_objects(0).data()), version);
  EXPECT_EQ(get_required_version(change.definition().new_character()), version);
  EXPECT_FALSE(plan_next_change());

  files["scripts/main.lua"] = "-- second";
  EXPECT_EQ(get_required_version(apply_files().change.definition().new_character()), version);
}

}  // namespace
}  // namespace nimbara::world
