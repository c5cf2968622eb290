// What the view contract requires for one observer in consecutive rounds of one block.
#pragma once

#include <algorithm>

#include "tools/checker/evidence/proximity_index.h"

namespace nimbara::bench {

struct ObserverRound {
  std::size_t number = 0;
  Instant time;
  BatchNumber last_batch = 0;
  // The observer after the round.
  bool is_visible = false;
  bool has_teleported = false;
  InstanceId instance{};
  Vector3 position;
  std::vector<ObjectNumber> group;  // Ascending; includes the observer.
  // The greatest squared distance and number of a changing object in the near set.
  std::pair<double, ObjectNumber> near_limit{-1, 0};
};

struct Tier {
  std::uint32_t interval_step_count = 0;  // 0 outside the view.
  bool is_near = false;
  bool is_far = false;
  double squared_distance = 0;  // In quanta.
};

class RequiredView {
 public:
  // Requires 0 < first_round < end_round.
  RequiredView(const Timeline& timeline, const ProximityIndex& proximity_index,
               ObjectNumber observer, std::size_t first_round, std::size_t end_round);

  [[nodiscard]] const std::vector<ObserverRound>& get_rounds() const { return rounds_; }
  // Returns, in ascending order, a superset of the objects in the view of any round.
  [[nodiscard]] const std::vector<ObjectNumber>& get_candidates() const { return candidates_; }

  // `version` is the object's after the round, and `has_changed` tells of a public change in it.
  [[nodiscard]] Tier get_tier(const ObserverRound& round, ObjectNumber object,
                              const VersionCursor& version, bool has_changed) const {
    Tier tier{.squared_distance = get_squared_distance(round, version)};
    tier.is_near = (has_changed && std::pair{tier.squared_distance, object} <= round.near_limit) ||
                   std::ranges::binary_search(round.group, object);
    if (!round.is_visible) return tier;
    if (tier.is_near) {
      tier.interval_step_count = 1;
    } else if (tier.squared_distance <= square_radius(contract_.mid_radius_m())) {
      tier.interval_step_count = contract_.mid_interval_ticks();
    } else if (tier.squared_distance <= square_radius(contract_.far_radius_m()) &&
               is_visible_from_far(version.get_details())) {
      tier.interval_step_count = contract_.far_interval_ticks();
      tier.is_far = true;
    }
    return tier;
  }

 private:
  [[nodiscard]] static double square_radius(double radius_m) {
    return radius_m * radius_m * quanta_per_meter * quanta_per_meter;
  }

  // Infinite for an object that is hidden or in another instance.
  [[nodiscard]] static double get_squared_distance(const ObserverRound& round,
                                                   const VersionCursor& version) {
    const SavedDetails& details = version.get_details();
    if (!details.is_visible() || details.instance != round.instance) return HUGE_VAL;
    const auto square_difference = [](double first, double second) {
      return (first - second) * (first - second);
    };
    const Vector3 position = version.get_position();
    return square_difference(position.x, round.position.x) +
           square_difference(position.y, round.position.y) +
           square_difference(position.z, round.position.z);
  }

  void find_near_limits(const Timeline& timeline, const std::vector<ObjectNumber>& objects);

  const proto::ViewContract& contract_;
  std::vector<ObserverRound> rounds_;
  std::vector<ObjectNumber> candidates_;
};

}  // namespace nimbara::bench
