#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AccountRegistryTest : public ShardTest {
 protected:
  void send_login(std::uint64_t known_index) {
    send_text(gateway, fmt::format("account_request {{ account: 'ada' request: 7 admission {{}} "
                                   "known_index: {} }}",
                                   known_index));
  }
  std::vector<proto::FromReplica> take_account_replies() {
    std::vector<proto::FromReplica> replies = take_replies(gateway);
    std::erase_if(replies, [](const auto& reply) { return !reply.has_account_reply(); });
    return replies;
  }
  [[nodiscard]] std::uint64_t get_index() const {
    return to_number(authority.get_metadata().index);
  }
  [[nodiscard]] std::ptrdiff_t count_registrations() const {
    return std::ranges::count_if(log.proposals, &proto::Record::has_claim_key);
  }
};

TEST_F(AccountRegistryTest, SlowCommitIsAnsweredWithoutARepetition) {
  send_login(get_index());
  for (int count = 0; count < 30; ++count) advance_time(100ms);
  EXPECT_THAT(take_account_replies(), IsEmpty()) << "the wait for a commit must hold its credit";

  commit_proposals();

  EXPECT_THAT(take_account_replies(),
              ElementsAre(has_fields("account_reply { request: 7 needs_no_slot: true }")));
}

TEST_F(AccountRegistryTest, RequestAfterASilenceRegistersOnlyOnceItIsConfirmed) {
  send_text(gateway, "subscribe {}");
  advance_time(2s);
  send_text(gateway, "subscribe {}");

  send_login(get_index());
  EXPECT_EQ(count_registrations(), 0);
  EXPECT_THAT(take_account_replies(),
              ElementsAre(has_fields("account_reply { request: 7 must_repeat: true }")));

  commit_record(parse_text<proto::Record>("read_barrier {}"));
  send_login(get_index());
  EXPECT_EQ(count_registrations(), 1);
}

}  // namespace
}  // namespace nimbara::shard
