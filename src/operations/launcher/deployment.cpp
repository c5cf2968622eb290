#include "operations/launcher/deployment.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <fstream>
#include <random>
#include <set>

#include "core/toml_document.h"
#include "log_store/bootstrap.h"
#include "net/address.h"
#include "net/files.h"
#include "operations/launcher/process_id.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/districts.h"
#include "storage/posix_file_system.h"

namespace nimbara {
namespace {

namespace fs = std::filesystem;

void validate_deployment(const Deployment& deployment) {
  if (deployment.shard_count == 0 || deployment.shard_count > max_shard_count) {
    throw std::runtime_error(fmt::format("shard_count must be from 1 to {}", max_shard_count));
  }
  const std::size_t address_count = deployment.replica_addresses.size();
  if (address_count == 0 || address_count % deployment.shard_count != 0 ||
      address_count / deployment.shard_count > max_replica_count) {
    throw std::runtime_error(fmt::format(
        "replica_addresses has {} entries, expected the same number from 1 to {} for each shard; "
        "shard_count is {}",
        address_count, max_replica_count, deployment.shard_count));
  }
  if (deployment.simulation_node_count > max_simulation_node_count) {
    throw std::runtime_error(
        fmt::format("simulation_node_count must be from 0 to {}", max_simulation_node_count));
  }
  std::set<std::tuple<std::string, std::uint16_t, std::string>> endpoints;
  // Only a proxy can route the paths of one port to different processes.
  const auto check_address = [&](std::string_view key, const std::string& text, bool is_websocket,
                                 bool is_proxied = false) {
    const net::Address address = net::parse_address(text);
    if (address.is_websocket != is_websocket || address.port == 0) {
      throw std::runtime_error(fmt::format("{} has \"{}\", expected {}HOST:PORT with PORT above 0",
                                           key, text, is_websocket ? "ws://" : ""));
    }
    if (endpoints.emplace(address.host, address.port, is_proxied ? address.path : "").second)
      return;
    if (is_proxied || address.path.empty()) {
      throw std::runtime_error(fmt::format("{} repeats the address \"{}\"", key, text));
    }
    throw std::runtime_error(fmt::format(
        "{0} repeats the port of \"{1}\"; behind a proxy, give each {2} its own port in "
        "{3}_listen_addresses (--{3}-listen)",
        key, text, key.starts_with("voice") ? "voice server" : "gateway",
        key.substr(0, key.find('_'))));
  };
  for (const auto& text : deployment.replica_addresses) {
    check_address("replica_addresses", text, false);
  }
  const auto check_servers = [&](std::string_view role, const std::vector<std::string>& addresses,
                                 const std::vector<std::string>& listen_addresses) {
    const std::string key = fmt::format("{}_addresses", role);
    const std::string listen_key = fmt::format("{}_listen_addresses", role);
    if (!listen_addresses.empty() && listen_addresses.size() != addresses.size()) {
      throw std::runtime_error(fmt::format("{} has {} entries, expected {} as in {}", listen_key,
                                           listen_addresses.size(), addresses.size(), key));
    }
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      const bool is_proxied =
          !listen_addresses.empty() && listen_addresses[index] != addresses[index];
      check_address(key, addresses[index], true, is_proxied);
      if (is_proxied) check_address(listen_key, listen_addresses[index], true);
    }
  };
  check_servers("gateway", deployment.gateway_addresses, deployment.gateway_listen_addresses);
  check_servers("voice", deployment.voice_addresses, deployment.voice_listen_addresses);
  if (!deployment.map_address.empty()) check_address("map_address", deployment.map_address, false);
  if (!deployment.console_address.empty()) {
    check_address("console_address", deployment.console_address, false);
  }
}

template <typename Value>
Value read_value(const toml::node& node, std::string_view key, std::string_view expected_type) {
  const auto value = node.value_exact<Value>();
  if (!value) {
    throw std::runtime_error(
        fmt::format("line {}: {} must be {}", node.source().begin.line, key, expected_type));
  }
  return *value;
}

std::vector<std::string> read_strings(const toml::node& node, std::string_view key) {
  if (!node.is_array()) {
    throw std::runtime_error(
        fmt::format("line {}: {} must be an array of strings", node.source().begin.line, key));
  }
  std::vector<std::string> strings;
  for (const toml::node& element : *node.as_array()) {
    strings.push_back(read_value<std::string>(element, key, "an array of strings"));
  }
  return strings;
}

Deployment read_deployment(std::string_view text) {
  Deployment deployment;
  toml::table service_tables;
  for (const auto& [key, node] : parse_toml_document(text)) {
    if (key == "replica_addresses") {
      deployment.replica_addresses = read_strings(node, key);
    } else if (key == "gateway_addresses") {
      deployment.gateway_addresses = read_strings(node, key);
    } else if (key == "gateway_listen_addresses") {
      deployment.gateway_listen_addresses = read_strings(node, key);
    } else if (key == "voice_addresses") {
      deployment.voice_addresses = read_strings(node, key);
    } else if (key == "voice_listen_addresses") {
      deployment.voice_listen_addresses = read_strings(node, key);
    } else if (key == "simulation_node_count") {
      deployment.simulation_node_count = read_value<std::int64_t>(node, key, "an integer");
    } else if (key == "shard_count") {
      deployment.shard_count = read_value<std::int64_t>(node, key, "an integer");
    } else if (key == "map_address") {
      deployment.map_address = read_value<std::string>(node, key, "a string");
    } else if (key == "console_address") {
      deployment.console_address = read_value<std::string>(node, key, "a string");
    } else if (key == "history" || key == "webhooks" || key == "backup") {
      service_tables.insert(key, node);
    } else {
      throw std::runtime_error(
          fmt::format("line {}: unknown key \"{}\"", node.source().begin.line, key.str()));
    }
  }
  validate_deployment(deployment);
  std::ostringstream tables_text;
  tables_text << service_tables;
  deployment.service_tables = tables_text.str();
  return deployment;
}

toml::array to_toml_array(const std::vector<std::string>& strings) {
  toml::array array;
  for (const std::string& text : strings) array.push_back(text);
  return array;
}

std::string format_deployment(const Deployment& deployment) {
  std::ostringstream text;
  text
      << "# The log replicas, as HOST:PORT. Replica N keeps its data in data/replica-N. The log's\n"
         "# membership records these addresses too, so see the manual to change one.\n"
      << "replica_addresses = " << to_toml_array(deployment.replica_addresses) << "\n\n"
      << "# The number of districts, which only a restore changes. replica_addresses lists the\n"
         "# replicas of shard 0, then as many of shard 1, and so on.\n"
      << "shard_count = " << deployment.shard_count << "\n\n"
      << "# Where players connect, as ws[s]://HOST[:PORT][/PATH]. `nimbara up` starts one gateway "
         "for each.\n"
      << "gateway_addresses = " << to_toml_array(deployment.gateway_addresses) << "\n\n"
      << "# Where each of them listens instead, behind NAT or a proxy; empty otherwise.\n"
      << "gateway_listen_addresses = " << to_toml_array(deployment.gateway_listen_addresses)
      << "\n\n"
      << "# The number of simulation nodes that `nimbara up` starts.\n"
      << "simulation_node_count = " << deployment.simulation_node_count << "\n\n"
      << "# The live map, as HOST:PORT; empty for none. It has no login, so keep it on loopback.\n"
      << "map_address = " << toml::value<std::string>(deployment.map_address) << "\n\n"
      << "# The staff console and its HTTP API, as HOST:PORT. Beyond loopback it needs TLS.\n"
      << "console_address = " << toml::value<std::string>(deployment.console_address) << "\n";
  if (!deployment.voice_addresses.empty()) {
    text << "\n# The voice servers, like the two settings for gateways.\n"
         << "voice_addresses = " << to_toml_array(deployment.voice_addresses) << "\n"
         << "voice_listen_addresses = " << to_toml_array(deployment.voice_listen_addresses) << "\n";
  }
  if (!deployment.service_tables.empty()) text << "\n" << deployment.service_tables << "\n";
  return text.str();
}

void format_data_directories(const ClusterDirectory& directory, const Deployment& deployment,
                             const proto::CreateWorld& world,
                             const std::vector<std::string>& log_readers) {
  storage::PosixFileSystem file_system;
  std::random_device device;
  for (const proto::CreateWorld& shard_world :
       divide_world(world, deployment.list_shard_addresses())) {
    const ShardId shard{shard_world.definition().shard()};
    bootstrap_shard(
        list_initial_replicas(file_system, directory, deployment, shard), shard_world,
        WallTime::clock::now(),
        [&] { return std::uniform_int_distribution<std::uint64_t>()(device); }, log_readers);
  }
}

// It exists from before the first other entry until cluster.toml is written. It has the names of
// the entries of write_cluster_files, each followed by a slash.
constexpr std::string_view incomplete_marker_name = ".incomplete";
// In the order of their removal.
constexpr std::array<std::string_view, 7> created_entry_names{"data",
                                                              "history",
                                                              "console",
                                                              "credentials",
                                                              "erasures.txt",
                                                              "erasures.txt.temporary",
                                                              incomplete_marker_name};

std::vector<std::string> list_created_entries(const fs::path& root) {
  std::vector<std::string> names;
  std::ifstream marker(root / incomplete_marker_name);
  for (std::string name; std::getline(marker, name, '/');) {
    if (!name.empty() && name != "." && name != "..") names.push_back(name);
  }
  names.insert(names.end(), created_entry_names.begin(), created_entry_names.end());
  return names;
}

bool has_only_incomplete_entries(const ClusterDirectory& directory) {
  const std::vector<std::string> names = list_created_entries(directory.get_root());
  return directory.is_incomplete() &&
         std::ranges::all_of(fs::directory_iterator(directory.get_root()), [&](const auto& entry) {
           return std::ranges::count(names, entry.path().filename().string()) != 0;
         });
}

void remove_created_entries(const fs::path& root) {
  for (const std::string& name : list_created_entries(root)) fs::remove_all(root / name);
}

}  // namespace

