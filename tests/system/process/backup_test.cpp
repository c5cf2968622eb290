// Backups and restores on real processes under load, with one shard and with several.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "authority/apply/authority.h"
#include "log_store/dump.h"
#include "log_store/replica_storage.h"
#include "net/files.h"
#include "operations/backup/backup_set.h"
#include "operations/history/database/time_text.h"
#include "operations/launcher/city_status.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/conversions.h"
#include "storage/posix_file_system.h"
#include "tests/system/process/history_support.h"
#include "tools/checker/driver/checker.h"

namespace nimbara {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;
using Dump = std::vector<proto::DumpEntry>;

constexpr std::size_t replica_count = 3;

Dump read_shard_dump(const ClusterDirectory& directory, std::size_t replica_index) {
  storage::PosixFileSystem file_system;
  Dump dump;
  read_dump(file_system, {directory.get_data_directory(replica_index)},
            [&](const proto::DumpEntry& entry) { dump.push_back(entry); });
  return dump;
}

Authority replay_dump(const Dump& dump) {
  Authority authority;
  for (const proto::DumpEntry& entry : dump) {
    if (entry.has_record()) authority.apply(LogIndex{entry.index()}, entry.record());
  }
  return authority;
}

std::set<std::uint32_t> list_shards_with_cursor(const fs::path& backup_directory) {
  storage::PosixFileSystem file_system;
  std::set<std::uint32_t> shards;
  const auto visit_block = [&](const proto::BackupBlock& block) {
    for (int index = 0; index < block.entries().records_size(); ++index) {
      const proto::LogCursor cursor = parse_record(block.entries().records(index)).move_cursor();
      if (cursor.reader().starts_with("backup") && cursor.index() != 0) {
        shards.insert(block.entries().shards(index));
      }
    }
  };
  for (const backup::BackupChain& chain : backup::list_chains(file_system, backup_directory)) {
    for (const backup::BackupReader& file : chain.files) file.read_blocks(visit_block);
  }
  return shards;
}

// Returns the lowest time of the shards' last records in the file of `manifest` or before it.
std::int64_t find_earliest_end_time_us(const std::vector<Dump>& dumps,
                                       const proto::BackupManifest& manifest) {
  std::vector<std::int64_t> times_us(dumps.size());
  for (int shard = 0; shard < manifest.shards_size(); ++shard) {
    for (const proto::DumpEntry& entry : dumps[shard]) {
      if (entry.has_record() && entry.index() <= manifest.shards(shard).end_index()) {
        times_us[shard] = entry.record().wall_time_us();
      }
    }
  }
  return std::ranges::min(times_us);
}

// A running cluster directory with its players.
struct RunningCity {
  explicit RunningCity(const fs::path& root)
      : cluster(root, {.executable = NIMBARA_EXECUTABLE}),
        console(cluster.get_directory()),
        players(cluster.get_deployment().gateway_addresses,
                cluster.get_directory().load_credentials(Role::gateway).token_secret) {}

  LocalCluster cluster;
  ConsoleProcess console;
  PlayerGroup players;
};

class BackupTest : public testing::TestWithParam<std::size_t> {
 protected:
  BackupTest() {
    const Deployment deployment =
        make_loopback_deployment(replica_count, GetParam(), 2, GetParam());
    define_districts(*initial_world.mutable_definition(), GetParam());
    assign_first_shards(initial_world);
    for (proto::District& district : *initial_world.mutable_definition()->mutable_districts()) {
      const auto addresses = deployment.get_shard_addresses(ShardId{district.shard()});
      district.mutable_replica_addresses()->Assign(addresses.begin(), addresses.end());
    }
    initialize_cluster(get_path("old"), deployment, world.builder.get_world());
    old_city.emplace(get_path("old"));
    old_city->console.start_process();
    old_city->cluster.start_all();
    old_city->players.log_in(world.characters);
    old_city->players.start_load();
    teleport_thread = std::jthread([this](const std::stop_token& stop) { teleport_players(stop); });
    old_city->players.wait_for_progress();
  }

