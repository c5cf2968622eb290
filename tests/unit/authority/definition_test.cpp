#include "authority_fixture.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DefinitionTest : public AuthorityTest {
 protected:
  static proto::Record make_change(const std::string& definition, const std::string& objects = "") {
    return parse_text<proto::Record>(
        fmt::format("change_definition {{ definition {{ {} }} {} }}", definition, objects));
  }
};

TEST_F(DefinitionTest, CreatesObjectsOnceWithIdsFromTheLog) {
  const proto::Record record = make_change("tick_hz: 20 version: 1 content: 'new'", R"(
    new_objects { id: 1 layers: 1 pose { position { x: 5 } } data { unique_key: "shop" } }
    new_objects { id: 2 holder: 1 data { quantity: 3 } }
    new_objects { id: 3 data { balance: 9 } })");

  const ApplyResult result = apply_record(record);

  ASSERT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
  EXPECT_TRUE(result.has_definition_changed);
  EXPECT_EQ(authority.get_metadata().definition->content(), "new");
  EXPECT_THAT(result.granted_roots, ElementsAre(ObjectId{13}));
  EXPECT_EQ(result.changes.size(), 3U);
  EXPECT_EQ(get_object(13).session, SessionId{3});
  EXPECT_EQ(authority.find_key_owner("shop"), ObjectId{13});
  EXPECT_EQ(get_object(14).holder, ObjectId{13});
  EXPECT_EQ(get_object(15).session, SessionId{});
  expect_rejection(record, proto::VERDICT_STALE_DEFINITION);
  apply_text("claim_key { key: 'account:next' }");
  EXPECT_EQ(authority.find_key_owner("account:next"), ObjectId{16});
}

TEST_F(DefinitionTest, RejectsWholeChange) {
  expect_rejection(make_change("tick_hz: 20 version: 2"), proto::VERDICT_STALE_DEFINITION);
  expect_rejection(make_change("tick_hz: 20 version: 1 shard: 1"),
                   proto::VERDICT_INVALID_OPERATION);
  expect_rejection(make_change("tick_hz: 20 version: 1 districts {}"),
                   proto::VERDICT_INVALID_OPERATION);
  expect_rejection(make_change("tick_hz: 20 version: 1", "new_objects { id: 1 holder: 5 }"),
                   proto::VERDICT_INVALID_OPERATION);
  expect_rejection(
      make_change("tick_hz: 20 version: 1",
                  "new_objects { id: 1 } new_objects { id: 2 data { unique_key: 'plate:2' } }"),
      proto::VERDICT_KEY_TAKEN);
  EXPECT_THAT(apply_record(make_change("tick_hz: 30 version: 1")).rejection_detail,
              HasSubstr("created with 20"));
}

TEST_F(DefinitionTest, ObjectsCreatedWithoutNodesWaitForATakeover) {
  apply_text("change_map { version: 2 last_partition_id: 2 }");
  apply_record(make_change("tick_hz: 20 version: 1", "new_objects { id: 1 layers: 1 pose {} }"));
  ASSERT_EQ(get_object(13).session, genesis_session);

  const ApplyResult result =
      apply_text(fmt::format("takeover {{ session: 1 {} }}", make_single_map(3, 3, 2)));

  EXPECT_THAT(result.granted_roots, ElementsAre(ObjectId{13}));
}

TEST_F(DefinitionTest, OtherShardSkipsVersionsButNeverGoesBack) {
  authority = {};
  apply_text("create_world { definition { tick_hz: 20 shard: 1 } }");
  EXPECT_EQ(apply_record(make_change("tick_hz: 20 shard: 1 version: 4")).verdict,
            proto::VERDICT_ACCEPTED);
  expect_rejection(make_change("tick_hz: 20 shard: 1 version: 3"), proto::VERDICT_STALE_DEFINITION);
}

}  // namespace
}  // namespace nimbara
