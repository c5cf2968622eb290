#include "log/directory/character_sampler.h"

#include "protocol/codec/accounts.h"
#include "protocol/codec/area_keys.h"

namespace nimbara::shard {
namespace {

// With 20 gateways, the standard deviation of an area's share is then 5% of the mean.
constexpr std::size_t max_sample_count = 8'192;
constexpr std::size_t max_visited_key_count = 4 * max_sample_count;
constexpr std::size_t reads_per_call = 128;

}  // namespace

void CharacterSampler::advance_sample() {
  if (!unread_ids_) {
    unread_ids_ = authority_.get_state().keys.sample_owners(account_key_prefix, max_sample_count,
                                                            max_visited_key_count);
  }
  for (std::size_t count = 0; count < reads_per_call && !unread_ids_->empty(); ++count) {
    const Object* character = authority_.get_store().find(unread_ids_->back());
    unread_ids_->pop_back();
    if (character != nullptr && character->has_pose &&
        !authority_.find_foreign_district(*character)) {
      ++partial_counts_[get_area_tile(character->pose.position)];
    }
  }
  if (unread_ids_->empty()) counts_.merge(partial_counts_);
}

}  // namespace nimbara::shard
