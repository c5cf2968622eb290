#include "net/token_secret_watcher.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <utility>

#include "core/time.h"
#include "net/credentials.h"

namespace nimbara::net {
namespace {

constexpr Duration read_interval = 250ms;

}  // namespace

TokenSecretWatcher::TokenSecretWatcher(std::filesystem::path role_directory,
                                       std::string initial_secret)
    : role_directory_(std::move(role_directory)),
      secret_(std::move(initial_secret)),
      thread_([this](const std::stop_token& stop_token) { watch_file(stop_token); }) {}

std::string TokenSecretWatcher::get_secret() const {
  const std::scoped_lock lock(mutex_);
  return secret_;
}

void TokenSecretWatcher::watch_file(const std::stop_token& stop_token) {
  std::string last_error;
  while (!stop_token.stop_requested()) {
    try {
      const std::string secret = load_token_secret(role_directory_);
      last_error.clear();
      const std::scoped_lock lock(mutex_);
      if (std::exchange(secret_, secret) != secret)
        spdlog::info("the token secret has changed; every client must authenticate again");
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        spdlog::error("kept the former token secret: {}", error.what());
    }
    std::unique_lock lock(mutex_);
    std::condition_variable_any().wait_for(lock, stop_token, read_interval, [] { return false; });
  }
}

}  // namespace nimbara::net
