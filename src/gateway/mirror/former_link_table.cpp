#include "gateway/mirror/former_link_table.h"

namespace nimbara::gateway {
namespace {

// Only a congested client is this long without tile updates, and it then gets them at once.
constexpr RoundNumber retained_round_count = 256;

}  // namespace

void FormerLinkTable::record_change(const Object& before, const Object& after, RoundNumber round) {
  for (const std::uint64_t link : before.data->links()) {
    if (std::ranges::count(after.data->links(), link) > 0) continue;
    expiry_queue_.push_back(links_.emplace(after.id, FormerLink{ObjectId{link}, round}));
    expiry_queue_.push_back(links_.emplace(ObjectId{link}, FormerLink{after.id, round}));
    latest_round_ = round;
  }
}

void FormerLinkTable::erase_expired_links(RoundNumber round) {
  for (; !expiry_queue_.empty(); expiry_queue_.pop_front()) {
    const RoundNumber loss_round = expiry_queue_.front()->second.round;
    if (loss_round + retained_round_count > round) break;
    latest_expired_round_ = loss_round;
    links_.erase(expiry_queue_.front());
  }
}

}  // namespace nimbara::gateway
