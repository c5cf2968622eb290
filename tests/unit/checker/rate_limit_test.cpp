// A refusal by the gateway's rate limit needs enough earlier actions.
#include <gmock/gmock.h>

#include "tests/unit/checker/game_run.h"

namespace nimbara::bench {
namespace {

// One action per step is twice the limit, so 2,047 of them use its burst of 1,024.
TEST(RateLimitTest, AcceptsRefusalOnlyAfterBurst) {
  for (const auto& [action_count, violation_count] : {std::pair{2'032, 1}, std::pair{2'048, 0}}) {
    GameRun run;
    for (int count = 0; count < action_count; ++count) run.run_action(actor_id, {}, "dismount {}");
    run.run_action(actor_id, {}, "dismount {}", proto::RESULT_RATE_LIMITED).clear_arguments();
    EXPECT_THAT(run.list_safety_violations(), testing::SizeIs(violation_count));
    EXPECT_THAT(run.list_timed_violations(), testing::SizeIs(violation_count));
  }
}

}  // namespace
}  // namespace nimbara::bench
