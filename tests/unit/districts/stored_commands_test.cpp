// Release 0.5.0 has left an unban in an outbox, and staff ban the user after the upgrade.
#include "authority/state/account_lookup.h"
#include "protocol/codec/accounts.h"
#include "tests/unit/districts/district_city.h"

namespace nimbara {
namespace {

constexpr std::uint32_t user_shard = 2;

class StoredCommandsTest : public testing::Test, protected DistrictCity {
 protected:
  // Returns whether the user is banned after both commands.
  bool ban_after_stored_unban(std::uint32_t unban_shard, std::uint32_t ban_shard) {
    start_city();
    std::vector<proto::ShardState> states(shard_count);
    for (std::uint32_t shard = 0; shard < shard_count; ++shard)
      states[shard] = find_authority(shard)->take_snapshot().to_proto();
    register_user(states);
    store_unban(states[unban_shard]);
    block_shard_dials(unban_shard, user_shard);
    if (is_unban_shard_isolated) block_shard_dials(unban_shard, 0);
    restore_shards(std::move(states));

    EXPECT_EQ(run_action(staff_[ban_shard], user_,
                         "staff { staff_name: 'sam' reason: 'later' "
                         "ban { expiry_wall_time_us: 9000000000000000000 } }"),
              proto::RESULT_OK);
    cluster.run_for(2s);
    for (const Replica& replica : replicas) {
      if (replica.shard == user_shard) replica.host->site = 1;
    }
    nodes[user_shard]->site = 1;
    cluster.get_network().set_round_trip(0, 1, 300ms);
    cluster.get_network().heal();
    cluster.run_for(20s);

    EXPECT_TRUE(are_outboxes_empty());
    EXPECT_THAT(rejections, testing::IsEmpty());
    const proto::UserRow row = read_account(find_authority(0)->get_state(), "ada").row;
    EXPECT_GE(row.version(), 3U) << "the row lacks a command";
    return row.access().ban_expiry_wall_time_us() > 0;
  }

  bool is_unban_shard_isolated = false;

 private:
  // The user has no row.
  void register_user(std::vector<proto::ShardState>& states) const {
    proto::ClaimKey& claim = *states[0].add_remote_keys();
    claim.set_key(make_account_key("ada"));
    claim.set_object(to_number(user_));
    for (proto::Object& object : *states[user_shard].mutable_objects()) {
      if (ObjectId{object.id()} == user_) object.mutable_data()->set_unique_key(claim.key());
    }
  }

  // The padded notices before it take 8 round trips, so a query overtakes it.
  void store_unban(proto::ShardState& state) const {
    constexpr std::uint64_t entry_count = 2'000;
    const ShardId shard{state.definition().shard()};
    for (std::uint64_t sequence = 1; sequence <= entry_count; ++sequence) {
      proto::ForwardedMessage& forwarded = *state.add_forwarded_messages();
      forwarded.set_destination_shard(user_shard);
      forwarded.set_sequence(sequence);
      if (sequence == entry_count) break;
      forwarded.set_deleted_object(to_number(make_object_id(shard, {}, 100 + sequence)));
      proto::ForwardedMessage::GetReflection()
          ->MutableUnknownFields(&forwarded)
          ->AddLengthDelimited(
              /*number=*/10'000, std::string(std::size_t{16} << 10U, 'x'));
    }
    proto::ShardSequences& sequences = *state.add_shard_sequences();
    sequences.set_shard(user_shard);
    sequences.set_last_forwarded(entry_count);
    proto::MessagePayload payload;
    payload.mutable_staff()->mutable_command()->mutable_unban();
    payload.mutable_staff()->set_actor(to_number(staff_[to_number(shard)]));
    payload.mutable_staff()->set_target(to_number(user_));
    proto::Message& message = *state.mutable_forwarded_messages()->rbegin()->mutable_message();
    message.set_id(to_number(make_object_id(shard, {}, 100)));
    message.set_sender(payload.staff().actor());
    message.set_target(to_number(user_));
    message.set_payload(payload.SerializeAsString());
  }

  std::array<ObjectId, 2> staff_{add_character(0, make_pose(500, 500)),
                                 add_character(1, make_pose(1'500, 500))};
  ObjectId user_ = add_character(user_shard, make_pose(500, 1'500));
};

TEST_F(StoredCommandsTest, BanFollowsAnUnbanInTheOutboxOfShard0) {
  EXPECT_TRUE(ban_after_stored_unban(/*unban_shard=*/0, /*ban_shard=*/0));
}

TEST_F(StoredCommandsTest, BanOfAnotherShardFollowsAnUnbanInTheOutboxOfShard0) {
  EXPECT_TRUE(ban_after_stored_unban(/*unban_shard=*/0, /*ban_shard=*/1));
}

TEST_F(StoredCommandsTest, BanFollowsAnUnbanInTheOutboxOfItsOwnShard) {
  EXPECT_TRUE(ban_after_stored_unban(/*unban_shard=*/1, /*ban_shard=*/1));
}

TEST_F(StoredCommandsTest, BanFollowsAnUnbanInTheOutboxOfAThirdShard) {
  EXPECT_TRUE(ban_after_stored_unban(/*unban_shard=*/1, /*ban_shard=*/0));
}

TEST_F(StoredCommandsTest, BanFollowsAnUnbanOfAnUnreachableShard) {
  is_unban_shard_isolated = true;
  EXPECT_TRUE(ban_after_stored_unban(/*unban_shard=*/1, /*ban_shard=*/0));
}

}  // namespace
}  // namespace nimbara
