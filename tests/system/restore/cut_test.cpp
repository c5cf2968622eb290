// A restore has every record up to the time that it claims, or it refuses.
#include "tests/system/restore/restore_fixture.h"

namespace nimbara::backup {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class RestoredCutTest : public RestoreTest {
 protected:
  std::string verify_backup() {
    return commands.run_nimbara({"verify-backup", get_path("backups")}).output;
  }
  void add_definition(int shard, double time_s) {
    proto::Record record;
    proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition();
    definition = initial_state.definition();
    definition.set_shard(shard);
    definition.set_version(definition.version() + 1);
    add_record(shard, time_s, record);
  }
  void write_increment_of_first_shard(double time_s) {
    add_payment(0, time_s);
    write_file(/*is_full=*/false);
  }
};

TEST_F(RestoredCutTest, ClaimsNoTimeAfterTheLastRecordOfAShard) {
  write_full_file(1);
  write_increment(3);
  write_increment_of_first_shard(20);
  write_increment_of_first_shard(30);

  EXPECT_THAT(verify_backup(), HasSubstr(format_time(1) + " to " + format_time(3)));
  EXPECT_THAT(run_restore(format_time(4)).output, HasSubstr("the backup does not have"));
  EXPECT_THAT(restore_backup(), HasSubstr("as of " + format_time(3)));
  EXPECT_THAT(count_restored_records(), ElementsAre(4, 2));
}

TEST_F(RestoredCutTest, ReadsUntilALaggingShardHasReachedTheTime) {
  write_full_file(1);
  for (const double time_s : {5, 400, 800}) write_increment_of_first_shard(time_s);
  add_payment(1, 5);
  write_increment(801);

  restore_backup(format_time(10));

  EXPECT_THAT(count_restored_records(), ElementsAre(2, 2));
}

TEST_F(RestoredCutTest, ReadsALaggingShardPastTheNextFullFile) {
  write_full_file(1);
  write_increment_of_first_shard(20);
  write_file(/*is_full=*/true);
  add_payment(1, 5);
  write_increment(21);

  restore_backup(format_time(10));

  EXPECT_THAT(count_restored_records(), ElementsAre(1, 2));
  EXPECT_THAT(verify_backup(), HasSubstr(format_time(1) + " to " + format_time(21)));
}

TEST_F(RestoredCutTest, VerificationNamesEachDamagedFileAndOmitsItsTimes) {
  const storage::Path truncated_path = write_full_file(1);
  write_full_file(2);
  write_increment(3);
  const storage::Path increment_path = write_increment(4);
  write_increment(5);
  const storage::Path full_path = write_full_file(6);
  write_increment(7);
  fs::resize_file(truncated_path, 100);
  damage_first_block(increment_path);
  damage_first_block(full_path);

  const std::string output = verify_backup();

  for (const storage::Path& path : {truncated_path, increment_path, full_path}) {
    EXPECT_THAT(output, HasSubstr(path.string() + " is damaged"));
  }
  EXPECT_THAT(output, HasSubstr(format_time(2) + " to " + format_time(3)));
  EXPECT_THAT(output, testing::Not(HasSubstr(format_time(7))));
}

TEST_F(RestoredCutTest, ContinuesPastAForwardClockStep) {
  write_full_file(1);
  add_payment(1, 3'602);
  for (const double time_s : {3, 4, 8}) write_increment(time_s);

  restore_backup(format_time(5));

  EXPECT_THAT(count_restored_records(), ElementsAre(3, 4));
  EXPECT_THAT(verify_backup(), HasSubstr(" to " + format_time(8)));
}

TEST_F(RestoredCutTest, StopsBeforeALaterBackwardClockStep) {
  write_full_file(1);
  for (const double time_s : {4, 8, 9, -3'600}) write_increment(time_s);
  write_file(/*is_full=*/true);
  write_increment(11);

  restore_backup(format_time(5));

  EXPECT_THAT(count_restored_records(), ElementsAre(2, 2));
}

TEST_F(RestoredCutTest, AcceptsThePrintedTimeOfAFullFile) {
  add_payment(0, 1.0004);
  add_payment(1, 1.0237);
  write_file(/*is_full=*/true);
  const std::string output = verify_backup();

  restore_backup(output.substr(output.rfind(' ') + 1, format_time(1).size()));

  EXPECT_THAT(count_restored_records(), ElementsAre(1, 1));
}

TEST_F(RestoredCutTest, StopsBeforeTheCopyOfADefinitionThatIsAfterTheTime) {
  write_full_file(1);
  add_definition(0, 6);
  add_definition(1, 4);
  write_increment(8);

  restore_backup(format_time(5));

  EXPECT_THAT(count_restored_records(), ElementsAre(1, 1));
}

// The clock of shard 1 is behind that of shard 0.
TEST_F(RestoredCutTest, StopsBeforeTheCopyOfAWorldFieldThatIsAfterTheTime) {
  const std::string field = "name: 'jackpot' version: 7";
  write_full_file(1);
  proto::Record assignment = make_batch(2, {"transfer { source: 1 destination: 2 balance: 1 }"});
  proto::Batch& batch = *assignment.mutable_session_record()->mutable_batch();
  *batch.mutable_transactions(0)->add_world_fields() = parse_text<proto::WorldField>(field);
  add_record(0, 6, assignment);
  add_record(1, 4, parse_text<proto::Record>("merge_world_fields { fields { " + field + " } }"));
  for (const int shard : {0, 1}) add_definition(shard, 8);
  write_file(/*is_full=*/false);

  for (const int time_s : {5, 7}) {
    restore_backup(format_time(time_s));
    for (const int shard : {0, 1})
      EXPECT_EQ(read_restored_state(shard).world_fields().fields_size(), time_s < 6 ? 0 : 1);
  }
}

// The cut has a login in shard 1, but not the earlier record of its slot in shard 0.
TEST_F(RestoredCutTest, GivesASlotToEachOnlineCharacter) {
  initial_state.mutable_definition()->mutable_player_limits()->set_max_player_count(1);
  write_full_file(1);
  add_record(0, 6,
             parse_text<proto::Record>(
                 "change_player_slots { granted_slots { character: 1 ticket: 9 } }"));
  add_record(1, 4, make_batch(2, {"change_login { character: 1 nonce: 5 ticket: 9 }"}));
  for (const int shard : {0, 1}) add_definition(shard, 8);
  write_file(/*is_full=*/false);

  restore_backup(format_time(5));

  const proto::ShardState state = read_restored_state(0);
  ASSERT_EQ(state.player_slots_size(), 1);
  EXPECT_EQ(state.player_slots(0).ShortDebugString(), "character: 1 ticket: 9");
}

// Releases up to 0.3.0 could store a copy before its original.
TEST_F(RestoredCutTest, AppliesTheCopyOfADefinitionOnlyWithItsOriginal) {
  write_full_file(1);
  add_definition(1, 3);
  write_file(/*is_full=*/false);
  restore_backup();
  EXPECT_THAT(count_restored_records(), ElementsAre(1, 1));

  add_definition(0, 2);
  write_increment(8);
  restore_backup(format_time(5));
  EXPECT_THAT(count_restored_records(), ElementsAre(2, 2));
}

TEST_F(RestoredCutTest, VerificationNamesATruncatedFullFileThatNoRestoreNeeds) {
  write_full_file(1);
  write_increment(2);
  const storage::Path path = write_file(/*is_full=*/true);
  write_increment(3);
  fs::resize_file(path, 100);

  const CommandResult result = commands.run_nimbara({"verify-backup", get_path("backups")});

  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr(path.string() + " is damaged or truncated"));
  EXPECT_THAT(restore_backup(), HasSubstr("as of " + format_time(3)));
}

TEST_F(RestoredCutTest, SignalLeavesNoFile) {
  write_full_file(1);
  // The signal is pending from the start, so the result does not depend on timing.
  std::vector<std::string> arguments = make_restore_arguments();
  arguments.insert(arguments.begin(), {"/usr/bin/env", "--block-signal=TERM", "/bin/bash", "-c",
                                       R"(kill -TERM $$; exec "$0" "$@")", NIMBARA_EXECUTABLE});

  const CommandResult result = commands.wait_for_exit(commands.start_command(arguments));

  EXPECT_THAT(result.output, HasSubstr("the restore was interrupted"));
  EXPECT_TRUE(fs::is_empty(get_path("new")));
}

TEST_F(RestoredCutTest, ReplacesOnlyTheFilesOfAKilledRestore) {
  write_full_file(1);
  const ClusterDirectory directory(get_path("killed"));
  create_cluster_directory(
      directory.get_root(), make_loopback_deployment(1, 1, 1), [&](const auto&) {
        fs::create_directories(directory.get_data_directory(7));
        fs::copy(directory.get_root(), get_path("new"), fs::copy_options::recursive);
      });

  EXPECT_THAT(commands.run_nimbara({"up", get_path("new")}).output, HasSubstr("is incomplete"));
  fs::create_directory(get_path("new/scripts"));
  EXPECT_THAT(commands.run_nimbara(make_restore_arguments()).output, HasSubstr("not an empty"));
  fs::remove(get_path("new/scripts"));
  EXPECT_EQ(commands.run_nimbara(make_restore_arguments()).exit_code, 0);
  EXPECT_FALSE(fs::exists(ClusterDirectory(get_path("new")).get_data_directory(7)));
}

}  // namespace
}  // namespace nimbara::backup
