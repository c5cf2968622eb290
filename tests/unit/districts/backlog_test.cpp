// A backlog of actions on distant targets, with slow links between the shards.
#include "tests/unit/authority/authority_fixture.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  nimbara.define_action('credit', function(_, _, target) nimbara.mint_money(target, 1) end,
                        {allows_remote_target = true})
  nimbara.define_action('credit_all', function(_, payees)
    for _, payee in ipairs(payees) do nimbara.mint_money(payee, 1) end
  end)
  nimbara.define_action('credit_id', function(_, id)
    nimbara.mint_money(nimbara.get_object(id), 1)
  end))";

class DistantBacklogTest : public testing::TestWithParam<const char*>, protected DistrictCity {
 protected:
  static constexpr std::size_t target_count = 60;

  DistantBacklogTest() {
    set_content(script::make_content(source));
    for (ObjectId& target : targets_) target = add_character(3, make_pose(1500, 1500));
    start_city();
    get_driver().action_window = target_count;
    for (const Replica& replica : replicas) {
      if (replica.shard == 3) replica.host->network_delay = {90ms, 90ms};
    }
    cluster.run_for(3s);
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  void queue_actions(ObjectId actor) {
    auto action = parse_text<proto::Action>(GetParam());
    for (const ObjectId target : targets_) {
      action.set_target(to_number(target));
      get_driver().queue_action(actor, action);
    }
  }

  std::array<ObjectId, target_count> targets_{};
  const ObjectId actor_ = add_character(0, make_pose(500, 500));
  const ObjectId rival_ = add_character(1, make_pose(1500, 500));
};

TEST_P(DistantBacklogTest, DrainsWithinFiveSeconds) {
  queue_actions(actor_);

  wait_until([&] { return get_driver().is_idle(); }, 5s);

  EXPECT_THAT(get_driver().get_results(actor_), testing::Each(proto::RESULT_OK));
}

TEST_P(DistantBacklogTest, BacklogsInOppositeOrdersBothDrain) {
  queue_actions(actor_);
  std::ranges::reverse(targets_);
  queue_actions(rival_);

  wait_until([&] { return get_driver().is_idle() && are_outboxes_empty(); });

  for (const ObjectId actor : {actor_, rival_})
    EXPECT_THAT(get_driver().get_results(actor), testing::Each(proto::RESULT_OK));
}

using DistantArgumentBacklogTest = DistantBacklogTest;

TEST_F(DistantArgumentBacklogTest, ArgumentsAreFetchedInParallel) {
  for (std::size_t index = 0; index < target_count; index += 2) {
    const std::string arguments =
        fmt::format("list {{ elements {{ object: {} }} elements {{ object: {} }} }}",
                    to_number(targets_[index]), to_number(targets_[index + 1]));
    get_driver().queue_action(actor_, script::make_script_action("credit_all", {}, arguments));
  }

  cluster.run_for(5s);

  EXPECT_TRUE(get_driver().is_idle());
  cluster.run_for(2s);
  for (const ObjectId target : targets_) EXPECT_EQ(find_object(target)->data->balance(), 101);
}

TEST_F(DistantArgumentBacklogTest, ComputedObjectsAreFetchedInParallel) {
  for (const ObjectId target : targets_) {
    const std::string arguments = fmt::format("integer: {}", to_number(target));
    get_driver().queue_action(actor_, script::make_script_action("credit_id", {}, arguments));
  }

  cluster.run_for(5s);

  EXPECT_TRUE(get_driver().is_idle());
  EXPECT_THAT(get_driver().get_results(actor_), testing::Each(proto::RESULT_OK));
}

using TeleportBacklogTest = DistantBacklogTest;

TEST_F(TeleportBacklogTest, RepeatedTargetsAreFetchedOnce) {
  proto::Action action;
  for (std::size_t index = 0; index < target_count; ++index) {
    action.set_target(to_number(targets_[index % 3]));
    *action.mutable_teleport() = to_proto(make_pose(1500, index % 2 == 0 ? 500 : 1500));
    get_driver().queue_action(actor_, action);
  }

  cluster.run_for(5s);

  EXPECT_TRUE(get_driver().is_idle());
  EXPECT_THAT(get_driver().get_results(actor_), testing::Each(proto::RESULT_OK));
}

// Each teleport takes its target to a random district, on servers whose disks sync slowly.
TEST(CityTeleportBacklogTest, TeleportTakesLessThanOneCommit) {
  constexpr int teleport_count = 200;
  constexpr Duration sync_duration = 40ms;
  const std::array venues{make_pose(995, 995), make_pose(1'004, 400), make_pose(300, 300),
                          make_pose(1'600, 1'600)};
  DistrictCity city;
  std::array<ObjectId, 20> targets{};
  for (ObjectId& target : targets) target = city.add_character(0, venues[0]);
  const ObjectId actor = city.add_character(0, make_pose(850, 850));
  city.start_city(/*node_count_per_shard=*/2);
  city.get_driver().action_window = 32;
  for (const DistrictCity::Replica& replica : city.replicas)
    replica.host->background_delay = {sync_duration, sync_duration};
  city.cluster.run_for(3s);
  Scheduler& scheduler = city.cluster.get_scheduler();
  for (int index = 0; index < teleport_count; ++index) {
    proto::Action action;
    action.set_target(to_number(targets[scheduler.draw_number() % targets.size()]));
    *action.mutable_teleport() = to_proto(venues[scheduler.draw_number() % venues.size()]);
    city.get_driver().queue_action(actor, action);
  }
  const Instant start_time = scheduler.get_time();

  city.wait_until([&] { return city.get_driver().is_idle(); }, 120s);

  EXPECT_LT((scheduler.get_time() - start_time) / teleport_count, sync_duration);
  EXPECT_THAT(city.get_driver().get_results(actor), testing::Each(proto::RESULT_OK));
}

INSTANTIATE_TEST_SUITE_P(Actions, DistantBacklogTest,
                         testing::Values("script { name: 'credit' }", "remote_pay { amount: 1 }",
                                         "teleport { position { x: 6200000 y: 6200000 } }"),
                         [](const auto& info) {
                           const std::string text = info.param;
                           return text.substr(0, text.find(' '));
                         });

}  // namespace
}  // namespace nimbara
