// A node whose store differs from its recorded operations loses its session, and does not abort.
#include "simulation/feed/ghost_feed.h"
#include "simulation/writer/partition_writer.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

// `writer_` is partition 2 of session 3, whose object 5 has borrowed object 1.
class DivergedStoreTest : public ShardTest {
 protected:
  DivergedStoreTest() {
    const std::uint64_t loan_id = make_id(2, 1);
    commit_batch(2, {fmt::format("lend {{ id: {} root: 1 borrower: 5 }}", loan_id)});
    writer_.adopt_object(get_object(5));
    writer_.get_loans().put_loan(authority.get_store().get_messages().at(MessageId{loan_id}));

    std::ignore = link_.poll();
    const auto status = parse_text<proto::FromReplica>("leader_status { term: 1 is_leader: true }");
    std::ignore =
        link_.handle_message(node_environment_.last_connection, status.SerializeAsString());
    context_.outbox.resume({});
  }

  // Runs a transfer and then `rule`, and commits the node's records. Returns whether the node has
  // committed the transaction.
  bool run_handler(const std::function<void()>& rule) {
    const bool is_committed = writer_.run_with_loans(std::array{ObjectId{1}}, [&] {
      return writer_.run_transaction(ObjectId{5}, "", [&](game::Transaction& transaction) {
        transaction.get_record().set_handler("on_login");
        transaction.transfer_cash(ObjectId{1}, ObjectId{5}, 1);
        rule();
      });
    });
    writer_.flush_transactions();
    for (const auto& bytes : node_environment_.take_messages(node_environment_.last_connection)) {
      service.handle_message(east, bytes);
    }
    commit_proposals();
    return is_committed;
  }

  RecordingEnvironment node_environment_;
  LogLink link_{node_environment_, {"replica:1"}};
  simulation::WorldClock clock_;
  simulation::GhostFeed ghost_feed_{node_environment_, link_};
  simulation::SessionContext context_{.environment = node_environment_,
                                      .clock = clock_,
                                      .saved_doors = ghost_feed_.get_doors(),
                                      .ghost_feed = ghost_feed_,
                                      .session = SessionId{3},
                                      .definition = *authority.get_metadata().definition,
                                      .outbox = simulation::Outbox(link_, SessionId{3})};
  simulation::PartitionWriter writer_{context_, PartitionId{2}, {}};
};

TEST_F(DivergedStoreTest, ConsistentTransactionWithLoanIsSaved) {
  EXPECT_TRUE(run_handler([] {}));
  EXPECT_EQ(get_object(5).data->balance(), 8);
}

TEST_F(DivergedStoreTest, UnrecordedLinkToBorrowedRootQuarantinesHandler) {
  EXPECT_FALSE(run_handler([&] {
    StoreEditor editor(writer_.get_store(), {ShardId{}, SessionId{3}, PartitionId{2}});
    ASSERT_FALSE(editor.apply(parse_text<proto::Operation>("link { first: 1 second: 5 }")));
  }));

  EXPECT_EQ(writer_.get_store().get_object_count(), 1U);
  EXPECT_EQ(get_object(5).data->balance(), 7);
  EXPECT_THAT(take_replies(west),
              testing::Contains(has_fields("quarantine { entries { handler: 'on_login' } }")));
}

TEST_F(DivergedStoreTest, LoanWithoutBorrowerClosesSession) {
  writer_.get_store().erase(ObjectId{5});
  EXPECT_FALSE(run_handler([] {}));
  EXPECT_EQ(authority.find_open_session(SessionId{3}), nullptr);
}

}  // namespace
}  // namespace nimbara::shard
