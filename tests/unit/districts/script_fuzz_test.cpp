// Whatever a script does, the log rejects no batch of a live session.
// NIMBARA_SCRIPT_FUZZ_SEED_COUNT runs more seeds.
#include <fstream>

#include "tests/support/environment_variables.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

proto::Content make_fuzz_content(double center_m) {
  std::ifstream file(SCRIPT_FUZZ_PATH);
  proto::Content content = script::make_content({std::istreambuf_iterator<char>(file), {}});
  *content.add_scripts() = script::parse_text<proto::Script>(
      fmt::format("name: 'scripts/settings.lua' source: 'return {{center_m = {}}}'", center_m));
  content.clear_types();
  for (const auto& [name, kind] : {std::pair{"character", proto::KIND_PLAYER_CHARACTER},
                                   {"crate", proto::KIND_CONTAINER},
                                   {"walker", proto::KIND_NPC_PEDESTRIAN},
                                   {"car", proto::KIND_PLAYER_VEHICLE},
                                   {"gate", proto::KIND_DOOR},
                                   {"vault", proto::KIND_ACCOUNT},
                                   {"coin", proto::KIND_ITEM}}) {
    proto::TypeDefinition& type = *content.add_types() =
        script::parse_text<proto::TypeDefinition>(R"(
      version: 1 revision: 1 max_stack_size: 20
      fields { name: "log" type: TYPE_TABLE }
      fields { name: "note" type: TYPE_TEXT changed_default { text: "new" } })");
    type.set_name(name);
    type.set_kind(kind);
  }
  proto::Zone& zone = *content.mutable_zones(0);
  zone.set_name("center");
  *zone.mutable_area() = to_proto(Rectangle{to_quanta(center_m - 20), to_quanta(center_m - 20),
                                            to_quanta(center_m + 20), to_quanta(center_m + 20)});
  return content;
}

class ScriptFuzzTest : public testing::TestWithParam<std::uint64_t>, protected DistrictCity {
 protected:
  // Even seeds play where the districts meet, and odd ones inside a district.
  ScriptFuzzTest() : DistrictCity(GetParam()) {
    const double center_m = GetParam() % 2 == 0 ? 1000 : 500;
    set_content(make_fuzz_content(center_m));
    for (int index = 0; index < 12; ++index)
      players_.push_back(add_character(0, make_pose(center_m - 1 - index, center_m - 1)));
    observe_record = [this](const Authority& /*authority*/, const proto::Record& record,
                            const ApplyResult& /*result*/) {
      for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
        if (transaction.result() == proto::RESULT_OK)
          completed_handlers_.insert(transaction.handler());
        for (const proto::Operation& operation : transaction.operations()) {
          if (operation.has_create() && operation.create().object().holder() == 0)
            created_roots_.push_back(ObjectId{operation.create().object().id()});
        }
      }
    };
  }

  std::size_t draw_index(std::size_t count) {
    return cluster.get_scheduler().draw_number() % count;
  }
  std::int32_t draw_speed_mm_per_s() {
    return static_cast<std::int32_t>(draw_index(10'000)) - 5'000;
  }
  ObjectId draw_root() {
    const std::vector<ObjectId>& ids =
        created_roots_.empty() || draw_index(2) == 0 ? players_ : created_roots_;
    return ids[draw_index(ids.size())];
  }

  proto::Action draw_action() {
    constexpr std::array targeted_actions{"mount {}", "grapple {}", "remote_pay { amount: 1 }"};
    const std::size_t index = draw_index(20);
    if (index < targeted_actions.size())
      return game::make_action(draw_root(), targeted_actions[index]);
    if (index < 5) return game::make_action({}, index == 3 ? "dismount {}" : "release {}");
    return script::make_script_action(
        "fuzz", {}, fmt::format("list {{ elements {{ object: {} }} }}", to_number(draw_root())));
  }

  std::vector<ObjectId> players_;
  std::vector<ObjectId> created_roots_;
  std::set<std::string> completed_handlers_;
};

TEST_P(ScriptFuzzTest, LogRejectsNoBatch) {
  start_city(/*node_count_per_shard=*/2);
  for (int round = 0; round < 80; ++round) {
    for (const ObjectId id : players_) {
      get_driver().set_velocity(id, {draw_speed_mm_per_s(), draw_speed_mm_per_s(), 0});
      get_driver().queue_action(id, draw_action());
    }
    if (round % 30 == 29) {
      SimulatedHost& node = *nodes[draw_index(nodes.size())];
      ASSERT_EQ(node.get_failure(), "");
      node.kill();
      node.restart();
    }
    cluster.run_for(60ms);
  }
  wait_until([&] { return get_driver().is_idle() || !rejections.empty(); }, 60s);

  EXPECT_THAT(rejections, testing::IsEmpty());
  for (const SimulatedHost* node : nodes) EXPECT_EQ(node->get_failure(), "");
  for (const Replica& replica : replicas) EXPECT_EQ(replica.host->get_failure(), "");
  EXPECT_THAT(completed_handlers_,
              testing::IsSupersetOf({"define_action('fuzz')", "on_create('crate')", "on_key_claim",
                                     "on_login", "on_message('fuzz')", "on_timer('fuzz')",
                                     "on_zone_enter('center')"}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScriptFuzzTest,
                         testing::Range<std::uint64_t>(
                             1, 1 + read_environment_number("NIMBARA_SCRIPT_FUZZ_SEED_COUNT", 6)));

}  // namespace
}  // namespace nimbara
