#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class QuarantineTest : public ShardTest {
 protected:
  std::vector<std::string> list_quarantined_handlers() {
    const ConnectionId administrator = connect_peer(Role::administrator);
    send_text(administrator, "status_request {}");
    const proto::Status status = take_replies(administrator).back().status();
    std::vector<std::string> handlers;
    for (const proto::Quarantine::Entry& entry : status.quarantined_handlers())
      handlers.push_back(entry.handler());
    return handlers;
  }

  // The transaction of `failing_handler` is invalid, and the others are empty.
  void commit_invalid_batch(std::uint32_t session, const std::string& failing_handler,
                            const std::vector<std::string>& other_handlers) {
    proto::Record record = make_batch(session, {"consume_message { id: 999 }"});
    proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
    batch.mutable_transactions(0)->set_handler(failing_handler);
    for (const std::string& handler : other_handlers)
      batch.add_transactions()->set_handler(handler);
    batch.mutable_transactions()->SwapElements(0, 1);
    ASSERT_EQ(commit_record(record).closed_session, SessionId{session});
  }
};

TEST_F(QuarantineTest, EveryNodeLearnsOfTheRejectedHandlerBeforeItGetsTheObject) {
  commit_invalid_batch(2, "on_logout", {"on_login"});
  commit_proposals();
  const auto is_quarantine = has_fields("quarantine { entries { handler: 'on_logout' } }");
  EXPECT_THAT(take_replies(east),
              ElementsAre(is_quarantine, has_fields("map {}"), has_fields("grant {}")));
  EXPECT_THAT(list_quarantined_handlers(), ElementsAre("on_logout"));

  const ConnectionId later_node = connect_peer(Role::simulation);
  send_text(later_node, "attach { nonce: 77 }");
  commit_proposals();
  EXPECT_THAT(take_replies(later_node), testing::Contains(is_quarantine));

  proto::Record record;
  proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition() =
      *authority.get_metadata().definition;
  definition.set_version(definition.version() + 1);
  ASSERT_EQ(commit_record(record).verdict, proto::VERDICT_ACCEPTED);
  EXPECT_THAT(list_quarantined_handlers(), IsEmpty());
}

TEST_F(QuarantineTest, RejectionOutsideAHandlerQuarantinesOnlyOneThatRepeats) {
  commit_invalid_batch(2, "", {"on_login", "on_logout"});
  EXPECT_THAT(list_quarantined_handlers(), IsEmpty());
  commit_invalid_batch(3, "", {"on_key_claim", "on_logout"});
  EXPECT_THAT(list_quarantined_handlers(), ElementsAre("on_logout"));
}

}  // namespace
}  // namespace nimbara::shard
