#include "gateway/mirror/former_link_table.h"

namespace nimbara::gateway {
namespace {

// Only a congested client is this long without tile updates, and it then gets them at once.
constexpr RoundNumber retained_round_count = 256;

}  // namespace

void FormerLinkTable::record_change(const Object& before, const Object& after, RoundNumber round) {
  for (const std::uint64_t link : before.data->links()) {
    if (std::ranges::count(after.data->links(), link) == 0)
      add_link(after.id, ObjectId{link}, round);
  }
}

void FormerLinkTable::record_removal(const Object& object, RoundNumber round) {
  for (const std::uint64_t link : object.data->links()) add_link(object.id, ObjectId{link}, round);
}

void FormerLinkTable::add_link(ObjectId first, ObjectId second, RoundNumber round) {
  links_.emplace(expiry_queue_.emplace_back(first), FormerLink{second, round});
  links_.emplace(expiry_queue_.emplace_back(second), FormerLink{first, round});
  latest_round_ = round;
}

bool FormerLinkTable::erase_expired_links(RoundNumber round) {
  const std::size_t link_count = links_.size();
  for (; !expiry_queue_.empty(); expiry_queue_.pop_front()) {
    const auto oldest = links_.lower_bound(expiry_queue_.front());
    if (oldest->second.round + retained_round_count > round) break;
    latest_expired_round_ = oldest->second.round;
    links_.erase(oldest);
  }
  return latest_round_ == round || links_.size() != link_count;
}

}  // namespace nimbara::gateway
