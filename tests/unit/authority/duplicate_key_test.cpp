// Keys that two objects have after a forced recovery.
#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara {
namespace {

TEST(KeyIndexTest, OwnerDependsOnlyOnTheRemainingObjects) {
  std::array ids{ObjectId{1}, ObjectId{2}, ObjectId{3}};
  for (bool has_next = true; has_next; has_next = std::ranges::next_permutation(ids).found) {
    KeyIndex index;
    for (const ObjectId id : ids) index.put_key("plate", id);
    EXPECT_EQ(index.find_owner("plate"), ObjectId{3});
    index.erase_key(ids[0]);
    EXPECT_EQ(index.find_owner("plate"), std::max(ids[1], ids[2]));
    index.erase_key(ids[1]);
    EXPECT_EQ(index.find_owner("plate"), ids[2]);
    index.erase_key(ids[2]);
    EXPECT_FALSE(index.is_taken("plate"));
  }
}

class DuplicateKeyTest : public testing::Test, protected TestCity {
 protected:
  void expect_owner(const std::string& key, ObjectId expected_owner) {
    EXPECT_EQ(shards[0].authority.find_key_owner(key), expected_owner);
    EXPECT_EQ(Authority(shards[0].get_state()).find_key_owner(key), expected_owner);
  }
};

TEST_F(DuplicateKeyTest, ImportedCharacterDoesNotRetakeItsAccount) {
  shards[0].apply_text("claim_key { key: 'account:bob' object: 1 }");
  move_group(1, 0, 1);
  shards[0].apply_text("restore_references { shard: 2 keys { key: 'account:bob' object: 900 } }");

  move_group(1, 1, 0);

  EXPECT_EQ(shards[0].find_object(1)->data->unique_key(), "");
  expect_owner("account:bob", ObjectId{900});
}

TEST_F(DuplicateKeyTest, DeletionOfAnotherShardsCopyKeepsTheKey) {
  shards[0].apply_text(
      "import_entries { source_shard: 1 messages { sequence: 1 deleted_object: 2 } }");

  expect_owner("plate:2", ObjectId{2});
}

}  // namespace
}  // namespace nimbara
