#include "tests/system/process/test_city.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "tools/checker/driver/checker.h"
#include "tools/harness/dump_processes.h"

namespace nimbara {
namespace {

constexpr std::size_t gateway_count = 2;

ClusterDirectory create_directory(const std::filesystem::path& root, const TestWorld& world,
                                  const TestCityOptions& options) {
  Deployment deployment =
      make_loopback_deployment(options.replica_count, options.simulation_node_count, gateway_count);
  deployment.map_address.clear();
  initialize_cluster(root, deployment, world.builder.get_world());
  return ClusterDirectory(root);
}

std::vector<proto::DumpEntry> read_entries(const bench::DumpStream& read_entry) {
  std::vector<proto::DumpEntry> entries;
  while (std::optional<proto::DumpEntry> entry = read_entry()) entries.push_back(std::move(*entry));
  return entries;
}

// Returns an empty string unless an open session owns `object`.
std::string find_owner_name(const proto::Status& status, ObjectId object) {
  const auto& ids = status.objects().ids();
  const auto index = std::ranges::find(ids, to_number(object)) - ids.begin();
  if (index == ids.size()) return "";
  for (const proto::Status::Node& node : status.nodes()) {
    if (!node.is_closed() && node.session() == status.objects().sessions(index)) {
      return node.node_name();
    }
  }
  return "";
}

void expect_one_session(const bench::ClientHistory& client) {
  using Type = bench::ConnectionEventType;
  const auto count_events = [&](Type type) {
    return std::ranges::count(client.connection_events, type, &bench::ConnectionEvent::type);
  };
  EXPECT_EQ(count_events(Type::logged_in), 1) << "character " << to_number(client.character);
  EXPECT_EQ(count_events(Type::session_ended), 0) << "character " << to_number(client.character);
}

}  // namespace

TestWorld::TestWorld() {
  for (const double coordinate_m : {100, 102, 300, 700, 850, 900}) {
    characters.push_back(
        builder.add_character(make_pose(coordinate_m, coordinate_m), initial_balance));
  }
  spare_character = builder.add_character(make_pose(500, 500), initial_balance);
  item = builder.add_item(characters[0], 1);
  door = builder.add_root(proto::KIND_DOOR, make_pose(98, 104));
  vehicle = builder.add_root(proto::KIND_PLAYER_VEHICLE, make_pose(101, 101));
  far_container = builder.add_root(proto::KIND_CONTAINER, make_pose(950, 950));
  for (int index = 0; index < 40; ++index) {
    builder.add_wandering_npc(make_pose(110 + 20 * index, 110 + 20 * (index * 7 % 40)), 2'000);
  }
}

TestCity::TestCity(const TestWorld& world, const TestCityOptions& options)
    : directory(create_directory(root.get_path(), world, options)),
      players(directory.load_deployment().gateway_addresses,
              directory.load_credentials(Role::gateway).token_secret),
      world_(world),
      status_client_(directory.load_deployment().replica_addresses,
                     directory.load_credentials(Role::administrator)) {}

TestCity::~TestCity() {
  if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  std::error_code ignored_error;
  for (const auto& entry :
       std::filesystem::directory_iterator(root.get_path() / "logs", ignored_error)) {
    std::cerr << entry.path().filename() << ":\n" << bench::read_log_tail(entry.path()) << "\n";
  }
}

void TestCity::start_servers() {
  get_cluster().start_all();
  const Deployment deployment = get_cluster().get_deployment();
  wait_for_owners(deployment.simulation_node_count);
  wait_for_replicas(deployment.replica_addresses.size());
}

void TestCity::start_under_load() {
  start_servers();
  players.log_in(world_.characters);
  players.start_load();
  players.wait_for_progress();
}

LocalCluster& TestCity::get_cluster() {
  if (cluster_) return *cluster_;
  const auto get_process_options = [this](ProcessId id) {
    ProcessOptions options;
    if (id.role == Role::replica) options.extra_arguments = replica_arguments;
    if (get_extra_arguments)
      std::ranges::copy(get_extra_arguments(id), std::back_inserter(options.extra_arguments));
    return options;
  };
  return cluster_.emplace(directory.get_root(),
                          LocalClusterOptions{.executable = NIMBARA_EXECUTABLE,
                                              .is_archiving = true,
                                              .get_process_options = get_process_options});
}

proto::Status TestCity::fetch_status(bool includes_objects) {
  proto::StatusRequest request;
  request.set_includes_objects(includes_objects);
  std::optional<proto::Status> status;
  wait_until("a log leader answers",
             [&] { return (status = status_client_.fetch_status(request, 5s)).has_value(); });
  return *status;
}

ProcessId TestCity::find_replica(const std::string& address) {
  const std::vector<std::string> addresses = get_cluster().get_deployment().replica_addresses;
  return {Role::replica,
          static_cast<std::size_t>(std::ranges::find(addresses, address) - addresses.begin())};
}

ProcessId TestCity::find_leader() {
  const proto::Status status = fetch_status();
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    if (replica.is_leader()) return find_replica(replica.address());
  }
  throw std::runtime_error("the leader's status names no leader: " + status.ShortDebugString());
}

std::vector<ProcessId> TestCity::find_followers() {
  std::vector<ProcessId> followers;
  const proto::Status status = fetch_status();
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    if (!replica.is_leader()) followers.push_back(find_replica(replica.address()));
  }
  return followers;
}

