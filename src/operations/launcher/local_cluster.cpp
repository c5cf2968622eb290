#include "operations/launcher/local_cluster.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <utility>

#include "net/address.h"
#include "operations/launcher/process_spawner.h"

namespace nimbara {
namespace {

constexpr Duration kill_timeout = 60s;  // A killed process exits once its disk request returns.

std::string get_gateway_listen_address(const Deployment& deployment, std::size_t index) {
  const std::vector<std::string>& addresses = deployment.gateway_listen_addresses;
  return index < addresses.size() ? addresses[index] : deployment.gateway_addresses[index];
}

// NAT may not lead back to this machine, but a certificate is valid only for the public name.
std::vector<std::string> list_local_gateway_addresses(const Deployment& deployment) {
  std::vector<std::string> addresses = deployment.gateway_addresses;
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    const std::string address = get_gateway_listen_address(deployment, index);
    if (!net::parse_address(address).is_secure_websocket) addresses[index] = address;
  }
  return addresses;
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory, LocalClusterOptions options)
    : directory_(directory),
      options_(std::move(options)),
      deployment_(directory_.load_deployment()),
      lock_file_(std::fopen((directory_.get_root() / "lock").c_str(), "we"), std::fclose),
      spawner_(std::make_unique<ProcessSpawner>()) {
  if (!lock_file_ || ::flock(::fileno(lock_file_.get()), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("cannot lock {}: {}", directory_.get_root().string(),
                                         errno == EWOULDBLOCK
                                             ? "its cluster is already running"
                                             : std::generic_category().message(errno)));
  }
  is_own_program_ = options_.executable.empty();
  options_.executable =
      std::filesystem::canonical(is_own_program_ ? "/proc/self/exe" : options_.executable);
  const auto add_children = [&](Role role, const std::vector<std::string>& addresses) {
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      children_[{role, index}].address = addresses[index];
    }
  };
  add_children(Role::replica, deployment_.replica_addresses);
  add_children(Role::simulation, std::vector<std::string>(deployment_.simulation_node_count));
  add_children(Role::gateway, deployment_.gateway_addresses);
  add_children(Role::voice, deployment_.voice_addresses);
  // The directory may be from a release without that role.
  if (!deployment_.voice_addresses.empty())
    net::add_role_credentials(directory_.get_credentials_root(), Role::voice);
  if (options_.runs_console) children_[console_process] = {};
  if (options_.runs_login) children_[login_process] = {};
  if (options_.runs_backup) children_[backup_process] = {};
}

LocalCluster::~LocalCluster() {
  for (const auto& [id, child] : children_) {
    if (child.pid) ::kill(*child.pid, SIGKILL);
  }
  for (const auto& [id, child] : children_) {
    if (child.pid) ::waitpid(*child.pid, nullptr, 0);
  }
}

const ClusterDirectory& LocalCluster::get_directory() const { return directory_; }

Deployment LocalCluster::get_deployment() const {
  const std::lock_guard lock(mutex_);
  return deployment_;
}

std::vector<ProcessId> LocalCluster::get_process_ids(Role role) const {
  const std::lock_guard lock(mutex_);
  std::vector<ProcessId> ids;
  for (const auto& [id, child] : children_) {
    if (id.role == role) ids.push_back(id);
  }
  return ids;
}

std::string LocalCluster::get_address(ProcessId id) const {
  const std::lock_guard lock(mutex_);
  return find_child(id).address;
}

ShardId LocalCluster::get_first_shard(ProcessId id) const {
  const std::lock_guard lock(mutex_);
  if (id.role == Role::replica) return deployment_.get_replica_shard(id.index);
  if (id.role != Role::simulation) return {};
  return ShardId{static_cast<std::uint32_t>(id.index % deployment_.shard_count)};
}

std::optional<pid_t> LocalCluster::get_pid(ProcessId id) const {
  const std::lock_guard lock(mutex_);
  return find_child(id).pid;
}

