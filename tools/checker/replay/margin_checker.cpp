#include "tools/checker/replay/margin_checker.h"

namespace nimbara::bench {
namespace {

constexpr std::int32_t max_district_distance = 256 * quanta_per_meter;

}  // namespace

using enum Promise;

void MarginChecker::check_margin(ObjectNumber number, const ReplayedShard& shard) {
  const ReplayedObject& object = state_.objects[number];
  if (object.details->is_visible() &&
      !shard.area.contains(object.position, max_district_distance)) {
    state_.report({seamless_city}, "object {} is over 256 m from the district of its shard {}",
                  state_.get_id(number), shard.id);
  }
}

void MarginChecker::check_margins() {
  for (const ObjectNumber number : outside_objects_) {
    const ReplayedObject& object = state_.objects[number];
    if (object.shard == state_.shard->id) check_margin(number, *state_.shard);
    if (state_.is_audited() && object.details->is_visible())
      state_.timeline.objects_outside_district.insert(number);
  }
  outside_objects_.clear();
}

}  // namespace nimbara::bench