ProcessId TestCity::find_owner(ObjectId object) {
  ProcessId owner;
  wait_until(fmt::format("a running node owns object {}", to_number(object)), [&] {
    const std::string name = find_owner_name(fetch_status(true), object);
    for (const ProcessId id : get_cluster().get_process_ids(Role::simulation)) {
      owner = id;
      if (get_process_name(id) == name && get_cluster().get_pid(id)) return true;
    }
    return false;
  });
  return owner;
}

void TestCity::wait_for_owners(std::size_t node_count) {
  wait_until(fmt::format("{} nodes own objects", node_count), [&] {
    return node_count == static_cast<std::size_t>(
                             std::ranges::count_if(fetch_status().nodes(), [](const auto& node) {
                               return !node.is_closed() && node.object_count() > 0;
                             }));
  });
}

void TestCity::wait_for_replicas(std::size_t member_count) {
  // The leader's record of a restarted replica is current only once it covers a later entry.
  const bool is_log_growing = directory.load_deployment().simulation_node_count > 0;
  const std::uint64_t index = fetch_status().applied_index() + (is_log_growing ? 10 : 0);
  wait_until(fmt::format("{} verified voters have index {}", member_count, index), [&] {
    const proto::Status status = fetch_status();
    return static_cast<std::size_t>(status.replicas_size()) == member_count &&
           std::ranges::all_of(status.replicas(), [&](const proto::ReplicaStatus& replica) {
             return replica.is_voter() && replica.is_verified() && replica.match_index() >= index;
           });
  });
}

void TestCity::pause_process(ProcessId id) {
  const pid_t pid = get_cluster().get_pid(id).value();
  ::kill(pid, SIGSTOP);
  siginfo_t information{};
  ::waitid(P_PID, pid, &information, WSTOPPED | WEXITED | WNOWAIT);
}

RunEvidence TestCity::collect_evidence() {
  players.stop_load();
  const std::int64_t expected_sum = initial_balance * std::ssize(world_.characters);
  wait_until(fmt::format("the players' balances add up to {}", expected_sum),
             [&] { return players.sum_balances() == expected_sum; });
  const bench::History history{.harness = {.initial_world = world_.builder.get_world()},
                               .clients = players.take_histories()};
  wait_for_replicas(fetch_status().replicas_size());
  const proto::Status status = fetch_status();
  get_cluster().stop_all();

  RunEvidence evidence{.clients = history.clients};
  bench::DumpProcesses processes(NIMBARA_EXECUTABLE, directory);
  std::vector<bench::DumpStream> dumps;
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    auto entries = read_entries(processes.start_dump(find_replica(replica.address()).index));
    if (replica.is_leader()) evidence.dump = entries;
    dumps.push_back(bench::make_dump_stream(std::move(entries)));
  }
  evidence.report = bench::check_safety(history, std::move(dumps), /*is_drained=*/true);
  return evidence;
}

RunEvidence TestCity::finish_and_check() {
  for (const ProcessExit& exit : get_cluster().take_exits()) {
    EXPECT_TRUE(exit.exit_code == 0 && exit.signal_number == 0)
        << get_process_name(exit.id) << " exited with code " << exit.exit_code << ", signal "
        << exit.signal_number;
  }
  RunEvidence evidence = collect_evidence();
  EXPECT_THAT(bench::list_violations(evidence.report), testing::IsEmpty());
  for (const bench::ClientHistory& client : evidence.clients) expect_one_session(client);
  return evidence;
}

}  // namespace nimbara
