// The level files that a gateway offers for download. Any thread may call the methods.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

namespace nimbara {

class LevelCatalog {
 public:
  using Contents = std::shared_ptr<const std::string>;  // Null while the file is being loaded.
  using Files = std::map<std::string, Contents>;        // By the name "HASH.glb".

  void replace_files(Files files) {
    const std::lock_guard lock(mutex_);
    files_.swap(files);
  }

  [[nodiscard]] std::optional<Contents> find_file(const std::string& name) const {
    const std::lock_guard lock(mutex_);
    const auto entry = files_.find(name);
    return entry == files_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  mutable std::mutex mutex_;
  Files files_;
};

}  // namespace nimbara
