#include "authority_fixture.h"
#include "objects/dormant_group.h"
#include "objects/zstd_frame.h"

namespace nimbara {
namespace {

using testing::ElementsAre;

class DormantTest : public AuthorityTest {
 protected:
  // Makes 1, which holds 11 and through it 12, dormant.
  DormantTest() {
    apply_batch(2, {"update { object: 1 layers: 0 }"});
    const ApplyResult result = apply_record(
        make_session_record(2, "handoff { groups { members { object: 1 epoch: 2 } } }"));
    EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
  }

  [[nodiscard]] std::size_t count_packed_objects() const {
    return authority.get_store().get_dormant_table().get_object_count();
  }

  static std::string pack_text(const std::string& text) {
    const auto state = parse_text<proto::ShardState>(text);
    std::vector<Object> objects;
    for (const proto::Object& object : state.objects()) objects.push_back(from_proto(object));
    return pack_group(objects).value_or("");
  }
};

TEST_F(DormantTest, PackedObjectsLeaveTheDenseArrayButCanBeLookedUp) {
  const ObjectStore& store = authority.get_store();

  EXPECT_EQ(count_packed_objects(), 4U);
  EXPECT_EQ(store.get_object_count(), 8U);
  EXPECT_EQ(std::ranges::count(store.get_elements(), ObjectId{12}, &Object::id), 0);
  EXPECT_EQ(store.get_root(get_object(12)).data->balance(), 100);
  EXPECT_THAT(store.collect_contents(ObjectId{1}), ElementsAre(ObjectId{11}, ObjectId{12}));
}

TEST_F(DormantTest, WakeRestoresTheGroupAndLeavesAnEarlierSnapshotIntact) {
  const AuthoritySnapshot snapshot = authority.take_snapshot();
  const std::string expected_state = snapshot.to_proto().DebugString();

  apply_text("wake { object: 1 }");
  const ApplyResult result = apply_batch(2, {"move_item { item: 12 source: 11 destination: 2 }"});

  EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
  EXPECT_EQ(count_packed_objects(), 1U);
  EXPECT_EQ(get_object(1).epoch, Epoch{4});
  EXPECT_EQ(snapshot.to_proto().DebugString(), expected_state);
}

TEST_F(DormantTest, KeyClaimChangesAPackedItemAndAWriteDoesNot) {
  apply_text("claim_key { key: 'phone:1' object: 12 }");

  EXPECT_EQ(get_object(12).data->unique_key(), "phone:1");
  expect_rejection(make_batch(2, {"mint { object: 12 quantity: 1 }"}), proto::VERDICT_STALE_EPOCH);
  EXPECT_EQ(count_packed_objects(), 4U);
}

TEST_F(DormantTest, CheckpointIsPackedOnlyOnceEveryReplicaCanReadIt) {
  reload_with_rules_version(1);
  apply_text("claim_key { key: 'phone:1' object: 12 }");
  const proto::ShardState plain_state = authority.take_snapshot().to_packed_proto();
  apply_text("activate_rules { version: 2 }");
  const proto::ShardState packed_state = authority.take_snapshot().to_packed_proto();
  const std::string expected_world = describe_world();

  EXPECT_EQ(plain_state.objects_size(), 8);
  EXPECT_EQ(plain_state.dormant_groups_size(), 0);
  EXPECT_EQ(packed_state.dormant_groups_size(), 2);
  EXPECT_EQ(Authority(plain_state).get_store().get_elements().size(), 4U);
  authority = Authority(packed_state);
  EXPECT_EQ(describe_world(), expected_world);
  EXPECT_EQ(authority.find_key_owner("phone:1"), ObjectId{12});
}

TEST_F(DormantTest, InconsistentPackedGroupIsRefused) {
  for (const std::string& group :
       {std::string("not a frame"), pack_text("objects { id: 5 }"), pack_text("objects { id: 6 }"),
        pack_text("objects { id: 90 holder: 5 }"), pack_text("objects { id: 90 session: 2 }"),
        pack_text("objects { id: 90 data { links: 91 } }")}) {
    proto::ShardState state = authority.take_snapshot().to_proto();
    state.add_dormant_groups(group);
    EXPECT_THROW(Authority{state}, std::runtime_error);
  }
}

TEST_F(DormantTest, LoadBySummariesUnpacksNoGroup) {
  proto::ShardState state = authority.take_snapshot().to_proto();
  std::string group =
      pack_text("objects { id: 90 } objects { id: 91 holder: 90 data { unique_key: 'plate:9' } }");
  group.pop_back();
  state.add_dormant_groups(group);

  const Authority loaded(state, GroupCheck::summary);

  EXPECT_EQ(loaded.find_key_owner("plate:9"), ObjectId{91});
  EXPECT_TRUE(loaded.get_store().has_root(ObjectId{90}));
  EXPECT_FALSE(loaded.get_store().has_root(ObjectId{91}));
  EXPECT_THROW(Authority{state}, std::runtime_error);
}

TEST_F(DormantTest, GroupThatContradictsItsSummaryIsRefused) {
  proto::ShardState state = authority.take_snapshot().to_proto();
  state.add_dormant_groups(
      add_summary(pack_text("objects { id: 90 }"), unpack_group(pack_text("objects { id: 91 }"))));

  EXPECT_THROW(Authority{state}, std::runtime_error);
}

TEST_F(DormantTest, GroupWithoutASummaryGetsOne) {
  const char* text =
      "objects { id: 90 holder: 91 data {} } objects { id: 91 data { unique_key: 'plate:9' } }";
  proto::ShardState state = authority.take_snapshot().to_proto();
  state.add_dormant_groups(compress_frame(parse_text<proto::ShardState>(text).SerializeAsString()));

  const Authority loaded(state, GroupCheck::summary);

  EXPECT_EQ(loaded.find_key_owner("plate:9"), ObjectId{91});
  EXPECT_THAT(loaded.take_snapshot().to_packed_proto().dormant_groups(),
              testing::Contains(pack_text(text)));
  EXPECT_THAT(unpack_roots(pack_text(text)),
              testing::ElementsAre(testing::Field(&Object::id, ObjectId{91})));
}

// A forced recovery of the directory shard can grant a key twice.
TEST_F(DormantTest, CheckpointWithADuplicateKeyLoads) {
  proto::ShardState state = authority.take_snapshot().to_proto();
  state.add_dormant_groups(pack_text("objects { id: 90 data { unique_key: 'plate:2' } }"));

  authority = Authority(state);

  EXPECT_EQ(authority.get_store().get_object_count(), 9U);
  EXPECT_EQ(get_object(90).data->unique_key(), "plate:2");
}

TEST_F(DormantTest, InitialWorldWithADuplicatePackedKeyIsRefused) {
  authority = {};
  auto record = parse_text<proto::Record>("create_world { definition { tick_hz: 20 } }");
  for (const char* text : {"objects { id: 7 epoch: 1 data { unique_key: 'plate:2' } }",
                           "objects { id: 8 epoch: 1 data { unique_key: 'plate:2' } }"}) {
    record.mutable_create_world()->add_dormant_groups(pack_text(text));
  }

  EXPECT_EQ(apply_record(record).rejection_detail, "dormant object 8 repeats an id or a key");
}

TEST_F(DormantTest, InitialWorldMayHavePackedGroups) {
  authority = {};
  auto record = parse_text<proto::Record>("create_world { definition { tick_hz: 20 } }");
  record.mutable_create_world()->add_dormant_groups(
      pack_text("objects { id: 7 epoch: 1 } objects { id: 8 holder: 7 }"));

  ASSERT_EQ(apply_record(record).verdict, proto::VERDICT_ACCEPTED);

  apply_text("claim_key { key: 'account:next' }");
  EXPECT_EQ(authority.find_key_owner("account:next"), ObjectId{9});
  EXPECT_EQ(count_packed_objects(), 3U);
  EXPECT_EQ(authority.take_snapshot().to_packed_proto().dormant_groups_size(), 2);
}

}  // namespace
}  // namespace nimbara
