// Erasures in a history that release 0.5.0 has written.
#include <gmock/gmock.h>

#include "game/transaction/objects.h"
#include "operations/history/database/value_json.h"
#include "operations/history/service/entry_extractor.h"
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

TEST_F(MigratedErasureTest, FindsTheCharacterInTheArgumentsOfAScriptAction) {
  for (const ObjectId buyer : {ada, bob}) {
    for (const std::size_t padding_size : {0, 2'000}) {
      proto::Action action;
      auto& elements =
          *action.mutable_script()->mutable_arguments()->mutable_list()->mutable_elements();
      elements.Add()->set_text(std::string(padding_size, 'x'));
      elements.Add()->set_object(to_number(buyer));
      add_entry({.name = "sale",
                 .arguments = convert_action(action.SerializeAsString(), 1'024),
                 .payload = std::to_string(to_number(buyer))});
    }
  }
  // An earlier release has listed no objects beside the truncated text.
  add_entry(
      {.name = "sale", .arguments = R"({"truncated":"[{\"object\":\"1\"},"})", .payload = "1"});

  EXPECT_THAT(erase_ada(), ElementsAre("2", "2"));
}

// Ada and Bob act on the placement 30, one of them sets its timer, and the timer emits an event.
// Without `causes`, the entries are as release 0.5.0 saved them.
std::vector<std::string> describe_timer_entries(ObjectId setter, CauseTracker* causes) {
  ObjectStore store;
  for (const ObjectId id : {ada, bob}) store.put(from_proto(game::make_character(id, {}, 0)));
  proto::Object placement = game::make_container(ObjectId{30}, {});
  proto::ServerState state;
  state.mutable_script()->add_timers()->mutable_arguments()->set_text("12 Harbour Road");
  std::vector<std::string> descriptions;
  for (const ObjectId actor : {ada, bob, ObjectId{30}}) {
    store.put(from_proto(placement));
    proto::Batch batch;
    proto::Transaction& transaction = *batch.add_transactions();
    transaction.set_actor(to_number(actor));
    transaction.set_action(actor == ObjectId{30} ? "script_timer" : "script");
    transaction.add_events()->set_name("advert");
    proto::Operation::Update& update = *transaction.add_operations()->mutable_update();
    update.set_object(placement.id());
    if (actor == setter) placement.mutable_data()->set_server_state(state.SerializeAsString());
    update.set_server_state(actor == ObjectId{30} ? "" : placement.data().server_state());
    EntryExtractor extractor;
    extractor.make_observer(batch)(transaction, transaction.operations(0), store);
    for (const Entry& entry : extractor.take_entries(batch, store, causes)) {
      descriptions.push_back(fmt::format("{} {} {} {} caused by {}", entry.name,
                                         to_number(entry.actor.id), entry.action, entry.payload,
                                         to_number(entry.causing_player)));
    }
  }
  return descriptions;
}

// Ada's erasure must remove the last event in one history, and keep it in the other.
TEST_F(MigratedErasureTest, EntriesWithoutCausesAreEqualWhoeverHasSetATimer) {
  EXPECT_EQ(describe_timer_entries(ada, nullptr), describe_timer_entries(bob, nullptr));
  EXPECT_THAT(describe_timer_entries(ada, &writer->open_causes()).back(),
              testing::EndsWith("by 1"));
  EXPECT_THAT(describe_timer_entries(bob, &writer->open_causes()).back(),
              testing::EndsWith("by 2"));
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
