// Every time that `verify-backup` lists can be restored, whatever has happened to the backup.
#include <random>
#include <regex>

#include "operations/backup/backup_pruning.h"
#include "operations/history/database/schema.h"
#include "operations/history/service/indexer.h"
#include "tests/system/restore/restore_fixture.h"

namespace nimbara::backup {
namespace {

using testing::HasSubstr;

constexpr std::size_t page_byte_count = 4'096;

// The parameter is a seed. The copies of the databases are not checked, as in release 0.5.0.
class ListedTimesTest : public RestoreTest, public testing::WithParamInterface<int> {
 protected:
  ListedTimesTest() {
    for (const int shard : {0, 1}) {
      const auto id = static_cast<ShardId>(shard);
      state_.get_shard(id).log_id = first_log_id + shard;
      indexer_.consume_state(
          id, {LogIndex{saved_indexes[shard]}, RestoreTest::serialize_state(shard), true});
    }
    indexer_.commit();
    order.emplace(history::get_database_file(get_path("history")), first_log_id);
    std::ignore = console::MemberTable(get_path("console"))
                      .add_member("ada", console::StaffRole::administrator, {});
    add_blocks = [this](BackupWriter& writer, proto::BackupManifest& manifest) {
      if (manifest.is_full()) add_databases(writer, manifest);
    };
  }

  // A later full file has the effect of the saved records.
  [[nodiscard]] std::string serialize_state(int shard) const override {
    proto::ShardState state = initial_state;
    state.mutable_definition()->set_shard(shard);
    history::CityState::Shard replica{Authority(state)};
    for (const proto::Record& record : records_[shard]) {
      if (to_number(replica.get_index()) == saved_indexes[shard]) break;
      replica.authority.apply(get_successor(replica.get_index()), record);
    }
    return replica.serialize();
  }

  bool draw_event(int percentage) { return std::cmp_less(random_() % 100, percentage); }

  // Adds a payment to each shard, a quarter of a second after the previous one.
  void add_payments() {
    for (const int shard : {0, 1}) {
      clocks_s[shard] += 0.25;
      const proto::Record record = add_payment(shard, clocks_s[shard]);
      records_[shard].push_back(record);
      unindexed_records_.emplace_back(static_cast<ShardId>(shard), record);
    }
    if (!is_console_running) return;
    for (const auto& [shard, record] : std::exchange(unindexed_records_, {}))
      indexer_.consume_entry(shard, {get_successor(state_.get_shard(shard).get_index())}, record);
    indexer_.commit();
  }

  // Writes chains, of which most are adjacent. Prunes after each full file.
  void write_chains(int step_percentage, int restart_percentage, Duration retention) {
    write_first_file();
    for (int count = 0; count < 14; ++count) {
      if (draw_event(25)) is_console_running = !is_console_running;
      for (int payment = 0; payment < 2; ++payment) {
        if (draw_event(step_percentage)) step_clocks();
        add_payments();
      }
      write_file(/*is_full=*/false);
      if (!draw_event(40)) continue;
      if (draw_event(restart_percentage)) add_payments();
      write_file(/*is_full=*/true);
      prune_backups(file_system, get_path("backups"), records_[0].back().wall_time_us(), retention);
    }
  }
  void write_first_file() {
    add_payments();
    write_file(/*is_full=*/true);
  }
  void step_clocks() {
    const double step_s = std::array{-3'600.0, -2.1, 2.1, 3'600.0}[random_() % 4];
    clocks_s[0] += step_s;
    if (draw_event(70)) clocks_s[1] += step_s;
  }
  void damage_files(int percentage) {
    for (const auto& entry : std::set<std::filesystem::directory_entry>(
             std::filesystem::directory_iterator(get_path("backups")), {})) {
      if (!draw_event(percentage)) continue;
      std::string bytes = storage::read_file(file_system, entry.path());
      bytes[random_() % bytes.size()] ^= 1;
      std::ofstream(entry.path()) << bytes;
    }
  }

