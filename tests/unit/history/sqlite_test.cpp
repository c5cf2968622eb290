#include "operations/history/database/sqlite.h"

#include <gtest/gtest.h>

#include <future>

#include "core/time.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

TEST(DatabaseTest, SwitchToWriteAheadLogWaitsForAnotherWriter) {
  const TemporaryDirectory directory;
  Database writer(directory.get_path() / "test.sqlite", Database::Access::create);
  Database database(directory.get_path() / "test.sqlite", Database::Access::create);
  writer.execute("CREATE TABLE numbers (number); BEGIN IMMEDIATE");

  auto result = std::async(std::launch::async, [&] { database.enable_write_ahead_log(); });
  EXPECT_EQ(result.wait_for(200ms), std::future_status::timeout);
  writer.execute("ROLLBACK");
  result.get();

  EXPECT_EQ(database.query_integer("SELECT journal_mode = 'wal' FROM pragma_journal_mode"), 1);
  EXPECT_EQ(database.query_integer("PRAGMA synchronous"), 2);
}

}  // namespace
}  // namespace nimbara::history
