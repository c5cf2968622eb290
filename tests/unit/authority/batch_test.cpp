#include "core/limits.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

TEST_F(AuthorityTest, MovementAddsVelocityAndReportsOnlyChangesThatTheFeedNeeds) {
  proto::Record record = make_batch(2, {});
  add_slice(record, -1,
            {{.id = ObjectId{1}, .epoch = Epoch{2}, .velocity_change = {1, 2, 3}},
             {.id = ObjectId{2}, .epoch = Epoch{2}, .velocity_change = {5, 0, 0}},
             {.id = ObjectId{4}, .epoch = Epoch{2}, .velocity_change = {30, 0, 0}}});
  const ApplyResult result = apply_record(record);

  EXPECT_EQ(get_object(1).pose.position, (Vector3{-99, 2, 3}));
  EXPECT_EQ(get_object(2).tick, Tick{tick});
  EXPECT_EQ(result.state_change_count, 3U);
  ASSERT_EQ(result.steps.size(), 1U);  // 1 is in the coarse layer.
  EXPECT_EQ(result.steps[0].row.id, ObjectId{1});
  EXPECT_EQ(result.steps[0].row.position, (Vector3{-99, 2, 3}));
  ASSERT_EQ(result.changes.size(), 1U);  // 4 changed cell.
  EXPECT_EQ(result.changes[0].id, ObjectId{4});
}

TEST_F(AuthorityTest, StaleEpochInOneRowRejectsTheWholeBatch) {
  proto::Record record = make_batch(2, {"transfer { source: 1 destination: 3 balance: 30 }"});
  add_slice(record, -1,
            {{ObjectId{1}, Epoch{2}, {1, 0, 0}},
             {ObjectId{2}, Epoch{2}, {1, 2, 3}, 77, 5},
             {.id = ObjectId{4}, .epoch = Epoch{1}}});
  expect_rejection(record, proto::VERDICT_STALE_EPOCH);
}

TEST_F(AuthorityTest, MotionStatesAreFencedAndSurviveACheckpoint) {
  const auto make_record = [&](const std::vector<MotionStateRow>& rows) {
    proto::Record record = make_batch(2, {});
    *record.mutable_session_record()->mutable_batch()->mutable_motion_states() =
        encode_motion_states(rows);
    return record;
  };
  apply_record(make_record({{ObjectId{2}, Epoch{2}, {3, 4}}, {ObjectId{1}, Epoch{2}, {5, 6}}}));
  reload_with_rules_version(newest_rules_version);
  EXPECT_EQ(get_object(1).motion_state, (MotionState{5, 6}));
  EXPECT_EQ(get_object(1).tick, Tick{});
  expect_rejection(make_record({{ObjectId{1}, Epoch{2}, {}}, {ObjectId{2}, Epoch{1}, {}}}),
                   proto::VERDICT_STALE_EPOCH);
}

TEST_F(AuthorityTest, RejectsAnIncompleteMotionStateRow) {
  proto::Record record = make_batch(2, {});
  record.mutable_session_record()->mutable_batch()->add_motion_states(1);
  expect_rejection(record, proto::VERDICT_MALFORMED);
}

TEST_F(AuthorityTest, RejectsAFutureEpoch) {
  proto::Record record = make_batch(2, {});
  add_slice(record, -1, {{.id = ObjectId{1}, .epoch = Epoch{3}}});
  expect_rejection(record, proto::VERDICT_STALE_EPOCH);
}

TEST_F(AuthorityTest, RejectsATickThatDoesNotIncrease) {
  apply_batch(2, {"update { object: 1 public_state: 'a' }"});
  --tick;
  expect_rejection(make_batch(2, {"update { object: 1 public_state: 'b' }"}),
                   proto::VERDICT_STALE_TICK);
}

TEST_F(AuthorityTest, RejectsAnObjectThatMovesTwice) {
  proto::Record record = make_batch(2, {});
  add_slice(record, -1, {{.id = ObjectId{1}, .epoch = Epoch{2}}});
  add_slice(record, -1, {{.id = ObjectId{1}, .epoch = Epoch{2}}});
  expect_rejection(record, proto::VERDICT_STALE_TICK);
}

TEST_F(AuthorityTest, RejectsAChangeWithoutAFence) {
  proto::Record record = make_batch(2, {"update { object: 12 public_state: 'a' }"});
  record.mutable_session_record()->mutable_batch()->clear_fences();
  expect_rejection(record, proto::VERDICT_STALE_EPOCH);
}

TEST_F(AuthorityTest, RetryIsADuplicateAndAGapClosesTheSession) {
  proto::Record record = make_batch(2, {"transfer { source: 1 destination: 2 balance: 30 }"});
  EXPECT_EQ(apply_record(record).verdict, proto::VERDICT_ACCEPTED);
  EXPECT_EQ(apply_record(record).verdict, proto::VERDICT_DUPLICATE);
  EXPECT_EQ(get_object(2).data->balance(), 30);

  record.mutable_session_record()->set_sequence(3);
  expect_rejection(record, proto::VERDICT_SEQUENCE_GAP);
  record.mutable_session_record()->set_sequence(2);
  expect_rejection(record, proto::VERDICT_SESSION_CLOSED);
}

struct InvalidOperation {
  const char* name;
  std::string operation;
  proto::Verdict expected_verdict = proto::VERDICT_INVALID_OPERATION;
};

void PrintTo(const InvalidOperation& value, std::ostream* output) { *output << value.name; }

class InvalidOperationTest : public AuthorityTest,
                             public testing::WithParamInterface<InvalidOperation> {};

