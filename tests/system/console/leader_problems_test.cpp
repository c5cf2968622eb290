#include "operations/console/leader_problems.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nimbara::console {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(LeaderProblemsTest, PendingMessagesAndAShortOutboxWaitAreHealthy) {
  proto::Status status;
  status.set_pending_message_count(1'000);
  status.set_outbox_wait_ms(10'000);
  EXPECT_THAT(list_leader_problems(2, status), ElementsAre());
  status.set_outbox_wait_ms(10'001);
  EXPECT_THAT(list_leader_problems(2, status), ElementsAre(HasSubstr("shard 2 can't pass")));
}

TEST(LeaderProblemsTest, ReportsEachGrowthRestriction) {
  proto::Status status;
  status.mutable_restrictions()->add_blocked_senders(77);
  EXPECT_THAT(list_leader_problems(2, status), ElementsAre(HasSubstr("(count: 1, first: id:77)")));
  status.mutable_restrictions()->set_is_message_backlog_full(true);
  status.mutable_restrictions()->set_is_state_full(true);
  EXPECT_THAT(list_leader_problems(2, status),
              ElementsAre(HasSubstr("shard 2 is full"), HasSubstr("shard 2 has too many pending")));
}

TEST(LeaderProblemsTest, NamesQuarantinedHandlersAndRecoveryAccounts) {
  proto::Status status;
  status.add_quarantined_handlers()->set_handler("timer expire");
  proto::Status::RecoveryAccount& account = *status.add_recovery_accounts();
  account.set_id(4'012);
  account.set_balance(250);
  account.set_item_count(1);
  EXPECT_THAT(list_leader_problems(0, status),
              ElementsAre(HasSubstr("rejected a batch of timer expire"),
                          HasSubstr("id:4012 holds undeliverable goods (cash: 250, items: 1)")));
}

TEST(LeaderProblemsTest, NamesSlowMachineWithItsFiguresAndTheAction) {
  proto::Status status;
  proto::SlowMachine& machine = *status.add_slow_machines();
  machine.set_role(proto::SlowMachine::ROLE_NODE);
  machine.set_name("host3-1");
  machine.set_delay_us(52'000);
  machine.set_peer_delay_us(1'500);
  machine.set_lateness_us(31'000);
  machine.set_action("players moved");
  EXPECT_THAT(list_leader_problems(0, status),
              ElementsAre("node host3-1 is slow (delay 52.0 ms, its peers 1.5 ms, wait for a CPU "
                          "31.0 ms): players moved"));
}

}  // namespace
}  // namespace nimbara::console
