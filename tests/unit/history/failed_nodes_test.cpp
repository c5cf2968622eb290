// Which nodes the history lists as failed.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "operations/history/database/schema.h"
#include "operations/history/service/indexer.h"
#include "storage/posix_file_system.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FailedNodesTest : public AuthorityTest {
 protected:
  FailedNodesTest() {
    read_gap();
    for (const char* name : {"a", "b", "c"}) start_node(name);
  }

  // The indexer skips the records from a call until read_gap.
  void start_gap() { is_in_gap_ = true; }
  void read_gap() {
    const proto::ShardState state = authority.take_snapshot().to_proto();
    indexer_.consume_state({},
                           {.index = LogIndex{state.index()}, .bytes = state.SerializeAsString()});
    is_in_gap_ = false;
  }

  // Records are 1 s apart.
  ApplyResult append_record(const std::string& text) {
    auto record = parse_text<proto::Record>(text);
    record.set_wall_time_us(time_us_ += 1'000'000);
    const LogIndex index = get_successor(authority.get_metadata().index);
    const ApplyResult result = authority.apply(index, record);
    EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << text;
    if (!is_in_gap_) indexer_.consume_entry({}, {index}, record);
    return result;
  }
  void start_node(const std::string& name, bool is_first_session = true) {
    sessions_[name] =
        append_record(
            fmt::format("open_session {{ node_name: '{}' nonce: {} is_first_session: {} }}", name,
                        time_us_, is_first_session))
            .opened_session;
  }
  void take_over(const std::string& name, const std::string& fields) {
    const proto::PartitionMap& map = authority.get_metadata().map;
    append_record(fmt::format(
        "takeover {{ session: {} map {{ version: {} last_partition_id: {} }} {} }}",
        to_number(sessions_.at(name)), map.version() + 1, map.last_partition_id(), fields));
  }
  void write_record(const std::string& name) {
    const proto::Session& session = *authority.find_open_session(sessions_.at(name));
    append_record(fmt::format("session_record {{ session: {} sequence: {} handoff {{}} }}",
                              session.id(), session.last_sequence() + 1));
  }
  void start_leader() {
    append_record(fmt::format("is_leader_start: true leader_term: {} read_barrier {{}}", ++term_));
  }
  void crash_node(const std::string& name) {
    take_over(name, "reason: REASON_DISCONNECTED silence_ms: 20");
  }
  // As after the migration of a history without running nodes.
  void forget_nodes() { indexer_.get_writer().replace_nodes({}); }
  std::vector<std::string> list_failed_names(Duration delay = {}) {
    indexer_.commit();
    std::vector<std::string> names;
    for (const KnownNode& node : HistoryReader(get_database_file(directory_.get_path()))
                                     .read_failed_nodes(time_us_ + to_microseconds(delay))) {
      names.push_back(node.name);
    }
    return names;
  }

 private:
  TemporaryDirectory directory_;
  storage::PosixFileSystem file_system_;
  CityState state_;
  Indexer indexer_{file_system_, directory_.get_path(), Retention(), state_};
  std::map<std::string, SessionId> sessions_;
  std::int64_t time_us_ = 1'800'000'000'000'000;
  int term_ = 0;
  bool is_in_gap_ = false;
};

TEST_F(FailedNodesTest, PlannedRestartKeepsAnotherNodesFailure) {
  crash_node("a");
  take_over("b", "reason: REASON_DRAINED");
  start_node("b");
  take_over("c", "reason: REASON_DRAINED");
  start_node("c with a new name");
  EXPECT_THAT(list_failed_names(), ElementsAre("a"));
  start_node("d");
  EXPECT_THAT(list_failed_names(), IsEmpty());
}

TEST_F(FailedNodesTest, NodeThatStartsDuringTheSilenceReplacesOneNode) {
  start_node("d");
  take_over("a", "reason: REASON_TIMEOUT silence_ms: 1500");
  take_over("b", "reason: REASON_TIMEOUT silence_ms: 2500");
  EXPECT_THAT(list_failed_names(), ElementsAre("b"));
}

TEST_F(FailedNodesTest, NodeThatStartedUnderAnEarlierLeaderReplacesNone) {
  append_record(
      "is_leader_start: true open_session { node_name: 'd' nonce: 99 is_first_session: true }");
  for (const char* name : {"a", "b"})
    take_over(name, "reason: REASON_TIMEOUT silence_ms: 4294967295");
  EXPECT_THAT(list_failed_names(), ElementsAre("b"));
}

TEST_F(FailedNodesTest, NodeThatStartsAfterTheLastRecordReplacesAcrossLeaderChanges) {
  start_leader();
  for (const char* name : {"a", "b"}) write_record(name);
  start_leader();
  start_node("d");
  for (int count = 0; count < 8; ++count) start_leader();
  for (const char* name : {"a", "b"})
    take_over(name, "reason: REASON_TIMEOUT silence_ms: 4294967295");
  EXPECT_THAT(list_failed_names(), ElementsAre("b"));
}

TEST_F(FailedNodesTest, NodeThatStartsWhileAnotherIsIdleDoesNotReplaceIt) {
  start_leader();
  write_record("a");
  start_node("d");
  for (int count = 0; count < 6; ++count) write_record("b");
  start_leader();
  take_over("a", "reason: REASON_TIMEOUT silence_ms: 4294967295");
  EXPECT_THAT(list_failed_names(), ElementsAre("a"));
}

TEST_F(FailedNodesTest, NodeThatReturnsAfterAnUpgradeReplacesNoOther) {
  forget_nodes();
  start_node("a");
  take_over("b", "reason: REASON_TIMEOUT silence_ms: 2500");
  EXPECT_THAT(list_failed_names(), ElementsAre("b"));
}

TEST_F(FailedNodesTest, RetiredNodeTakesNoReplacementFromAFailedOne) {
  take_over("c", "reason: REASON_DRAINED");
  for (const char* name : {"d", "e"}) start_node(name);
  take_over("a", "reason: REASON_TIMEOUT silence_ms: 2500");
  take_over("b", "reason: REASON_TIMEOUT silence_ms: 3500");
  EXPECT_THAT(list_failed_names(), IsEmpty());
}

TEST_F(FailedNodesTest, ListsANodeThatDoesNotReachItsNewShard) {
  for (const char* name : {"a", "b"})
    take_over(name, "reason: REASON_DRAINED is_changing_shard: true");
  take_over("c", "reason: REASON_DRAINED");
  start_node("b", /*is_first_session=*/false);
  EXPECT_THAT(list_failed_names(), IsEmpty());
  EXPECT_THAT(list_failed_names(/*delay=*/1min), ElementsAre("a"));
}

TEST_F(FailedNodesTest, ComparesTheNodesAcrossAGap) {
  crash_node("a");
  start_gap();
  start_node("a");
  crash_node("b");
  read_gap();
  EXPECT_THAT(list_failed_names(), ElementsAre("b"));
  start_gap();
  start_node("d");
  read_gap();
  EXPECT_THAT(list_failed_names(), IsEmpty());
}

}  // namespace
}  // namespace nimbara::history
