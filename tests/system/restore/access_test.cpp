// A restore revives no withdrawn access, and invents no withdrawal.
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>

#include "operations/backup/later_restrictions.h"
#include "operations/console/operation_log.h"
#include "protocol/codec/accounts.h"
#include "protocol/game.pb.h"
#include "tests/system/restore/restore_fixture.h"

namespace nimbara::backup {
namespace {

using console::StaffRole;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// The parameter is has_console_table.
class RestoredAccessTest : public RestoreTest, public testing::WithParamInterface<bool> {
 protected:
  RestoredAccessTest() { has_console_table = GetParam(); }

  std::string add_member(const std::string& name) {
    return members.add_member(name, StaffRole::administrator, {});
  }
  console::MemberTable open_restored_members() {
    return console::MemberTable(get_path("new/console"));
  }
  std::vector<std::string> list_restored_names() {
    std::vector<std::string> names;
    for (const auto& member : open_restored_members().list_members()) names.push_back(member.name);
    return names;
  }
  // For the next full files.
  void set_access(const std::string& access) {
    proto::ObjectData& data = *initial_state.mutable_objects(1)->mutable_data();
    data.set_unique_key("account:ada");
    data.set_controller_state(
        parse_text<proto::ControllerState>("access { " + access + " }").SerializeAsString());
  }
  void log_operation(const std::string& command, const std::string& name = {},
                     const proto::Action& action = {}) {
    console::OperationLog(get_path("console"))
        .insert_operation({.staff_name = "local:root",
                           .command = command,
                           .arguments = fmt::format(R"({{"name":"{}"}})", name),
                           .action = action,
                           .result = console::success_result});
  }
  void log_allowlist_removal() { log_allowlist_command(/*is_enabled=*/false); }
  void log_allowlist_command(bool is_enabled) {
    proto::Action action;
    action.mutable_staff()->mutable_allowlist()->set_is_enabled(is_enabled);
    action.set_target(initial_state.objects(1).id());
    log_operation("allowlist", {}, action);
  }
  // Writes the files of the first cluster, in which ada is allowlisted.
  void switch_to_restored_cluster() {
    set_access("is_allowlisted: true");
    write_full_file(1);
    write_increment(3);
    first_log_id = 20;
    log_operation("restore");
  }

  console::MemberTable members{get_path("console")};
};

TEST_P(RestoredAccessTest, MembershipsLoseTheBarriersOfTheFormerLogs) {
  initial_state.mutable_objects(1)->mutable_data()->set_controller_state(
      parse_text<proto::ControllerState>(
          "channels: 'police' membership_version { number: 1 barrier_indexes: [900, 900] }")
          .SerializeAsString());
  write_full_file(1);

  restore_backup();

  const Authority restored(read_restored_state(0));
  EXPECT_EQ(
      restored.get_store().get(ObjectId{initial_state.objects(1).id()}).data->controller_state(),
      parse_text<proto::ControllerState>("channels: 'police'").SerializeAsString());
}

TEST_P(RestoredAccessTest, MemberNeedsANewToken) {
  const std::string token = add_member("sam");
  write_full_file(1);

  EXPECT_THAT(restore_backup(), HasSubstr("nimbara staff reissue sam"));

  console::MemberTable restored = open_restored_members();
  EXPECT_FALSE(restored.find_member(token));
  EXPECT_FALSE(restored.find_member("sam"));
  EXPECT_FALSE(restored.list_members().at(0).has_token);
  EXPECT_EQ(restored.find_member(restored.reissue_token("sam")).value().name, "sam");
  EXPECT_THROW(std::ignore = restored.reissue_token("nobody"), std::invalid_argument);
}

TEST_P(RestoredAccessTest, KeepsARevocationBehindATruncatedFile) {
  add_member("alice");
  add_member("mallory");
  write_full_file(1);
  write_increment(3);
  std::filesystem::resize_file(write_increment(4), 100);
  members.remove_member("mallory");
  write_increment(5);

  restore_backup(format_time(2));

  EXPECT_THAT(list_restored_names(), ElementsAre("alice"));
}

TEST_P(RestoredAccessTest, ReadsTheMembersBeforeADamagedNewestFile) {
  add_member("alice");
  add_member("mallory");
  write_full_file(1);
  write_increment(3);
  members.remove_member("mallory");
  write_increment(4);
  damage_first_block(write_increment(5));

  restore_backup(format_time(2));

  EXPECT_THAT(list_restored_names(), ElementsAre("alice"));
}

TEST_P(RestoredAccessTest, IntegrationGetsTheIntersectionOfItsScopes) {
  std::ignore = members.add_member("shop", StaffRole::integration,
                                   {{"deliver", "ping"}, {"order.*"}, {"ban", "kick"}});
  write_full_file(1);
  write_increment(3);
  members.set_scope("shop", {{"p*", "refund"}, {"order.paid", "chat"}, {"kick", "unban"}});
  write_increment(4);

  restore_backup(format_time(2));

  const console::Scope scope = open_restored_members().list_members().at(0).scope;
  EXPECT_THAT(scope.actions, ElementsAre("ping"));
  EXPECT_THAT(scope.events, ElementsAre("order.paid"));
  EXPECT_THAT(scope.endpoints, ElementsAre("kick"));
}

TEST_P(RestoredAccessTest, ClusterFromAnEarlierCutWithdrawsNothing) {
  add_member("sam");
  set_access("is_allowlisted: true");
  write_full_file(1);
  write_increment(3);
  first_log_id = 20;
  members.remove_member("sam");
  set_access("");
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), Not(HasSubstr("Kept the later")));

