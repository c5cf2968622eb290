// The entries, movement and cursors that the indexer derives from records.
#include "operations/history/service/indexer.h"

#include <nlohmann/json.hpp>

#include "operations/history/database/time_text.h"
#include "protocol/game.pb.h"
#include "storage/posix_file_system.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::int64_t start_us = 1'700'000'000'000'000;

// The fixture's own Authority builds the records, and the indexer starts from its state.
class IndexerTest : public AuthorityTest {
 protected:
  IndexerTest() {
    restart_indexer();
    indexer->consume_state(
        {}, {authority.get_metadata().index,
             authority.take_snapshot().to_proto().SerializeAsString(), /*is_state=*/true});
    indexer->write_checkpoint({});
  }

  // Drops what is not committed, as a crash does, and reads the log again from the checkpoint.
  void restart_indexer() {
    indexer.reset();
    state.emplace();
    indexer.emplace(file_system, directory.get_path(), retention, *state);
    indexer->load_checkpoints();
    for (const auto& [index, record] : log) {
      if (index > state->get_shard({}).get_index()) indexer->consume_entry({}, {index}, record);
    }
  }

  proto::Verdict save_record(proto::Record record) {
    record.set_wall_time_us(time_us += 50'000);
    const proto::Verdict verdict = apply_record(record).verdict;
    log[authority.get_metadata().index] = record;
    indexer->consume_entry({}, {authority.get_metadata().index}, record);
    return verdict;
  }
  void save_batch(std::uint32_t session, const std::vector<std::string>& operations) {
    ASSERT_EQ(save_record(make_batch(session, operations)), proto::VERDICT_ACCEPTED);
  }
  // Object 1 moves west by 1/16 m in each step.
  void walk_west(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      proto::Record record = make_batch(2, {});
      const Object& object = get_object(1);
      add_slice(record, -1, {{object.id, object.epoch, Vector3{-256} - object.pose.velocity}});
      ASSERT_EQ(save_record(record), proto::VERDICT_ACCEPTED);
    }
  }

  HistoryReader commit_and_read() {
    indexer->commit();
    return HistoryReader(get_database_file(directory.get_path()));
  }
  std::vector<std::string> describe_history(std::uint64_t object) {
    std::vector<std::string> lines;
    for (const Entry& entry : commit_and_read().read_object_history({ObjectId{object}})) {
      lines.push_back(fmt::format("{} {} {}>{} {}/{}", entry.name, to_number(entry.item.id),
                                  to_number(entry.source_root.id),
                                  to_number(entry.destination_root.id), entry.balance,
                                  entry.quantity));
    }
    return lines;
  }
  std::vector<Track> read_tracks() {
    return commit_and_read().read_scene({{}, 100, start_us, time_us}).tracks;
  }

  TemporaryDirectory directory;
  storage::PosixFileSystem file_system;
  Retention retention;
  std::optional<CityState> state;
  std::optional<Indexer> indexer;
  std::map<LogIndex, proto::Record> log;
  std::int64_t time_us = start_us;
};

TEST_F(IndexerTest, FollowsANestedItemWithTheHoldersOfEachMoment) {
  const std::uint64_t message = make_id(2, 1);
  save_batch(2, {"move_item { item: 11 source: 1 destination: 2 }",
                 "move_item { item: 11 source: 2 destination: 1 }",
                 fmt::format("send_message {{ id: {} sender: 1 target: 5 amount: 9 items: 11 }}",
                             message)});
  save_batch(3, {fmt::format("consume_message {{ id: {} is_refused: true }}", message)});
  save_batch(2, {fmt::format("consume_message {{ id: {} }}", message),
                 "transfer { source: 12 destination: 11 quantity: 1 }",
                 "delete_object { object: 12 }", "mint { object: 1 balance: -4 }"});

  EXPECT_THAT(describe_history(12),
              ElementsAre("transfer.move 11 1>2 0/1", "transfer.move 11 2>1 0/1",
                          "transfer.send 11 1>5 0/1", "transfer.refuse 11 1>5 0/1",
                          "transfer.return 11 5>1 0/1", "transfer.units 12 1>1 0/1",
                          "transfer.delete 12 1>0 0/0"));
  EXPECT_THAT(describe_history(1),
              testing::IsSupersetOf({"transfer.send 0 1>5 9/0", "transfer.mint 0 0>1 -4/0"}));
}

