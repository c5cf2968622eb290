// The subcommands that add and remove machines: join-token, revoke and drain.
#include <fmt/core.h>

#include <algorithm>
#include <iostream>

#include "cli/administrator_access.h"
#include "cli/options.h"
#include "operations/launcher/city_status.h"
#include "operations/launcher/join_token.h"

namespace nimbara::cli {
namespace {

struct MachineArguments {
  AdministratorAccess cluster;
  std::string name;
  bool is_gateway = false;
  bool is_voice = false;
  bool is_forced = false;
  double timeout_s = 10;
};

// Returns the shards of cluster.toml, with the members that their leaders have added since.
ShardAddresses find_current_addresses(const AdministratorAccess& cluster) {
  constexpr Duration status_timeout = 2s;
  ShardAddresses shards = find_shard_addresses(cluster, to_seconds(status_timeout));
  const CityStatus statuses =
      CityStatusClient(shards, load_credentials(cluster)).fetch_statuses({}, status_timeout);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (!statuses[shard]) continue;
    for (const proto::ReplicaStatus& replica : statuses[shard]->replicas()) {
      if (std::ranges::count(shards[shard], replica.address()) == 0)
        shards[shard].push_back(replica.address());
    }
  }
  return shards;
}

void print_join_token(const MachineArguments& arguments) {
  const Role role = arguments.is_gateway ? Role::gateway
                    : arguments.is_voice ? Role::voice
                                         : Role::simulation;
  JoinToken token{arguments.cluster.access.replica_addresses};
  if (token.replica_addresses.empty()) {
    const ShardAddresses shards = find_current_addresses(arguments.cluster);
    token.replica_addresses = shards.front();
    token.other_shards.assign(shards.begin() + 1, shards.end());
  }
  token.credentials = net::issue_credentials(
      ClusterDirectory(arguments.cluster.directory).get_credentials_root(), role, arguments.name);
  std::cout << encode_join_token(token) << '\n';
}

// Returns whether `name` is that of a role's directory of credentials. Throws if the operator means
// such a credential, but its revocation would have no effect.
bool check_shared_credential(const std::filesystem::path& credentials_root,
                             const std::string& name) {
  if (net::is_credential_issued(credentials_root, name)) return false;
  for (const Role role : net::certified_roles) {
    const std::optional<std::string> shared_name =
        net::find_shared_credential_name(credentials_root, role);
    if (!shared_name || (name != *shared_name && name != net::get_role_name(role))) continue;
    if (role == Role::replica) {
      throw std::runtime_error(
          "the replicas' credential can't be revoked by name; replace the certificate authority");
    }
    if (name == *shared_name) return true;
    throw std::runtime_error(fmt::format("'{}' is a role; the credential in {} is named '{}'", name,
                                         net::get_role_directory(credentials_root, role).string(),
                                         *shared_name));
  }
  return false;
}

// The log accepts any name, which would hide a mistyped one.
void require_known_credential(const MachineArguments& arguments) {
  const ClusterDirectory directory(arguments.cluster.directory);
  if (net::is_credential_issued(directory.get_credentials_root(), arguments.name)) return;
  for (const auto& status :
       CityStatusClient(find_shard_addresses(arguments.cluster, arguments.timeout_s),
                        load_credentials(arguments.cluster))
           .fetch_statuses({}, from_seconds(arguments.timeout_s))) {
    if (status && std::ranges::count(status->nodes(), arguments.name,
                                     &proto::Status::Node::credential_name) > 0) {
      return;
    }
  }
  throw std::runtime_error(fmt::format(
      "no node uses the credential '{}', and {} has not issued it; --force revokes it anyway",
      arguments.name, directory.get_root().string()));
}

void revoke_credential(const MachineArguments& arguments) {
  const bool is_shared = check_shared_credential(
      ClusterDirectory(arguments.cluster.directory).get_credentials_root(), arguments.name);
  if (!is_shared && !arguments.is_forced) require_known_credential(arguments);
  proto::Record record;
  record.mutable_revoke_credential()->set_name(arguments.name);
  std::string failures;
  const ShardAddresses shards = find_shard_addresses(arguments.cluster, arguments.timeout_s);
  CityStatusClient city(shards, load_credentials(arguments.cluster));
  for (std::uint32_t shard = 0; const auto& addresses : shards) {
    StatusClient& client = city.get_client(ShardId{shard++});
    const auto reply = client.propose(record, from_seconds(arguments.timeout_s));
    if (reply && reply->verdict() == proto::VERDICT_ACCEPTED) continue;
    failures += "; " + (reply ? reply->rejection_detail()
                              : describe_missing_leader(addresses, arguments.timeout_s));
  }
  if (!failures.empty()) {
    throw std::runtime_error(
        fmt::format("'{}' is not revoked everywhere{}", arguments.name, failures));
  }
  std::cout << "Revoked " << arguments.name << '\n';
}

void drain_node(const MachineArguments& arguments) {
  std::string failures;
  const ShardAddresses shards = find_shard_addresses(arguments.cluster, arguments.timeout_s);
  CityStatusClient city(shards, load_credentials(arguments.cluster));
  for (std::uint32_t shard = 0; const auto& addresses : shards) {
    StatusClient& client = city.get_client(ShardId{shard++});
    const auto reply = client.drain_node(arguments.name, from_seconds(arguments.timeout_s));
    if (!reply) {
      failures += "; " + describe_missing_leader(addresses, arguments.timeout_s);
    } else if (!reply->refusal().empty()) {
      throw std::runtime_error(reply->refusal());
    } else if (!reply->node_name().empty()) {
      if (!client.wait_for_drain_start(from_seconds(arguments.timeout_s))) {
        throw std::runtime_error(fmt::format(
            "node '{}' has not confirmed the drain within {} s; repeat the command if it serves on",
            arguments.name, arguments.timeout_s));
      }
      std::cout << "Draining " << arguments.name << '\n';
      return;
    }
  }
  throw std::runtime_error(
      fmt::format("no log leader has a node named '{}'{}", arguments.name, failures));
}

Command<MachineArguments> add_machine_command(CLI::App& app, const std::string& name,
                                              const std::string& description,
                                              const std::string& name_description,
                                              void (*run)(const MachineArguments&)) {
  auto [parser, arguments] = add_command(app, name, description, run);
  parser.add_option("name", arguments.name, name_description)->required();
  add_replicas_option(parser, arguments.cluster.access);
  return {parser, arguments};
}

void add_request_options(const Command<MachineArguments>& command) {
  add_administrator_options(command.parser, command.arguments.cluster);
  add_number_option(command.parser, "--timeout", command.arguments.timeout_s, 0.01, 3'600,
                    "Seconds to wait for each leader");
}

}  // namespace

void add_machine_commands(CLI::App& app) {
  const auto join =
      add_machine_command(app, "join-token", "Issue a credential and print it as a join token",
                          "A new name for the credential", print_join_token);
  add_directory_argument(join.parser, join.arguments.cluster.directory);
  join.parser.add_flag("--gateway", join.arguments.is_gateway,
                       "For a gateway, not a simulation node");
  join.parser.add_flag("--voice", join.arguments.is_voice, "For a voice server")
      ->excludes("--gateway");

  const auto revoke =
      add_machine_command(app, "revoke", "Disconnect a credential and refuse it for good",
                          "The credential", revoke_credential);
  add_request_options(revoke);
  revoke.parser.add_flag("--force", revoke.arguments.is_forced,
                         "Accept a name that is not known here");

  add_request_options(add_machine_command(app, "drain",
                                          "Make a simulation node hand off its objects and exit",
                                          "The node, as `status` shows it", drain_node));
}

}  // namespace nimbara::cli
