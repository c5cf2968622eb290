// Erasures in a history that release 0.5.0 has written.
#include <gmock/gmock.h>

#include "operations/history/service/history_writer.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

using testing::ElementsAre;

constexpr ObjectId ada{1};
constexpr ObjectId bob{2};

class MigratedErasureTest : public testing::Test {
 protected:
  void add_creation(ObjectId actor, const std::string& action, std::uint64_t root) {
    add_entry({.is_transfer = true,
               .name = "transfer.create",
               .actor = {actor},
               .action = action,
               .item = {ObjectId{root}}});
  }
  // Release 0.5.0 has saved no causing player for it.
  void add_event(std::uint64_t root, const std::string& action, int payload) {
    add_entry({.name = "advert",
               .actor = {ObjectId{root}},
               .action = action,
               .payload = std::to_string(payload)});
  }
  void add_entry(Entry entry) {
    entry.time_us = ++time_us_;
    writer->add_entry(entry);
  }
  void migrate_database() {
    writer->commit({});
    writer.reset();
    Database(file, Database::Access::create)
        .execute("DROP TABLE last_migrated_sequence; PRAGMA user_version = 4");
    writer.emplace(file);
  }
  // Returns the remaining payloads.
  std::vector<std::string> erase_ada() {
    writer->erase_character(ada);
    writer->commit({});
    EXPECT_TRUE(writer->purge_file({ada}));
    std::vector<std::string> payloads;
    for (const Entry& entry : HistoryReader(file).read_feed({}).entries) {
      if (!entry.payload.empty()) payloads.push_back(entry.payload);
    }
    return payloads;
  }

  TemporaryDirectory directory;
  std::filesystem::path file = get_database_file(directory.get_path());
  std::optional<HistoryWriter> writer{file};

 private:
  std::int64_t time_us_ = 0;
};

TEST_F(MigratedErasureTest, ErasesTheOnCreateAndTheFirstTimerOfTheUsersRoots) {
  add_creation(ada, "script", 10);
  add_creation(bob, "script", 20);
  add_creation(ObjectId{10}, "script_create", 11);
  add_event(10, "script_create", 1);
  add_event(11, "script_create", 2);
  add_event(20, "script_create", 3);
  add_event(10, "script_timer", 4);
  add_event(10, "script_timer", 5);
  add_event(20, "script_timer", 6);
  migrate_database();
  add_event(11, "script_timer", 7);
  add_creation(ada, "script", 12);  // From now on, a caused entry has its causing player.
  add_event(12, "script_timer", 8);

  EXPECT_THAT(erase_ada(), ElementsAre("3", "5", "6", "8"));
}

TEST_F(MigratedErasureTest, KeepsALaterTimerOfAnotherPlayer) {
  add_creation(ada, "script", 10);
  migrate_database();
  Entry entry{.name = "advert", .actor = {ObjectId{10}}, .action = "script_timer", .payload = "1"};
  entry.causing_player = bob;
  add_entry(entry);

  EXPECT_THAT(erase_ada(), ElementsAre("1"));
}

TEST_F(MigratedErasureTest, RepeatsACompletedErasure) {
  std::ignore = erase_ada();
  add_entry({.name = "shipped", .arguments = R"({"target":"1"})", .payload = "1"});
  ASSERT_TRUE(writer->get_erasure_progress().unpurged_characters.empty());

  migrate_database();

  EXPECT_THAT(writer->get_erasure_progress().unpurged_characters, ElementsAre(ada));
  EXPECT_THAT(erase_ada(), ElementsAre());
}

// Expected to fail: no saved data says that Ada's action has set the timer of this placement.
TEST_F(MigratedErasureTest, KnownDefectKeepsATimersEventOfAnotherObject) {
  add_entry({.name = "rented", .actor = {ada}, .action = "script"});
  add_event(30, "script_timer", 1);
  migrate_database();

  EXPECT_THAT(erase_ada(), ElementsAre("1"));
}

}  // namespace
}  // namespace nimbara::history
