// Players create, change, move, delete and query records and vehicles under random faults, while
// edits add an index and migrate a type. QueryOracle judges every page.
#include <fmt/ranges.h>

#include "core/planted_bugs.h"
#include "operations/launcher/world_division.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/query_oracle.h"
#include "tests/simulator/scripted_city.h"
#include "tests/simulator/simulated_administrator.h"
#include "tests/support/environment_variables.h"
#include "world/change_planner.h"

namespace nimbara {
namespace {

constexpr Duration input_interval = 20ms;
constexpr Duration phase_duration = 4s;
constexpr Duration timeout = 90s;
constexpr std::uint64_t max_pending_action_count = 3;

enum class Edit : std::uint8_t { initial, added_index, migration };

constexpr const char* script = R"lua(
local function draw_position()
  return { x = 400 + 1200 * math.random(0, 1), y = 420 + 1200 * math.random(0, 1) }
end
local function change_fields(object)
  object.fields.revision = object.fields.revision + 1
  object.fields.owner = math.random(3)
  object.fields.price = 2 * math.random(-200, 200) + 1
  object.fields.label = string.format("%x", math.random(70))
end
local function pick_object(type)
  local entries = nimbara.query_index(type, "by_price", { limit = 100 })
  return #entries > 0 and entries[math.random(#entries)].object or nimbara.refuse("none exists")
end
nimbara.define_action("create", function(_, type)
  for _ = 1, 3 do
    local position = type == "car" and draw_position() or nil
    change_fields(nimbara.create_object(type, { position = position, fields = { version = VERSION } }))
  end
end)
nimbara.define_action("change", function(_, type) change_fields(pick_object(type)) end)
nimbara.define_action("delete", function(_, type) nimbara.delete_object(pick_object(type)) end)
nimbara.define_action("move", function() nimbara.teleport(pick_object("car"), draw_position()) end)
nimbara.define_action("query", function(_, arguments)
  local entries, cursor = nimbara.query_index(table.unpack(arguments))
  for index, entry in ipairs(entries) do
    assert(entry.fields.version == VERSION, "the entry is not migrated")
    entries[index] = { entry.object, entry.fields }
  end
  return { cursor ~= nil, entries }
end)
nimbara.define_action("count_players", function()
  assert(#nimbara.list_online_players() == 4, "expected 4 online players")
end))lua";

world::World make_world_files(Edit edit) {
  const int version = edit == Edit::migration ? 2 : 1;
  std::string text = "bounds_m = [0, 0, 2000, 2000]\nspawn_points = [{ position_m = [1, 1] }]\n";
  std::string source = fmt::format("local VERSION = {}\n{}", version, script);
  for (const auto& [type, kind] : {std::pair{"note", "record"}, {"car", "vehicle"}}) {
    text += fmt::format(R"(
      [types.{}]
      kind = '{}'
      version = {}
      fields.revision.type = 'integer'
      fields.version.type = 'integer'
      fields.owner.type = 'integer'
      fields.price.type = 'integer'
      fields.label.type = 'text'
      indexes.by_price.fields = ['price']
      indexes.by_owner.fields = ['owner', 'price']
    )",
                        type, kind, version);
    if (edit >= Edit::added_index) text += "indexes.by_label.fields = ['label']\n";
    if (edit != Edit::migration) continue;
    source += fmt::format(R"(
      nimbara.define_migration('{}', 2, function(fields)
        fields.price, fields.version, fields.revision = -fields.price, 2, fields.revision + 1
      end))",
                          type);
  }
  return world::parse_world({{"world.toml", text}, {"scripts/main.lua", source}});
}

proto::CreateWorld make_world(std::size_t shard_count) {
  WorldBuilder builder(2000);
  for (const int x_m : {400, 1600}) {
    for (const int y_m : {400, 1600}) builder.add_character(make_pose(x_m, y_m), 100);
  }
  proto::CreateWorld world = builder.get_world();
  world.mutable_definition()->set_content(
      make_world_files(Edit::initial).content.SerializeAsString());
  define_districts(*world.mutable_definition(), shard_count);
  assign_first_shards(world);
  return world;
}

// Returns a Field in Protobuf text format.
std::string format_field(const std::string& name, const std::string& value) {
  return fmt::format("fields {{ name: '{}' value {{ {} }} }} ", name, value);
}

