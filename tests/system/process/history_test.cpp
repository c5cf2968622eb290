// The history service and its webhooks on real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "operations/history/database/time_text.h"
#include "operations/history/service/service.h"
#include "tests/support/server_certificate.h"
#include "tests/system/process/history_support.h"

namespace nimbara {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr auto receiver_script =
    NIMBARA_SOURCE_DIRECTORY "/tests/system/process/webhook_receiver.js";
constexpr auto webhook_secret = "a secret of the test";

class HistoryTest : public testing::Test {
 protected:
  explicit HistoryTest(const std::string& checkpoint_interval = "8KiB") {
    append_configuration(city.directory,
                         "[history]\ncheckpoint_interval = '" + checkpoint_interval + "'\n");
  }

  void wait_for_log_growth(std::uint64_t entry_count) {
    const std::uint64_t index = city.fetch_status().applied_index() + entry_count;
    wait_until("the log has grown", [&] { return city.fetch_status().applied_index() >= index; });
  }

  // Starts the servers without an archive, so that a trimmed entry is gone.
  void start_trimming_cluster(const std::string& reader_log_size) {
    const auto get_process_options = [=](ProcessId id) {
      if (id.role != Role::replica) return ProcessOptions{};
      return ProcessOptions{{"--checkpoint-interval", "8KiB", "--segment-size", "8KiB",
                             "--retained-log-size", "8KiB", "--reader-log-size", reader_log_size}};
    };
    trimming_cluster.emplace(city.directory.get_root(),
                             LocalClusterOptions{.executable = NIMBARA_EXECUTABLE,
                                                 .get_process_options = get_process_options});
    trimming_cluster->start_all();
    city.players.log_in(world.characters);
    city.players.start_load();
  }

  void configure_webhook(const std::string& scheme) {
    std::ofstream(city.root.get_path() / "secret") << webhook_secret << "\r\n";
    append_configuration(city.directory,
                         fmt::format("[[webhooks]]\nname = 'mock'\nurl = '{}://127.0.0.1:{}/'\n"
                                     "secret_file = 'secret'\nevents = ['login', 'transfer.s*']\n",
                                     scheme, webhook_port));
  }

  pid_t start_receiver(const std::vector<std::string>& tls_files = {}) {
    std::vector<std::string> arguments{"/usr/bin/env",  "node",
                                       receiver_script, std::to_string(webhook_port),
                                       webhook_secret,  received_file};
    arguments.insert(arguments.end(), tls_files.begin(), tls_files.end());
    const pid_t pid = city.commands.start_command(arguments);
    city.commands.wait_for_output(pid, "listening");
    return pid;
  }

  // Returns the ids in the order of their first receipt. A repeat must equal the first event.
  std::vector<std::string> read_received_ids() {
    std::vector<std::string> ids;
    std::map<std::string, std::string> lines;
    std::ifstream file(received_file);
    for (std::string line; std::getline(file, line) && !file.eof();) {
      const std::string id = nlohmann::json::parse(line).at("id");
      if (lines.emplace(id, line).second) ids.push_back(id);
      EXPECT_EQ(lines.at(id), line);
    }
    return ids;
  }

  void wait_for_new_receipts() {
    const std::size_t count = read_received_ids().size();
    wait_until("the receiver has new events", [&] { return read_received_ids().size() > count; });
  }

