#include <gmock/gmock.h>

#include "operations/history/service/history_writer.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

// Long results are read in parts, on several connections.
TEST(ObjectQueryTest, ReturnsTheLatestEntriesInOrderForEachLimit) {
  const TemporaryDirectory directory;
  const auto file = get_database_file(directory.get_path());
  HistoryWriter writer(file);
  for (std::int64_t time_us = 1; time_us <= 2'400; ++time_us) {
    writer.add_entry({.time_us = time_us, .item = {ObjectId{time_us % 2 == 0 ? 7U : 8U}}});
  }
  writer.commit({});

  for (const int limit : {1, 64, 65, 128, 513, 1'000, 5'000}) {
    std::vector<std::int64_t> expected_times;
    for (int time_us = std::max(102, 2'300 - 2 * limit); time_us < 2'300; time_us += 2) {
      expected_times.push_back(time_us);
    }
    std::vector<std::int64_t> times;
    for (const Entry& entry : HistoryReader(file).read_object_history(
             {ObjectId{7}, /*since_us=*/101, /*before_sequence=*/2'300,
              static_cast<std::size_t>(limit)})) {
      times.push_back(entry.time_us);
    }
    EXPECT_EQ(times, expected_times) << "limit " << limit;
  }
}

}  // namespace
}  // namespace nimbara::history
