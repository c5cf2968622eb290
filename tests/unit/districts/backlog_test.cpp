// A backlog of actions on distant targets, with slow links between the shards.
#include <gtest/gtest-spi.h>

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

// Expected to fail: a known issue of README.md.
TEST_F(DistantArgumentBacklogTest, KnownDefectArgumentsAreFetchedSerially) {
  for (std::size_t index = 0; index < target_count; index += 2) {
    const std::string arguments =
        fmt::format("list {{ elements {{ object: {} }} elements {{ object: {} }} }}",
                    to_number(targets_[index]), to_number(targets_[index + 1]));
    get_driver().queue_action(actor_, script::make_script_action("credit_all", {}, arguments));
  }

  cluster.run_for(5s);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_driver().is_idle()), "is_idle");
  wait_until([&] { return get_driver().is_idle(); }, 60s);
  cluster.run_for(2s);
  for (const ObjectId target : targets_) EXPECT_EQ(find_object(target)->data->balance(), 101);
}

// Expected to fail: a known issue of README.md.
TEST_F(DistantArgumentBacklogTest, KnownDefectComputedObjectsAreFetchedSerially) {
  for (const ObjectId target : targets_) {
    const std::string arguments = fmt::format("integer: {}", to_number(target));
    get_driver().queue_action(actor_, script::make_script_action("credit_id", {}, arguments));
  }

  cluster.run_for(5s);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_driver().is_idle()), "is_idle");
  EXPECT_THAT(get_driver().get_results(actor_), testing::Each(proto::RESULT_OK));
}

using TeleportBacklogTest = DistantBacklogTest;

// Expected to fail: a known issue of README.md.
TEST_F(TeleportBacklogTest, KnownDefectRepeatedTargetsAreFetchedSerially) {
  proto::Action action;
  for (std::size_t index = 0; index < target_count; ++index) {
    action.set_target(to_number(targets_[index % 3]));
    *action.mutable_teleport() = to_proto(make_pose(1500, index % 2 == 0 ? 500 : 1500));
    get_driver().queue_action(actor_, action);
  }

  cluster.run_for(5s);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_driver().is_idle()), "is_idle");
  wait_until([&] { return get_driver().is_idle(); }, 120s);
  EXPECT_THAT(get_driver().get_results(actor_), testing::Each(proto::RESULT_OK));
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