  // Returns both ends of each listed interval and a time inside it. An instant has no cut to check.
  std::vector<std::pair<std::int64_t, bool>> list_times() {
    const std::string output = commands.run_nimbara({"verify-backup", get_path("backups")}).output;
    std::vector<std::pair<std::int64_t, bool>> times;
    const std::regex pattern(R"(\n  (\d\S+)(?: to (\S+))?)");
    for (std::sregex_iterator match(output.begin(), output.end(), pattern), end; match != end;
         ++match) {
      const std::int64_t start_us = history::parse_time((*match)[1].str(), {});
      times.emplace_back(start_us, (*match)[2].matched);
      if (!(*match)[2].matched) continue;
      const std::int64_t end_us = history::parse_time((*match)[2].str(), {});
      const auto offset_ms =
          static_cast<std::int64_t>(random_() % ((end_us - start_us) / 1'000 + 1));
      times.insert(times.end(), {{end_us, true}, {start_us + offset_ms * 1'000, true}});
    }
    return times;
  }

  // Each shard must end with a record up to `time_us` that no other such record follows directly.
  void expect_cut_at(std::int64_t time_us) {
    for (int shard = 0; const std::uint64_t count : count_restored_records()) {
      const std::vector<proto::Record>& records = records_[shard++];
      EXPECT_LE(records.at(count - 1).wall_time_us(), time_us);
      if (records.at(count - 1).wall_time_us() != time_us) {
        EXPECT_GT(records.at(count).wall_time_us(), time_us);
      }
    }
  }

  // Each record has made two entries.
  void expect_complete_history() {
    const std::vector<std::uint64_t> counts = count_restored_records();
    EXPECT_EQ(history::open_for_reading(history::get_database_file(get_path("new/history")))
                  .query_integer("SELECT count(*) FROM entries"),
              2 * (counts[0] + counts[1]));
  }

  std::array<double, 2> clocks_s{10'000, 10'000.1};
  bool is_console_running = true;
  int database_damage_percentage = 0;

 private:
  // Returns the bytes of a copy, perhaps with a page of zeros.
  std::string copy_database(const storage::Path& file, bool is_damaged) {
    std::filesystem::remove(get_path("copy"));
    history::Database(file, history::Database::Access::read).copy_to(get_path("copy"));
    std::string bytes = storage::read_file(file_system, get_path("copy"));
    if (is_damaged) {
      bytes.replace(random_() % (bytes.size() / page_byte_count) * page_byte_count, page_byte_count,
                    page_byte_count, '\0');
    }
    return bytes;
  }
  void add_databases(BackupWriter& writer, proto::BackupManifest& manifest) {
    writer.add_history(copy_database(history::get_database_file(get_path("history")),
                                     draw_event(database_damage_percentage)));
    manifest.set_is_history_behind(!unindexed_records_.empty());
    // The blocks of the intact copy follow, and SQLite ignores them.
    if (draw_event(database_damage_percentage))
      writer.add_console(copy_database(console::get_database_file(get_path("console")), true));
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  history::CityState state_;
  history::Indexer indexer_{file_system, get_path("history"), {}, state_};
  std::vector<std::pair<ShardId, proto::Record>> unindexed_records_;
  std::array<std::vector<proto::Record>, 2> records_;
};

TEST_P(ListedTimesTest, AreRestorableAfterDamageClockStepsPruningAndConsoleOutages) {
  database_damage_percentage = 40;
  write_chains(/*step_percentage=*/10, /*restart_percentage=*/25, /*retention=*/5s);
  damage_files(/*percentage=*/8);

  const auto times = list_times();
  ASSERT_FALSE(times.empty());
  for (const auto& [time_us, is_in_interval] : times) {
    SCOPED_TRACE(history::format_time(time_us));
    const CommandResult result = run_restore(history::format_time(time_us));
    ASSERT_EQ(result.exit_code, 0) << result.output;
    if (is_in_interval) expect_cut_at(time_us);
    history::Database(history::get_database_file(get_path("new/history")),
                      history::Database::Access::create)
        .check_pages();
  }
}

TEST_P(ListedTimesTest, HaveTheWholeHistoryAfterPruningAndConsoleOutages) {
  write_chains(/*step_percentage=*/0, /*restart_percentage=*/0, /*retention=*/1s);

  const auto times = list_times();
  ASSERT_FALSE(times.empty());
  for (const auto& [time_us, is_in_interval] : times) {
    SCOPED_TRACE(history::format_time(time_us));
    SCOPED_TRACE(restore_backup(history::format_time(time_us)));
    expect_complete_history();
  }
}

TEST_P(ListedTimesTest, IncludeThoseBeforeABackwardClockStep) {
  write_first_file();
  for (int count = 0; count <= GetParam(); ++count) add_payments();
  const std::int64_t time_us = start_time_us + std::llround(clocks_s[0] * 1e6) - 1'000;
  for (double& clock_s : clocks_s) clock_s -= 3'600;
  add_payments();
  write_file(/*is_full=*/false);

  EXPECT_THAT(commands.run_nimbara({"verify-backup", get_path("backups")}).output,
              HasSubstr(" to " + history::format_time(time_us)));
  restore_backup(history::format_time(time_us));
  expect_cut_at(time_us);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ListedTimesTest, testing::Range(1, 13));

}  // namespace
}  // namespace nimbara::backup
