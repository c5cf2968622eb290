// Which replica a reader follows, and when it refuses a log or skips entries.
#include "operations/history/follower/city_follower.h"

#include "core/recovery_term.h"
#include "operations/history/service/indexer.h"
#include "protocol/codec/rules_version.h"
#include "protocol/log_stream.pb.h"
#include "storage/posix_file_system.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::history {
namespace {

struct FakeReplica {
  bool is_running = true;
  bool is_paused = false;
  std::uint64_t first_index = 1;  // The earlier entries are trimmed.
  std::uint64_t max_index = UINT64_MAX;
  std::uint32_t version = peer_protocol_version;
};

// The replicas "a", "b" and "c" of one shard, whose leader is "c".
class CityFollowerTest : public testing::Test, public Environment {
 protected:
  CityFollowerTest() {
    append_record("create_world { definition { tick_hz: 20 spawn_points {} } }");
    start_leadership(1);
    restart_reader();
  }

  void append_record(const std::string& text = "move_cursor {}") {
    log.push_back(parse_text<proto::Record>(text));
    log.back().set_wall_time_us(++time_us_);
  }
  void start_leadership(std::uint64_t term_increment) {
    append_record("is_leader_start: true move_cursor {}");
    log.back().set_leader_term(term_ += term_increment);
  }
  // As a forced recovery on a disk that has `record_count` records, and the trimming after it.
  void replace_log_after(std::size_t record_count, std::uint64_t first_index) {
    log.resize(record_count);
    start_leadership(forced_recovery_term_increment);
    while (log.size() < 20) append_record();
    for (auto& [address, replica] : replicas) replica.first_index = first_index;
  }
  void restart_reader(const std::vector<std::string>& replica_addresses = {"a", "b", "c"}) {
    follower_.reset();
    indexer.reset();
    addresses_.clear();
    events_.clear();
    state_.emplace();
    indexer.emplace(file_system_, directory_.get_path(), Retention(), *state_);
    indexer->load_checkpoints();
    follower_.emplace(*this, replica_addresses, *state_, *indexer, StreamStart::first_entry);
  }
  void run_reader(Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 50ms) {
      for (const auto& deliver_event : std::exchange(events_, {})) deliver_event();
      std::ignore = follower_->poll();
    }
    indexer->commit();
  }
  // The reader has a checkpoint at index 2, and has read up to index 5.
  void read_past_checkpoint() {
    run_reader(1s);
    indexer->write_checkpoint({});
    while (log.size() < 5) append_record();
    run_reader(1s);
    ASSERT_EQ(get_read_index(), 5);
  }
  // Returns an empty string if the restarted reader reaches the end of the log.
  std::string get_restart_error() {
    restart_reader();
    try {
      run_reader(5s);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    EXPECT_EQ(get_read_index(), log.size());
    return {};
  }
  std::uint64_t get_read_index() { return to_number(state_->get_shard({}).get_index()); }
  // Returns the highest state age, while the log gets a record every 500 ms.
  Duration follow_growing_log(Duration duration) {
    Duration max_age{};
    for (Duration time{}; time < duration; time += 500ms) {
      append_record();
      run_reader(500ms);
      max_age = std::max(max_age, get_state_age());
    }
    return max_age;
  }
  Duration get_state_age(Duration pause = {}) {
    return follower_->get_state_age({}, LogIndex{get_read_index()}, now_ + pause);
  }
  std::size_t count_gaps() {
    return HistoryReader(get_database_file(directory_.get_path())).read_gaps().size();
  }

  Instant get_time() override { return now_; }
  WallTime get_wall_time() override { return {}; }
  std::uint64_t draw_random_number() override { return 1; }
  std::size_t get_queued_byte_count(ConnectionId /*connection*/) override { return 0; }
  void run_in_background(WorkQueue /*queue*/, std::function<void()> /*work*/,
                         std::function<void()> /*completion*/) override {}
  void consume_cpu(Duration /*duration*/) override {}
  void close(ConnectionId connection) override { addresses_.erase(connection); }

  ConnectionId dial(const std::string& address) override {
    const ConnectionId connection = last_connection_ = get_successor(last_connection_);
    addresses_[connection] = address;
    events_.emplace_back([=, this] {
      if (replicas[address].is_paused) return;
      if (!replicas[address].is_running) return follower_->handle_disconnect(connection);
      follower_->handle_connect(connection, {Role::replica});
      auto message = parse_text<proto::FromReplica>(
          "leader_status { term: 1 replica_addresses: ['a', 'b', 'c'] }");
      message.mutable_leader_status()->set_is_leader(address == "c");
      if (replicas[address].version != peer_protocol_version) {
        message.mutable_refusal()->set_reason(
            fmt::format("protocol_version is {}; this replica supports {}", peer_protocol_version,
                        replicas[address].version));
      }
      follower_->handle_message(connection, message.SerializeAsString());
    });
    return connection;
  }

  void send(ConnectionId connection, std::string bytes) override {
    proto::ToReplica message;
    proto::StreamRequest request;
    ASSERT_TRUE(message.ParseFromString(bytes) &&
                request.ParseFromString(message.stream_request()));
    const FakeReplica& replica = replicas[addresses_.at(connection)];
    if (!message.has_stream_request() || replica.is_paused) return;
    proto::FromReplica reply;
    reply.set_stream_reply(make_reply(replica, request).SerializeAsString());
    events_.emplace_back(
        [=, this] { follower_->handle_message(connection, reply.SerializeAsString()); });
  }

 private:
  [[nodiscard]] proto::StreamReply make_reply(const FakeReplica& replica,
                                              const proto::StreamRequest& request) const {
    proto::StreamReply reply;
    reply.set_log_id(7);
    reply.set_applied_index(std::min(log.size(), replica.max_index));
    reply.mutable_entries()->set_first_index(request.first_index());
    CityState::Shard shard;
    for (std::uint64_t index = 1; index <= reply.applied_index(); ++index) {
      shard.authority.apply(LogIndex{index}, log[index - 1]);
      if (index < request.first_index()) continue;
      reply.mutable_entries()->add_records(log[index - 1].SerializeAsString());
    }
    for (const auto& [index, time_us] : shard.authority.get_metadata().leader_starts) {
      (*reply.mutable_leader_starts())[to_number(index)] = time_us;
    }
    if (request.has_state_offset()) {
      reply.mutable_chunk()->set_index(reply.applied_index());
      reply.mutable_chunk()->set_data(shard.serialize());
      reply.mutable_chunk()->set_total_byte_count(reply.chunk().data().size());
    } else if (request.first_index() < replica.first_index) {
      reply.mutable_unavailable();
    }
    return reply;
  }

  TemporaryDirectory directory_;
  storage::PosixFileSystem file_system_;
  std::optional<CityState> state_;
  std::optional<CityFollower> follower_;
  Instant now_{1h};
  std::int64_t time_us_ = 0;
  std::uint64_t term_ = 0;
  ConnectionId last_connection_{};
  std::map<ConnectionId, std::string> addresses_;
  std::vector<std::function<void()>> events_;

 protected:
  std::optional<Indexer> indexer;
  std::vector<proto::Record> log;
  std::map<std::string, FakeReplica> replicas{{"a", {}}, {"b", {}}, {"c", {}}};
};

TEST_F(CityFollowerTest, LeavesAFollowerThatAdvancesSlowly) {
  for (std::uint64_t second = 0; second < 12; ++second) {
    for (int count = 0; count < 3; ++count) append_record();
    replicas["a"].max_index = 3 + second;
    run_reader(1s);
  }
  EXPECT_EQ(get_read_index(), log.size());
}

TEST_F(CityFollowerTest, FailsOnlyOnceTheWholeCityRunsANewerRelease) {
  replicas["a"].version = peer_protocol_version + 1;
  restart_reader();
  follow_growing_log(30s);
  for (auto& [address, replica] : replicas) replica.version = peer_protocol_version - 1;
  restart_reader();
  run_reader(30s);
  for (auto& [address, replica] : replicas) replica.version = peer_protocol_version + 1;

  EXPECT_THAT([&] { run_reader(5s); }, testing::ThrowsMessage<std::runtime_error>(
                                           testing::HasSubstr("start the new release")));
}

TEST_F(CityFollowerTest, LeavesAPausedFollowerWithinFiveSeconds) {
  run_reader(1s);
  replicas["a"].is_paused = true;
  append_record();
  run_reader(5s);
  EXPECT_EQ(get_read_index(), log.size());
}

TEST_F(CityFollowerTest, SilentFormerAddressesDelayNeitherTheStartNorASwitch) {
  for (const char* address : {"w", "x", "y", "z"}) replicas[address].is_paused = true;
  restart_reader({"w", "x", "a", "y", "z"});
  run_reader(1s);
  EXPECT_EQ(get_read_index(), log.size());
  append_record();
  replicas["a"].first_index = UINT64_MAX;
  run_reader(1s);
  EXPECT_EQ(get_read_index(), log.size());
}

TEST_F(CityFollowerTest, DoesNotReadFromARunningFormerMember) {
  replicas["x"].max_index = 1;
  restart_reader({"x", "a", "b", "c"});
  run_reader(1s);
  EXPECT_EQ(get_read_index(), log.size());
}

TEST_F(CityFollowerTest, ReadsEntriesThatOnlyTheLeaderHasDespiteSilentAddresses) {
  replicas["x"].is_paused = replicas["y"].is_paused = true;
  replicas["a"].first_index = replicas["b"].first_index = 3;
  restart_reader({"x", "y", "c"});
  run_reader(1min);
  EXPECT_EQ(get_read_index(), log.size());
  EXPECT_EQ(count_gaps(), 0);
}

TEST_F(CityFollowerTest, StaysOnTheLeaderWhileEveryFollowerHangs) {
  run_reader(1s);
  replicas["a"].is_paused = replicas["b"].is_paused = true;
  follow_growing_log(10s);
  EXPECT_LT(follow_growing_log(30s), 2s);
}

TEST_F(CityFollowerTest, StateIsOutdatedWhileTheLeaderAnswersAndNoReplicaSendsTheNextEntry) {
  EXPECT_GE(get_state_age(), max_state_age);
  run_reader(1s);
  EXPECT_LT(follow_growing_log(3s), 2s);
  replicas["a"].first_index = replicas["c"].first_index = 1'000;
  replicas["b"].is_running = false;
  EXPECT_GE(follow_growing_log(80s), 79s);
  replicas["b"].is_running = true;
  run_reader(3s);
  EXPECT_LT(get_state_age(), 2s);
}

TEST_F(CityFollowerTest, StateOfAnIdleLogIsOutdatedOnlyAfterAPauseOrWithoutAnswers) {
  run_reader(20s);
  EXPECT_LT(get_state_age(), 2s);
  EXPECT_GE(get_state_age(/*pause=*/max_state_age), max_state_age);
  for (auto& [address, replica] : replicas) replica.is_paused = true;
  run_reader(max_state_age);
  EXPECT_GE(get_state_age(), max_state_age);
}

TEST_F(CityFollowerTest, StateStaysRecentIfOnlyTheLeaderIsUnreachable) {
  run_reader(1s);
  replicas["c"].is_paused = true;
  EXPECT_LT(follow_growing_log(20s), max_state_age);
}

TEST_F(CityFollowerTest, AwaitsTheOnlyReplicaThatMayHaveTheNextEntry) {
  replace_log_after(2, /*first_index=*/10);
  replicas["b"] = {.is_running = false};
  run_reader(5min);
  replicas["b"].is_running = true;
  run_reader(5s);
  EXPECT_EQ(get_read_index(), log.size());
  EXPECT_EQ(count_gaps(), 0);
}

TEST_F(CityFollowerTest, RecordsAGapInALogThatHasLostNothing) {
  read_past_checkpoint();
  replace_log_after(5, /*first_index=*/10);
  restart_reader();
  run_reader(5s);
  EXPECT_EQ(get_read_index(), log.size());
  EXPECT_EQ(count_gaps(), 1);
}

TEST_F(CityFollowerTest, RefusesATrimmedLogThatLostRecordsAfterTheCheckpoint) {
  read_past_checkpoint();
  replace_log_after(3, /*first_index=*/10);
  restart_reader();
  EXPECT_THAT([&] { run_reader(5s); }, throws_error_containing("a recovery has lost records"));
}

TEST_F(CityFollowerTest, RefusesALogThatLostRecordsBeforeTheCheckpoint) {
  read_past_checkpoint();
  indexer->write_checkpoint({});
  replace_log_after(3, /*first_index=*/1);
  restart_reader();
  EXPECT_THAT([&] { run_reader(5s); }, throws_error_containing("a recovery has lost records"));
}

TEST_F(CityFollowerTest, RefusesATrimmedLogWhoseRaftEntryReplacedTheLastReadRecord) {
  read_past_checkpoint();
  log.back().Clear();  // The new leader's Raft entry has no record.
  replace_log_after(5, /*first_index=*/10);
  EXPECT_THAT(get_restart_error(), testing::HasSubstr("has lost records"));
}

TEST_F(CityFollowerTest, AcceptsRecoveriesThatReplacedOnlyRaftEntries) {
  read_past_checkpoint();
  for (int round = 0; round < 2; ++round) {
    log.emplace_back();
    run_reader(1s);
    start_leadership(forced_recovery_term_increment);
    for (std::size_t count = 0; count < max_leader_start_count; ++count) start_leadership(1);
    for (auto& [address, replica] : replicas) replica.first_index = log.size();
    EXPECT_EQ(get_restart_error(), "");
  }
  EXPECT_EQ(count_gaps(), 2);
}

TEST_F(CityFollowerTest, RefusesATrimmedLossWhoseLeaderStartIsEvicted) {
  read_past_checkpoint();
  replace_log_after(3, /*first_index=*/10);
  for (std::size_t count = 0; count < max_leader_start_count; ++count) {
    start_leadership(1);
  }
  EXPECT_THAT(get_restart_error(), testing::HasSubstr("has lost records"));
}

}  // namespace
}  // namespace nimbara::history
