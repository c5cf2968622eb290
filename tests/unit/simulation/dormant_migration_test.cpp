// After any sequence of accepted edits, an object that was dormant equals one that stayed live.
#include <gtest/gtest-spi.h>

#include <array>
#include <random>

#include "game/transaction/objects.h"
#include "tests/unit/script/runtime_fixture.h"
#include "world/change_planner.h"

namespace nimbara::simulation {
namespace {

constexpr std::array type_names{"integer", "number", "text", "table"};
constexpr std::array visibility_names{"server", "controller", "public"};

// The field `trace` records every name, type and value that a migration has read.
constexpr const char* common_source = R"(
  local function record_input(fields)
    local parts = {}
    for name, value in pairs(fields) do
      if name ~= 'trace' then
        parts[#parts + 1] = name .. '=' .. (type(value) == 'table' and '#' .. table.concat(value) or value)
      end
    end
    fields.trace = fields.trace .. table.concat(parts, ',') .. ';'
  end
  nimbara.define_action('mint', function(actor, fields) nimbara.mint_item(actor, 'card', 1, {fields = fields}) end)
)";

class DormantMigrationTest : public script::RuntimeFixture {
 protected:
  // Returns false if `apply` refuses the edit.
  bool apply_edit(int version, const std::string& fields, const std::string& source) {
    const world::World world = world::parse_world(
        {{"world.toml", fmt::format("bounds_m = [0, 0, 999, 999]\n"
                                    "spawn_points = [{{ position_m = [1, 1] }}]\n"
                                    "[types.card]\nkind = 'item'\nversion = {}\n"
                                    "fields.trace.type = 'text'\n{}",
                                    version, fields)},
         {"scripts/main.lua", common_source + source}});
    try {
      if (const auto plan = world::plan_change(world, definition_))
        definition_ = plan->change.definition();
    } catch (const std::runtime_error&) {
      return false;
    }
    load_content(game::Content(definition_).get_message());
    return true;
  }

  // Loads the content as release 0.3.0 saved it.
  void clear_type_history() {
    proto::Content content = content_.get_message();
    for (proto::TypeDefinition& type : *content.mutable_types()) {
      type.clear_former_versions();
      for (proto::FieldDefinition& field : *type.mutable_fields()) field.clear_former_settings();
    }
    load_content(content);
  }

  ObjectId mint_card(const std::string& action = "mint") {
    EXPECT_EQ(perform_action(script::make_script_action(action)).error, "");
    return store_.get_held_ids(game::alice).back();
  }

