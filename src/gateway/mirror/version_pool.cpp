#include "gateway/mirror/version_pool.h"

#include <algorithm>
#include <ranges>

namespace nimbara::gateway {
namespace {

// About a minute. The buffers of a stall are kept for the next one, since a new one visits every
// object.
constexpr std::uint64_t max_idle_version_count = 1'200;
// After so many versions an idle buffer releases its tiles, which would soon all be outdated
// copies.
constexpr std::uint64_t tile_release_version_count = 20;

}  // namespace

std::shared_ptr<const WorldVersion> VersionPool::make_version(const WorldChanges& changes,
                                                              const Updater& update) {
  ++use_count_;
  std::erase_if(buffers_, [&](const std::shared_ptr<Buffer>& buffer) {
    return buffer->use_number + max_idle_version_count < use_count_;
  });
  all_changes_.add_changes(changes);
  for (const std::shared_ptr<Buffer>& buffer : buffers_) {
    buffer->missing_changes.add_changes(changes);
    if (buffer->use_number + tile_release_version_count > use_count_ || buffer->is_held) continue;
    buffer->version.tiles.clear();
    buffer->missing_changes.tiles = all_changes_.tiles;
  }
  const auto latest = std::ranges::find_if(buffers_ | std::views::reverse,
                                           [](const auto& buffer) { return !buffer->is_held; });
  if (latest == buffers_.rend()) {
    buffers_.emplace_back(std::make_shared<Buffer>())->missing_changes = all_changes_;
  } else {
    std::rotate(latest.base() - 1, latest.base(), buffers_.end());
  }
  const std::shared_ptr<Buffer>& buffer = buffers_.back();
  update(std::exchange(buffer->missing_changes, {}), buffer->version);
  buffer->use_number = use_count_;
  buffer->is_held = true;
  return {&buffer->version, [buffer](const WorldVersion* /*version*/) { buffer->is_held = false; }};
}

}  // namespace nimbara::gateway
