// The subcommands. Each throws a std::exception whose message names the cause of a failure.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "gateway/server/gateway.h"
#include "log/replica/replica_process.h"
#include "log_store/dump.h"
#include "net/download_server.h"
#include "operations/launcher/deployment.h"

namespace nimbara::cli {

inline constexpr auto default_cluster_directory = "run";

// ---- cluster_commands.cpp

struct DeploymentArguments {
  std::size_t replica_count = 3;
  std::size_t gateway_count = 2;
  std::size_t voice_count = 1;  // Only beside gateways on free loopback ports.
  bool has_node_count = false;  // Otherwise the default rises to one node for each shard.
  Deployment deployment;        // An empty address or address list gets free loopback ports.
};

[[nodiscard]] Deployment make_deployment(const DeploymentArguments& arguments);

struct InitArguments : DeploymentArguments {
  std::filesystem::path directory = default_cluster_directory;
  bool is_demo = false;
  std::optional<std::uint64_t> seed;  // Implies is_demo.
};

struct UpArguments {
  std::filesystem::path directory = default_cluster_directory;
  std::size_t bot_count = 0;
  bool is_archiving = false;
  bool omits_console = false;
  bool omits_backup = false;
  bool allows_plaintext = false;
};

struct ValidateArguments {
  std::filesystem::path directory = default_cluster_directory;
};

void run_validate(const ValidateArguments& arguments);
void run_init(const InitArguments& arguments);
void run_up(const UpArguments& arguments);

// ---- role_commands.cpp

// How a process reaches the log.
struct LogAccess {
  std::vector<std::string> replica_addresses;
  std::filesystem::path credentials_directory;
  std::string join_token;  // Replaces the two above.
  std::map<std::string, std::string> dial_overrides;
  std::string metrics_address;  // Empty: no health and metrics endpoints.
  // Empty: no TimingRecorder. It explains a benchmark's latency (journal/process-timings.md), and
  // is off otherwise because its file grows without a limit.
  std::filesystem::path timing_file;
};

struct LogArguments {
  LogAccess access;
  std::string listen_address;  // Empty: options.address.
  ReplicaOptions options;
};

struct SimulateArguments {
  LogAccess access;
  std::string node_name;  // Empty: HOST-PID.
  std::optional<ShardId> pinned_shard;
  int notice_batch_count = 0;
};

// Returns half of net::count_usable_cpus, from 1 to 8.
[[nodiscard]] std::size_t get_default_thread_count();

struct GatewayArguments {
  LogAccess access;
  std::string listen_address;
  std::string advertised_address;
  net::ServerCertificate certificate;  // Empty: in the credentials directory.
  bool allows_plaintext = false;
  std::filesystem::path token_key_file;  // Empty: in the credentials directory.
  GatewayLimits limits;
  net::DownloadLimits download_limits;
  std::vector<std::string> page_gateway_addresses;
  std::vector<std::string> page_voice_addresses;
  std::string login_url;
  std::size_t thread_count = 0;  // 0: one per usable CPU, of which a small load uses only some.
};

struct VoiceArguments {
  LogAccess access;
  std::string listen_address;
  std::string advertised_address;      // Empty: listen_address, unless that is a wildcard.
  std::string peer_address;            // Empty: a free loopback port, in a city on loopback.
  net::ServerCertificate certificate;  // Empty: in the credentials directory.
  bool allows_plaintext = false;
  std::size_t max_connection_count = 4'000;
};

void run_log(const LogArguments& arguments);
void run_simulate(const SimulateArguments& arguments);
void run_gateway(const GatewayArguments& arguments);
void run_voice(const VoiceArguments& arguments);

// ---- administrator_commands.cpp

// What `access` leaves empty comes from the cluster directory.
struct AdministratorAccess {
  std::filesystem::path directory = default_cluster_directory;
  LogAccess access;
};

struct StatusArguments {
  AdministratorAccess cluster;
  bool is_json = false;
  double timeout_s = 5;
};

struct RemoveReplicaArguments {
  AdministratorAccess cluster;
  std::string address;
  double timeout_s = 30;
};

struct MapArguments {
  AdministratorAccess cluster;
  std::string listen_address = "127.0.0.1:0";
};

struct TokenArguments {
  AdministratorAccess cluster;
  std::string account;
  bool is_privileged = false;
  std::string claims;
  std::uint32_t lifetime_s = 86'400;
};

struct DumpArguments {
  DumpSource source;
  DumpFormat format = DumpFormat::json_lines;
};

struct ApplyArguments {
  AdministratorAccess cluster;
  double timeout_s = 30;
  bool skips_wait = false;
  bool skips_existing_objects = false;
};

void run_apply(const ApplyArguments& arguments);
void run_status(const StatusArguments& arguments);
void run_remove_replica(const RemoveReplicaArguments& arguments);
void run_map(const MapArguments& arguments);
void run_token(const TokenArguments& arguments);
void run_dump(const DumpArguments& arguments);

}  // namespace nimbara::cli
