// The console's database is lost or damaged while a continuous backup of release 0.6.0 runs.
#include "operations/backup/backup_pruning.h"
#include "operations/console/database.h"
#include "tests/system/restore/restore_fixture.h"

namespace nimbara::backup {
namespace {

using testing::ElementsAre;

class LostConsoleTest : public RestoreTest {
 protected:
  LostConsoleTest() {
    add_member("ada");
    write_full_file(1);
    add_member("sam");
    write_increment(2);
  }
  void add_member(const std::string& name) {
    std::ignore = console::MemberTable(get_path("console"))
                      .add_member(name, console::StaffRole::administrator, {});
  }
  std::vector<std::string> list_restored_names() {
    std::vector<std::string> names;
    for (const auto& member : console::MemberTable(get_path("new/console")).list_members()) {
      names.push_back(member.name);
    }
    return names;
  }
  void damage_page(std::size_t page_index) {
    constexpr std::size_t page_byte_count = 4'096;
    const storage::Path path = console::get_database_file(get_path("console"));
    std::string bytes = storage::read_file(file_system, path);
    bytes.replace(page_index * page_byte_count, page_byte_count, page_byte_count, '\0');
    std::ofstream(path) << bytes;
  }
};

TEST_F(LostConsoleTest, PruningKeepsTheLastCopyAndARestoreImportsIt) {
  std::filesystem::remove_all(get_path("console"));
  const storage::Path obsolete_path = write_full_file(3);
  write_full_file(4);
  prune_backups(file_system, get_path("backups"), start_time_us + 9'000'000, 1s);

  EXPECT_FALSE(std::filesystem::exists(obsolete_path));
  EXPECT_THAT(restore_backup(), testing::HasSubstr("database is of " + format_time(2)));
  EXPECT_THAT(list_restored_names(), ElementsAre("ada", "sam"));
}

TEST_F(LostConsoleTest, DamagedDatabaseDoesNotReplaceTheLastCopy) {
  damage_page(1);
  write_full_file(3);
  damage_page(0);
  write_increment(4);

  restore_backup();
  EXPECT_THAT(list_restored_names(), ElementsAre("ada", "sam"));
}

TEST_F(LostConsoleTest, RestoreFromReplicasReplacesADamagedDatabaseWithTheTable) {
  restore_backup();
  damage_page(1);
  std::filesystem::remove_all(get_path("new/console"));
  std::filesystem::rename(get_path("console"), get_path("new/console"));

  const CommandResult result =
      commands.run_nimbara({"restore", "--from-replicas", get_path("new"), get_path("repaired")});

  EXPECT_EQ(result.exit_code, 0) << result.output;
  EXPECT_THAT(result.output, testing::HasSubstr("idempotency keys of any records that shard 0"));
  EXPECT_THAT(console::MemberTable(get_path("repaired/console")).list_members(),
              ElementsAre(testing::Field(&console::Member::name, "ada"),
                          testing::Field(&console::Member::name, "sam")));
}

TEST_F(LostConsoleTest, RestoreWarnsIfOnlyTheLastIncrementsLackTheDatabase) {
  EXPECT_THAT(restore_backup(), testing::Not(testing::HasSubstr("database is of")));
  std::filesystem::remove_all(get_path("console"));
  write_increment(3);

  EXPECT_THAT(restore_backup(), testing::HasSubstr("database is of " + format_time(2)));
}

TEST_F(LostConsoleTest, RestoreImportsTheLaterCopyOfAReturnedDatabase) {
  add_member("zoe");
  std::filesystem::rename(get_path("console"), get_path("unmounted"));
  write_full_file(3);
  write_increment(4);
  write_increment(5);
  std::filesystem::rename(get_path("unmounted"), get_path("console"));
  write_full_file(6);

  EXPECT_THAT(restore_backup(format_time(4)), testing::Not(testing::HasSubstr("database is of")));
  EXPECT_THAT(list_restored_names(), ElementsAre("ada", "sam", "zoe"));
}

TEST_F(LostConsoleTest, RecreatedDatabaseNeitherPrunesNorRevokesTheFormerMembers) {
  std::filesystem::remove_all(get_path("console"));
  add_member("sam");
  const storage::Path obsolete_path = write_full_file(3);
  write_full_file(4);
  prune_backups(file_system, get_path("backups"), start_time_us + 9'000'000, 1s);
  console::MemberTable(get_path("console")).remove_member("sam");
  write_increment(5);

  EXPECT_FALSE(std::filesystem::exists(obsolete_path));
  EXPECT_THAT(restore_backup(), testing::HasSubstr("was replaced after " + format_time(2)));
  restore_backup(format_time(2));
  EXPECT_THAT(list_restored_names(), ElementsAre("ada"));
}

TEST_F(LostConsoleTest, WarningNamesATimeThatEveryShardHas) {
  add_payment(0, 3);
  add_payment(1, 4);
  write_file(/*is_full=*/false);
  std::filesystem::remove_all(get_path("console"));
  add_member("sam");
  write_full_file(5);
  write_full_file(6);
  prune_backups(file_system, get_path("backups"), start_time_us + 9'000'000, 1s);

  EXPECT_THAT(restore_backup(), testing::HasSubstr("was replaced after " + format_time(3)));
  restore_backup(format_time(3));
  EXPECT_THAT(list_restored_names(), ElementsAre("ada", "sam"));
}

TEST_F(LostConsoleTest, RestoreImportsNoCopyOfAnotherCluster) {
  std::filesystem::remove_all(get_path("console"));
  first_log_id = 20;
  write_full_file(3);

  restore_backup();
  EXPECT_THAT(list_restored_names(), ElementsAre());
}

}  // namespace
}  // namespace nimbara::backup