std::string format_query_arguments(const SentQuery& query) {
  const auto format_integer = [](const std::string& name, const FieldValue& value) {
    return format_field(name, fmt::format("integer: {}", std::get<std::int64_t>(value)));
  };
  std::string options;  // Ascending by name.
  if (query.owner)
    options += format_field("equal", "table { " + format_integer("owner", *query.owner) + "}");
  options += format_field("is_descending", fmt::format("boolean: {}", query.is_descending));
  options += format_field("limit", fmt::format("integer: {}", query.limit));
  if (query.max) options += format_integer("max", *query.max);
  if (query.min) options += format_integer("min", *query.min);
  if (query.prefix) options += format_field("prefix", fmt::format("text: '{}'", *query.prefix));
  return fmt::format(
      "list {{ elements {{ text: '{}' }} elements {{ text: 'by_{}' }} elements {{ table {{ {} }} "
      "}} }}",
      query.type_name, query.owner ? "owner" : query.ordered_field_name, options);
}

class QueryRun {
 public:
  QueryRun(std::uint64_t seed, std::size_t shard_count)
      : world_(make_world(shard_count)),
        city_(seed, world_, {.node_count = 2 * shard_count, .are_nodes_pinned = true}) {
    std::vector<std::vector<std::string>> addresses(shard_count);
    for (const auto& replica : city_.replicas)
      addresses[to_number(replica.shard)].push_back(replica.options.address);
    administrator_host_.start([addresses](Environment& environment) {
      return std::make_unique<SimulatedAdministrator>(environment, addresses);
    });
    for (const proto::Object& character : world_.objects())
      city_.add_player(ObjectId{character.id()});
  }

  // Returns the violations.
  std::vector<std::string> run_edits() {
    FaultInjector faults(city_);
    for (const Edit edit : {Edit::initial, Edit::added_index, Edit::migration}) {
      edit_ = edit;
      const world::World files = make_world_files(edit);
      for (Duration elapsed{}; elapsed < phase_duration; elapsed += input_interval) {
        if (edit != Edit::initial && elapsed % 500ms == 0ms) propose_content(files);
        if (draw_index(edit == Edit::initial ? 200 : 70) == 0) faults.inject_fault();
        send_random_action(city_.players[draw_index(city_.players.size())]);
        city_.cluster.run_for(input_interval);
      }
    }
    faults.heal();
    wait_for_results();
    run_final_queries();
    std::ranges::copy(city_.drain_and_check(), std::back_inserter(violations_));
    std::ranges::copy(faults.get_violations(), std::back_inserter(violations_));
    check_results();
    return violations_;
  }

  [[nodiscard]] std::size_t get_checked_page_count() const { return checked_page_count_; }

 private:
  std::size_t draw_index(std::size_t count) {
    return city_.cluster.get_scheduler().draw_number() % count;
  }

  void propose_content(const world::World& files) {
    if (city_.find_leader() == nullptr) return;
    proto::WorldDefinition definition = *city_.get_leader_state({}).get_metadata().definition;
    const auto plan = world::plan_change(files, definition, {}, /*placement_byte_budget=*/1);
    if (!plan || plan->change.definition().content() == definition.content()) return;
    definition.set_content(plan->change.definition().content());
    definition.set_version(definition.version() + 1);
    proto::ToReplica request;
    *request.mutable_proposal()
         ->mutable_record()
         ->mutable_change_definition()
         ->mutable_definition() = definition;
    administrator_host_.post([this, request] {
      administrator_host_.get_process<SimulatedAdministrator>()->send_request({}, request);
    });
  }

  SentQuery draw_query(const std::string& type_name) {
    SentQuery query{.type_name = type_name,
                    .ordered_field_name = "price",
                    .is_descending = draw_index(2) == 0,
                    .limit = 1 + draw_index(40)};
    if (edit_ >= Edit::added_index && draw_index(3) == 0) {
      query.ordered_field_name = "label";
      query.prefix = std::string(draw_index(3), static_cast<char>('1' + draw_index(4)));
      return query;
    }
    if (draw_index(2) == 0) query.owner = 1 + draw_index(3);
    if (draw_index(3) == 0) query.min = static_cast<std::int64_t>(draw_index(500)) - 400;
    if (draw_index(3) == 0) query.max = static_cast<std::int64_t>(draw_index(500)) - 100;
    return query;
  }

  void send_random_action(const SimulatedCity::Player& player) {
    constexpr std::array names{"create", "change", "change", "change", "delete", "move"};
    const std::string type_name = draw_index(2) == 0 ? "note" : "car";
    if (draw_index(2) == 0)
      send_action(player, names.at(draw_index(names.size())), fmt::format("text: '{}'", type_name));
    const SentQuery query = draw_query(type_name);
    send_action(player, "query", format_query_arguments(query), query);
  }

