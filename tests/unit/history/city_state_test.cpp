// The causal order of the records between shards.
#include "operations/history/follower/city_state.h"

#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::history {
namespace {

class CityStateTest : public testing::Test {
 protected:
  void set_state(std::uint32_t shard, const std::string& transfers) {
    state.get_shard(ShardId{shard}).authority = Authority(parse_text<proto::ShardState>(fmt::format(
        R"(rules_version: 2 {1} definition {{ shard: {0} tick_hz: 20 spawn_points {{}}
           districts {{ shard: 0 area {{ {2} min_x: -2147483648 max_x: 0 }} replica_addresses: "a:1" }}
           districts {{ shard: 1 area {{ {2} min_x: 0 max_x: 2147483647 }} replica_addresses: "b:1" }} }})",
        shard, transfers, "min_y: -2147483648 max_y: 2147483647")));
  }
  bool is_ready(std::uint32_t shard, const std::string& record) {
    return state.has_dependencies_applied(ShardId{shard}, parse_text<proto::Record>(record));
  }

  CityState state;
};

TEST_F(CityStateTest, ImportWaitsForItsSealAndItsForwardedMessage) {
  const std::string group =
      "import_entries { source_shard: 0 groups { objects { id: 7 epoch: 5 } } }";
  const std::string message = "import_entries { source_shard: 0 messages { sequence: 3 } }";
  EXPECT_FALSE(is_ready(1, group));
  set_state(
      0,
      "objects { id: 7 epoch: 4 } shard_sequences { shard: 1 last_forwarded: 2 last_imported: 9 }");
  EXPECT_FALSE(is_ready(1, group));
  EXPECT_FALSE(is_ready(1, message));
  set_state(0,
            "tombstones { object: 7 epoch: 5 destination_shard: 1 } shard_sequences { shard: 1 "
            "last_forwarded: 3 }");
  EXPECT_TRUE(is_ready(1, group));
  EXPECT_TRUE(is_ready(1, message));
}

TEST_F(CityStateTest, ReleaseWaitsForItsImport) {
  const std::string group =
      "release_entries { destination_shard: 1 groups { object: 7 epoch: 5 } }";
  const std::string message = "release_entries { destination_shard: 1 message_sequence: 3 }";
  set_state(0, "sealed_groups { destination_shard: 1 objects { id: 7 epoch: 5 } }");
  set_state(1,
            "tombstones { object: 7 epoch: 3 destination_shard: 0 } shard_sequences { shard: 0 "
            "last_forwarded: 9 last_imported: 2 }");
  EXPECT_FALSE(is_ready(0, group));
  EXPECT_FALSE(is_ready(0, message));
  set_state(1, "objects { id: 7 epoch: 5 } shard_sequences { shard: 0 last_imported: 3 }");
  EXPECT_TRUE(is_ready(0, group));
  EXPECT_TRUE(is_ready(0, message));
}

TEST_F(CityStateTest, MergeOfAWorldFieldWaitsForItsAssignment) {
  const std::string merge =
      "wall_time_us: 500000000000 merge_world_fields { fields { name: 'weather' version: 7 } }";
  set_state(0, "");
  set_state(1, "world_fields { fields { name: 'weather' version: 6 } }");
  EXPECT_FALSE(is_ready(0, merge));
  set_state(1, "world_fields { fields { name: 'weather' version: 7 } }");
  EXPECT_TRUE(is_ready(0, merge));

  // Only a later forced recovery can have lost the assignment.
  set_state(1, "lineage { recoveries { first_record { wall_time_us: 1 } } }");
  EXPECT_FALSE(is_ready(0, merge));
  set_state(1, "lineage { recoveries { first_record { wall_time_us: 500001000000 } } }");
  EXPECT_TRUE(is_ready(0, merge));
}

TEST_F(CityStateTest, NoRecordPassesALossOfAFencedShard) {
  set_state(0,
            "is_fenced: true surviving_index: 7 recovery_ids: 1 "
            "lineage { leader_term: 1000004 last_record { index: 9 } }");
  set_state(1, "");
  EXPECT_TRUE(is_ready(1, "observe_shard { shard: 0 index: 7 }"));
  EXPECT_FALSE(is_ready(1, "observe_shard { shard: 0 index: 8 }"));
  EXPECT_TRUE(is_ready(1, "fence_shard { shard: 0 recovery_ids: 1 }"));
  EXPECT_FALSE(is_ready(1, "fence_shard { shard: 0 recovery_ids: [1, 2] }"));
  EXPECT_FALSE(is_ready(
      1, "release_entries { destination_shard: 0 message_sequence: 3 destination_term: 4 }"));
}

TEST_F(CityStateTest, ReleaseOfALostImportWaitsOnlyForTheRecovery) {
  const std::string release =
      "release_entries { destination_shard: 1 message_sequence: 3 destination_term: 4 }";
  set_state(0, "");
  set_state(1, "lineage { leader_term: 3 }");
  EXPECT_FALSE(is_ready(0, release));
  set_state(1, "lineage { leader_term: 1000003 }");
  EXPECT_TRUE(is_ready(0, release));
}

TEST_F(CityStateTest, OrdersAGroupByItsSequenceAfterItsTombstonesAreRemoved) {
  const std::string group = "{ destination_shard: 1 sequence: 3 objects { id: 7 epoch: 5 } }";
  const std::string import = "import_entries { groups " + group + " }";
  const std::string release =
      "release_entries { destination_shard: 1 groups { object: 7 epoch: 5 } }";
  set_state(0, "shard_sequences { shard: 1 last_sealed_group: 2 }");
  EXPECT_FALSE(is_ready(1, import));

  set_state(0, "shard_sequences { shard: 1 last_sealed_group: 4 } sealed_groups " + group);
  set_state(1, "shard_sequences { last_imported_group: 2 later_imported_groups: 4 }");
  EXPECT_TRUE(is_ready(1, import));
  EXPECT_FALSE(is_ready(0, release));
  EXPECT_EQ(state.list_groups_in_transit().size(), 1U);

  set_state(1, "shard_sequences { last_imported_group: 1 later_imported_groups: 3 }");
  EXPECT_TRUE(is_ready(0, release));
  EXPECT_EQ(state.list_groups_in_transit().size(), 0U);
}

}  // namespace
}  // namespace nimbara::history