ShardId Deployment::get_replica_shard(std::size_t replica_index) const {
  const std::size_t initial_count = replica_addresses.size() - added_replica_shards.size();
  if (replica_index >= initial_count) return added_replica_shards.at(replica_index - initial_count);
  return ShardId{static_cast<std::uint32_t>(replica_index * shard_count / initial_count)};
}

std::vector<std::string> Deployment::get_shard_addresses(ShardId shard) const {
  return list_shard_addresses().at(to_number(shard));
}

ShardAddresses Deployment::list_shard_addresses() const {
  ShardAddresses addresses(shard_count);
  for (std::size_t index = 0; index < replica_addresses.size(); ++index) {
    addresses[to_number(get_replica_shard(index))].push_back(replica_addresses[index]);
  }
  return addresses;
}

std::string make_loopback_address(Role role) {
  return net::format_address(
      {role == Role::gateway || role == Role::voice, "127.0.0.1", find_free_port()});
}

Deployment make_loopback_deployment(std::size_t replica_count, std::size_t simulation_node_count,
                                    std::size_t gateway_count, std::size_t shard_count) {
  Deployment deployment{.simulation_node_count = simulation_node_count,
                        .map_address = make_loopback_address(Role::administrator),
                        .shard_count = shard_count,
                        .console_address = make_loopback_address(Role::administrator)};
  std::generate_n(std::back_inserter(deployment.replica_addresses), replica_count * shard_count,
                  [] { return make_loopback_address(Role::replica); });
  std::generate_n(std::back_inserter(deployment.gateway_addresses), gateway_count,
                  [] { return make_loopback_address(Role::gateway); });
  return deployment;
}