  TestWorld world;
  TestCity city{world};
  std::optional<LocalCluster> trimming_cluster;
  ConsoleProcess console{city.directory};
  std::uint16_t webhook_port = find_free_port();
  std::string received_file = city.root.get_path() / "received.jsonl";
};

TEST_F(HistoryTest, EqualsTheLogAfterCrashesOfTheServiceAndOfReplicas) {
  city.start_under_load();
  wait_for_log_growth(300);  // The service starts late.
  for (int round = 0; round < 6; ++round) {
    console.start_process();
    wait_for_log_growth(10 + 13 * round);
    if (round == 2) city.get_cluster().restart_process(city.find_followers().front());
    if (round == 4) city.get_cluster().restart_process(city.find_leader());
    city.players.wait_for_progress();
    console.kill_process();
    if (round >= 2) city.wait_for_replicas(3);
  }
  console.start_process();
  const std::uint64_t last_index = city.fetch_status().applied_index();
  console.wait_until_current();
  const RunEvidence evidence = city.finish_and_check();

  const auto expected_lines = describe_expected_entries(evidence.dump, last_index);
  EXPECT_GT(expected_lines.size(), 100U);
  EXPECT_EQ(describe_entries(read_all_entries(console.get_reader()), last_index), expected_lines);
  EXPECT_THAT(console.get_reader().read_gaps(), IsEmpty());
}

TEST_F(HistoryTest, PrintsAnItemAndReplaysItsScene) {
  city.start_servers();
  const history::HistoryService service({city.root.get_path() / "history",
                                         city.directory.load_deployment().replica_addresses,
                                         city.directory.load_credentials(Role::administrator)});
  const ObjectId giver = world.characters[0];
  const ObjectId receiver = world.characters[1];
  city.players.log_in({giver, receiver});
  const std::int64_t start_us = history::to_time_us(WallTime::clock::now());
  proto::Action give;
  give.set_target(to_number(receiver));
  give.mutable_give()->set_item(to_number(world.item));
  ASSERT_EQ(city.players.run_action(giver, give), proto::RESULT_OK);
  proto::Action chat;
  chat.mutable_chat()->set_text("merci, Zoé");
  ASSERT_EQ(city.players.run_action(receiver, chat), proto::RESULT_OK);
  city.players.start_load();
  console.wait_until_current();

  const CommandResult table = city.commands.run_nimbara(
      {"history", std::to_string(to_number(world.item)), city.root.get_path(), "--since", "1h"});
  EXPECT_THAT(table.output, testing::ContainsRegex(fmt::format(
                                "transfer.move +account:{} +account:{} +100.0,100.0 .* give ",
                                get_account_name(giver), get_account_name(receiver))));
  const CommandResult json = city.commands.run_nimbara(
      {"history", get_account_name(receiver), city.root.get_path(), "--json"});
  EXPECT_THAT(json.output, HasSubstr("merci, Zoé"));
  const nlohmann::json entries = nlohmann::json::parse(json.output).at("entries");
  EXPECT_EQ(entries.at(0).at("action"), "placement");
  EXPECT_EQ(entries.at(1).at("name"), "login");
  const CommandResult unknown =
      city.commands.run_nimbara({"history", "nobody", city.root.get_path()});
  EXPECT_EQ(unknown.exit_code, 1);
  EXPECT_THAT(unknown.output, HasSubstr("no account or unique key \"nobody\""));
  EXPECT_EQ(service.find_object(world.item).value().holders.at(0).id(), to_number(receiver));

  history::Scene scene;
  wait_until("the scene shows that the giver has walked east", [&] {
    scene = service.get_reader().read_scene(
        {{{}, 100, 100}, 30, start_us, history::to_time_us(WallTime::clock::now())});
    return std::ranges::any_of(scene.tracks, [&](const history::Track& track) {
      return track.object.id == giver && track.samples.back().x_m > 101;
    });
  });
  std::set<ObjectId> tracked_ids;
  for (const history::Track& track : scene.tracks) tracked_ids.insert(track.object.id);
  EXPECT_THAT(tracked_ids, testing::IsSubsetOf({giver, receiver, world.vehicle}));  // No NPC.
  ASSERT_GE(scene.entries.size(), 2U);
  EXPECT_EQ(scene.entries[0].item.id, world.item);
  EXPECT_EQ(scene.entries[1].name, "chat");
}

TEST_F(HistoryTest, KeepsTheLogForAStoppedService) {
  console.start_process();
  start_trimming_cluster("1GiB");
  console.wait_until_current();
  console.kill_process();
  wait_for_log_growth(1'000);
  for (const ProcessId id : trimming_cluster->get_process_ids(Role::replica)) {
    trimming_cluster->restart_process(id);  // Now only the disks have the old entries.
  }
  console.start_process();
  console.wait_until_current();
  EXPECT_THAT(console.get_reader().read_gaps(), IsEmpty());
  wait_until("the first segment is trimmed", [&] {
    return !exists(city.directory.get_data_directory(0) / "00000000000000000001.segment");
  });
}

class RareCheckpointTest : public HistoryTest {
 protected:
  RareCheckpointTest() : HistoryTest("64MiB") {}
};

TEST_F(RareCheckpointTest, RestartsWithoutAGapAfterEveryDiskWasReplacedInTurn) {
  console.start_process();
  start_trimming_cluster("1GiB");
  wait_for_log_growth(1'000);
  for (const ProcessId id : trimming_cluster->get_process_ids(Role::replica)) {
    trimming_cluster->restart_process(id);  // Now only the disks have the old entries.
    city.wait_for_replicas(3);
  }
  for (const ProcessId id : trimming_cluster->get_process_ids(Role::replica)) {
    console.wait_until_current();
    trimming_cluster->kill_process(id);
    std::filesystem::remove_all(city.directory.get_data_directory(id.index));
    trimming_cluster->start_process(id);  // It starts from a snapshot.
    city.wait_for_replicas(3);
  }
  console.wait_until_current();

  console.kill_process();
  console.start_process();
  console.wait_until_current();

  EXPECT_THAT(console.get_reader().read_gaps(), IsEmpty());
}

TEST_F(RareCheckpointTest, KeepsStartingWhileItsReplicaIsBehindItsDatabase) {
  console.start_process();
  start_trimming_cluster("1GiB");
  wait_for_log_growth(500);  // A replica without a quorum serves only its checkpoint.
  city.wait_for_replicas(3);
  LocalCluster& cluster = *trimming_cluster;
  std::vector<ProcessId> current_replicas = cluster.get_process_ids(Role::replica);
  const ProcessId stale_replica = current_replicas.back();
  current_replicas.pop_back();
  cluster.kill_process(stale_replica);
  wait_for_log_growth(100);
  console.wait_until_current();
  console.kill_process();
  for (const ProcessId id : current_replicas) cluster.kill_process(id);
  cluster.start_process(stale_replica);

  const history::HistoryService service({city.root.get_path() / "history",
                                         city.directory.load_deployment().replica_addresses,
                                         city.directory.load_credentials(Role::administrator)});
  const auto get_shard_status = [&] { return service.get_status().shards.at(0); };
  wait_until("the service has every entry of the stale replica", [&] {
    const history::ServiceStatus::Shard status = get_shard_status();
    return status.replica_index != LogIndex{} && status.applied_index >= status.replica_index;
  });
  ASSERT_LT(get_shard_status().applied_index, service.get_reader().read_progress().at(0).log_index);
  EXPECT_TRUE(get_shard_status().is_starting());

  for (const ProcessId id : current_replicas) cluster.start_process(id);
  wait_until("the service has started", [&] { return !get_shard_status().is_starting(); });
}

TEST_F(HistoryTest, ReportsAGapBeyondTheDiskBudget) {
  console.start_process();
  start_trimming_cluster("16KiB");
  console.wait_until_current();
  console.kill_process();
  const LogIndex last_index = console.get_reader().read_progress().at(0).log_index;
  wait_for_log_growth(1'000);
  for (const ProcessId id : trimming_cluster->get_process_ids(Role::replica)) {
    trimming_cluster->restart_process(id);
  }
  console.start_process();
  console.wait_for_output("the history has a gap");
  city.players.wait_for_progress();
  console.wait_until_current();

  const std::vector<history::Gap> gaps = console.get_reader().read_gaps();
  ASSERT_THAT(gaps, testing::Not(IsEmpty()));
  EXPECT_EQ(gaps.back().first_index, get_successor(last_index));
  EXPECT_GT(read_all_entries(console.get_reader()).back().log_index, gaps.back().last_index);
  EXPECT_THAT(
      city.commands
          .run_nimbara({"history", get_account_name(world.characters[0]), city.root.get_path()})
          .output,
      HasSubstr("WARNING: shard 0 has no history from"));
}

TEST_F(HistoryTest, DeliversEventsInOrderAcrossCrashesOfBothSides) {
  configure_webhook("http");
  console.start_process();
  city.start_under_load();
  console.wait_for_output("webhook 'mock': ");  // The receiver is down at first.
  for (int round = 0; round < 3; ++round) {
    const pid_t receiver = start_receiver();
    wait_for_new_receipts();
    console.kill_process();
    console.start_process();
    wait_for_new_receipts();
    ::kill(receiver, SIGKILL);
    std::ignore = city.commands.wait_for_exit(receiver);
  }
  city.players.stop_load();
  std::ignore = start_receiver();
  console.wait_until_current();

  std::vector<std::string> expected_ids;
  for (const history::Entry& entry : read_all_entries(console.get_reader())) {
    if (entry.name == "login" || entry.name == "transfer.send") {
      expected_ids.push_back(get_entry_id(entry));
    }
  }
  wait_until("every event is received",
             [&] { return read_received_ids().size() >= expected_ids.size(); });
  EXPECT_EQ(read_received_ids(), expected_ids);
}

TEST_F(HistoryTest, DeliversOverHttpsOnlyToATrustedCertificate) {
  const net::ServerCertificate certificate = make_server_certificate(city.root.get_path() / "tls");
  std::ignore = start_receiver({certificate.chain_file, certificate.key_file});
  configure_webhook("https");
  console.start_process();
  city.start_under_load();
  console.wait_for_output("SSL peer certificate");
  EXPECT_THAT(read_received_ids(), IsEmpty());

  console.kill_process();
  append_configuration(city.directory, "authority_file = 'tls/fullchain.pem'\n");
  console.start_process();
  wait_for_new_receipts();
  EXPECT_EQ(read_received_ids().front(),
            get_entry_id(console.get_reader().read_feed({0, {"login"}}).entries.at(0)));
}

}  // namespace
}  // namespace nimbara