  // Updates `card` as its node does, and returns its saved state.
  std::string update_card(ObjectId card) {
    game::Transaction transaction = begin_transaction(game::alice);
    while (game::needs_migration(content_, store_.get(card)) && !HasFailure()) {
      const script::Outcome outcome = runtime_->run_migration(transaction, card);
      EXPECT_EQ(outcome.result.code(), proto::RESULT_OK) << outcome.error;
    }
    game::relocate_fields(transaction, card);
    const proto::ObjectData& data = *store_.get(card).data;
    return fmt::format("public {} controller {} server {}",
                       game::get_public_state(data).ShortDebugString(),
                       game::get_controller_state(data).ShortDebugString(),
                       game::get_server_state(data).ShortDebugString());
  }
};

TEST_F(DormantMigrationTest, ValuePassesThroughAVersionThatAnEditSkipped) {
  ASSERT_TRUE(apply_edit(1, "fields.first = { type = 'text', default = 'kept' }", ""));
  const ObjectId card = mint_card();
  ASSERT_TRUE(apply_edit(3, "fields.third.type = 'text'", R"(
    nimbara.define_migration('card', 2, function(fields) fields.second = fields.first end)
    nimbara.define_migration('card', 3, function(fields) fields.third = fields.second end))"));
  EXPECT_THAT(update_card(card), testing::HasSubstr("kept"));
}

TEST_F(DormantMigrationTest, UndeclaredValueAwaitsOnlyADeclarationOfItsOwnVersion) {
  std::string source = R"(nimbara.define_migration('card', 2, function(fields)
    fields.credit, fields.debt, fields.cycle, fields.callback = 400, 700, fields, print end) )";
  const std::string credit_field = "fields.credit = { type = 'number', visibility = 'public' }\n";
  ASSERT_TRUE(apply_edit(1, "", ""));
  const ObjectId live_card = mint_card();
  const ObjectId migrated_card = mint_card();
  const ObjectId dormant_card = mint_card();
  ASSERT_TRUE(apply_edit(2, "", source));
  update_card(live_card);
  update_card(migrated_card);
  ASSERT_TRUE(apply_edit(2, credit_field, source));
  update_card(live_card);
  source += "nimbara.define_migration('card', 3, record_input)";
  ASSERT_TRUE(apply_edit(3, credit_field + "fields.debt.type = 'integer'", source));
  const std::string expected_state = update_card(live_card);
  EXPECT_THAT(expected_state, testing::HasSubstr("number: 400"));
  EXPECT_THAT(expected_state, testing::Not(testing::HasSubstr("700")));
  EXPECT_EQ(update_card(migrated_card), expected_state);
  EXPECT_EQ(update_card(dormant_card), expected_state);
}

TEST_F(DormantMigrationTest, MigrationsOfEachEditHaveTheirOwnBudget) {
  std::string source;
  ASSERT_TRUE(apply_edit(1, "", source));
  const ObjectId live_card = mint_card();
  const ObjectId dormant_card = mint_card();
  for (const int version : {2, 3}) {
    source += fmt::format(
        "nimbara.define_migration('card', {}, function() for _ = 1, 600000 do end end) ", version);
    ASSERT_TRUE(apply_edit(version, "", source));
    update_card(live_card);
  }
  EXPECT_EQ(update_card(dormant_card), update_card(live_card));
}

TEST_F(DormantMigrationTest, MigrationAcceptsASectionThatAnEditHasOverfilled) {
  ASSERT_TRUE(apply_edit(
      1, "fields.a.type = 'text'\nfields.b = { type = 'text', visibility = 'public' }", R"(
    local text = ('x'):rep(8000)
    nimbara.define_action('fill', function(actor) nimbara.mint_item(actor, 'card', 1, {fields = {a = text}}).fields.b = text end))"));
  const ObjectId card = mint_card("fill");
  ASSERT_TRUE(apply_edit(2, "fields.a.type = 'text'\nfields.b.type = 'text'",
                         "nimbara.define_migration('card', 2, function() end)"));
  EXPECT_GT(update_card(card).size(), 16'000U);
}

TEST_F(DormantMigrationTest, LaterEditCorrectsTheTypeOfAMigratedField) {
  std::string source = "nimbara.define_migration('card', 2, function(fields) fields.a = 1.5 end) ";
  ASSERT_TRUE(apply_edit(1, "", ""));
  const ObjectId card = mint_card();
  ASSERT_TRUE(apply_edit(2, "fields.a.type = 'integer'", source));
  ASSERT_TRUE(apply_edit(2, "fields.a.type = 'number'", source));
  EXPECT_THAT(update_card(card), testing::HasSubstr("number: 1.5"));

  source += "nimbara.define_migration('card', 3, function(fields) fields.a = 'high' end) ";
  ASSERT_TRUE(apply_edit(3, "fields.a.type = 'number'", source));
  ASSERT_TRUE(apply_edit(4, "fields.a.type = 'text'",
                         source + "nimbara.define_migration('card', 4, function() end)"));
  EXPECT_THAT(update_card(card), testing::HasSubstr("high"));
}

TEST_F(DormantMigrationTest, NewFieldGetsItsFirstDefaultWithoutFormerSettings) {
  const std::string source = "nimbara.define_migration('card', 2, function() end)";
  ASSERT_TRUE(apply_edit(1, "", ""));
  const ObjectId live_card = mint_card();
  const ObjectId dormant_card = mint_card();
  ASSERT_TRUE(apply_edit(2, "fields.credit = { type = 'integer', default = 400 }", source));
  update_card(live_card);
  ASSERT_TRUE(apply_edit(2, "fields.credit = { type = 'integer', default = 0 }", source));
  clear_type_history();
  EXPECT_EQ(update_card(dormant_card), update_card(live_card));
}

class DroppedFieldTest : public DormantMigrationTest {
 protected:
  // Release 0.3.0 drops a field in version 2. Returns the states of a dormant and a live card.
  std::pair<std::string, std::string> migrate_cards(const std::string& added_fields) {
    const std::string source = "nimbara.define_migration('card', 2, record_input) ";
    EXPECT_TRUE(apply_edit(1, "fields.bonus = { type = 'integer', default = 10 }", ""));
    const ObjectId live_card = mint_card();
    const ObjectId dormant_card = mint_card();
    EXPECT_TRUE(apply_edit(2, added_fields, source));
    update_card(live_card);
    EXPECT_TRUE(
        apply_edit(3, added_fields, source + "nimbara.define_migration('card', 3, record_input)"));
    const std::string live_state = update_card(live_card);
    clear_type_history();
    return {update_card(dormant_card), live_state};
  }
};

TEST_F(DroppedFieldTest, IsAbsentIfAnotherFieldNamesTheVersion) {
  const auto [dormant_state, live_state] = migrate_cards("fields.added.type = 'integer'");
  EXPECT_EQ(dormant_state, live_state);
}

TEST_F(DroppedFieldTest, KnownDefectIsVisibleIfNoFieldNamesTheVersion) {
  const auto states = migrate_cards("");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(states.first, states.second), "states");
}

TEST_F(DormantMigrationTest, KnownDefectResetFieldGetsALaterDefaultWithoutFormerSettings) {
  std::string source = "nimbara.define_migration('card', 2, function(fields) fields.a = nil end) ";
  ASSERT_TRUE(apply_edit(1, "fields.a.type = 'integer'", ""));
  const ObjectId live_card = mint_card();
  const ObjectId dormant_card = mint_card();
  ASSERT_TRUE(apply_edit(2, "fields.a.type = 'integer'", source));
  update_card(live_card);
  source += "nimbara.define_migration('card', 3, function() end)";
  ASSERT_TRUE(apply_edit(3, "fields.a = { type = 'integer', default = 100 }", source));
  const std::string expected = update_card(live_card);
  clear_type_history();
  const std::string dormant_state = update_card(dormant_card);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dormant_state, expected), "dormant_state");
}

