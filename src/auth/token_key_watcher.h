// Follows a gateway's file of public token keys, so that their rotation needs no restart.
#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

#include "auth/signature_keys.h"

namespace nimbara {

// In a gateway's credentials directory.
inline constexpr auto token_key_file_name = "token_keys.pem";

// A thread of its own reads the file, so a slow disk delays no caller. An absent file has no keys.
// While the file is malformed, as it is during a copy, the former keys stay.
class TokenKeyWatcher {
 public:
  // Throws std::runtime_error if the file is malformed.
  explicit TokenKeyWatcher(std::filesystem::path file);

  // Any thread may call it.
  [[nodiscard]] PublicKeys get_keys() const;

 private:
  void load_keys();
  void watch_file(const std::stop_token& stop_token);

  std::filesystem::path file_;
  std::optional<std::string> text_;  // Of the last read; no value for an absent file.
  mutable std::mutex mutex_;
  PublicKeys keys_;
  std::jthread thread_;
};

}  // namespace nimbara