TEST_F(IndexerTest, RecordsTheContentsOfAMovedOrDeliveredBag) {
  const std::uint64_t message = make_id(2, 1);
  save_batch(2,
             {"mint { object: 12 balance: 6 quantity: 2 }",
              "move_item { item: 11 source: 1 destination: 2 }", "mint { object: 12 balance: 1 }",
              fmt::format("send_message {{ id: {} sender: 2 target: 5 items: 11 }}", message)});
  save_batch(3, {fmt::format("consume_message {{ id: {} }}", message)});

  const auto has_content = [](std::int64_t balance) {
    return testing::Field(&Entry::contents,
                          std::vector{ItemGoods{ObjectId{12}, "", "", 3, balance}});
  };
  EXPECT_THAT(commit_and_read().read_feed({0, {"transfer.move", "transfer.deliver"}}).entries,
              ElementsAre(has_content(6), has_content(7)));
}

TEST_F(IndexerTest, OmitsRejectedAndDuplicateBatches) {
  const proto::Record record = make_batch(2, {"transfer { source: 1 destination: 2 balance: 1 }"});
  EXPECT_EQ(save_record(record), proto::VERDICT_ACCEPTED);
  EXPECT_EQ(save_record(record), proto::VERDICT_DUPLICATE);
  EXPECT_EQ(save_record(make_batch(2, {"transfer { source: 1 destination: 2 balance: 2 }",
                                       "move_item { item: 99 source: 98 destination: 97 }"})),
            proto::VERDICT_INVALID_OPERATION);
  save_batch(3, {"mint { object: 5 balance: 1 }"});
  EXPECT_THAT(describe_history(2), ElementsAre("transfer.cash 0 1>2 1/0"));
  EXPECT_THAT(describe_history(5), ElementsAre("transfer.mint 0 0>5 1/0"));
}

TEST_F(IndexerTest, HasEachEntryAndSampleOnceAfterCrashes) {
  constexpr std::size_t round_count = 24;
  for (std::size_t round = 0; round < round_count; ++round) {
    save_batch(2, {"transfer { source: 1 destination: 2 balance: 1 }"});
    walk_west(29);
    if (round % 3 == 0) indexer->commit();
    if (round % 11 == 10) indexer->write_checkpoint({});
    if (round % 2 == 1) restart_indexer();
  }
  indexer->write_checkpoint({});

  EXPECT_EQ(describe_history(2).size(), round_count);
  const std::vector<Track> tracks = read_tracks();
  ASSERT_EQ(tracks.size(), 1U);
  EXPECT_GE(tracks[0].samples.size(), round_count * 30 / 4);
  for (const Track::Sample& sample : tracks[0].samples) {
    const std::int64_t record_count = (sample.time_us - start_us) / 50'000;
    const std::int64_t step_count = record_count - (record_count + 29) / 30;
    EXPECT_NEAR(sample.x_m, to_meters(-100.0 - 256.0 * static_cast<double>(step_count)), 1.0 / 32);
  }
}

TEST_F(IndexerTest, RefusesALogThatHasLostAnIndexedRecord) {
  save_batch(2, {"transfer { source: 1 destination: 2 balance: 1 }"});
  indexer->commit();
  log.rbegin()->second.set_wall_time_us(time_us + 1);
  EXPECT_THAT([&] { restart_indexer(); }, throws_error_containing("a recovery has lost records"));
}

TEST_F(IndexerTest, DropsTheOldestMovementBeyondEitherLimit) {
  retention.movement_duration = 20s;
  restart_indexer();
  walk_west(800);
  EXPECT_GE(read_tracks().at(0).samples.front().time_us, time_us - 20'000'000);
  EXPECT_LT(read_tracks().at(0).samples.front().time_us, time_us - 10'000'000);
  retention.movement_byte_count = 1;
  restart_indexer();
  EXPECT_THAT(read_tracks(), IsEmpty());
}

TEST_F(IndexerTest, WritesNoEntryForARateLimitedAction) {
  for (int sequence = 1; sequence <= 200; ++sequence) {
    proto::Record record = make_batch(
        2, {fmt::format("record_result {{ character: 1 result {{ sequence: {} code: {} }} "
                        "acknowledged_sequence: {} }}",
                        sequence, int{proto::RESULT_RATE_LIMITED}, sequence - 1)});
    proto::Transaction& transaction =
        *record.mutable_session_record()->mutable_batch()->mutable_transactions(0);
    transaction.set_actor(1);
    transaction.set_action("rate_limited");
    transaction.set_action_sequence(sequence);
    transaction.set_result(proto::RESULT_RATE_LIMITED);
    ASSERT_EQ(save_record(record), proto::VERDICT_ACCEPTED);
  }
  save_batch(2, {"transfer { source: 1 destination: 2 balance: 1 }"});

  const FeedPage page = commit_and_read().read_feed({0, {"transfer.cash"}, 10});
  ASSERT_EQ(page.entries.size(), 1U);
  EXPECT_EQ(page.entries[0].sequence, 1);
}

