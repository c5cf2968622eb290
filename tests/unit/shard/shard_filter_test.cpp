// A former member's address that has passed to another shard.
#include "log_client/log_link.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

constexpr ConnectionId member_connection{1};
constexpr ConnectionId reused_connection{2};

void deliver_status(LogLink& link, ConnectionId connection, const std::string& fields) {
  std::ignore = link.handle_message(
      connection,
      parse_text<proto::FromReplica>("leader_status {" + fields + "}").SerializeAsString());
}

TEST(ShardFilterTest, LinkKeepsItsLeaderWhenAnotherShardHasAHigherTerm) {
  RecordingEnvironment environment;
  LogLink link(environment, {"member:1", "reused:1"});
  std::ignore = link.poll();
  deliver_status(link, member_connection, "shard: 0 term: 2 is_leader: true");
  ASSERT_TRUE(link.take_leader_change());

  deliver_status(link, reused_connection,
                 "shard: 1 term: 20 is_leader: true replica_addresses: 'other:1'");
  std::ignore = link.poll();

  EXPECT_FALSE(link.take_leader_change());
  EXPECT_TRUE(link.has_leader());
  EXPECT_EQ(environment.closed_connections, std::set{reused_connection});
  EXPECT_EQ(environment.last_connection, reused_connection);
}

TEST(ShardFilterTest, LinkWithExpectedShardIgnoresAnotherShardThatAnswersFirst) {
  RecordingEnvironment environment;
  LogLink link(environment, {"member:1", "reused:1"}, ShardId{0});
  std::ignore = link.poll();

  deliver_status(link, reused_connection, "shard: 1 term: 20 is_leader: true");
  EXPECT_FALSE(link.has_leader());
  deliver_status(link, member_connection, "shard: 0 term: 2 is_leader: true");
  EXPECT_TRUE(link.has_leader());
}

}  // namespace
}  // namespace nimbara::shard
