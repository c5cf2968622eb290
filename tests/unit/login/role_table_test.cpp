#include "operations/login/role_table.h"

#include <gmock/gmock.h>

namespace nimbara::login {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RoleTableTest : public testing::Test {
 protected:
  static WallTime make_time(int seconds) { return WallTime(std::chrono::seconds(seconds)); }

  std::optional<RoleNames> merge_roles(const std::string& subject, RoleNames roles, int seconds) {
    return table_.merge_observation(subject, {std::move(roles), make_time(seconds)}, now_).roles;
  }

  std::vector<RoleLoss> list_losses() { return table_.list_losses_before(WallTime::max()); }

  WallTime now_ = make_time(100);
  ProviderSettings settings_{
      .roles = {{"citizen", {.admits = true}},
                {"donor", {.priority = -5, .claims = {{"rank", 1}}}},
                {"resident", {.admits = true}},
                {"chief", {.priority = 9, .has_reserved_slot = true, .claims = {{"rank", 2}}}}}};
  RoleTable table_{settings_};
};

TEST_F(RoleTableTest, AnOlderCredentialRestoresNoRole) {
  merge_roles("ada", {"citizen"}, 20);
  EXPECT_EQ(merge_roles("ada", {"citizen", "chief"}, 10), RoleNames{"citizen"});
  EXPECT_THAT(list_losses(), IsEmpty());
}

TEST_F(RoleTableTest, AClockThatLeadsHidesNoLaterCheck) {
  merge_roles("ada", {"citizen"}, 5'000);
  now_ = make_time(101);
  EXPECT_EQ(merge_roles("ada", {}, 101), RoleNames());
}

TEST_F(RoleTableTest, ACompleteListRefusesOnlyTheUsersOfEarlierLogins) {
  merge_roles("left", {"citizen"}, 10);
  merge_roles("joined", {"citizen"}, 21);
  table_.finish_complete_list(make_time(20), now_);

  EXPECT_EQ(merge_roles("left", {"citizen"}, 10), std::nullopt);
  EXPECT_EQ(merge_roles("joined", {}, 10), RoleNames{"citizen"});
  EXPECT_EQ(merge_roles("joined elsewhere", {"citizen"}, 22), RoleNames{"citizen"});
  EXPECT_THAT(list_losses(), ElementsAre(RoleLoss{now_, "left"}));
}

TEST_F(RoleTableTest, OnlyAdmissionAndClaimsCountAsALoss) {
  merge_roles("ada", {"citizen", "chief"}, 10);
  merge_roles("ada", {"resident", "chief", "donor"}, 11);
  EXPECT_THAT(list_losses(), IsEmpty());
  merge_roles("ada", {"resident", "donor"}, 12);
  EXPECT_THAT(list_losses(), ElementsAre(RoleLoss{now_, "ada", true}));
  EXPECT_THAT(table_.list_losses_before(now_), IsEmpty());
}

TEST_F(RoleTableTest, TheRoleWithTheHighestPriorityDecidesAClaim) {
  EXPECT_EQ(settings_.make_claims({"chief", "donor", "citizen"}),
            nlohmann::json::parse(R"({"priority":9,"rank":2,"reserved_slot":true})"));
  EXPECT_EQ(settings_.make_claims({"donor", "citizen"}),
            nlohmann::json::parse(R"({"priority":-5,"rank":1})"));
}

}  // namespace
}  // namespace nimbara::login