fs::path ClusterDirectory::get_configuration_file() const { return root_ / "cluster.toml"; }

fs::path ClusterDirectory::get_credentials_directory(Role role) const {
  return net::get_role_directory(get_credentials_root(), role);
}

fs::path ClusterDirectory::get_data_directory(std::size_t replica_index) const {
  return root_ / "data" / get_process_name({Role::replica, replica_index});
}

fs::path ClusterDirectory::get_archive_directory(std::size_t replica_index) const {
  return root_ / "archive" / get_process_name({Role::replica, replica_index});
}

fs::path ClusterDirectory::get_log_file(const std::string& process_name) const {
  return root_ / "logs" / (process_name + ".log");
}

bool ClusterDirectory::is_incomplete() const {
  return fs::exists(root_ / incomplete_marker_name) && !fs::exists(get_configuration_file());
}

void ClusterDirectory::check_complete() const {
  if (!is_incomplete()) return;
  throw std::runtime_error(fmt::format(
      "{} is incomplete, because `restore` or `init` has not finished; repeat that command",
      root_.string()));
}

Deployment ClusterDirectory::load_deployment() const {
  check_complete();
  const std::string path = get_configuration_file();
  if (!fs::exists(path)) {
    throw std::runtime_error(path + " does not exist; `nimbara init` creates a cluster directory");
  }
  return parse_deployment(net::read_file(path), path);
}