  EXPECT_THAT(list_restored_names(), ElementsAre("sam"));
}

TEST_P(RestoredAccessTest, KeepsABanFromBeforeTheFirstFileOfALaterCluster) {
  write_full_file(1);
  write_increment(3);
  first_log_id = 20;
  set_access("ban_expiry_wall_time_us: 7000000000000000");
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), HasSubstr("Kept the later ban of account:ada"));
}

TEST_P(RestoredAccessTest, KeepsTheWithdrawalsWithinALaterCluster) {
  add_member("sam");
  set_access("is_allowlisted: true");
  write_full_file(1);
  write_increment(3);
  first_log_id = 20;
  write_full_file(10);
  members.remove_member("sam");
  set_access("ban_expiry_wall_time_us: 7000000000000000");
  write_full_file(11);

  const std::string output = restore_backup(format_time(2));

  EXPECT_THAT(output, HasSubstr("Kept the later ban of account:ada"));
  EXPECT_THAT(output, HasSubstr("Kept the later removal of account:ada"));
  EXPECT_THAT(list_restored_names(), ElementsAre());
}

TEST_P(RestoredAccessTest, KeepsLoggedWithdrawalsFromBeforeTheFirstFileOfALaterCluster) {
  add_member("sam");
  std::ignore = members.add_member("shop", StaffRole::integration, {{"deliver", "ping"}, {}});
  switch_to_restored_cluster();
  members.remove_member("sam");
  log_operation("revoke", "sam");
  members.set_scope("shop", {{"ping"}, {}});
  log_operation("scope", "shop");
  set_access("");
  log_allowlist_removal();
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), HasSubstr("Kept the later removal of account:ada"));

  ASSERT_THAT(list_restored_names(), ElementsAre("shop"));
  EXPECT_THAT(open_restored_members().list_members().at(0).scope.actions, ElementsAre("ping"));
}

TEST_P(RestoredAccessTest, IgnoresLoggedWithdrawalsThatALaterClusterHasReverted) {
  add_member("sam");
  switch_to_restored_cluster();
  log_operation("revoke", "sam");
  log_allowlist_removal();
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), Not(HasSubstr("Kept the later")));

  EXPECT_THAT(list_restored_names(), ElementsAre("sam"));
}

TEST_P(RestoredAccessTest, IgnoresLoggedWithdrawalsThatALaterClusterHasInherited) {
  log_operation("revoke", "sam");
  log_allowlist_removal();
  add_member("sam");
  switch_to_restored_cluster();
  members.remove_member("sam");
  set_access("");
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), Not(HasSubstr("Kept the later")));

  EXPECT_THAT(list_restored_names(), ElementsAre("sam"));
}