  // Keeps groups in transit between the districts.
  void teleport_players(const std::stop_token& stop) {
    for (std::size_t round = 0; !stop.stop_requested(); ++round) {
      std::vector<std::uint64_t> sequences;
      for (const ObjectId character : world.characters) {
        const double coordinate_m = (round + sequences.size()) % 2 == 0 ? 100 : 900;
        proto::Action action;
        *action.mutable_teleport() = to_proto(make_pose(coordinate_m, coordinate_m));
        sequences.push_back(old_city->players.send_action(character, action));
      }
      for (std::size_t index = 0; index < sequences.size(); ++index) {
        old_city->players.wait_for_result(world.characters[index], sequences[index]);
      }
    }
  }

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return root.get_path() / name;
  }

  std::string run_successfully(const std::vector<std::string>& arguments) {
    const CommandResult result = commands.run_nimbara(arguments);
    EXPECT_EQ(result.exit_code, 0) << result.output;
    return result.output;
  }

  void restore_backup(const std::string& source, const std::string& name,
                      const std::vector<std::string>& options = {}) {
    std::vector<std::string> arguments{"restore", get_path(source), get_path(name),
                                       "--simulation-node-count", std::to_string(GetParam())};
    arguments.insert(arguments.end(), options.begin(), options.end());
    run_successfully(arguments);
  }

  // Returns each shard's longest log.
  std::vector<Dump> stop_and_dump_old_city() {
    teleport_thread = {};
    old_city->players.stop_load();
    old_city->cluster.stop_all();
    std::vector<Dump> dumps(GetParam());
    for (std::size_t index = 0; index < replica_count * GetParam(); ++index) {
      Dump dump = read_shard_dump(old_city->cluster.get_directory(), index);
      if (dump.size() > dumps[index / replica_count].size()) dumps[index / replica_count] = dump;
    }
    return dumps;
  }

  [[nodiscard]] std::vector<proto::ShardState> read_restored_states(const std::string& name) const {
    std::vector<proto::ShardState> states;
    states.reserve(GetParam());
    for (std::size_t shard = 0; shard < GetParam(); ++shard) {
      states.push_back(read_shard_dump(ClusterDirectory(get_path(name)), shard * replica_count)
                           .at(0)
                           .checkpoint());
    }
    return states;
  }

  // Has the checker replay the old logs up to the cut of `states`, and compare them with its own.
  [[nodiscard]] std::vector<std::string> compare_with_replay(
      std::vector<Dump> dumps, const std::vector<proto::ShardState>& states) const {
    std::vector<bench::DumpStream> streams;
    for (std::size_t shard = 0; shard < GetParam(); ++shard) {
      Dump& dump = dumps[shard];
      std::erase_if(dump, [&](const auto& entry) { return entry.index() > states[shard].index(); });
      proto::DumpEntry entry;
      entry.set_index(states[shard].index());
      entry.set_term(dump.back().term());
      // Undoes the changes that a restore makes on purpose.
      proto::ShardState& state = *entry.mutable_checkpoint() = states[shard];
      *state.mutable_definition()->mutable_districts() = initial_world.definition().districts();
      const ShardMetadata original = replay_dump(dump).get_metadata();
      EXPECT_GT(state.last_counter(), original.last_counter);
      EXPECT_GT(state.last_session(), to_number(original.last_session));
      state.set_last_counter(original.last_counter);
      state.set_last_session(to_number(original.last_session));
      for (proto::ShardSequences& sequences : *state.mutable_shard_sequences()) {
        EXPECT_EQ(sequences.observed_term(), 0U);
        sequences.set_observed_term(
            original.transfers.get_sequences(ShardId{sequences.shard()}).observed_term());
      }
      for (proto::Session& session : *state.mutable_sessions()) {
        EXPECT_TRUE(session.is_closed());
        session.set_is_closed(session.node_name().empty());
      }
      dump.push_back(entry);
      streams.push_back(bench::make_dump_stream(std::move(dump)));
    }
    return bench::list_violations(bench::check_safety({.harness = {.initial_world = initial_world}},
                                                      std::move(streams), /*is_drained=*/false));
  }

