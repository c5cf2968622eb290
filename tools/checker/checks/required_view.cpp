#include "tools/checker/checks/required_view.h"

namespace nimbara::bench {
namespace {

// Moves `version` to the end of a round. Returns whether a version of the round has `flag`.
bool advance_through_round(VersionCursor& version, BatchNumber last_batch, bool VersionRun::*flag) {
  bool has_flag = false;
  while (version.get_next_batch() <= last_batch) {
    version.advance();
    has_flag = has_flag || version.get_run().*flag;
  }
  return has_flag;
}

}  // namespace

RequiredView::RequiredView(const Timeline& timeline, const ProximityIndex& proximity_index,
                           ObjectNumber observer, std::size_t first_round, std::size_t end_round)
    : contract_(timeline.definition.view()) {
  const std::size_t block = first_round / rounds_per_block;
  candidates_ = proximity_index.find_candidates(observer, block, get_max_view_radius_m(contract_));
  VersionCursor own(timeline, observer, timeline.rounds[first_round - 1].last_batch);
  for (std::size_t number = first_round; number < end_round; ++number) {
    const auto& [last_batch, time] = timeline.rounds[number];
    const bool has_teleported = advance_through_round(own, last_batch, &VersionRun::is_teleport);
    std::vector<ObjectNumber> group = timeline.collect_group(observer, last_batch);
    std::ranges::sort(group);
    for (const ObjectNumber member : group) {
      const auto position = std::ranges::lower_bound(candidates_, member);
      if (position == candidates_.end() || *position != member)
        candidates_.insert(position, member);
    }
    rounds_.push_back({number, time, last_batch, own.get_details().is_visible(), has_teleported,
                       own.get_details().instance, own.get_position(), std::move(group)});
  }
  find_near_limits(timeline,
                   proximity_index.find_candidates(observer, block, contract_.near_radius_m()));
}

void RequiredView::find_near_limits(const Timeline& timeline,
                                    const std::vector<ObjectNumber>& objects) {
  std::vector<std::vector<std::pair<double, ObjectNumber>>> ranks(rounds_.size());
  for (const ObjectNumber object : objects) {
    VersionCursor version(timeline, object, timeline.rounds[rounds_.front().number - 1].last_batch);
    for (std::size_t index = 0; index < rounds_.size(); ++index) {
      const ObserverRound& round = rounds_[index];
      if (!advance_through_round(version, round.last_batch, &VersionRun::is_public_change))
        continue;
      const double squared_distance = get_squared_distance(round, version);
      if (squared_distance <= square_radius(contract_.near_radius_m()) &&
          !std::ranges::binary_search(round.group, object)) {
        ranks[index].emplace_back(squared_distance, object);
      }
    }
  }
  for (std::size_t index = 0; index < rounds_.size(); ++index) {
    const auto count =
        std::min<std::ptrdiff_t>(std::ssize(ranks[index]), contract_.near_object_count());
    if (count == 0) continue;
    std::ranges::nth_element(ranks[index], ranks[index].begin() + count - 1);
    rounds_[index].near_limit = ranks[index][count - 1];
  }
}

}  // namespace nimbara::bench