TEST_F(IndexerTest, KeepsMovementWhileTheLeadersClockIsFarAhead) {
  time_us = to_time_us(WallTime::clock::now() - 1h);
  const SceneQuery query{{}, 100, time_us, time_us + 1'000'000};
  walk_west(200);
  ASSERT_EQ(commit_and_read().read_scene(query).tracks.size(), 1);

  time_us += to_microseconds(24h * 8);
  walk_west(1);

  EXPECT_EQ(commit_and_read().read_scene(query).tracks.size(), 1);
}

TEST_F(IndexerTest, ResolvesAKeyToItsLastOwnerDespiteClockSkew) {
  indexer->get_writer().add_key(ObjectId{21}, "phone:555", start_us + 30'000'000);
  indexer->get_writer().add_key(ObjectId{20}, "phone:555", start_us);

  EXPECT_EQ(commit_and_read().resolve_object("phone:555"), ObjectId{20});
}

TEST_F(IndexerTest, SelectsEventsByNameAndKeepsTheirTextAsText) {
  proto::Record record = make_batch(2, {"transfer { source: 1 destination: 2 balance: 1 }"});
  proto::Transaction& transaction =
      *record.mutable_session_record()->mutable_batch()->mutable_transactions(0);
  const std::string text = "'); DROP TABLE entries; -- \"é\"";
  for (const char* name : {"job.done", "job?done", "jobs", "chat"}) {
    proto::Value value;
    value.set_text(text);
    proto::Event& event = *transaction.add_events();
    event.set_name(name);
    event.set_payload(value.SerializeAsString());
  }
  save_record(record);
  const HistoryReader reader = commit_and_read();
  const auto read_names = [&](const std::vector<std::string>& names) {
    std::vector<std::string> result;
    FeedPage page{.has_more = true};
    while (page.has_more) {
      page = reader.read_feed({page.next_after_sequence, names, 1});
      for (const Entry& entry : page.entries) result.push_back(entry.name);
    }
    return result;
  };

  EXPECT_THAT(read_names({}), ElementsAre("job.done", "job?done", "jobs", "chat"));
  EXPECT_THAT(read_names({"job?done"}), ElementsAre("job?done"));
  EXPECT_THAT(read_names({"job.*", "transfer.*"}), ElementsAre("transfer.cash", "job.done"));
  EXPECT_EQ(nlohmann::json(reader.read_feed({}).entries.at(0)).at("payload"), text);
  EXPECT_THROW(std::ignore = reader.read_feed({.after_sequence = 6}), std::invalid_argument);
}

TEST_F(IndexerTest, ResolvesAccountsKeysAndIds) {
  save_record(parse_text<proto::Record>("claim_key { key: 'account:2' }"));
  const HistoryReader reader = commit_and_read();
  EXPECT_THROW(std::ignore = reader.resolve_object("2"), std::invalid_argument);
  EXPECT_EQ(reader.resolve_object("account:2"), authority.find_key_owner("account:2"));
  EXPECT_EQ(reader.resolve_object("id:2"), ObjectId{2});
  EXPECT_EQ(reader.resolve_object("plate:2"), ObjectId{2});
  EXPECT_EQ(reader.resolve_object("11"), ObjectId{11});
  EXPECT_EQ(reader.resolve_object("plate:%"), std::nullopt);
  EXPECT_EQ(reader.search_keys("pla").size(), 1U);
}

TEST_F(IndexerTest, GivesANewPlacementsKeyToItsAllocatedId) {
  auto record = parse_text<proto::Record>(
      "change_definition { new_objects { id: 1 data { unique_key: 'vault' } } }");
  proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition();
  definition = *authority.get_metadata().definition;
  definition.set_version(definition.version() + 1);
  ASSERT_EQ(save_record(record), proto::VERDICT_ACCEPTED);
  EXPECT_EQ(commit_and_read().resolve_object("vault"), authority.find_key_owner("vault"));
}

TEST_F(IndexerTest, RefusesASecondWriterAnotherSchemaAndAnOversizedScene) {
  CityState other_state;
  EXPECT_THROW(Indexer(file_system, directory.get_path(), retention, other_state),
               storage::IoError);
  const HistoryReader reader = commit_and_read();
  EXPECT_THROW(std::ignore = reader.read_scene({{}, 1'001, 0, 1}), std::invalid_argument);
  EXPECT_THROW(std::ignore = reader.read_scene({{}, 1, 0, start_us}), std::invalid_argument);
  const std::filesystem::path file = get_database_file(directory.get_path());
  Database(file, Database::Access::create).execute("PRAGMA user_version = 99");
  EXPECT_THAT([&] { HistoryReader{file}; }, throws_error_containing("has schema version 99"));
}

}  // namespace
}  // namespace nimbara::history
