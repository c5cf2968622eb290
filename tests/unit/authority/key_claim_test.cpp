#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara {
namespace {

using testing::IsEmpty;

// The claimant is item 12, which root 1 has taken to shard 1.
class KeyClaimTest : public testing::Test, protected TestCity {
 protected:
  KeyClaimTest() { move_group(1, 0, 1); }

  [[nodiscard]] ObjectId find_key_owner(const std::string& key) const {
    return shards[0].authority.find_key_owner(key);
  }

  void delete_claimant_in_shard_2() {
    shards[1].begin_key_claim(12, "a");
    move_group(1, 1, 2);
    shards[2].apply_operation("delete_object { object: 12 }");
  }

  void expect_nothing_reserved() {
    EXPECT_EQ(find_key_owner("a"), ObjectId{});
    EXPECT_THAT(shards[0].get_state().open_key_claims(), IsEmpty());
    EXPECT_EQ(shards[0].get_state().tombstones_size(), 1) << "only root 1 has one";
  }
};

TEST_F(KeyClaimTest, ADeletionInAnotherShardFreesAGrantedKey) {
  delete_claimant_in_shard_2();
  deliver_outbox(1, 0);
  shards[0].authority = Authority(shards[0].get_state());
  EXPECT_EQ(find_key_owner("a"), ObjectId{12});

  deliver_outbox(2, 0);

  expect_nothing_reserved();
}

TEST_F(KeyClaimTest, ADeletionThatOvertakesTheClaimCancelsIt) {
  delete_claimant_in_shard_2();
  deliver_outbox(2, 0);
  shards[0].authority = Authority(shards[0].get_state());

  deliver_outbox(1, 0);

  expect_nothing_reserved();
}

TEST_F(KeyClaimTest, ARefusedClaimIsNotGrantedWhenItIsRepeatedAfterTheKeyIsFreed) {
  shards[1].begin_key_claim(12, "plate:2");
  const proto::Record import = shards[1].make_import(0);
  deliver_outbox(1, 0);
  EXPECT_EQ(find_key_owner("plate:2"), ObjectId{2});
  shards[1].apply_operation("finish_key_claim { object: 12 }");
  deliver_outbox(1, 0);
  shards[0].apply_operation("delete_object { object: 2 }");

  shards[0].apply_record(import);

  EXPECT_EQ(find_key_owner("plate:2"), ObjectId{});
  expect_nothing_reserved();
}

TEST_F(KeyClaimTest, AnObjectGetsOnlyItsFirstKey) {
  shards[1].begin_key_claim(12, "a");
  shards[1].begin_key_claim(12, "b");
  deliver_outbox(1, 0);
  EXPECT_EQ(find_key_owner("b"), ObjectId{});

  shards[1].apply_operation("finish_key_claim { object: 12 granted_key: 'a' }");

  EXPECT_EQ(shards[1].find_object(12)->data->unique_key(), "a");
  EXPECT_EQ(shards[1].apply_operation("finish_key_claim { object: 12 granted_key: 'b' }").verdict,
            proto::VERDICT_INVALID_OPERATION);
}

TEST_F(KeyClaimTest, RejectsAnAccountKeyAndASeventeenthClaim) {
  EXPECT_EQ(shards[0].begin_key_claim(3, "account:ada").verdict, proto::VERDICT_INVALID_OPERATION);
  for (int count = 0; count < 16; ++count) {
    ASSERT_EQ(shards[1].begin_key_claim(12, "a").verdict, proto::VERDICT_ACCEPTED);
  }
  EXPECT_EQ(shards[1].begin_key_claim(12, "a").verdict, proto::VERDICT_LIMIT_EXCEEDED);
}

}  // namespace
}  // namespace nimbara