  void send_action(const SimulatedCity::Player& player, const std::string& name,
                   const std::string& arguments, const std::optional<SentQuery>& query = {}) {
    player.host->post([this, player, name, arguments, query] {
      SimulatedPlayer& process = player.get_process();
      std::uint64_t& sequence = last_sequences_[player.character];
      if (!process.is_active() || (sequence > max_pending_action_count &&
                                   !process.find_result(sequence - max_pending_action_count))) {
        return;
      }
      sequence = process.send_action(make_action(
          {}, fmt::format("script {{ name: '{}' arguments {{ {} }} }}", name, arguments)));
      if (!query) return;
      (queries_[{player.character, sequence}] = *query).send_time =
          city_.cluster.get_scheduler().get_time();
    });
  }

  void wait_for_results() {
    const auto is_finished = [](const SimulatedCity::Player& player) {
      SimulatedPlayer& process = player.get_process();
      if (process.get_client().is_finished()) player.host->post([&process] { process.log_in(); });
      return process.is_active() && process.has_all_results();
    };
    for (Duration elapsed{}; elapsed < timeout; elapsed += input_interval) {
      city_.cluster.run_for(input_interval);
      if (std::ranges::all_of(city_.players, is_finished)) return;
    }
    violations_.emplace_back("timeout while waiting for the results");
  }

  // Without faults, every query has a page.
  void run_final_queries() {
    for (const char* type_name : {"note", "car", ""}) {
      const SentQuery query{.type_name = type_name, .ordered_field_name = "price", .limit = 40};
      for (const SimulatedCity::Player& player : city_.players) {
        query.type_name.empty()
            ? send_action(player, "count_players", "")
            : send_action(player, "query", format_query_arguments(query), query);
      }
      wait_for_results();
      for (const SimulatedCity::Player& player : city_.players) {
        if (player.get_process().find_result(last_sequences_[player.character]) != proto::RESULT_OK)
          violations_.push_back(fmt::format("the last query of '{}' has failed", type_name));
      }
    }
  }

  void check_results() {
    const QueryOracle oracle(city_);
    for (const auto& [action, query] : queries_) {
      const auto& [actor, sequence] = action;
      std::optional<std::string> violation = oracle.check_query(action, query);
      const auto player =
          std::ranges::find(city_.players, actor, &SimulatedCity::Player::character);
      // The node of a query by label may have had an earlier definition.
      if (player->get_process().find_result(sequence) == proto::RESULT_SCRIPT_ERROR &&
          !query.prefix)
        violation = "the script has failed";
      if (violation) ++checked_page_count_;
      if (violation.value_or("").empty()) continue;
      violations_.push_back(
          fmt::format("query {} of player {}: {}", sequence, to_number(actor), *violation));
    }
  }

  proto::CreateWorld world_;
  SimulatedCity city_;
  SimulatedHost& administrator_host_ = city_.cluster.add_host("administrator", Role::administrator);
  Edit edit_ = Edit::initial;
  std::map<ObjectId, std::uint64_t> last_sequences_;
  std::map<ActionKey, SentQuery> queries_;
  std::size_t checked_page_count_ = 0;
  std::vector<std::string> violations_;
};

// The parameter is the shard count.
class IndexQueryTest : public testing::TestWithParam<std::size_t> {};

TEST_P(IndexQueryTest, MatchesScanOfLog) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_SEED_COUNT", 8);
  std::size_t page_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    QueryRun run(seed, GetParam());
    EXPECT_THAT(run.run_edits(), testing::IsEmpty()) << "seed " << seed;
    page_count += run.get_checked_page_count();
  }
  fmt::print("checked {} pages\n", page_count);
  EXPECT_GT(page_count, 50 * seed_count);
}

INSTANTIATE_TEST_SUITE_P(Simulator, IndexQueryTest, testing::Values(1, 4),
                         testing::PrintToStringParamName());

class IndexQueryBugTest : public testing::TestWithParam<std::pair<const char*, std::size_t>> {
  void TearDown() override { plant_bug(""); }
};

TEST_P(IndexQueryBugTest, IsCaught) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs the CMake option NIMBARA_PLANTED_BUGS";
  const auto [name, shard_count] = GetParam();
  plant_bug(name);
  std::vector<std::string> violations;
  for (std::uint64_t seed = 1; seed <= 10 && violations.empty(); ++seed)
    violations = QueryRun(seed, shard_count).run_edits();
  EXPECT_THAT(violations, testing::Contains(testing::EndsWith("is missing")));
}

INSTANTIATE_TEST_SUITE_P(Simulator, IndexQueryBugTest,
                         testing::Values(std::pair{"query_skips_barrier", 1},
                                         std::pair{"query_omits_transit", 4},
                                         std::pair{"query_omits_loans", 4}),
                         [](const auto& test) { return test.param.first; });

}  // namespace
}  // namespace nimbara
