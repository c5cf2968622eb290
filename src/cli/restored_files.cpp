#include "cli/restored_files.h"

#include <fmt/core.h>

#include "cli/text_table.h"
#include "world/source_files.h"

namespace nimbara::cli {
namespace {

constexpr auto deployment_file_name = "cluster.toml";

// The new cluster creates the other files of a role's credentials itself.
bool is_restorable_in_place(const std::filesystem::path& path) {
  if (*path.begin() == "external") return false;
  const auto is_in = [&](const std::filesystem::path& directory) {
    return path.parent_path() == "credentials" / directory;
  };
  return !is_in("authority") && std::ranges::none_of(net::certified_roles, [&](Role role) {
    const std::filesystem::path name = path.filename();
    return is_in(net::get_role_directory({}, role)) &&
           (name == "token_secret" || name.extension() == ".crt" || name.extension() == ".key");
  });
}

}  // namespace

Deployment RestoredFiles::make_deployment(const DeploymentArguments& arguments) const {
  Deployment fresh = cli::make_deployment(arguments);
  if (!uses_configuration) return fresh;
  const auto file = files.find(deployment_file_name);
  if (file == files.end())
    throw std::runtime_error("the backup has no cluster.toml; omit --with-configuration");
  Deployment deployment = parse_deployment(file->second, "the backup's cluster.toml");
  const Deployment& requested = arguments.deployment;
  if (!requested.replica_addresses.empty() || deployment.shard_count != fresh.shard_count) {
    deployment.replica_addresses = fresh.replica_addresses;
    deployment.shard_count = fresh.shard_count;
  }
  if (!requested.gateway_addresses.empty()) {
    deployment.gateway_addresses = requested.gateway_addresses;
    deployment.gateway_listen_addresses = requested.gateway_listen_addresses;
  }
  if (!requested.voice_addresses.empty()) {
    deployment.voice_addresses = requested.voice_addresses;
    deployment.voice_listen_addresses = requested.voice_listen_addresses;
  }
  if (!requested.map_address.empty()) deployment.map_address = requested.map_address;
  deployment.simulation_node_count =
      arguments.has_node_count ? requested.simulation_node_count
                               : std::max(deployment.simulation_node_count, fresh.shard_count);
  return deployment;
}

void RestoredFiles::write_files(const ClusterDirectory& directory) const {
  backup::CityFiles public_files;
  backup::CityFiles private_files;
  for (const auto& [path, contents] : files) {
    if (!backup::is_configuration_file(path) ||
        (uses_configuration && path != deployment_file_name)) {
      public_files[path] = contents;
    } else {
      private_files["former/" + path] = contents;
    }
  }
  for (const auto& [path, contents] : secret_files) {
    if (public_files.contains(path)) continue;
    private_files[uses_configuration && is_restorable_in_place(path) ? path : "former/" + path] =
        contents;
  }
  write_cluster_files(directory, public_files, 0644);
  write_cluster_files(directory, private_files, 0600);
  if (uses_configuration && bucket) bucket::save_settings(directory.get_root(), *bucket);
}

std::string RestoredFiles::describe_files(const std::filesystem::path& directory) const {
  std::string text;
  if (!files.empty() && !files.contains(std::string(world::main_file_name)))
    text += "The backup has no world files, so the city runs its saved definition.\n";
  if (!files.contains(deployment_file_name)) return text;
  if (!uses_configuration) {
    return text + fmt::format(
                      "The new city has no webhooks, login service or bucket; {} has the former "
                      "configuration, which --with-configuration would have used.\n",
                      (directory / "former").string());
  }
  for (const auto& [name, contents] : files) {
    if (!backup::is_configuration_file(name)) continue;
    std::set<std::string> paths;
    try {
      paths = backup::list_named_files(contents);
    } catch (const std::runtime_error& error) {
      text += make_printable(fmt::format("Before the start, correct {}: {}", name, error.what())) +
              '\n';
    }
    for (const std::string& path : paths) {
      if (std::filesystem::exists(directory / path)) continue;
      const std::filesystem::path copy =
          directory / "former/external" / std::filesystem::path(path).relative_path();
      text += make_printable(fmt::format(
                  "Before the start, create {}, which {} names{}", (directory / path).string(),
                  name, std::filesystem::exists(copy) ? ", from " + copy.string() : "")) +
              '\n';
    }
  }
  return text + (bucket ? fmt::format("Its backup continues in {}.\n", bucket->url)
                        : "Only a bucket has the TLS keys and the bucket's settings; copy them "
                          "yourself.\n");
}

}  // namespace nimbara::cli
