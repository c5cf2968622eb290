// A cluster directory and its cluster.toml.
//
//   cluster.toml
//   credentials/{authority,replica,simulation,gateway,administrator,voice}/
//   data/replica-N/      the data directory of a replica
//   archive/replica-N/   its trimmed segments, if archiving is enabled
//   backup/              the continuous backup
//   history/             the database of the history service
//   logs/NAME.log        the output of each process
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "core/ids.h"
#include "log_store/bootstrap.h"
#include "net/credentials.h"
#include "operations/launcher/free_ports.h"
#include "protocol/record.pb.h"

namespace nimbara {

inline constexpr std::size_t max_replica_count = 9;  // Per shard.
inline constexpr std::size_t max_simulation_node_count = 1'000;

// The replica addresses of each shard, by shard.
using ShardAddresses = std::vector<std::vector<std::string>>;

struct Deployment {
  [[nodiscard]] ShardId get_replica_shard(std::size_t replica_index) const;
  [[nodiscard]] std::vector<std::string> get_shard_addresses(ShardId shard) const;
  [[nodiscard]] ShardAddresses list_shard_addresses() const;

  // "HOST:PORT". The replicas of shard 0, then as many of shard 1, and so on.
  std::vector<std::string> replica_addresses;
  std::vector<std::string> gateway_addresses;  // "ws://HOST:PORT"
  std::size_t simulation_node_count = 8;
  std::string map_address;  // "HOST:PORT", or empty for no live map.
  std::size_t shard_count = 1;
  std::string console_address;  // "HOST:PORT", or empty for any free loopback port.
  // Parallel to gateway_addresses, which players dial. Empty if the gateways listen on those.
  std::vector<std::string> gateway_listen_addresses;
  // The shards of the replicas that LocalCluster::add_process appended to replica_addresses.
  std::vector<ShardId> added_replica_shards;
  // Like gateway_addresses and gateway_listen_addresses.
  std::vector<std::string> voice_addresses;
  std::vector<std::string> voice_listen_addresses;
  std::string service_tables;  // The rest of cluster.toml, which services read, as TOML.
};

// Parses a cluster.toml. Throws std::runtime_error that names `file_name` and the cause.
[[nodiscard]] Deployment parse_deployment(std::string_view text, const std::string& file_name);

// Returns a listen address for `role` on a free loopback port.
[[nodiscard]] std::string make_loopback_address(Role role);
// Returns a deployment on free loopback ports. `replica_count` is per shard.
[[nodiscard]] Deployment make_loopback_deployment(std::size_t replica_count,
                                                  std::size_t simulation_node_count,
                                                  std::size_t gateway_count,
                                                  std::size_t shard_count = 1);

// Replica indexes start at 0, and continue from one shard to the next.
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::filesystem::path& root)
      : root_(std::filesystem::absolute(root)) {}

  [[nodiscard]] const std::filesystem::path& get_root() const { return root_; }
  [[nodiscard]] std::filesystem::path get_configuration_file() const;
  [[nodiscard]] std::filesystem::path get_credentials_root() const { return root_ / "credentials"; }
  [[nodiscard]] std::filesystem::path get_credentials_directory(Role role) const;
  [[nodiscard]] std::filesystem::path get_data_directory(std::size_t replica_index) const;
  [[nodiscard]] std::filesystem::path get_archive_directory(std::size_t replica_index) const;
  [[nodiscard]] std::filesystem::path get_log_file(const std::string& process_name) const;

  // Returns whether create_cluster_directory is running or was killed.
  [[nodiscard]] bool is_incomplete() const;
  // Throws std::runtime_error if is_incomplete.
  void check_complete() const;

  // Both throw std::runtime_error that names the file and the cause.
  [[nodiscard]] Deployment load_deployment() const;
  [[nodiscard]] net::Credentials load_credentials(Role role) const;

 private:
  std::filesystem::path root_;
};

// Writes the credentials, the data directory of every replica and, last, cluster.toml. With several
// shards, divide_world distributes `world`. Throws std::runtime_error unless `root` is absent or
// empty.
void initialize_cluster(const std::filesystem::path& root, const Deployment& deployment,
                        const proto::CreateWorld& world,
                        const std::vector<std::string>& log_readers = {});
// The same, with data from `write_data`. If that throws, its files are removed. Those of a killed
// call are removed by the next one.
void create_cluster_directory(const std::filesystem::path& root, const Deployment& deployment,
                              const std::function<void(const ClusterDirectory&)>& write_data);
// For a `write_data`: writes `files`, by their relative paths, so that they too are removed.
void write_cluster_files(const ClusterDirectory& directory,
                         const std::map<std::string, std::string>& files, unsigned mode);
[[nodiscard]] std::vector<InitialReplica> list_initial_replicas(storage::FileSystem& file_system,
                                                                const ClusterDirectory& directory,
                                                                const Deployment& deployment,
                                                                ShardId shard);

}  // namespace nimbara
