// Races logins, creations, deletions, bans and erasures under faults against a sequential model.
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/racing_users.h"
#include "tests/support/environment_variables.h"

namespace nimbara {
namespace {

using testing::IsEmpty;

class UserRaceTest : public testing::TestWithParam<std::size_t> {};

TEST_P(UserRaceTest, AgreesWithTheSequentialModel) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_LOGIN_SEED_COUNT", 6);
  UserModelReport total;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    UserCity city(seed,
                  {.limits = fmt::format("max_character_count: 3 "
                                         "max_online_character_count: {}",
                                         seed % 3 == 0 ? 2 : 1),
                   .script = std::string(RacingUsers::login_script) + (seed % 2 == 0 ? "" : R"(
      nimbara.before_character_delete(function(character)
        if character.character_number % 3 == 0 then nimbara.refuse("kept") end
      end))"),
                   .shard_count = GetParam()});
    RacingUsers users(city);
    FaultInjector faults(city);
    for (int index = 0; index < 400; ++index) {
      users.start_operation();
      if (index % 60 == 59) faults.inject_fault();
      city.cluster.run_for(city.cluster.get_scheduler().draw_duration(0ms, 120ms));
    }
    faults.heal();
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, faults.get_description()));
    ASSERT_THAT(users.finish_operations(), IsEmpty());

    EXPECT_THAT(city.drain_and_check(), IsEmpty());
    EXPECT_THAT(faults.get_violations(), IsEmpty());
    const UserModelReport report = check_user_model(city);
    EXPECT_THAT(report.violations, IsEmpty());
    total.confirmed_ban_count += report.confirmed_ban_count;
    total.banned_session_count += report.banned_session_count;
    total.deletion_count += report.deletion_count;
    total.undeletion_count += report.undeletion_count;
    total.erasure_count += report.erasure_count;
    total.login_count += report.login_count;
    total.replacement_count += report.replacement_count;
    total.marked_erasure_count += report.marked_erasure_count;
  }
  fmt::print("{} logins, {} bans, {} banned sessions, {} deletions, {} undeletions, {} erasures\n",
             total.login_count, total.confirmed_ban_count, total.banned_session_count,
             total.deletion_count, total.undeletion_count, total.erasure_count);
  EXPECT_GT(total.login_count, 15 * seed_count);
  for (const std::size_t count :
       {total.confirmed_ban_count, total.banned_session_count, total.deletion_count,
        total.erasure_count, total.replacement_count, total.marked_erasure_count}) {
    EXPECT_GE(count, seed_count);
  }
  EXPECT_GT(total.undeletion_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Simulator, UserRaceTest, testing::Values(1, 4),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nimbara
