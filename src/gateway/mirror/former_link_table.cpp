#include "gateway/mirror/former_link_table.h"

namespace nimbara::gateway {
namespace {

// Only a congested client is this long without tile updates, and it then gets them at once.
constexpr RoundNumber retained_round_count = 256;
constexpr RoundNumber expiry_interval = 16;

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
  links_.push_back({first, second, round});
  links_.push_back({second, first, round});
  latest_round_ = round;
}

bool FormerLinkTable::begin_round(RoundNumber round) {
  const bool has_new_links = links_.size() > sorted_count_;
  const auto new_links = links_.begin() + static_cast<std::ptrdiff_t>(sorted_count_);
  for (auto link = new_links; link != links_.end(); ++link)
    filter_.set(get_filter_index(link->object));
  std::ranges::stable_sort(new_links, links_.end(), {}, &FormerLink::object);
  std::ranges::inplace_merge(links_, new_links, {}, &FormerLink::object);
  const bool has_expired_links = round % expiry_interval == 0 && erase_expired_links(round);
  sorted_count_ = links_.size();
  return has_new_links || has_expired_links;
}

bool FormerLinkTable::erase_expired_links(RoundNumber round) {
  filter_.reset();
  return 0 < std::erase_if(links_, [&](const FormerLink& link) {
           const bool is_expired = link.round + retained_round_count <= round;
           if (is_expired) {
             latest_expired_round_ = std::max(latest_expired_round_, link.round);
           } else {
             filter_.set(get_filter_index(link.object));
           }
           return is_expired;
         });
}

}  // namespace nimbara::gateway
