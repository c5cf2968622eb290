#include "objects/object_data_cache.h"

#include <gtest/gtest.h>

namespace nimbara {
namespace {

TEST(ObjectDataCacheTest, SharesOnlyEqualData) {
  ObjectDataCache cache;
  proto::ObjectData data;
  for (std::int64_t quantity = 0; quantity < 2'000; ++quantity) {
    data.set_quantity(quantity);
    const auto instance = cache.share_data(data);
    ASSERT_EQ(instance->quantity(), quantity);
    ASSERT_EQ(cache.share_data(data), instance);
  }
}

}  // namespace
}  // namespace nimbara
