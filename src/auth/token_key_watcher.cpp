#include "auth/token_key_watcher.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <utility>

#include "core/time.h"
#include "net/files.h"

namespace nimbara {
namespace {

constexpr Duration key_read_interval = 250ms;

}  // namespace

TokenKeyWatcher::TokenKeyWatcher(std::filesystem::path file) : file_(std::move(file)) {
  load_keys();
  thread_ = std::jthread([this](const std::stop_token& stop_token) { watch_file(stop_token); });
}

PublicKeys TokenKeyWatcher::get_keys() const {
  const std::scoped_lock lock(mutex_);
  return keys_;
}

void TokenKeyWatcher::load_keys() try {
  std::optional<std::string> text;
  if (std::filesystem::exists(file_)) text = net::read_file(file_);
  if (text == text_) return;
  PublicKeys keys = text ? parse_public_keys(*text) : PublicKeys();
  text_ = std::move(text);
  spdlog::info("token keys in {}: {}", file_.string(), keys.size());
  const std::scoped_lock lock(mutex_);
  keys_ = std::move(keys);
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("{}: {}", file_.string(), error.what()));
}

void TokenKeyWatcher::watch_file(const std::stop_token& stop_token) {
  std::string last_error;
  while (!stop_token.stop_requested()) {
    try {
      load_keys();
      last_error.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        spdlog::error("kept the former token keys: {}", error.what());
    }
    std::unique_lock lock(mutex_);
    std::condition_variable_any().wait_for(lock, stop_token, key_read_interval,
                                           [] { return false; });
  }
}

}  // namespace nimbara