LocalCluster::Child& LocalCluster::find_child(ProcessId id) const {
  const auto entry = children_.find(id);
  if (entry == children_.end()) {
    throw std::runtime_error("the cluster has no process " + get_process_name(id));
  }
  Child& child = entry->second;
  int status = 0;
  if (child.pid && ::waitpid(*child.pid, &status, WNOHANG) != 0) {
    child.pid.reset();
    if (!std::exchange(child.is_exit_expected, false)) {
      exits_.push_back({id, WEXITSTATUS(status), WIFSIGNALED(status) ? WTERMSIG(status) : 0});
    }
  }
  return child;
}

std::vector<std::string> LocalCluster::make_arguments(ProcessId id) const {
  if (id == login_process) return {options_.executable, "login", directory_.get_root()};
  std::vector<std::string> arguments{options_.executable};
  const auto append = [&](std::initializer_list<std::string> more) {
    arguments.insert(arguments.end(), more);
  };
  if (id.role == Role::replica) {
    append({"log", "--address", get_address(id), "--data-directory",
            directory_.get_data_directory(id.index)});
    if (options_.is_archiving) {
      append({"--archive-directory", directory_.get_archive_directory(id.index)});
    }
  } else if (id == backup_process) {
    append({"backup", directory_.get_root(), "--continuous"});
  } else if (id == console_process) {
    append({"console", directory_.get_root()});
    if (!deployment_.gateway_listen_addresses.empty()) {
      append({"--gateways",
              fmt::to_string(fmt::join(list_local_gateway_addresses(deployment_), ","))});
    }
  } else if (id.role == Role::simulation) {
    append({"simulate", "--name", get_process_name(id)});
  } else if (id.role == Role::voice) {
    const std::vector<std::string>& listen_addresses = deployment_.voice_listen_addresses;
    const net::ServerCertificate certificate =
        net::get_default_certificate(directory_.get_credentials_directory(Role::gateway));
    // The replicas run on this machine, so a machine that joins can reach their host.
    net::Address peer_address = net::parse_address(deployment_.replica_addresses.front());
    peer_address.port = 0;
    append({"voice", "--listen",
            listen_addresses.empty() ? get_address(id) : listen_addresses[id.index],
            "--tls-certificate", certificate.chain_file, "--tls-key", certificate.key_file,
            "--peer-address", net::format_address(peer_address)});
    if (!net::is_wildcard(net::parse_address(get_address(id))))
      append({"--advertise", get_address(id)});
  } else {
    append({"gateway", "--listen", get_gateway_listen_address(deployment_, id.index)});
    const bool has_areas = deployment_.shard_count > 1 || deployment_.gateway_addresses.size() > 2;
    if ((has_areas || options_.advertises_gateways) &&
        !net::is_wildcard(net::parse_address(get_address(id)))) {
      append({"--advertise", get_address(id)});
    }
  }
  const auto replica_addresses = deployment_.get_shard_addresses(get_first_shard(id));
  append({"--replicas", fmt::to_string(fmt::join(replica_addresses, ",")), "--credentials",
          directory_.get_credentials_directory(id.role)});
  return arguments;
}

void LocalCluster::start_all() {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, child] : children_) start_process(id);
}

void LocalCluster::start_process(ProcessId id) {
  const std::lock_guard lock(mutex_);
  Child& child = find_child(id);
  if (child.pid) return;
  const ProcessOptions options =
      options_.get_process_options ? options_.get_process_options(id) : ProcessOptions{};
  SpawnRequest request{make_arguments(id), options.environment, options.cpus,
                       directory_.get_log_file(get_process_name(id))};
  request.is_own_program = is_own_program_ && options.executable.empty();
  if (!options.executable.empty()) request.arguments[0] = options.executable;
  for (const auto& [address, replacement] : options.dial_overrides) {
    request.arguments.insert(request.arguments.end(), {"--dial-override", address, replacement});
  }
  std::ranges::copy(options.extra_arguments, std::back_inserter(request.arguments));
  child.pid = spawner_->spawn_process(request);
}

void LocalCluster::restart_process(ProcessId id) {
  kill_process(id);
  start_process(id);
}

