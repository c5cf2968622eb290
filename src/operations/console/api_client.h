// The CLI's side of the HTTP API. The functions throw std::runtime_error.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

namespace nimbara::console {

struct ApiAccess {
  std::string url;
  std::string token;
  // The console's own certificate chain, which then replaces the check of its host name.
  std::filesystem::path pinned_certificate_file;
};

// The token of this file is an administrator's, and ends with the console's process.
void save_local_access(const std::filesystem::path& directory, const ApiAccess& access);
// Returns no value if no console has started in `directory`.
[[nodiscard]] std::optional<ApiAccess> load_local_access(const std::filesystem::path& directory);

struct ApiCall {
  std::string endpoint;
  bool is_post = false;
  nlohmann::json arguments;
  std::string idempotency_key;
  long timeout_s = 60;
};

struct ApiReply {
  long status_code = 0;
  nlohmann::json body;
};

[[nodiscard]] ApiReply call_api(const ApiAccess& access, const ApiCall& call);

}  // namespace nimbara::console
