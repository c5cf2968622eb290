// The buffers of a mirror's versions. A buffer that no reader holds is reused, so a new version
// costs only the changes since that buffer's previous one.
#pragma once

#include <atomic>
#include <functional>

#include "gateway/mirror/world_version.h"

namespace nimbara::gateway {

class VersionPool {
 public:
  using Updater = std::function<void(const WorldChanges&, WorldVersion&)>;

  // Returns a buffer on which `update` has run. `changes` are those since the previous call. Any
  // thread may release the result, also after the pool's destruction.
  [[nodiscard]] std::shared_ptr<const WorldVersion> make_version(const WorldChanges& changes,
                                                                 const Updater& update);
  [[nodiscard]] std::size_t get_buffer_count() const { return buffers_.size(); }

 private:
  struct Buffer {
    WorldVersion version;
    WorldChanges missing_changes;
    std::uint64_t use_number = 0;  // use_count_ at its latest use.
    std::atomic<bool> is_held = false;
  };

  std::vector<std::shared_ptr<Buffer>> buffers_;  // The latest used one is last.
  WorldChanges all_changes_;                      // What an empty buffer lacks.
  std::uint64_t use_count_ = 0;
};

}  // namespace nimbara::gateway
