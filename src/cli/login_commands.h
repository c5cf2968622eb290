// `nimbara login` and `nimbara login-key`, and what `nimbara up` needs to run the former.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace nimbara::cli {

// Checks login.toml, creates the first keys, and returns the service's URL. Returns no value if
// the directory has no such file.
[[nodiscard]] std::optional<std::string> prepare_login_service(
    const std::filesystem::path& cluster_directory);

}  // namespace nimbara::cli
