// Follows the token secret of a credentials directory, so that its rotation needs no restart.
#pragma once

#include <filesystem>
#include <mutex>
#include <string>
#include <thread>

namespace nimbara::net {

// A thread of its own reads the file, so a slow disk delays no caller. While the file is unusable,
// the former secret stays.
class TokenSecretWatcher {
 public:
  TokenSecretWatcher(std::filesystem::path role_directory, std::string initial_secret);

  // Any thread may call it.
  [[nodiscard]] std::string get_secret() const;

 private:
  void watch_file(const std::stop_token& stop_token);

  std::filesystem::path role_directory_;
  mutable std::mutex mutex_;
  std::string secret_;
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace nimbara::net