ProcessId LocalCluster::add_process(Role role, ShardId replica_shard) {
  const std::lock_guard lock(mutex_);
  const ProcessId id{role, get_process_ids(role).size()};
  if (role == Role::simulation) {
    children_[id] = {};
    ++deployment_.simulation_node_count;
  } else if (role == Role::replica || role == Role::gateway) {
    children_[id].address = make_loopback_address(role);
    (role == Role::replica ? deployment_.replica_addresses : deployment_.gateway_addresses)
        .push_back(children_[id].address);
    if (role == Role::replica) deployment_.added_replica_shards.push_back(replica_shard);
  }
  start_process(id);
  return id;
}

void LocalCluster::send_signal(ProcessId id, int signal_number) {
  const std::lock_guard lock(mutex_);
  if (const auto pid = find_child(id).pid) ::kill(*pid, signal_number);
}

void LocalCluster::signal_expecting_exit(ProcessId id, int signal_number) {
  const std::lock_guard lock(mutex_);
  Child& child = find_child(id);
  if (!child.pid) return;
  child.is_exit_expected = true;
  ::kill(*child.pid, signal_number);
  ::kill(*child.pid, SIGCONT);
}

void LocalCluster::kill_process(ProcessId id) {
  signal_expecting_exit(id, SIGKILL);
  if (!wait_for_exit(id, kill_timeout)) {
    throw std::runtime_error(get_process_name(id) + " did not exit after SIGKILL");
  }
}

bool LocalCluster::wait_for_exit(ProcessId id, Duration timeout) {
  const Instant deadline = Instant::clock::now() + timeout;
  while (get_pid(id)) {
    if (Instant::clock::now() >= deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

std::vector<ProcessExit> LocalCluster::take_exits() {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, child] : children_) find_child(id);
  return std::exchange(exits_, {});
}

void LocalCluster::stop_role(Role role, Duration timeout) {
  const std::vector<ProcessId> ids = get_process_ids(role);
  for (const ProcessId id : ids) signal_expecting_exit(id, SIGTERM);
  const Instant deadline = Instant::clock::now() + timeout;
  for (const ProcessId id : ids) {
    if (!wait_for_exit(id, deadline - Instant::clock::now())) kill_process(id);
  }
}

void LocalCluster::stop_all(Duration timeout_per_role) {
  stop_role(Role::voice, 0s);
  stop_role(Role::gateway, timeout_per_role);
  stop_role(Role::simulation, 0s);  // They have no durable state, and would wait for a successor.
  stop_role(console_process.role, timeout_per_role);
  stop_role(Role::replica, timeout_per_role);
}

bool LocalCluster::has_log_moved() const try {
  const std::vector<std::string> own_addresses = get_deployment().replica_addresses;
  return std::ranges::none_of(
      directory_.load_deployment().replica_addresses,
      [&](const std::string& address) { return std::ranges::count(own_addresses, address) > 0; });
} catch (const std::runtime_error&) {
  return false;  // The next start reports the error of cluster.toml.
}

void LocalCluster::stop_for_restart(Duration timeout) {
  // It needs the replicas, to release the log that they keep for it.
  if (options_.runs_backup) {
    constexpr Duration backup_stop_timeout = 6s;
    signal_expecting_exit(backup_process, SIGTERM);
    if (!wait_for_exit(backup_process, backup_stop_timeout)) kill_process(backup_process);
  }
  if (has_log_moved()) {
    constexpr Duration drain_timeout = 20s;
    stop_role(Role::gateway, timeout);
    stop_role(Role::simulation, drain_timeout);
  }
  for (const ProcessId id : get_process_ids(console_process.role))
    signal_expecting_exit(id, SIGTERM);
  stop_role(Role::replica, timeout);
  stop_role(Role::gateway, 0s);
  stop_role(Role::voice, 0s);
  stop_role(Role::simulation, 0s);
  for (const ProcessId id : get_process_ids(console_process.role)) {
    if (!wait_for_exit(id, timeout)) kill_process(id);
  }
}

}  // namespace nimbara
