// Whatever a script does, the log rejects no batch of a live session.
// NIMBARA_SCRIPT_FUZZ_SEED_COUNT runs more seeds.
#include <fstream>

#include "authority/reshard/resharding.h"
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

// With one shard, a script may couple objects at any distance.
bool has_wide_group(const ObjectStore& store) {
  for (const Object& root : store.get_elements()) {
    if (!root.has_pose) continue;
    for (const ObjectId id : store.collect_group(root)) {
      const Vector3 offset = store.get(id).pose.position - root.pose.position;
      if (std::max(offset.x, offset.y) > to_quanta(160)) return true;
    }
  }
  return false;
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

  void queue_random_inputs() {
    for (const ObjectId id : players_) {
      get_driver().set_velocity(id, {draw_speed_mm_per_s(), draw_speed_mm_per_s(), 0});
      get_driver().queue_action(id, draw_action());
    }
  }

  [[nodiscard]] std::vector<const Authority*> list_running_shards() const {
    std::vector<const Authority*> shards;
    while (const Authority* shard = find_authority(shards.size())) shards.push_back(shard);
    return shards;
  }
  [[nodiscard]] std::vector<proto::ShardState> copy_states() const {
    std::vector<proto::ShardState> states;
    for (const Authority* shard : list_running_shards())
      states.push_back(shard->take_snapshot().to_proto());
    return states;
  }
  // Returns the ids of the messages, loans and key claims.
  [[nodiscard]] static std::set<std::uint64_t> list_unfinished_work(
      const std::vector<proto::ShardState>& states) {
    std::set<std::uint64_t> ids;
    for (const proto::ShardState& state : states) {
      for (const proto::Message& message : state.messages()) ids.insert(message.id());
      for (const proto::ForwardedMessage& forwarded : state.forwarded_messages()) {
        if (forwarded.has_message()) ids.insert(forwarded.message().id());
      }
      ids.insert(state.open_key_claims().begin(), state.open_key_claims().end());
    }
    return ids;
  }

  std::vector<ObjectId> players_;
  std::vector<ObjectId> created_roots_;
  std::set<std::string> completed_handlers_;
};

TEST_P(ScriptFuzzTest, LogRejectsNoBatch) {
  start_city(/*node_count_per_shard=*/2);
  for (int round = 0; round < 80; ++round) {
    queue_random_inputs();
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

TEST_P(ScriptFuzzTest, ReshardedCityFinishesItsWork) {
  start_city();
  std::size_t unfinished_count = 0;
  for (std::size_t count : {2, 1, 3, 4, 1}) {
    for (int round = 0; round < 12; ++round) {
      queue_random_inputs();
      cluster.run_for(round == 11 ? 1ms * static_cast<int>(draw_index(60)) : 60ms);
    }
    if (count > 1 && has_wide_group(find_authority(0)->get_store())) {
      EXPECT_THROW(std::ignore = reshard_city(list_running_shards(), count), std::runtime_error);
      count = 1;
    }
    const std::vector<proto::ShardState> states = reshard_city(list_running_shards(), count);
    ASSERT_TRUE(CityInventory(states) == CityInventory(copy_states())) << count << " shards";
    std::set<std::uint64_t> unfinished_ids = list_unfinished_work(states);
    unfinished_count += unfinished_ids.size();

    ASSERT_NO_FATAL_FAILURE(restore_shards(states));
    ASSERT_NO_FATAL_FAILURE(wait_until([&] {
      const std::set<std::uint64_t> ids = list_unfinished_work(copy_states());
      std::erase_if(unfinished_ids, [&](std::uint64_t id) { return !ids.contains(id); });
      cluster.run_for(100ms);
      return unfinished_ids.empty();
    }));
  }
  EXPECT_GT(unfinished_count, 0U);
  EXPECT_THAT(rejections, testing::IsEmpty());
  for (const SimulatedHost* node : nodes) EXPECT_EQ(node->get_failure(), "");
  for (const Replica& replica : replicas) EXPECT_EQ(replica.host->get_failure(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScriptFuzzTest,
                         testing::Range<std::uint64_t>(
                             1, 1 + read_environment_number("NIMBARA_SCRIPT_FUZZ_SEED_COUNT", 6)));

}  // namespace
}  // namespace nimbara