Deployment parse_deployment(std::string_view text, const std::string& file_name) try {
  return read_deployment(text);
} catch (const toml::parse_error& error) {
  throw std::runtime_error(
      fmt::format("{}: line {}: {}", file_name, error.source().begin.line, error.description()));
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("{}: {}", file_name, error.what()));
}

net::Credentials ClusterDirectory::load_credentials(Role role) const {
  return net::load_credentials(get_credentials_directory(role), role);
}

void initialize_cluster(const fs::path& root, const Deployment& deployment,
                        const proto::CreateWorld& world,
                        const std::vector<std::string>& log_readers) {
  create_cluster_directory(root, deployment, [&](const ClusterDirectory& directory) {
    format_data_directories(directory, deployment, world, log_readers);
  });
}

void write_cluster_files(const ClusterDirectory& directory,
                         const std::map<std::string, std::string>& files, unsigned mode) {
  std::set<std::string> names;
  for (const auto& [path, contents] : files) names.insert(fs::path(path).begin()->string() + '/');
  const auto marker = storage::PosixFileSystem().open_file(
      directory.get_root() / incomplete_marker_name, storage::OpenMode::overwrite);
  marker->write_at(marker->get_size(), fmt::to_string(fmt::join(names, "")));
  marker->sync();
  for (const auto& [path, contents] : files)
    net::write_new_file(directory.get_root() / path, contents, mode);
}

std::vector<InitialReplica> list_initial_replicas(storage::FileSystem& file_system,
                                                  const ClusterDirectory& directory,
                                                  const Deployment& deployment, ShardId shard) {
  std::vector<InitialReplica> replicas;
  for (std::size_t index = 0; index < deployment.replica_addresses.size(); ++index) {
    if (deployment.get_replica_shard(index) != shard) continue;
    replicas.push_back(
        {&file_system, directory.get_data_directory(index), deployment.replica_addresses[index]});
  }
  return replicas;
}

void create_cluster_directory(const fs::path& root, const Deployment& deployment,
                              const std::function<void(const ClusterDirectory&)>& write_data) {
  validate_deployment(deployment);
  const ClusterDirectory directory(root);
  storage::PosixFileSystem file_system;
  if (!fs::exists(root)) file_system.create_directory(directory.get_root());
  const auto lock = fs::is_directory(root) ? file_system.lock_directory(root) : nullptr;
  if (lock && has_only_incomplete_entries(directory)) remove_created_entries(root);
  if (!lock || !fs::is_empty(root)) {
    throw std::runtime_error(
        fmt::format("{} exists and is not an empty directory; nothing was changed", root.string()));
  }
  try {
    net::write_new_file(root / incomplete_marker_name, "", 0644);
    write_data(directory);
    net::generate_credentials(directory.get_credentials_root());
    net::write_new_file(directory.get_configuration_file(), format_deployment(deployment), 0644);
  } catch (const std::exception&) {
    fs::remove(directory.get_configuration_file());
    remove_created_entries(root);
    throw;
  }
  fs::remove(root / incomplete_marker_name);
  file_system.sync_directory(root);
}

}  // namespace nimbara