TEST_P(InvalidOperationTest, UndoesTheEarlierOperationsOfTheBatch) {
  const std::vector<std::string> operations{
      "transfer { source: 1 destination: 2 balance: 1 }",
      fmt::format("create {{ object {{ id: {} holder: 2 }} }}", make_id(2, 5)),
      fmt::format("send_message {{ id: {} sender: 2 target: 5 amount: 1 }}", make_id(2, 6)),
      GetParam().operation};
  expect_rejection(make_batch(2, operations), GetParam().expected_verdict);
}

INSTANTIATE_TEST_SUITE_P(
    Authority, InvalidOperationTest,
    testing::Values(
        InvalidOperation{"overdraft", "transfer { source: 1 destination: 2 balance: 100 }"},
        InvalidOperation{"negative_transfer", "transfer { source: 2 destination: 1 balance: -1 }"},
        InvalidOperation{"overflow", "mint { object: 1 balance: 9223372036854775807 }",
                         proto::VERDICT_LIMIT_EXCEEDED},
        InvalidOperation{"transfer_across_owners",
                         "transfer { source: 5 destination: 1 balance: 1 }",
                         proto::VERDICT_STALE_EPOCH},
        InvalidOperation{"link_across_owners", "link { first: 1 second: 5 }",
                         proto::VERDICT_STALE_EPOCH},
        InvalidOperation{"self_link", "link { first: 1 second: 1 }"},
        InvalidOperation{"repeated_link", "link { first: 3 second: 4 }"},
        InvalidOperation{"absent_link", "unlink { first: 1 second: 2 }"},
        InvalidOperation{"wrong_holder", "move_item { item: 11 source: 2 destination: 1 }"},
        InvalidOperation{"holder_cycle", "move_item { item: 11 source: 1 destination: 12 }"},
        InvalidOperation{"delete_with_contents", "delete_object { object: 11 }"},
        InvalidOperation{"delete_with_links", "delete_object { object: 3 }"},
        InvalidOperation{"foreign_id", "create { object { id: 99 } }"},
        InvalidOperation{"reused_id", "create { object { id: 536870918 } }"},
        InvalidOperation{"item_sent_twice",
                         "send_message { id: 536870999 sender: 1 target: 5 items: [11, 11] }"},
        InvalidOperation{"action_gap", "record_result { character: 1 result { sequence: 2 } }"},
        InvalidOperation{"oversized_server_state",
                         fmt::format("update {{ object: 1 server_state: '{}' }}",
                                     std::string(max_server_section_byte_count + 1, 'x')),
                         proto::VERDICT_LIMIT_EXCEEDED},
        InvalidOperation{
            "oversized_state",
            fmt::format("update {{ object: 1 public_state: '{}' }}", std::string(32'768 + 1, 'x')),
            proto::VERDICT_LIMIT_EXCEEDED}));

TEST(SectionSizeTest, LargerServerSectionNeedsRulesVersion3) {
  proto::ObjectData data;
  data.set_server_state(std::string(max_state_section_byte_count + 1, 'x'));
  EXPECT_THROW(check_section_sizes(ObjectId{1}, data, 2), Rejection);
  EXPECT_NO_THROW(check_section_sizes(ObjectId{1}, data, 3));
}

TEST(SectionSizeTest, PublicSectionAbove16KiBNeedsRulesVersion4) {
  proto::ObjectData data;
  for (const std::uint32_t rules_version : {1U, 2U, 3U}) {
    data.set_public_state(std::string(16'384, 'x'));
    EXPECT_NO_THROW(check_section_sizes(ObjectId{1}, data, rules_version));
    data.mutable_public_state()->push_back('x');
    EXPECT_THROW(check_section_sizes(ObjectId{1}, data, rules_version), Rejection);
  }
  EXPECT_NO_THROW(check_section_sizes(ObjectId{1}, data, 4));
}

TEST(SectionSizeTest, LargerControllerSectionNeedsRulesVersion4) {
  proto::ObjectData data;
  data.set_controller_state(std::string(max_state_section_byte_count + 1, 'x'));
  EXPECT_THROW(check_section_sizes(ObjectId{1}, data, 3), Rejection);
  EXPECT_NO_THROW(check_section_sizes(ObjectId{1}, data, 4));
}

TEST_F(AuthorityTest, ResultsStayUntilAcknowledged) {
  apply_batch(2,
              {"record_result { character: 1 result { sequence: 1 } }",
               "record_result { character: 1 result { sequence: 2 code: 4 } }",
               "record_result { character: 1 result { sequence: 3 } acknowledged_sequence: 1 }"});
  const proto::InputState& input = get_object(1).data->input();
  EXPECT_EQ(input.last_action_sequence(), 3U);
  ASSERT_EQ(input.results_size(), 2);
  EXPECT_EQ(input.results(0).code(), 4U);
}

TEST_F(AuthorityTest, UniqueKeyIsClaimedOnceAndFreedByDeletion) {
  EXPECT_EQ(apply_text("claim_key { key: 'plate:2' }").verdict, proto::VERDICT_KEY_TAKEN);
  apply_batch(2, {"delete_object { object: 2 }"});
  EXPECT_EQ(apply_text("claim_key { key: 'plate:2' }").verdict, proto::VERDICT_ACCEPTED);
  EXPECT_EQ(authority.find_key_owner("plate:2"), ObjectId{13});
  EXPECT_EQ(get_object(13).data->balance(), 50);
  EXPECT_EQ(get_object(13).session, SessionId{});
}

TEST_F(AuthorityTest, NewerRulesStopTheReplica) {
  EXPECT_THROW(apply_text("activate_rules { version: 1000 }"), std::runtime_error);
}

}  // namespace
}  // namespace nimbara
