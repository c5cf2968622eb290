#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

using testing::ElementsAre;

constexpr const char* linked_members =
    "members { object: 3 epoch: 2 } members { object: 4 epoch: 2 }";

TEST_F(AuthorityTest, TakeoverPlacesAGroupByItsAnchor) {
  EXPECT_EQ(get_object(3).session, SessionId{2});
  EXPECT_EQ(get_object(4).session, SessionId{2});
  EXPECT_EQ(get_object(5).session, SessionId{3});
  EXPECT_EQ(get_object(6).session, SessionId{});
  EXPECT_FALSE(authority.get_metadata().sessions.contains(genesis_session));
}

TEST_F(AuthorityTest, HandoffMovesTheGroupAndFencesTheFormerOwner) {
  const ApplyResult result = apply_record(make_session_record(
      2, fmt::format("handoff {{ groups {{ {} destination: 2 }} }}", linked_members)));
  EXPECT_THAT(result.granted_roots, ElementsAre(ObjectId{3}, ObjectId{4}));
  EXPECT_EQ(get_object(3).session, SessionId{3});
  EXPECT_EQ(get_object(4).epoch, Epoch{3});
  EXPECT_EQ(get_object(4).grant_index, authority.get_metadata().index);

  proto::Record stale_record = make_batch(2, {});
  add_slice(stale_record, -1, {{.id = ObjectId{4}, .epoch = Epoch{2}}});
  expect_rejection(stale_record, proto::VERDICT_STALE_EPOCH);
}

TEST_F(AuthorityTest, RejectsAHandoffOfHalfAGroup) {
  expect_rejection(make_session_record(2, R"(handoff {
    groups { members { object: 1 epoch: 2 } destination: 2 }
    groups { members { object: 3 epoch: 2 } destination: 2 } })"),
                   proto::VERDICT_INCOMPLETE_GROUP);
}

TEST_F(AuthorityTest, HandoffToAClosedSessionIsReassigned) {
  apply_text("takeover { session: 3 " + make_single_map(2, 3, 2) + " }");
  apply_record(make_session_record(
      2, fmt::format("handoff {{ groups {{ {} destination: 2 }} }}", linked_members)));
  EXPECT_EQ(get_object(3).partition, PartitionId{3});
  EXPECT_EQ(get_object(3).epoch, Epoch{3});
}

TEST_F(AuthorityTest, TakeoverIncludesAHandoffThatTheCoordinatorHadNotSeen) {
  const std::string takeover = "takeover { session: 3 " + make_single_map(2, 3, 2) + " }";
  const proto::Record stale_record = make_batch(3, {"mint { object: 5 balance: 1 }"});
  apply_record(make_session_record(
      2, fmt::format("handoff {{ groups {{ {} destination: 2 }} }}", linked_members)));

  const ApplyResult result = apply_text(takeover);

  EXPECT_THAT(result.granted_roots, ElementsAre(ObjectId{3}, ObjectId{4}, ObjectId{5}));
  EXPECT_EQ(result.closed_session, SessionId{3});
  EXPECT_EQ(get_object(3).epoch, Epoch{4});
  expect_rejection(stale_record, proto::VERDICT_SESSION_CLOSED);
}

TEST_F(AuthorityTest, GroupsWaitWithAClosedSessionUntilASuccessorExists) {
  apply_text("takeover { session: 3 map { version: 2 last_partition_id: 2 } }");
  EXPECT_EQ(get_object(5).session, SessionId{3});
  EXPECT_EQ(authority.find_open_session(SessionId{3}), nullptr);

  apply_text("takeover { session: 3 " + make_single_map(3, 3, 2) + " }");
  EXPECT_EQ(get_object(5).session, SessionId{2});
}

TEST_F(AuthorityTest, RejectsAStaleOrInconsistentMap) {
  for (const std::string& map : {make_single_map(1, 3, 2), make_single_map(2, 2, 2),
                                 make_single_map(2, 3, 3), make_single_map(2, 3, 1)}) {
    EXPECT_EQ(apply_text("takeover { session: 3 " + map + " }").verdict, proto::VERDICT_STALE_MAP);
    EXPECT_NE(authority.find_open_session(SessionId{3}), nullptr);
  }
}

TEST_F(AuthorityTest, EpochKeepsIncreasingThroughDormancy) {
  apply_text("wake { object: 6 }");
  EXPECT_EQ(get_object(6).session, SessionId{3});
  EXPECT_EQ(apply_text("wake { object: 6 }").verdict, proto::VERDICT_DUPLICATE);
  apply_record(make_session_record(3, "handoff { groups { members { object: 6 epoch: 2 } } }"));
  EXPECT_EQ(get_object(6).session, SessionId{});
  apply_text("wake { object: 6 }");
  EXPECT_EQ(get_object(6).epoch, Epoch{4});
}

TEST_F(AuthorityTest, RepeatedOpenSessionNamesTheFirstSession) {
  const ApplyResult result = apply_text("open_session { nonce: 3 }");
  EXPECT_EQ(result.verdict, proto::VERDICT_DUPLICATE);
  EXPECT_EQ(result.opened_session, SessionId{3});
}

}  // namespace
}  // namespace nimbara
