// This release reads from the files of earlier ones what those read themselves. See README.md.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <google/protobuf/util/message_differencer.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "log_store/dump.h"
#include "net/files.h"
#include "operations/backup/backup_file.h"
#include "operations/console/members.h"
#include "operations/console/operation_log.h"
#include "operations/console/table_format.h"
#include "operations/history/database/schema.h"
#include "operations/history/database/unit_tracer.h"
#include "operations/history/follower/city_snapshot.h"
#include "operations/history/service/indexer.h"
#include "operations/launcher/deployment.h"
#include "protocol/game.pb.h"
#include "storage/posix_file_system.h"
#include "tests/system/process/command_runner.h"
#include "tests/system/process/waiting.h"

namespace nimbara {
namespace {

namespace fs = std::filesystem;
using google::protobuf::util::MessageDifferencer;
using Dump = std::vector<proto::DumpEntry>;

Dump dump_directory(const fs::path& data_directory) {
  storage::PosixFileSystem file_system;
  Dump dump;
  read_dump(file_system, {data_directory, {}},
            [&](const proto::DumpEntry& entry) { dump.push_back(entry); });
  return dump;
}

proto::ShardState get_last_checkpoint(const Dump& dump) {
  const auto entry = std::find_if(dump.rbegin(), dump.rend(),
                                  [](const auto& element) { return element.has_checkpoint(); });
  if (entry == dump.rend()) throw std::runtime_error("the dump has no checkpoint");
  return entry->checkpoint();
}

// Clears what a new leader changes by itself, when it closes the sessions and activates rules.
proto::ShardState clear_ownership(proto::ShardState state) {
  state.clear_index();
  state.clear_rules_version();
  state.clear_world_time_us();
  state.clear_sessions();
  state.clear_map();
  state.clear_latest_steps();
  state.clear_leader_starts();
  state.clear_lineage();
  return state;
}

// Removes the user rows that `recorded` lacks. A new leader gives a row to each user without one,
// in a background pass of which the checkpoint may contain any part.
proto::ShardState remove_added_users(proto::ShardState state, const proto::ShardState& recorded) {
  auto& rows = *state.mutable_users();
  const auto is_added = [&](const std::string& row) {
    return std::ranges::find(recorded.users(), row) == recorded.users().end();
  };
  rows.erase(std::remove_if(rows.begin(), rows.end(), is_added), rows.end());
  return state;
}

void expect_equal_messages(const google::protobuf::Message& expected,
                           const google::protobuf::Message& actual) {
  std::string differences;
  {
    MessageDifferencer differencer;
    differencer.ReportDifferencesToString(&differences);
    if (differencer.Compare(expected, actual)) return;
  }
  ADD_FAILURE() << differences.substr(0, 2'000);
}

bool has_checkpoint_after(const fs::path& data_directory, std::uint64_t index) {
  return std::ranges::any_of(fs::directory_iterator(data_directory), [&](const auto& file) {
    return file.path().extension() == ".checkpoint" && std::stoull(file.path().stem()) > index;
  });
}

class Fixture {
 public:
  explicit Fixture(const std::string& release) {
    const CommandResult result = commands_.wait_for_exit(commands_.start_command(
        {"/bin/tar", "--extract", "--no-same-owner", "--directory", root_.get_path(), "--file",
         fmt::format("{}/{}.tar.gz", FIXTURE_DIRECTORY, release)}));
    if (result.exit_code != 0) throw std::runtime_error(result.output);
  }

  [[nodiscard]] fs::path get_path(const std::string& name) const { return root_.get_path() / name; }

  [[nodiscard]] Dump load_dump(const std::string& name) const {
    const std::string bytes = net::read_file(get_path(name + ".dump"));
    google::protobuf::io::ArrayInputStream stream(bytes.data(), static_cast<int>(bytes.size()));
    Dump dump;
    for (proto::DumpEntry entry;
         google::protobuf::util::ParseDelimitedFromZeroCopyStream(&entry, &stream, nullptr);
         entry.Clear()) {
      dump.push_back(entry);
    }
    return dump;
  }

  std::string run_nimbara(std::vector<std::string> arguments) {
    const CommandResult result = commands_.run_nimbara(std::move(arguments));
    if (result.exit_code != 0) throw std::runtime_error(result.output);
    return result.output;
  }

  // Runs the shard's replica, cut off from other shards, until it has written a checkpoint.
  proto::ShardState recover_state(int shard) {
    const std::string name = fmt::format("replica-{}", shard);
    const std::uint64_t last_index = load_dump(name).back().index();
    run_nimbara({"init", get_path("new")});
    const pid_t pid = commands_.start_nimbara(
        {"log", "--address", get_recorded_address(shard), "--listen",
         make_loopback_address(Role::replica), "--dial-override", get_recorded_address(1 - shard),
         make_loopback_address(Role::replica), "--data-directory", get_path(name), "--credentials",
         get_path("new/credentials/replica"), "--checkpoint-interval", "1"});
    wait_until("the replica has written a checkpoint",
               [&] { return has_checkpoint_after(get_path(name), last_index); });
    ::kill(pid, SIGTERM);
    const CommandResult result = commands_.wait_for_exit(pid);
    EXPECT_EQ(result.exit_code, 0) << result.output;
    return get_last_checkpoint(dump_directory(get_path(name)));
  }

  // `adjust_entry` gets the expected and the actual form of each entry before they are compared.
  void expect_history(
      const fs::path& cluster_directory, const std::string& expected_file,
      const std::function<void(nlohmann::json&, const nlohmann::json&)>& adjust_entry = {}) {
    auto expected = nlohmann::json::parse(net::read_file(get_path(expected_file)));
    ASSERT_FALSE(expected.at("entries").empty());
    const auto actual =
        nlohmann::json::parse(run_nimbara({"history", "id:1", cluster_directory, "--json"}));
    for (std::size_t index = 0; adjust_entry && index < expected.at("entries").size(); ++index) {
      adjust_entry(expected.at("entries").at(index), actual.at("entries").at(index));
    }
    EXPECT_EQ(actual, expected);
  }

  // Returns the last sequence in the backup's copy of the history.
  [[nodiscard]] std::int64_t read_last_saved_sequence() const {
    storage::PosixFileSystem file_system;
    std::string bytes;
    backup::BackupReader(file_system, get_path("city.backup"))
        .read_blocks([&](const proto::BackupBlock& block) { bytes += block.history(); });
    net::write_new_file(get_path("copy.sqlite"), bytes, 0600);
    return history::Database(get_path("copy.sqlite"), history::Database::Access::create)
        .query_integer("SELECT max(sequence) FROM entries");
  }

 private:
  static std::string get_recorded_address(int shard) {
    return fmt::format("127.0.0.1:{}", 27'100 + shard);
  }

  TemporaryDirectory root_;
  CommandRunner commands_;
};

class DataDirectoryFixtureTest : public testing::TestWithParam<std::pair<std::string, int>> {
 protected:
  Fixture fixture_{GetParam().first};
  std::string name_ = fmt::format("replica-{}", GetParam().second);
};

TEST_P(DataDirectoryFixtureTest, DumpHasTheRecordedEntriesAndVerdicts) {
  const Dump expected = fixture_.load_dump(name_);

  const Dump actual = dump_directory(fixture_.get_path(name_));

  ASSERT_EQ(actual.size(), expected.size());
  for (std::size_t index = 0; index < actual.size() && !HasFailure(); ++index) {
    expect_equal_messages(expected[index], actual[index]);
  }
  EXPECT_GT(get_last_checkpoint(actual).index(), 0);
  EXPECT_GT(actual.back().index(), get_last_checkpoint(actual).index());
}

TEST_P(DataDirectoryFixtureTest, ReplicaRecoversTheRecordedState) {
  const proto::ShardState expected = get_last_checkpoint(fixture_.load_dump(name_ + ".recovered"));

  const proto::ShardState actual = fixture_.recover_state(GetParam().second);

  expect_equal_messages(clear_ownership(expected),
                        clear_ownership(remove_added_users(actual, expected)));
}

INSTANTIATE_TEST_SUITE_P(Releases, DataDirectoryFixtureTest,
                         testing::Values(std::pair{"0.1.0", 0}, std::pair{"0.2.0", 0},
                                         std::pair{"0.2.0", 1}, std::pair{"0.3.0", 0},
                                         std::pair{"0.3.0", 1}, std::pair{"0.4.0", 0},
                                         std::pair{"0.4.0", 1}, std::pair{"0.5.0", 0},
                                         std::pair{"0.5.0", 1}, std::pair{"0.6.0", 0},
                                         std::pair{"0.6.0", 1}));

class OperationsFixtureTest : public testing::TestWithParam<std::string> {
 protected:
  Fixture fixture_{GetParam()};
};

TEST_P(OperationsFixtureTest, HistoryHasTheRecordedEntries) {
  fixture_.expect_history(fixture_.get_path(""), "history.json");
}

TEST_P(OperationsFixtureTest, MigratedHistoryKeepsItsEntriesAndSavesItemTypes) {
  const fs::path file = history::get_database_file(fixture_.get_path("history"));
  const history::HistoryReader reader(file);
  history::HistoryWriter writer(file);
  writer.add_entry({.name = "new", .item_type = "bag"});
  writer.commit({});

  fixture_.expect_history(fixture_.get_path(""), "history.json");
  EXPECT_THAT(reader.read_feed({0, {"new"}}).entries,
              testing::ElementsAre(testing::Field(&history::Entry::item_type, "bag")));
}

TEST_P(OperationsFixtureTest, MigratedHistoryHasTheTotalsOfEachStash) {
  const fs::path file = history::get_database_file(fixture_.get_path("history"));
  history::Database database = history::open_for_writing(file);
  const auto sum_units = [&](const std::string& condition) {
    return database.query_integer(
        "SELECT sum(max(quantity, 1)) FROM entries WHERE name IN ('transfer.move', "
        "'transfer.units') AND " +
        condition);
  };

  EXPECT_EQ(database.query_integer("PRAGMA user_version"), history::schema_version);
  EXPECT_GT(sum_units("action = 'store'"), 0);
  EXPECT_EQ(database.query_integer("SELECT sum(stored_count) FROM stash_totals WHERE NOT is_cash"),
            sum_units("action = 'store'"));
  EXPECT_EQ(database.query_integer("SELECT sum(taken_count) FROM stash_totals WHERE NOT is_cash"),
            sum_units("action = 'take' AND source_root IN (SELECT stash FROM stash_totals)"));
}

TEST_P(OperationsFixtureTest, IndexerLoadsItsSavedStates) {
  storage::PosixFileSystem file_system;
  history::CityState state;
  history::Indexer indexer(file_system, fixture_.get_path("history"), {}, state);

  indexer.load_checkpoints();

  EXPECT_GT(indexer.get_checkpoint_index(ShardId{0}), LogIndex{});
  EXPECT_GT(indexer.get_checkpoint_index(ShardId{1}), LogIndex{});
}

TEST_P(OperationsFixtureTest, MigratedHistoryHasTheTotalsOfTheCity) {
  fixture_.run_nimbara({"restore", fixture_.get_path("city.backup"), fixture_.get_path("restored"),
                        "--replica-count", "1", "--without-erasures"});
  const fs::path directory = fixture_.get_path("restored/history");
  storage::PosixFileSystem file_system;

  for (int start_count = 0; start_count < 2; ++start_count) {
    history::CityState state;
    history::Indexer indexer(file_system, directory, {}, state);
    indexer.load_checkpoints();
    indexer.add_opening_totals();
    indexer.commit();

    std::int64_t balance = 0;
    std::int64_t quantity = 0;
    const history::CitySnapshot city(state);
    city.visit_objects([&](const Object& object, const history::CitySnapshot::Location&) {
      balance += object.data->balance();
      quantity += object.data->quantity();
    });
    for (const proto::Message& message : city.get_messages()) balance += message.amount();
    history::Database database = history::open_for_reading(history::get_database_file(directory));
    const auto sum_column = [&](const char* column) {
      return database.query_integer(fmt::format(
          "SELECT sum(iif(name = 'transfer.delete', -{0}, {0})) FROM entries WHERE name IN "
          "('transfer.create', 'transfer.mint', 'transfer.delete')",
          column));
    };
    EXPECT_EQ(sum_column("balance"), balance);
    EXPECT_EQ(sum_column("quantity"), quantity);
    EXPECT_EQ(
        database.query_integer("SELECT count(*) FROM entries WHERE action = 'opening_totals'"),
        GetParam() < "0.5.0" ? 1 : 0);
  }
}

TEST_P(OperationsFixtureTest, BackupRestoresTheRecordedStateAndHistory) {
  const ClusterDirectory restored(fixture_.get_path("restored"));

  fixture_.run_nimbara({"restore", fixture_.get_path("city.backup"), restored.get_root(),
                        "--replica-count", "1", "--without-erasures"});

  // A restore chooses new addresses.
  const auto get_state = [](const Dump& dump) {
    proto::ShardState state = get_last_checkpoint(dump);
    for (auto& district : *state.mutable_definition()->mutable_districts()) {
      district.clear_replica_addresses();
    }
    EXPECT_GT(state.objects_size(), 0);
    return state;
  };
  for (const int shard : {0, 1}) {
    const auto expected = get_state(fixture_.load_dump(fmt::format("restored-{}", shard)));
    proto::ShardState actual = get_state(dump_directory(restored.get_data_directory(shard)));
    // It also skips a random number of ids, past those that the city used after the backup.
    const proto::ShardState last_state =
        get_last_checkpoint(fixture_.load_dump(fmt::format("replica-{}.recovered", shard)));
    EXPECT_GT(actual.last_counter(), last_state.last_counter());
    EXPECT_GT(actual.last_session(), last_state.last_session());
    actual.set_last_counter(expected.last_counter());
    actual.set_last_session(expected.last_session());
    // The new log's terms start again.
    if (expected.has_lineage()) {
      EXPECT_EQ(actual.lineage().leader_term(), 1U);
      actual.mutable_lineage()->set_leader_term(expected.lineage().leader_term());
    }
    // The console's database becomes the table of shard 0.
    if (shard == 0 && GetParam() >= "0.3.0") {
      ConsoleTable table;
      table.load_pages(actual);
      history::Database database =
          console::open_database(console::get_console_directory(restored.get_root()));
      EXPECT_GT(database.query_integer("SELECT count(*) FROM operations"), 0);
      EXPECT_THAT(console::list_different_keys(database, table), testing::IsEmpty());
      actual.clear_console_pages();
    }
    // Earlier releases listed the messages by id.
    if (GetParam() < "0.4.0")
      std::ranges::sort(*actual.mutable_messages(), {}, &proto::Message::id);
    expect_equal_messages(expected, actual);
  }
  // A restore chooses new sequences for the entries that the backup's history lacks.
  const std::int64_t last_saved_sequence = fixture_.read_last_saved_sequence();
  fixture_.expect_history(restored.get_root(), "restored-history.json",
                          [&](nlohmann::json& expected, const nlohmann::json& actual) {
                            if (expected.at("sequence") <= last_saved_sequence) return;
                            EXPECT_GT(actual.at("sequence"), std::int64_t{1} << 50);
                            expected["sequence"] = actual.at("sequence");
                          });
}

INSTANTIATE_TEST_SUITE_P(Releases, OperationsFixtureTest,
                         testing::Values("0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"));

// In entry 86 character 98 stores item 137, and in entry 148 character 99 takes it.
TEST(MigrationTest, HistoryKeepsItsEntriesAndGainsTheWithdrawalsFromStashes) {
  Fixture fixture("0.2.0");
  const fs::path file = history::get_database_file(fixture.get_path("history"));

  history::HistoryWriter writer(file);
  writer.prune_events({.event_byte_count = 0, .player_event_byte_count = 0});
  writer.add_entry({.name = "new"});
  writer.commit({});

  fixture.expect_history(fixture.get_path(""), "history.json");
  const history::HistoryReader reader(file);
  const std::vector<history::Entry> entries = reader.read_feed({0, {"*"}, 2'000}).entries;
  ASSERT_EQ(entries.size(), 977);
  EXPECT_EQ(entries.back().sequence, 977);
  EXPECT_EQ(
      reader.read_object_history({.object = ObjectId{98}, .before_sequence = 149}).back().sequence,
      148);
  history::Database database = history::open_for_reading(file);
  EXPECT_THAT(history::trace_units(database, entries[147], ObjectId{98}).unit_counts,
              testing::ElementsAre(testing::Pair(ObjectId{137}, 1)));
}

TEST(MigrationTest, ConsoleKeepsItsKeysAndAnIntegrationTheActionsThatItHasRun) {
  const Fixture fixture("0.2.0-console");

  const auto members = console::MemberTable(fixture.get_path("console")).list_members();

  ASSERT_EQ(members.size(), 4);
  for (const console::Member& member : members) {
    EXPECT_EQ(member.name, console::get_role_name(member.role));
    EXPECT_EQ(fmt::to_string(fmt::join(member.scope.actions, ",")),
              member.name == "integration" ? "pay" : "");
    EXPECT_THAT(member.scope.events, testing::IsEmpty());
  }
  console::OperationLog log(fixture.get_path("console"));
  EXPECT_EQ(log.find_by_key("integration", "order-1").value().detail, "510");
}

TEST(MigrationTest, ConsoleOfTheThirdReleaseKeepsItsKeysAndScopes) {
  const Fixture fixture("0.3.0-console");

  const auto members = console::MemberTable(fixture.get_path("console")).list_members();

  ASSERT_EQ(members.size(), 4);
  EXPECT_EQ(members[1].name, "integration");
  EXPECT_THAT(members[1].scope.actions, testing::ElementsAre("pay"));
  EXPECT_THAT(members[1].scope.events, testing::ElementsAre("chat", "sms*"));
  console::OperationLog log(fixture.get_path("console"));
  EXPECT_EQ(log.find_by_key("integration", "order-1").value().detail, "510");
}

bool is_dormant(const proto::Object& object) {
  return object.holder() == 0 && object.session() == 0;
}

proto::ShardState load_first_shard(const std::string& release) {
  return get_last_checkpoint(Fixture(release).load_dump("replica-0.recovered"));
}

TEST(FixtureCoverageTest, FirstReleaseHasEachKindOfState) {
  const proto::ShardState state = load_first_shard("0.1.0");

  EXPECT_GT(state.messages_size(), 0);
  EXPECT_TRUE(std::ranges::any_of(state.objects(), &proto::Object::holder));
  EXPECT_TRUE(std::ranges::any_of(
      state.objects(), [](const proto::Object& object) { return !object.data().links().empty(); }));
  EXPECT_TRUE(std::ranges::any_of(state.objects(), is_dormant));
}

TEST(FixtureCoverageTest, SecondReleaseHasEachKindOfNewState) {
  const proto::ShardState state = load_first_shard("0.2.0");

  EXPECT_GT(state.sealed_groups_size(), 0);
  EXPECT_GT(state.shard_sequences_size(), 0);
  EXPECT_GT(state.tombstones_size(), 0);
  // A dump expands the groups that rules version 2 has packed.
  EXPECT_EQ(state.rules_version(), 2);
  EXPECT_TRUE(std::ranges::any_of(state.objects(), is_dormant));
  EXPECT_GT(state.remote_keys_size(), 0);
  EXPECT_GT(state.cursors_size(), 0);
  EXPECT_THAT(state.revoked_credentials(), testing::ElementsAre("lost-machine"));
  EXPECT_FALSE(state.definition().content().empty());
  EXPECT_TRUE(std::ranges::any_of(state.objects(), [](const proto::Object& object) {
    proto::ServerState server_state;
    return server_state.ParseFromString(object.data().server_state()) &&
           server_state.fields_size() > 0 && server_state.script().timers_size() > 0;
  }));
}

TEST(FixtureCoverageTest, FifthReleaseHasEachKindOfNewState) {
  const proto::ShardState state = load_first_shard("0.5.0");

  EXPECT_EQ(state.rules_version(), 5);
  EXPECT_GT(state.asset_chunks_size(), 0);
  EXPECT_GT(state.world_fields().ByteSizeLong(), 0);
  EXPECT_TRUE(std::ranges::any_of(state.objects(), [](const proto::Object& object) {
    return object.data().kind() == proto::KIND_RECORD;
  }));
}

TEST(FixtureCoverageTest, SixthReleaseHasUserRows) {
  const proto::ShardState state = load_first_shard("0.6.0");

  EXPECT_EQ(state.rules_version(), 6);
  EXPECT_GT(state.users_size(), 0);
}

}  // namespace
}  // namespace nimbara