// The staff log lacks a command that a client with a privileged token has sent.
TEST_P(RestoredAccessTest, KeepsAnUnloggedRemovalBeforeTheFirstFileOfALaterCluster) {
  switch_to_restored_cluster();
  set_access("is_removed_from_allowlist: true");
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), HasSubstr("Kept the later removal of account:ada"));
}

// An account of release 0.3.0 lacks is_removed_from_allowlist.
TEST_P(RestoredAccessTest, KeepsAnUnloggedRemovalOfAnEarlierReleaseAfterALoggedGrant) {
  log_allowlist_command(/*is_enabled=*/true);
  switch_to_restored_cluster();
  set_access("");
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), HasSubstr("Kept the later removal of account:ada"));
}

TEST_P(RestoredAccessTest, GrantThatALaterClusterHasRolledBackImpliesNoRemoval) {
  log_allowlist_command(/*is_enabled=*/true);
  switch_to_restored_cluster();
  history::Database(console::get_database_file(get_path("console")),
                    history::Database::Access::create)
      .execute("UPDATE operations SET result = 'ROLLED_BACK' WHERE command = 'allowlist'");
  set_access("");
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), Not(HasSubstr("Kept the later")));
}

class UnflaggedRemovalTest : public RestoredAccessTest {
 protected:
  UnflaggedRemovalTest() {
    initial_state.set_rules_version(3);
    switch_to_restored_cluster();
    set_access("");
  }

  // The file's history has the outcome of an allowlist command for ada, as release 0.3.0 saved it.
  void write_file_with_outcome(std::int64_t time_s, proto::ResultCode result) {
    const nlohmann::json payload{
        {"command", "allowlist"},
        {"result", result},
        {"target", {{"object", std::to_string(initial_state.objects(1).id())}}}};
    std::filesystem::remove(get_path("history.sqlite"));
    {
      history::Database database(get_path("history.sqlite"), history::Database::Access::create);
      database.execute("CREATE TABLE entries (time_us, name, payload); PRAGMA user_version = 2");
      database.prepare("INSERT INTO entries VALUES (?, 'staff_outcome', ?)")
          .run(start_time_us + time_s * 1'000'000, payload.dump());
    }
    add_blocks = [&](BackupWriter& writer, proto::BackupManifest&) {
      writer.add_history(storage::read_file(file_system, get_path("history.sqlite")));
    };
    write_full_file(10);
  }
};

TEST_P(UnflaggedRemovalTest, KeepsARemovalThatOnlyTheLaterHistoryHas) {
  write_file_with_outcome(/*time_s=*/5, proto::RESULT_OK);

  EXPECT_THAT(restore_backup(format_time(2)), HasSubstr("Kept the later removal of account:ada"));
  EXPECT_FALSE(std::filesystem::exists(get_path("new/later_history")));
}

TEST_P(UnflaggedRemovalTest, IgnoresACommandBeforeTheCutAndARefusedOne) {
  write_file_with_outcome(/*time_s=*/0, proto::RESULT_OK);
  write_file_with_outcome(/*time_s=*/5, proto::RESULT_WRONG_KIND);

  EXPECT_THAT(restore_backup(format_time(2)), Not(HasSubstr("Kept the later")));
}

