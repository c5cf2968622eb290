#include "operations/console/request_limiter.h"

#include <gtest/gtest.h>

#include "operations/console/api_error.h"

namespace nimbara::console {
namespace {

int count_admissions(RequestLimiter& limiter, const std::string& name, Instant now) {
  int count = 0;
  try {
    for (; count < 10 * max_request_burst_count; ++count) {
      std::ignore = limiter.admit_request(name, now);
    }
  } catch (const ApiError& error) {
    EXPECT_EQ(error.get_status_code(), 429U);
  }
  return count;
}

TEST(RequestLimiterTest, AdmitsABurstAndThenTheRateForEachMember) {
  RequestLimiter limiter;
  const Instant start = Instant() + 1h;
  EXPECT_EQ(count_admissions(limiter, "ada", start), max_request_burst_count);
  EXPECT_EQ(count_admissions(limiter, "bob", start), max_request_burst_count);
  EXPECT_EQ(count_admissions(limiter, "ada", start + 1s), max_requests_per_second);
  EXPECT_EQ(count_admissions(limiter, "ada", start + 1h), max_request_burst_count);
}

TEST(RequestLimiterTest, LimitsRunningRequests) {
  RequestLimiter limiter;
  std::vector<std::shared_ptr<const void>> admissions(max_concurrent_request_count);
  for (auto& admission : admissions) admission = limiter.admit_request("ada", Instant());
  EXPECT_THROW(std::ignore = limiter.admit_request("ada", Instant()), ApiError);
  admissions.pop_back();
  EXPECT_NO_THROW(std::ignore = limiter.admit_request("ada", Instant()));
}

}  // namespace
}  // namespace nimbara::console
