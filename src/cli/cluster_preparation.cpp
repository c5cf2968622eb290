#include "cli/cluster_preparation.h"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "cli/commands.h"
#include "net/files.h"
#include "operations/history/service/configuration.h"
#include "storage/posix_file_system.h"
#include "world/world.h"

namespace nimbara::cli {
namespace {

namespace fs = std::filesystem;

// The data directories record the addresses of cluster.toml, so that file comes first. None of the
// operations replaces what a concurrent call has created.
void move_missing_entries(const fs::path& staging, const fs::path& root, bool has_configuration) {
  storage::PosixFileSystem file_system;
  if (!has_configuration) {
    fs::create_hard_link(ClusterDirectory(staging).get_configuration_file(),
                         ClusterDirectory(root).get_configuration_file());
    file_system.sync_directory(root);
  }
  for (const char* name : {"credentials", "data"}) {
    if (fs::exists(root / name)) continue;
    fs::rename(staging / name, root / name);
    file_system.sync_directory(root);
    std::cout << fmt::format("Created {}\n", (root / name).string());
  }
}

// The history of a removed world can't continue with the new world's log.
void set_history_aside(const fs::path& root) {
  const fs::path directory = history::get_history_directory(root);
  if (!fs::exists(directory)) return;
  const fs::path destination =
      fmt::format("{}-{}", directory.string(), WallTime::clock::now().time_since_epoch() / 1s);
  fs::rename(directory, destination);
  std::cout << fmt::format("Moved the former world's history to {}\n", destination.string());
}

// `source` and `target` may be on different file systems.
void move_entry(const fs::path& source, const fs::path& target) {
  std::error_code error;
  fs::rename(source, target, error);
  if (error == std::errc::cross_device_link) {
    if (fs::is_directory(source)) {
      fs::create_directory(target, source);
      for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(source), {}))
        move_entry(entry, target / entry.filename());
    } else {
      net::write_new_file(target, net::read_file(source),
                          static_cast<mode_t>(fs::status(source).permissions()));
    }
    fs::remove(source);
  } else if (error) {
    throw fs::filesystem_error("cannot rename", source, target, error);
  }
  storage::PosixFileSystem().sync_directory(target.parent_path());
}

// Revocations are removed with the log, so a new world needs a new certificate authority. The token
// secret and the operator's own files stay. The replaced files move to credentials/former-TIME.
void replace_certificates(const fs::path& staging, const fs::path& root) {
  const fs::path source = ClusterDirectory(staging).get_credentials_root();
  const fs::path target = ClusterDirectory(root).get_credentials_root();
  if (!fs::exists(target)) return;
  const fs::path former =
      target / fmt::format("former-{}", WallTime::clock::now().time_since_epoch() / 1ms);
  const auto replace_entry = [&](const fs::path& path) {
    for (const auto& [from, to] : {std::pair(target, former), std::pair(source, target)}) {
      if (!fs::exists(from / path)) continue;
      fs::create_directories((to / path).parent_path());
      move_entry(from / path, to / path);
    }
  };
  for (const Role role : net::certified_roles) {
    const fs::path directory = net::get_role_directory({}, role);
    for (const fs::path& file :
         std::vector<fs::path>(fs::directory_iterator(source / directory), {})) {
      const fs::path path = directory / file.filename();
      if (file.filename() != "token_secret" || !fs::exists(target / path)) replace_entry(path);
    }
  }
  replace_entry("authority");
  std::cout << fmt::format(
      "Moved the former world's certificates to {}; its join tokens are no longer valid\n",
      former.string());
}

}  // namespace

void create_missing_cluster_files(const fs::path& root, std::optional<Deployment> deployment) {
  const ClusterDirectory directory(root);
  directory.check_complete();
  const bool has_configuration = fs::exists(directory.get_configuration_file());
  const bool has_data = fs::exists(root / "data");
  for (const fs::path& path : {root / "data", root / "credentials"}) {
    if (fs::exists(path) || !fs::is_symlink(path)) continue;
    throw std::runtime_error(fmt::format(
        "{} is a symbolic link to {}, which does not exist; restore its target, or remove the link",
        path.string(), fs::read_symlink(path).string()));
  }
  if (has_data && !has_configuration) {
    throw std::runtime_error(fmt::format(
        "{} has data/ but no cluster.toml; restore that file, or remove data/ to start a new world",
        root.string()));
  }
  if (has_data && fs::exists(root / "credentials")) return;

  if (has_configuration) deployment = directory.load_deployment();
  proto::CreateWorld world;
  *world.mutable_definition() = world::load_world(root).make_initial_definition();
  const fs::path staging = root / fmt::format(".staging-{}", ::getpid());
  fs::remove_all(staging);
  try {
    initialize_cluster(staging, deployment ? *deployment : make_deployment({}), world,
                       {history::log_reader_name});
    const auto lock = storage::PosixFileSystem().lock_directory(root);
    if (!fs::exists(root / "data")) {
      set_history_aside(root);
      replace_certificates(staging, root);
    }
    move_missing_entries(staging, root, has_configuration);
  } catch (const std::exception&) {
    fs::remove_all(staging);
    throw;
  }
  fs::remove_all(staging);
}

}  // namespace nimbara::cli