  // Returns the restored states.
  std::vector<proto::ShardState> expect_exact_restore(const std::string& name,
                                                      const std::vector<Dump>& dumps) {
    std::vector<proto::ShardState> states = read_restored_states(name);
    EXPECT_THAT(compare_with_replay(dumps, states), IsEmpty());
    const history::HistoryReader reader =
        ConsoleProcess(ClusterDirectory(get_path(name))).get_reader();
    EXPECT_THAT(reader.read_gaps(), IsEmpty());
    for (std::uint32_t shard = 0; shard < GetParam(); ++shard) {
      EXPECT_EQ(describe_entries(read_all_entries(reader), UINT64_MAX, ShardId{shard}),
                describe_expected_entries(dumps[shard], states[shard].index()));
    }
    return states;
  }

  TemporaryDirectory root;
  TestWorld world;
  proto::CreateWorld initial_world = world.builder.get_world();
  CommandRunner commands;
  std::optional<RunningCity> old_city;
  std::jthread teleport_thread;
};

TEST_P(BackupTest, RestoreEqualsTheReplayAndRefusesOldProcesses) {
  run_successfully({"backup", get_path("old"), "-o", get_path("city.backup")});
  old_city->players.wait_for_progress();
  restore_backup("city.backup", "new");
  const std::vector<Dump> dumps = stop_and_dump_old_city();
  std::vector<proto::ShardState> states = expect_exact_restore("new", dumps);
  proto::ObjectData& data = *states.back().mutable_objects(0)->mutable_data();
  data.set_balance(data.balance() + 1);
  EXPECT_THAT(compare_with_replay(dumps, states), testing::Not(IsEmpty()));

  RunningCity new_city(get_path("new"));
  new_city.console.start_process();
  new_city.cluster.start_all();
  new_city.players.log_in(world.characters);
  new_city.players.send_payments();
  new_city.players.wait_for_progress();
  wait_until("the restored balances add up", [&] {
    return new_city.players.sum_balances() == initial_balance * std::ssize(world.characters);
  });
  new_city.console.wait_until_current();
  EXPECT_THAT(new_city.console.get_reader().read_gaps(), IsEmpty());

  const ClusterDirectory& old_directory = old_city->cluster.get_directory();
  const std::string new_address = new_city.cluster.get_deployment().replica_addresses[0];
  const pid_t old_node = commands.start_nimbara(
      {"simulate", "--name", "old", "--replicas", new_address, "--credentials",
       old_directory.get_credentials_directory(Role::simulation)});
  commands.wait_for_output(old_node, "certificate");
  // An old disk is refused even with the new credentials.
  const Deployment old_deployment = old_city->cluster.get_deployment();
  const pid_t old_replica = commands.start_nimbara(
      {"log", "--address", old_deployment.replica_addresses[0], "--data-directory",
       old_directory.get_data_directory(0), "--credentials",
       new_city.cluster.get_directory().get_credentials_directory(Role::replica), "--dial-override",
       old_deployment.replica_addresses[1], new_address});
  commands.wait_for_output(old_replica, "it belongs to cluster");
}

