// The first leader after an upgrade, and the peers of an older release.
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using UpgradeTest = ShardTest;

TEST_F(UpgradeTest, LeaderActivatesTheNewestRulesBeforeAnyOtherRecord) {
  reload_with_rules_version(2);
  change_term();

  send_text(gateway, "account_request { account: 'ada' }");

  ASSERT_EQ(log.proposals.size(), 2);
  EXPECT_EQ(log.proposals.front().activate_rules().version(), newest_rules_version);
  commit_proposals();
  EXPECT_EQ(authority.get_metadata().rules_version, newest_rules_version);
}

TEST_F(UpgradeTest, LeaderDoesNotActivateRulesThatAreActive) {
  reload_with_rules_version(newest_rules_version);
  change_term();

  EXPECT_TRUE(log.proposals.empty());
}

TEST_F(UpgradeTest, RefusesEveryRoleOfAnOlderRelease) {
  for (const Role role : {Role::simulation, Role::gateway, Role::administrator, Role::replica}) {
    const ConnectionId connection = environment.add_connection();
    service.handle_connect(connection, {role, "older"});

    send_text(connection, "hello { protocol_version: 1 }");

    expect_refusal(connection, "protocol_version is 1; this replica supports 6");
  }
}

}  // namespace
}  // namespace nimbara::shard