// Expected to fail: without a history, the files equal those of a cluster from an earlier cut.
TEST_P(UnflaggedRemovalTest, KnownDefectLosesAnUnloggedRemovalOfAnEarlierRelease) {
  write_full_file(10);

  const std::string output = restore_backup(format_time(2));

  EXPECT_THAT(output, HasSubstr("repeat the removal if it is"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(output, HasSubstr("Kept the later removal of account:ada")),
                          "output");
}

TEST_P(RestoredAccessTest, IgnoresUnloggedRestrictionsThatALaterClusterHasInherited) {
  switch_to_restored_cluster();
  set_access("is_removed_from_allowlist: true ban_expiry_wall_time_us: 7000000000000000");
  apply_restrictions({}, Authority(), /*cut_time_us=*/1, initial_state);
  write_full_file(10);

  EXPECT_THAT(restore_backup(format_time(2)), Not(HasSubstr("Kept the later")));
}

TEST_P(RestoredAccessTest, KeepsUnloggedRestrictionsThatWereInheritedFromALaterCut) {
  switch_to_restored_cluster();
  set_access("is_removed_from_allowlist: true ban_expiry_wall_time_us: 7000000000000000");
  apply_restrictions({}, Authority(), /*cut_time_us=*/6'000'000'000'000'000, initial_state);
  write_full_file(10);

  const std::string output = restore_backup(format_time(2));

  EXPECT_THAT(output, HasSubstr("Kept the later ban of account:ada"));
  EXPECT_THAT(output, HasSubstr("Kept the later removal of account:ada"));
}

TEST_P(RestoredAccessTest, LaterBanCoversAFurtherCharacterAndItsPendingAccessCopy) {
  proto::Object& character = *initial_state.mutable_objects(1);
  character.mutable_data()->set_unique_key(make_account_key("ada", 2));
  const Authority directory(initial_state);
  proto::Message& copy = *initial_state.add_messages();
  copy.set_target(character.id());
  copy.set_payload(
      parse_text<proto::MessagePayload>("access_copy { revision: 1 }").SerializeAsString());

  apply_restrictions({{"account:ada", {.ban_expiry_us = 7, .ban_reason = "spam"}}}, directory,
                     /*cut_time_us=*/1, initial_state);

  EXPECT_THAT(character.data().controller_state(), HasSubstr("spam"));
  EXPECT_THAT(copy.payload(), HasSubstr("spam"));
}

TEST_P(RestoredAccessTest, PendingUnbanOfAnEarlierReleaseLiftsNoLaterBan) {
  const std::uint64_t id = initial_state.objects(1).id();
  set_access("");
  initial_state.add_users(
      parse_text<proto::UserRow>(
          fmt::format("id: {0} revision: 2 version: 2 characters {{ id: {0} number: 1 }} "
                      "access {{ ban_expiry_wall_time_us: 7 }} "
                      "direct_commands {{ ban {{ expiry_wall_time_us: 7 }} }}",
                      id))
          .SerializeAsString());
  proto::Message& message = *initial_state.add_messages();
  message.set_id(999);
  message.set_target(id);
  message.set_payload(parse_text<proto::MessagePayload>(
                          fmt::format("staff {{ command {{ unban {{}} }} target: {} }}", id))
                          .SerializeAsString());
  history::CityState state;
  state.get_shard({}).authority = Authority(initial_state);

  const AccessTable table = read_access_table(state);

  ASSERT_TRUE(table.contains("account:ada"));
  EXPECT_EQ(table.at("account:ada").ban_expiry_wall_time_us(), 7);
}

TEST_P(RestoredAccessTest, LaterClusterWithdrawsOnlyTheNamesThatItHad) {
  const auto set_scope = [&](const std::vector<std::string>& actions) {
    members.set_scope("shop", {actions, {}});
    console::OperationLog(get_path("console"))
        .insert_operation(
            {.staff_name = "local:root",
             .command = "scope",
             .arguments = nlohmann::json{{"name", "shop"}, {"actions", actions}}.dump(),
             .result = console::success_result});
  };
  std::ignore = members.add_member("shop", StaffRole::integration, {{"ping"}, {}});
  set_scope({"deliver", "ping"});
  members.set_scope("shop",
                    {{"deliver", "mint", "ping", "refund"}, {}});  // The later log lacks it.
  switch_to_restored_cluster();
  set_scope({"deliver", "ping", "re*"});
  set_scope({"ping", "travel"});
  write_full_file(10);

  restore_backup(format_time(2));

  EXPECT_THAT(open_restored_members().list_members().at(0).scope.actions,
              ElementsAre("mint", "ping"));
}

INSTANTIATE_TEST_SUITE_P(Formats, RestoredAccessTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Formats, UnflaggedRemovalTest, testing::Values(false));

}  // namespace
}  // namespace nimbara::backup