TEST_P(BackupTest, RestoresAnyTimeOfAContinuousBackup) {
  const pid_t backup =
      commands.start_nimbara({"backup", get_path("old"), "-o", get_path("continuous"),
                              "--continuous", "--interval", "0.3s", "--full-interval", "1s"});
  commands.wait_for_output(backup, "wrote a full backup");
  old_city->players.wait_for_progress();
  const std::int64_t start_us = history::to_time_us(WallTime::clock::now());
  storage::PosixFileSystem file_system;
  const auto list_chains = [&] { return backup::list_chains(file_system, get_path("continuous")); };
  const std::size_t chain_count = list_chains().size();
  wait_until("another full file has increments", [&] {
    const auto chains = list_chains();
    return chains.size() > chain_count && chains[chain_count].files.size() > 2;
  });
  ::kill(backup, SIGKILL);
  std::ignore = commands.wait_for_exit(backup);
  const proto::BackupManifest last_manifest = list_chains().back().files.back().get_manifest();
  const std::vector<Dump> dumps = stop_and_dump_old_city();
  const std::int64_t end_us = find_earliest_end_time_us(dumps, last_manifest);

  // The times are those of records between the shards, if any, where a cut is easiest to get wrong.
  std::vector<std::int64_t> candidate_times_us;
  for (const proto::DumpEntry& entry : dumps.back()) {
    const proto::Record& record = entry.record();
    if ((GetParam() == 1 || record.has_import_entries() || record.has_release_entries()) &&
        record.wall_time_us() > start_us && record.wall_time_us() < end_us - 1'000) {
      candidate_times_us.push_back((record.wall_time_us() + 999) / 1'000 * 1'000);
    }
  }
  constexpr std::size_t restore_count = 6;
  ASSERT_GE(candidate_times_us.size(), restore_count);
  for (std::size_t index = 0; index < restore_count; ++index) {
    const std::int64_t time_us =
        candidate_times_us[index * (candidate_times_us.size() - 1) / (restore_count - 1)];
    const std::string name = fmt::format("new-{}", index);
    restore_backup("continuous", name, {"--at", history::format_time(time_us)});
    const std::vector<proto::ShardState> states = expect_exact_restore(name, dumps);
    for (std::size_t shard = 0; shard < GetParam(); ++shard) {
      const auto first_later = std::ranges::find_if(
          dumps[shard], [&](const auto& entry) { return entry.record().wall_time_us() > time_us; });
      EXPECT_LT(states[shard].index(), first_later->index());
      if (GetParam() == 1) {
        EXPECT_EQ(states[shard].index() + 1, first_later->index());
      }
    }
  }
  restore_backup("continuous", "latest");
  expect_exact_restore("latest", dumps);
  EXPECT_THAT(
      commands.run_nimbara({"restore", get_path("continuous"), get_path("early"), "--at", "1d"})
          .output,
      HasSubstr("It can restore:"));
}

TEST_P(BackupTest, ContinuousBackupHoldsACursorUntilItIsStopped) {
  for (const int signal : {SIGKILL, SIGTERM}) {
    const std::string directory = get_path(fmt::format("continuous-{}", signal));
    const pid_t backup = commands.start_nimbara(
        {"backup", get_path("old"), "-o", directory, "--continuous", "--interval", "0.3s"});
    commands.wait_for_output(backup, "wrote a full backup");
    wait_until("the files have a cursor record of each shard",
               [&] { return list_shards_with_cursor(directory).size() == GetParam(); });
    ::kill(backup, signal);
    std::ignore = commands.wait_for_exit(backup);
  }
  old_city->players.wait_for_progress();
  for (const Dump& dump : stop_and_dump_old_city()) {
    EXPECT_THAT(replay_dump(dump).get_metadata().cursors,
                testing::Contains(testing::Key(testing::StartsWith("backup"))).Times(1));
  }
}

TEST_P(BackupTest, RefusesADamagedBackup) {
  run_successfully({"backup", get_path("old"), "-o", get_path("city.backup"), "--no-history"});
  EXPECT_THAT(run_successfully({"verify-backup", get_path("city.backup")}), HasSubstr("correct"));
  EXPECT_THAT(
      commands.run_nimbara({"backup", get_path("old"), "-o", get_path("city.backup")}).output,
      HasSubstr("exists already"));
  const std::string bytes = net::read_file(get_path("city.backup"));
  std::string changed_bytes = bytes;
  changed_bytes[bytes.size() / 2] ^= 1;
  for (const std::string& damaged : {changed_bytes, bytes.substr(0, bytes.size() - 9)}) {
    std::ofstream(get_path("damaged.backup")) << damaged;
    const CommandResult result =
        commands.run_nimbara({"restore", get_path("damaged.backup"), get_path("new")});
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.output, HasSubstr("damaged.backup is damaged or truncated"));
    EXPECT_TRUE(!fs::exists(get_path("new")) || fs::is_empty(get_path("new")));
  }
  EXPECT_THAT(run_successfully({"restore", get_path("city.backup"), get_path("new")}),
              HasSubstr("The history is incomplete"));
  EXPECT_THAT(commands.run_nimbara({"restore", get_path("city.backup"), get_path("new")}).output,
              HasSubstr("is not an empty directory"));
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, BackupTest, testing::Values(1, 2),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nimbara
