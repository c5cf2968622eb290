#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "log_store/dump.h"
#include "operations/launcher/local_cluster.h"
#include "storage/posix_file_system.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"
#include "tests/system/bench/smoke_report.h"
#include "tools/harness/cluster_monitor.h"
#include "tools/remote/bot_run.h"
#include "tools/remote/check_commands.h"
#include "tools/remote/clock_alignment.h"
#include "tools/remote/fault_file.h"
#include "tools/remote/position_exchange.h"
#include "tools/remote/rehearsal_commands.h"
#include "tools/scenario/parser.h"

namespace nimbara::bench {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr const char* smoke_file = SCENARIO_DIRECTORY "/smoke.toml";

// The wall clock reads 1,000 s at monotonic time 0. The load starts at 10 s.
HarnessRecord make_record(std::vector<LeaderSample> leader_samples) {
  return {.load_start_time = Instant{10s},
          .drain_end_time = Instant{70s},
          .clock_samples = {{Instant{}, 1'000'000'000}},
          .leader_samples = std::move(leader_samples)};
}

// `offset` is the leader's wall clock minus that of make_record.
LeaderSample make_leader_sample(std::uint64_t term, Duration time, Duration offset,
                                Duration request_delay = 1ms, Duration reply_delay = 1ms) {
  return {Instant{time - request_delay}, Instant{time + reply_delay},
          to_microseconds(1'000s + time + offset), term};
}

TEST(ClockAlignmentTest, ShiftsEachTermByItsSampleWithShortestRoundTrip) {
  const LeaderClockOffsets offsets(make_record(
      {make_leader_sample(2, 11s, 70ms, 90ms, 2ms), make_leader_sample(2, 12s, 70ms, 3ms, 3ms),
       make_leader_sample(2, 13s, 70ms, 2ms, 40ms), make_leader_sample(4, 20s, -45ms)}));
  std::vector<proto::DumpEntry> entries(5);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    entries[index].set_term(index + 1);
    entries[index].mutable_record()->set_wall_time_us(1'000'000);
  }
  const DumpStream dump = align_dump(make_dump_stream(entries), offsets);
  std::vector<std::int64_t> times_us;
  while (const auto entry = dump()) times_us.push_back(entry->record().wall_time_us());
  EXPECT_THAT(times_us, ElementsAre(930'000, 930'000, 1'045'000, 1'045'000, 1'045'000));
  EXPECT_EQ(offsets.get_max_error(), 3ms);
}

TEST(ClockAlignmentTest, MergesShareWhoseClocksDiffer) {
  History history{.harness = make_record({make_leader_sample(2, 12s, 70ms)})};
  // The share's machine reads 500 s and 1,012.030 s when the first reads 12 s and 1,012 s.
  History share{.harness = {.clock_samples = {{Instant{500s}, 1'012'030'000}},
                            .leader_samples = {{Instant{499s}, Instant{501s}, 1'012'070'000, 2}}}};
  share.clients.emplace_back().moves.push_back({.scheduled_time = Instant{503s}});
  merge_share(history, share);
  EXPECT_EQ(history.clients.at(0).moves.at(0).scheduled_time, Instant{15s});

  share.harness.leader_samples[0].term = 3;
  EXPECT_THAT([&] { merge_share(history, share); }, throws_error_containing("no leader term"));
}

TEST(FaultFileTest, DerivesLeaderAndRebuildTimeFromSamples) {
  const HarnessRecord record = make_record({{Instant{11s}, Instant{11s}, 0, 2, 1, {0, 1, 2}},
                                            {Instant{26s}, Instant{26s}, 0, 3, 2, {0, 2}},
                                            {Instant{27s}, Instant{28s}, 0, 3, 2, {0, 1, 2}}});
  const std::vector<InjectedFault> faults = parse_fault_file(R"(faults = [
    { name = "b", action = "pause", targets = ["replica-1"], start_time = 1040, end_time = 1042 },
    { name = "a", action = "power_loss", targets = ["replica-1", "gateway-0"], start_time = 1020, start_uncertainty_s = 0.5, restart_time = 1025 },
  ])",
                                                             record);
  ASSERT_EQ(faults.size(), 2U);
  EXPECT_EQ(faults[0].type, FaultAction::power_loss);
  EXPECT_EQ(faults[0].targets.at(1), (ProcessIdentity{Role::gateway, 0, "gateway-0"}));
  EXPECT_EQ(faults[0].start_time, Instant{20s});
  EXPECT_EQ(faults[0].start_uncertainty, 500ms);
  EXPECT_TRUE(faults[0].includes_log_leader);
  EXPECT_EQ(faults[0].rebuilt_time, Instant{28s});
  EXPECT_EQ(faults[1].end_time, Instant{42s});
  EXPECT_FALSE(faults[1].includes_log_leader);
}

TEST(FaultFileTest, NamesInvalidKey) {
  for (const auto& [keys, expected_message] : std::map<std::string, std::string>{
           {R"(action = "kill", targets = ["replica-x"], start_time = 1020)", "not \"replica-x\""},
           {R"(action = "kill", targets = ["gateway-0"], start_time = 20)", "expected 0 to 60.000"},
           {R"(action = "pause", targets = ["gateway-0"], start_time = 1020)",
            "line 1: faults[0].end_time: required"},
           {R"(action = "pause", targets = [], start_time = 1020, end_time = 1019)",
            "end_time: is before start_time"},
           {R"(action = "step_wall_clock", start_time = 1020)", "not supported"}}) {
    const std::string text = fmt::format(R"(faults = [{{ name = "a", {} }}])", keys);
    EXPECT_THAT([&] { std::ignore = parse_fault_file(text, make_record({})); },
                throws_error_containing(expected_message));
  }
}

TEST(RehearsalTest, KeepsRidersAndBurstParticipantsInFirstShare) {
  Scenario scenario = load_scenario(smoke_file);
  scenario.bursts.push_back({.name = "rush", .cohorts = {"shoppers"}, .player_count = 20});
  Workload workload(scenario);
  EXPECT_EQ(select_players(workload, 0, 2).size(), 35U);
  EXPECT_THAT(select_players(workload, 1, 2), ElementsAre(21, 23, 25, 27, 29));
  EXPECT_THAT([&] { std::ignore = select_players(workload, 2, 2); },
              throws_error_containing("--share-index is 2"));
  workload.set_local_players({21});
  EXPECT_EQ(workload.get_centroid("shoppers").x, workload.get_position(21).x);
}

TEST(RehearsalTest, SpreadsGroupsOverSharesWithoutSplittingOne) {
  Scenario scenario = load_scenario(smoke_file);
  scenario.bursts.clear();
  const Workload workload(scenario);
  const std::vector<GeneratedGroup>& groups = workload.get_world().groups;
  ASSERT_GE(groups.size(), 2U);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    EXPECT_THAT(select_players(workload, index % 2, 2),
                testing::IsSupersetOf(groups[index].vehicles.front().rider_indexes));
  }
}

TEST(PositionExchangeTest, PublishesPlayersAndVehiclesOfAnotherShare) {
  Workload sender(load_scenario(smoke_file));
  Workload receiver(load_scenario(smoke_file));
  sender.set_local_players({1});
  receiver.set_local_players({0});
  const ObjectId vehicle = sender.get_objects(proto::KIND_PLAYER_VEHICLE).front();
  sender.publish_position(1, {-500, -700});
  sender.publish_status(1, PlayerStatus::coupled);
  sender.publish_vehicle(1, vehicle);
  const std::vector addresses{make_loopback_address(Role::replica),
                              make_loopback_address(Role::replica)};
  const PositionExchange receiver_exchange(receiver, addresses, 0);
  const PositionExchange sender_exchange(sender, addresses, 1);
  const auto count_riders = [&] {
    const auto vehicles =
        receiver.get_targets().list_targets(proto::KIND_PLAYER_VEHICLE, {-500, -700}, 1);
    return vehicles.empty() ? -1 : vehicles.front().rider_count;
  };
  const auto wait_for_riders = [&](int expected_count) {
    const Instant deadline = Instant::clock::now() + 30s;
    while (count_riders() != expected_count && Instant::clock::now() < deadline)
      std::this_thread::sleep_for(10ms);
    EXPECT_EQ(count_riders(), expected_count);
  };
  wait_for_riders(1);
  EXPECT_THAT(receiver.list_online_players({}, {-500, -700}, 1),
              ElementsAre(testing::Field(&Target::id, sender.get_world().players[1].character)));
  sender.publish_vehicle(1, {});
  wait_for_riders(0);
}

TEST(PositionExchangeTest, KeepsLocalPlayersAndValidValuesUnderMutatedDatagrams) {
  Workload workload(load_scenario(smoke_file));
  const std::string valid_datagram = encode_positions(workload, workload.get_local_players()).at(0);
  workload.set_local_players({0});
  workload.publish_position(0, {-500, -700});
  RandomStream random(1, "datagrams");
  for (int round = 0; round < 2'000; ++round) {
    std::string datagram = valid_datagram.substr(0, 1 + random.draw_index(valid_datagram.size()));
    for (int count = 0; count < 20; ++count)
      datagram[random.draw_index(datagram.size())] = static_cast<char>(random.draw_index(256));
    apply_positions(datagram, workload);
    ASSERT_EQ(workload.get_position(0).x, -500);
    for (std::size_t index = 0; index < workload.get_world().players.size(); ++index) {
      ASSERT_TRUE(std::isfinite(workload.get_position(index).x));
      ASSERT_LE(workload.get_status(index), PlayerStatus::coupled);
    }
  }
}

double get_unix_time_s() {
  return to_seconds(std::chrono::microseconds(sample_clocks().wall_time_us));
}

// Acts as the operator: kills the target of each fault of smoke.toml. Returns the fault file.
std::string inject_faults(LocalCluster& cluster, double start_unix_time_s) {
  std::string text;
  for (const Fault& fault : load_scenario(smoke_file).faults) {
    std::this_thread::sleep_for(from_seconds(start_unix_time_s + fault.at_s - get_unix_time_s()));
    const std::string name =
        fault.name == "kill_gateway"
            ? "gateway-0"
            : find_fault_targets({{smoke_file}, cluster.get_directory().get_root(), fault.name})[0];
    const double kill_time_s = get_unix_time_s();
    for (const Role role : {Role::replica, Role::simulation, Role::gateway}) {
      for (const ProcessId id : cluster.get_process_ids(role)) {
        if (get_process_name(id) == name) cluster.restart_process(id);
      }
    }
    text += fmt::format(
        "[[faults]]\nname = '{}'\naction = 'kill'\ntargets = ['{}']\n"
        "start_time = {}\nrestart_time = {}\n",
        fault.name, name, kill_time_s, get_unix_time_s());
  }
  return text;
}

fs::path write_dump_file(const ClusterDirectory& directory, std::size_t replica_index) {
  fs::path path = directory.get_root() / fmt::format("dump-{}", replica_index);
  std::ofstream file(path, std::ios::binary);
  storage::PosixFileSystem file_system;
  write_dump(file_system,
             {.data_directory = directory.get_data_directory(replica_index),
              .archive_directory = directory.get_archive_directory(replica_index)},
             DumpFormat::binary, file);
  return path;
}

TEST(RehearsalTest, ChecksSmokeScenarioWithTwoSharesAndExternalFaults) {
  const TemporaryDirectory temporary_directory;
  const fs::path& root = temporary_directory.get_path();
  const ClusterDirectory directory(root / "cluster");
  const auto addresses = make_loopback_deployment(3, 0, 2);
  prepare_rehearsal({{smoke_file},
                     directory.get_root(),
                     addresses.replica_addresses,
                     addresses.gateway_addresses});
  LocalCluster cluster(directory.get_root(),
                       {.executable = NIMBARA_EXECUTABLE, .is_archiving = true});
  cluster.start_all();
  const double start_unix_time_s = get_unix_time_s() + 12;
  auto second_share = std::async(std::launch::async, [&] {
    Workload workload(load_scenario(smoke_file));
    return run_bots(workload, directory, {1, 2, start_unix_time_s});
  });
  auto faults = std::async(std::launch::async, inject_faults, std::ref(cluster), start_unix_time_s);
  record_rehearsal(
      {{smoke_file}, directory.get_root(), root / "share-0", {0, 2, start_unix_time_s}});
  History second_history = second_share.get();
  for (ClockSample& sample : second_history.harness.clock_samples) sample.wall_time_us += 3'000'000;
  save_history(second_history, root / "share-1");
  std::ofstream(root / "faults.toml") << faults.get();
  cluster.stop_all();

  CheckOptions options{.scenario = {smoke_file},
                       .history_files = {root / "share-0"},
                       .dump_files = {write_dump_file(directory, 0), write_dump_file(directory, 1),
                                      write_dump_file(directory, 2)},
                       .fault_file = root / "faults.toml",
                       .report_file = root / "report.json"};
  EXPECT_THAT([&] { std::ignore = check_rehearsal(options); },
              throws_error_containing(" is in 0 of the histories"));
  options.history_files.push_back(root / "share-1");
  const int exit_code = check_rehearsal(options);
  const nlohmann::json report = nlohmann::json::parse(std::ifstream(options.report_file));
  EXPECT_EQ(report.at("promises").at("P17"), "held");
  expect_correct_smoke_run(report, exit_code);
  options.scenario.seed = 2;
  EXPECT_THAT([&] { std::ignore = check_rehearsal(options); },
              throws_error_containing("another scenario or seed"));
}

}  // namespace
}  // namespace nimbara::bench
