#include "log/failover/leader_selector.h"

#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

class LeaderSelectorTest : public ShardTest {
 protected:
  // Every member has gateways. Those of `members_with_nodes` have nodes too.
  void run_round(const std::set<std::string>& members_with_nodes) {
    const auto make_reply = [&](const std::string& address) {
      proto::ProbeReply reply;
      reply.set_has_gateway(true);
      reply.set_has_node(members_with_nodes.contains(address));
      return reply;
    };
    selector_.handle_round({.leader_address = "leader",
                            .own_reply = make_reply("leader"),
                            .follower_replies = {{"a", make_reply("a")}, {"b", make_reply("b")}},
                            .has_reached_follower = true},
                           {}, environment.now);
  }

  // Follower b is the fastest voter.
  void compare_voters(bool is_leader_slow) {
    selector_.handle_comparison(
        {.ratings = {{1ms, "b", true}, {2ms, "a", true}, {50ms, "leader", true}},
         .slow_leader_delay = is_leader_slow ? std::optional<Duration>(50ms) : std::nullopt},
        environment.now);
  }

  [[nodiscard]] std::string take_successor() {
    return selector_.take_transfer().value_or(LeadershipTransfer{.address = "none"}).address;
  }

  LeaderSelector selector_{environment};
};

TEST_F(LeaderSelectorTest, DelayDecidesAmongFollowersThatReachTheSame) {
  compare_voters(/*is_leader_slow=*/false);
  EXPECT_EQ(take_successor(), "none");
  run_round({"a", "b"});
  EXPECT_EQ(take_successor(), "b");
}

TEST_F(LeaderSelectorTest, ReachabilityPrecedesDelay) {
  compare_voters(/*is_leader_slow=*/false);
  run_round({"a"});
  EXPECT_EQ(take_successor(), "a");
}

TEST_F(LeaderSelectorTest, SlowLeaderSkipsAFollowerThatHasRecentlyReachedLess) {
  run_round({"leader", "a"});
  compare_voters(/*is_leader_slow=*/true);
  EXPECT_EQ(take_successor(), "a");
  environment.now += 3s;
  compare_voters(/*is_leader_slow=*/true);
  EXPECT_EQ(take_successor(), "b");
}

}  // namespace
}  // namespace nimbara::shard
