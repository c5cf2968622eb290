#include "objects/element_sample.h"

#include <gtest/gtest.h>

namespace nimbara {
namespace {

TEST(ElementSampleTest, EstimatesRegularPatternsAndCountsASmallStoreExactly) {
  constexpr std::uint64_t object_count = 24'000;
  ObjectStore store;
  for (std::uint64_t id = 1; id <= object_count; ++id) store.put({.id = ObjectId{id}});
  const auto estimate_multiples = [&](std::size_t min_sample_count, std::uint64_t period) {
    const ElementSample sample(object_count, min_sample_count);
    std::size_t count = 0;
    sample.visit_objects(store, 0, sample.get_sample_count(), [&](const Object& object) {
      if (to_number(object.id) % period == 0) count += sample.get_stride();
    });
    return static_cast<double>(count * period) / object_count;
  };
  for (const std::uint64_t period : {2, 3, 4, 6}) {
    EXPECT_NEAR(estimate_multiples(4'000, period), 1, 0.1) << period;
    EXPECT_EQ(estimate_multiples(12'001, period), 1) << period;
  }
}

}  // namespace
}  // namespace nimbara
