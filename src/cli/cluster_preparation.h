// Makes a directory of world files runnable.
#pragma once

#include <filesystem>
#include <optional>

#include "operations/launcher/deployment.h"

namespace nimbara::cli {

// Creates whichever of cluster.toml, credentials/ and data/ is absent. Each appears atomically, so
// a later call completes an interrupted one. Throws if data/ is absent and the files are invalid.
// A new cluster.toml has `deployment`, or else the defaults of `init`.
void create_missing_cluster_files(const std::filesystem::path& root,
                                  std::optional<Deployment> deployment = {});

}  // namespace nimbara::cli
