// Decides where a restore puts the backup's world files, configuration and secrets. The latter two
// go to former/ unless the new city replaces the former one, because a copy with them would call
// the same webhooks and write to the same bucket.
#pragma once

#include "cli/commands.h"
#include "operations/backup/city_files.h"
#include "operations/bucket/bucket_settings.h"

namespace nimbara::cli {

struct RestoredFiles {
  // `arguments` has the shard count of the new city.
  [[nodiscard]] Deployment make_deployment(const DeploymentArguments& arguments) const;
  void write_files(const ClusterDirectory& directory) const;
  // Returns lines for the operator, about the finished `directory`.
  [[nodiscard]] std::string describe_files(const std::filesystem::path& directory) const;

  bool uses_configuration = false;
  backup::CityFiles files;
  backup::CityFiles secret_files;
  std::optional<bucket::BucketSettings> bucket;  // The source of the restore.
};

}  // namespace nimbara::cli
