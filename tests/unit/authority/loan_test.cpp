// Session 2 lends to object 5 of session 3, so the lent roots and their copies share one store.
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

class LoanTest : public AuthorityTest {
 protected:
  void lend_group(std::uint64_t root) {
    expect_acceptance(
        make_batch(2, {fmt::format("lend {{ id: {} root: {} borrower: 5 }}", loan_id_, root)}));
  }
  proto::Record make_use(const std::vector<std::string>& operations, std::uint32_t session = 3) {
    proto::Record record = make_batch(session, operations);
    for (auto& transaction :
         *record.mutable_session_record()->mutable_batch()->mutable_transactions()) {
      transaction.add_loans(loan_id_);
    }
    return record;
  }
  proto::Record make_consumption(std::uint32_t session, bool is_refused) {
    return make_batch(session, {fmt::format("consume_message {{ id: {} is_refused: {} }}", loan_id_,
                                            is_refused)});
  }
  void return_and_restore() {
    expect_acceptance(make_consumption(3, /*is_refused=*/true));
    expect_acceptance(make_consumption(2, /*is_refused=*/false));
  }
  // Each step starts from a checkpoint of the previous one.
  void expect_acceptance(const proto::Record& record) {
    const ApplyResult result = apply_record(record);
    EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
    authority = Authority(authority.take_snapshot().to_packed_proto());
  }

  const std::uint64_t loan_id_ = make_id(2, 1);
};

TEST_F(LoanTest, RestoresOutcomeOfEveryTransaction) {
  lend_group(1);
  EXPECT_FALSE(authority.get_store().contains(ObjectId{12}));
  expect_acceptance(make_use({"transfer { source: 1 destination: 5 balance: 30 }",
                              "move_item { item: 12 source: 11 destination: 5 }"}));
  expect_acceptance(make_use({R"(update { object: 1 public_state: "changed" })"}));
  EXPECT_EQ(get_object(1).data->public_state(), "");

  return_and_restore();

  EXPECT_EQ(get_object(1).data->ShortDebugString(), R"(balance: 70 public_state: "changed")");
  EXPECT_EQ(get_object(5).data->balance(), 37);
  EXPECT_EQ(get_object(11).holder, ObjectId{1});
  EXPECT_EQ(get_object(12).holder, ObjectId{5});
}

TEST_F(LoanTest, RestoreDeletesMemberThatBorrowerHasDeleted) {
  lend_group(3);
  expect_acceptance(make_use({"unlink { first: 3 second: 4 }", "delete_object { object: 3 }"}));
  EXPECT_TRUE(get_object(3).is_lent() && get_object(4).is_lent());

  return_and_restore();

  EXPECT_FALSE(authority.get_store().contains(ObjectId{3}));
  EXPECT_THAT(get_object(4).data->links(), testing::IsEmpty());
}

TEST_F(LoanTest, ReturnsWhenBorrowerIsDeleted) {
  lend_group(1);
  expect_acceptance(make_batch(3, {"delete_object { object: 5 }"}));
  expect_acceptance(make_consumption(2, /*is_refused=*/false));
  EXPECT_EQ(get_object(12).holder, ObjectId{11});
}

TEST_F(LoanTest, RejectsUseAfterReturn) {
  lend_group(1);
  expect_acceptance(make_consumption(3, /*is_refused=*/true));
  expect_rejection(make_use({"mint { object: 1 balance: 1 }"}), proto::VERDICT_INVALID_OPERATION);
  expect_rejection(make_consumption(2, /*is_refused=*/true), proto::VERDICT_INVALID_OPERATION);
}

TEST_F(LoanTest, RejectsUseByAnotherOwnerAndAcceptanceByBorrower) {
  lend_group(1);
  expect_rejection(make_use({"mint { object: 1 balance: 1 }"}, 2), proto::VERDICT_STALE_EPOCH);
  expect_rejection(make_consumption(3, /*is_refused=*/false), proto::VERDICT_INVALID_OPERATION);
}

TEST_F(LoanTest, RejectsLinkThatLeavesLoan) {
  lend_group(1);
  expect_rejection(
      make_use({"move_item { item: 11 source: 1 destination: 5 }", "link { first: 1 second: 5 }"}),
      proto::VERDICT_INVALID_OPERATION);
}

class LentRootTest : public LoanTest, public testing::WithParamInterface<const char*> {};

TEST_P(LentRootTest, AcceptsOnlyUpdateOfServerState) {
  lend_group(1);
  expect_acceptance(make_batch(2, {R"(update { object: 1 server_state: "route" })"}));
  expect_rejection(make_batch(2, {GetParam()}), proto::VERDICT_INVALID_OPERATION);
}

INSTANTIATE_TEST_SUITE_P(
    Operations, LentRootTest,
    testing::Values("transfer { source: 1 destination: 2 balance: 1 }",
                    "delete_object { object: 1 }", "update { object: 1 layers: 0 }",
                    "update { object: 1 pose {} }", "link { first: 2 second: 1 }",
                    "change_login { character: 1 }", "lend { id: 536870914 root: 1 borrower: 2 }"));

}  // namespace
}  // namespace nimbara
