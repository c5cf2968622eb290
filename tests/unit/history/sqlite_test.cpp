#include "operations/history/database/sqlite.h"

#include <gtest/gtest.h>

#include <future>

#include "core/time.h"
#include "net/files.h"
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

TEST(DatabaseTest, RewriteNeitherWaitsForAReaderNorRepeatsItself) {
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "test.sqlite";
  const std::filesystem::path log_file = directory.get_path() / "test.sqlite-wal";
  Database database(file, Database::Access::create);
  database.enable_write_ahead_log();
  database.execute(
      "PRAGMA secure_delete = OFF; PRAGMA user_version = 7; CREATE TABLE texts (text); "
      "INSERT INTO texts VALUES ('12 Elm Street'), ('kept'); DELETE FROM texts WHERE rowid = 1");
  Statement insert = database.prepare("INSERT INTO texts VALUES ('later')");
  Database reader(file, Database::Access::read);
  reader.execute("BEGIN; SELECT count(*) FROM texts");

  const Instant start = Instant::clock::now();
  ASSERT_FALSE(database.discard_deleted_bytes());
  const std::uintmax_t log_byte_count = std::filesystem::file_size(log_file);
  ASSERT_FALSE(database.discard_deleted_bytes());
  EXPECT_EQ(std::filesystem::file_size(log_file), log_byte_count);
  EXPECT_LT(Instant::clock::now() - start, 25s);

  reader.execute("COMMIT");
  ASSERT_TRUE(database.discard_deleted_bytes());
  EXPECT_EQ(net::read_file(file).find("Elm Street"), std::string::npos);
  EXPECT_EQ(std::filesystem::file_size(log_file), 0U);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "test.sqlite-copy"));
  insert.run();
  EXPECT_EQ(reader.query_integer("SELECT count(*) FROM texts"), 2);
  EXPECT_EQ(reader.query_integer("PRAGMA user_version"), 7);
  EXPECT_EQ(reader.query_integer("SELECT journal_mode = 'wal' FROM pragma_journal_mode"), 1);
}

}  // namespace
}  // namespace nimbara::history
