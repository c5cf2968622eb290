// A small city on real processes of the nimbara binary, with players and the checker.
#pragma once

#include "operations/launcher/local_cluster.h"
#include "operations/launcher/status_client.h"
#include "tests/simulator/world_builder.h"
#include "tests/system/process/command_runner.h"
#include "tests/system/process/player_group.h"
#include "tests/system/process/waiting.h"
#include "tools/checker/evidence/report.h"

namespace nimbara {

inline constexpr std::int64_t initial_balance = 100'000;

// 1,000 m wide, with 40 moving NPCs.
struct TestWorld {
  TestWorld();

  WorldBuilder builder{1'000};
  std::vector<ObjectId> characters;  // Six. The first two are next to the door and the vehicle.
  ObjectId spare_character{};        // For logins outside the PlayerGroup.
  ObjectId item{};                   // Held by characters[0].
  ObjectId door{};                   // Near the south-west corner, as is the vehicle.
  ObjectId vehicle{};
  ObjectId far_container{};  // Near the north-east corner.
};

struct TestCityOptions {
  std::size_t replica_count = 3;
  std::size_t simulation_node_count = 2;
};

struct RunEvidence {
  bench::Report report;
  std::vector<bench::ClientHistory> clients;
  std::vector<proto::DumpEntry> dump;  // The dump of the last leader.
};

// The methods that wait throw after wait_timeout. A failed test prints the end of each server's
// log.
class TestCity {
 public:
  // Creates the cluster directory, and starts nothing.
  explicit TestCity(const TestWorld& world, const TestCityOptions& options = {});
  ~TestCity();
  TestCity(const TestCity&) = delete;
  TestCity& operator=(const TestCity&) = delete;

  // Starts every server, and waits until each replica is current and each node owns objects.
  void start_servers();
  // Starts the servers, logs the characters in and starts their load.
  void start_under_load();

  // Locks the cluster directory at the first call.
  [[nodiscard]] LocalCluster& get_cluster();
  [[nodiscard]] proto::Status fetch_status(bool includes_objects = false);
  [[nodiscard]] ProcessId find_leader();
  [[nodiscard]] std::vector<ProcessId> find_followers();
  // Waits until a running node owns the visible root `object`.
  [[nodiscard]] ProcessId find_owner(ObjectId object);
  void wait_for_owners(std::size_t node_count);
  // Waits until the members are `member_count` verified voters that have the present log.
  void wait_for_replicas(std::size_t member_count);
  // Returns once the process has stopped running.
  void pause_process(ProcessId id);

  // Drains the load, stops the servers, and checks the histories against the members' dumps.
  [[nodiscard]] RunEvidence collect_evidence();
  // Also fails the test on a violation, an ended session or a crashed server.
  RunEvidence finish_and_check();

  TemporaryDirectory root;
  ClusterDirectory directory;
  PlayerGroup players;
  CommandRunner commands;
  // Added to the command line at each start of a replica.
  std::vector<std::string> replica_arguments{
      "--checkpoint-interval", "32KiB", "--segment-size", "32KiB", "--retained-log-size", "64KiB"};
  // If set, its result is added to the command line at each start of any process.
  std::function<std::vector<std::string>(ProcessId)> get_extra_arguments;

 private:
  [[nodiscard]] ProcessId find_replica(const std::string& address);

  TestWorld world_;
  StatusClient status_client_;
  std::optional<LocalCluster> cluster_;
};

}  // namespace nimbara
