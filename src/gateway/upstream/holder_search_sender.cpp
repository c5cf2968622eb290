#include "gateway/upstream/holder_search_sender.h"

#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// Nearly all holders of a stalled shard are still there.
constexpr Duration search_interval = 1s;
constexpr Duration new_holder_search_interval = 150ms;

}  // namespace

void HolderSearchSender::search_holders(std::span<const Holder> holders, Instant now) {
  if (holders.empty()) return searched_ids_.clear();
  const bool has_new_holder = std::ranges::any_of(
      holders, [&](const Holder& holder) { return !searched_ids_.contains(holder.id); });
  if (now - search_time_ < (has_new_holder ? new_holder_search_interval : search_interval)) return;
  const std::optional<ShardId> shard = choose_shard();
  if (!shard) return;
  last_shard_ = *shard;
  requests_.add_request(*shard, *shard);
  for (const auto& request : requests_.take_due_requests(now)) {
    if (request.key != *shard) {
      requests_.remove_request(request.key);  // This search replaces it.
      continue;
    }
    search_time_ = now;
    searched_ids_.clear();
    proto::ToReplica message;
    for (const Holder& holder : holders) {
      searched_ids_.insert(holder.id);
      proto::Fence& fence = *message.mutable_holder_search()->add_holders();
      fence.set_object(to_number(holder.id));
      fence.set_epoch(to_number(holder.min_epoch));
    }
    links_.open_feed(*shard).link.send(message);
  }
}

std::optional<ShardId> HolderSearchSender::choose_shard() {
  const auto shard_count = static_cast<std::uint32_t>(get_shard_count(links_.get_layout()));
  std::optional<ShardId> unlinked_shard;
  bool are_all_links_stalled = true;
  for (std::uint32_t offset = 1; offset <= shard_count; ++offset) {
    const ShardId shard{(to_number(last_shard_) + offset) % shard_count};
    const ShardFeed* feed = links_.find_feed(shard);
    if (feed == nullptr) {
      unlinked_shard = unlinked_shard.value_or(shard);
    } else if (feed->subscription.is_synchronized() && !feed->monitor.is_silent()) {
      return shard;
    } else {
      are_all_links_stalled &= feed->monitor.is_stalled();
    }
  }
  if (unlinked_shard && are_all_links_stalled) links_.open_feed(last_shard_ = *unlinked_shard);
  return std::nullopt;
}

}  // namespace nimbara::gateway
