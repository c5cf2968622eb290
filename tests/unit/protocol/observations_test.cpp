#include "protocol/codec/observations.h"

#include <gmock/gmock.h>

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t recovery_term = forced_recovery_term_increment + 3;

std::vector<std::uint64_t> take_unsaved_indexes(ObservationTracker& tracker) {
  Observations observations;
  tracker.take_unsaved_positions(observations);
  std::vector<std::uint64_t> indexes;
  for (const proto::ObserveShard& observation : observations)
    indexes.push_back(observation.index());
  return indexes;
}

TEST(ObservationTrackerTest, RepeatsNoPositionThatIsSavedWithItsFence) {
  ObservationTracker tracker;
  for (const std::uint32_t shard : {1, 2}) tracker.add_observation(make_observation(shard, 2, 170));

  tracker.mark_saved(make_observation(1, 2, 170));
  tracker.mark_saved(make_observation(2, 2, 169));

  EXPECT_THAT(take_unsaved_indexes(tracker), ElementsAre(170));
}

TEST(ObservationTrackerTest, PositionAfterARecoveryHidesNoUnsavedOne) {
  ObservationTracker tracker;
  tracker.add_observation(make_observation(1, 2, 170));

  tracker.add_observation(make_observation(1, recovery_term, 150));

  EXPECT_THAT(take_unsaved_indexes(tracker), ElementsAre(170, 150));
  EXPECT_THAT(take_unsaved_indexes(tracker), IsEmpty());
}

}  // namespace
}  // namespace nimbara