// Each test has two sequences of edits that release 0.3.0 saved as the same content, and after
// which the same dormant card needs different states.
class AmbiguousEditsTest : public DormantMigrationTest {
 protected:
  struct Result {
    std::string content;
    std::string dormant_data;
    std::string live_state;
  };

  // Each of `edits` is a version and its fields.
  Result run_edits(const std::string& initial_fields,
                   const std::vector<std::pair<int, std::string>>& edits,
                   const std::string& migration) {
    definition_ = initial_definition_;
    EXPECT_TRUE(apply_edit(1, initial_fields, ""));
    const ObjectId card = mint_card();
    const std::string dormant_data = store_.get(card).data->SerializeAsString();
    std::string live_state;
    for (const auto& [version, fields] : edits) {
      std::string source;
      for (int number = 2; number <= version; ++number)
        source += fmt::format("nimbara.define_migration('card', {}, {}) ", number, migration);
      EXPECT_TRUE(apply_edit(version, fields, source));
      live_state = update_card(card);
    }
    clear_type_history();
    return {content_.get_message().DebugString(), dormant_data, live_state};
  }
  static void expect_ambiguity(const Result& first, const Result& second) {
    EXPECT_EQ(first.content, second.content);
    EXPECT_EQ(first.dormant_data, second.dormant_data);
    EXPECT_NE(first.live_state, second.live_state);
  }

 private:
  proto::WorldDefinition initial_definition_ = definition_;
};

// A change of visibility raises the type's revision as a version does.
TEST_F(AmbiguousEditsTest, DroppedFieldHidesWhetherAVersionWasSkipped) {
  const std::string hidden = "fields.a.type = 'integer'\n";
  const std::string visible = "fields.a = { type = 'integer', visibility = 'public' }";
  const std::string initial = hidden + "fields.bonus = { type = 'integer', default = 10 }";
  expect_ambiguity(run_edits(initial, {{2, hidden}, {3, visible}}, "record_input"),
                   run_edits(initial, {{3, hidden}, {3, visible}}, "record_input"));
}

TEST_F(AmbiguousEditsTest, ChangedDefaultHidesItsVersion) {
  const std::string before = "fields.a.type = 'integer'";
  const std::string after = "fields.a = { type = 'integer', default = 100 }";
  const std::string migration =
      "function(fields) if fields.trace == '' then fields.a, fields.trace = nil, 'reset' end end";
  expect_ambiguity(run_edits(before, {{2, before}, {3, after}}, migration),
                   run_edits(before, {{2, after}, {3, after}}, migration));
}

TEST_F(DormantMigrationTest, CorrectionOfAVersionStillAppliesAfterTheNextOne) {
  std::string source = "nimbara.define_migration('card', 2, function(fields) fields.a = 1.5 end) ";
  const std::string corrected_fields =
      "fields.a.type = 'number'\nfields.b = { type = 'integer', default = 400 }";
  ASSERT_TRUE(apply_edit(1, "", ""));
  const ObjectId live_card = mint_card();
  const ObjectId dormant_card = mint_card();
  ASSERT_TRUE(apply_edit(2, "fields.a.type = 'integer'\nfields.b.type = 'integer'", source));
  ASSERT_TRUE(apply_edit(2, corrected_fields, source));
  update_card(live_card);
  source += "nimbara.define_migration('card', 3, function() end)";
  ASSERT_TRUE(apply_edit(3, corrected_fields, source));
  EXPECT_EQ(update_card(dormant_card), update_card(live_card));
}

