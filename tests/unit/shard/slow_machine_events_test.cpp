#include <gmock/gmock.h>

#include "log/control/event_history.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

TEST(SlowMachineEventsTest, OnsetActionAndRecoveryAreOneEventEach) {
  const Authority authority;
  EventHistory history(authority);
  LogIndex index{};
  proto::Status status;
  const auto collect_new_events = [&](const proto::Status& machines) {
    history.handle_slow_machines(machines);
    const LogIndex previous_index = std::exchange(index, get_successor(index));
    history.handle_applied(index, {}, {}, /*is_logged=*/false);
    status.Clear();
    history.describe_events(previous_index, status);
    std::vector<std::string> descriptions;
    for (const auto& event : status.events()) descriptions.push_back(event.description());
    return descriptions;
  };
  proto::Status machines;
  proto::SlowMachine& machine = *machines.add_slow_machines();
  machine.set_role(proto::SlowMachine::ROLE_GATEWAY);
  machine.set_name("host1");

  EXPECT_THAT(collect_new_events(machines), ElementsAre(EndsWith("nothing moved")));
  machine.set_delay_us(60'000);
  EXPECT_THAT(collect_new_events(machines), ElementsAre());
  machine.set_action("clients switched");
  EXPECT_THAT(collect_new_events(machines), ElementsAre(EndsWith("clients switched")));
  EXPECT_THAT(collect_new_events({}), ElementsAre("gateway host1 no longer counts as slow"));
  EXPECT_EQ(status.slow_episode_count(), 1);
}

}  // namespace
}  // namespace nimbara::shard