// The files of the type "card".
class RandomFiles {
 public:
  explicit RandomFiles(std::mt19937& random) : random_(&random) {}

  void edit_randomly() {
    const std::map<char, Field> previous_fields = fields_;
    for (unsigned count = draw_number(3); count < 3; ++count) edit_field();
    if (draw_number(3) != 0) return;
    if (draw_number(4) == 0) add_migration("");
    std::string body;
    for (const auto& [name, field] : fields_) {
      const auto previous = previous_fields.find(name);
      const bool has_new_type =
          previous == previous_fields.end() || previous->second.type != field.type;
      if (has_new_type || draw_number(3) == 0) body += draw_assignment(name);
    }
    add_migration(body);
  }

  [[nodiscard]] int get_version() const { return version_; }

  [[nodiscard]] std::string format_fields() const {
    std::string text;
    for (const auto& [name, field] : fields_) {
      text += fmt::format("fields.{} = {{ type = '{}', visibility = '{}', default = {} }}\n", name,
                          type_names[field.type], visibility_names[field.visibility],
                          format_value(field, field.default_number, "[]"));
    }
    return text;
  }

  // The action "mint_random" assigns some of the fields.
  [[nodiscard]] std::string draw_source() {
    std::string source = migrations_ +
                         "nimbara.define_action('mint_random', function(actor) "
                         "local fields = nimbara.mint_item(actor, 'card').fields ";
    for (const auto& [name, field] : fields_) source += draw_assignment(name);
    return source + "end)";
  }

 private:
  struct Field {
    unsigned type = 0;
    unsigned visibility = 0;
    unsigned default_number = 0;
  };

  static std::string format_value(const Field& field, unsigned number, std::string_view brackets) {
    const std::string_view type = type_names[field.type];
    if (type == "table") return fmt::format("{}{}{}", brackets[0], number, brackets[1]);
    return type == "text" ? fmt::format("'t{}'", number) : std::to_string(number);
  }

  unsigned draw_number(std::size_t count) { return (*random_)() % count; }

  std::string draw_assignment(char name) {
    return fmt::format(
        "fields.{} = {} ", name,
        draw_number(2) == 0 ? "nil" : format_value(fields_.at(name), draw_number(4), "{}"));
  }

  void edit_field() {
    const auto name = static_cast<char>('a' + draw_number(6));
    switch (draw_number(4)) {
      case 0:
        if (auto removed = removed_fields_.extract(name)) {
          fields_.insert(std::move(removed));
        } else {
          removed_fields_.insert(fields_.extract(name));
        }
        break;
      case 1:
        fields_[name].type = draw_number(type_names.size());
        break;
      case 2:
        fields_[name].visibility = draw_number(visibility_names.size());
        break;
      default:
        fields_[name].default_number = draw_number(4);
    }
  }

  void add_migration(const std::string& body) {
    migrations_ += fmt::format(
        "nimbara.define_migration('card', {}, function(fields) record_input(fields) {} end)\n",
        ++version_, body);
  }

  std::mt19937* random_;
  int version_ = 1;
  std::map<char, Field> fields_;
  std::map<char, Field> removed_fields_;
  std::string migrations_;
};

TEST_F(DormantMigrationTest, DormantObjectEqualsLiveObjectAfterRandomEdits) {
  int comparison_count = 0;
  for (unsigned seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937 random(seed);
    RandomFiles files(random);
    definition_.Clear();
    std::vector<std::pair<ObjectId, ObjectId>> pairs;
    for (int remaining_count = 30; remaining_count > 0;) {
      RandomFiles edited = files;
      edited.edit_randomly();
      if (!apply_edit(edited.get_version(), edited.format_fields(), edited.draw_source())) continue;
      files = edited;
      if (--remaining_count % 4 == 1)
        pairs.push_back({mint_card("mint_random"), mint_card("mint_random")});
      for (const auto& [live_card, dormant_card] : pairs) {
        const std::string expected = update_card(live_card);
        if (remaining_count > 0 && random() % 10 != 0) continue;
        ASSERT_EQ(update_card(dormant_card), expected);
        ++comparison_count;
      }
    }
  }
  EXPECT_GT(comparison_count, 200);
}

}  // namespace
}  // namespace nimbara::simulation
