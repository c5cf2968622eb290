// The log stream and its reader, on replicas that fail.
#include <gmock/gmock.h>

#include <ranges>

#include "log_client/log_link.h"
#include "log_store/replica_storage.h"
#include "operations/history/follower/stream_client.h"
#include "tests/unit/log/replica_cluster.h"

namespace nimbara {
namespace {

class ReaderProcess final : public Process {
 public:
  ReaderProcess(Environment& environment, std::optional<LogIndex> last_index)
      : link_(environment, {"replica-1:1", "replica-2:1", "replica-3:1"}),
        client_(environment, link_, last_index, 0) {}

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    if (link_.owns_connection(connection)) return link_.handle_connect(connection, peer);
    client_.handle_connect(peer);
  }
  void handle_message(ConnectionId connection, std::string_view bytes) override {
    if (client_.owns_connection(connection)) return client_.handle_message(bytes);
    std::ignore = link_.handle_message(connection, bytes);
  }
  void handle_disconnect(ConnectionId connection) override {
    if (link_.owns_connection(connection)) return link_.handle_disconnect(connection);
    client_.handle_disconnect();
  }
  Instant poll() override {
    for (; client_.find_next_element() != nullptr; client_.drop_next_element()) {
      elements.push_back(*client_.find_next_element());
    }
    return std::min({client_.poll(), link_.poll()});
  }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  std::vector<history::StreamElement> elements;

 private:
  LogLink link_;
  history::StreamClient client_;
};

// Returns the reader's elements once it has reached the leader's index.
std::vector<history::StreamElement> read_log(ReplicaCluster& cluster, SimulatedHost& host,
                                             LogIndex last_index) {
  const LogIndex end_index =
      cluster.wait_for_leader()->get_process().get_authority().get_metadata().index;
  host.start([=](Environment& environment) {
    return std::make_unique<ReaderProcess>(environment, last_index);
  });
  auto& elements = host.get_process<ReaderProcess>()->elements;
  EXPECT_TRUE(cluster.simulation.run_until(
      [&] { return !elements.empty() && elements.back().index >= end_index; }, 120s));
  std::vector<history::StreamElement> result = elements;
  host.kill();
  return result;
}

// A leader that is cut off writes entries that its successor replaces, and a replica that is down
// for long gets a snapshot. Neither may show in the stream.
TEST(LogStreamTest, GivesExactlyTheCommittedEntriesAfterFaults) {
  const std::string replaced_record(200, 'x');
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    ReplicaCluster cluster(seed);
    std::map<LogIndex, std::string> records;
    for (ReplicaCluster::Replica& replica : cluster.replicas) {
      replica.options.observe_applied_entry = [&](const raft::Entry& entry,
                                                  const ApplyResult* result) {
        records[entry.index] = result == nullptr ? "" : *entry.payload;
      };
      replica.host->kill();
      cluster.start_replica(replica);
    }
    ASSERT_TRUE(cluster.wait_for_agreement());  // Only verified replicas can replace a leader.
    for (int round = 0; round < 6; ++round) {
      ASSERT_TRUE(cluster.save_accounts(1 + (seed + round) % 12));
      ReplicaCluster::Replica& leader = *cluster.wait_for_leader();
      cluster.simulation.get_network().isolate(*leader.host);
      for (int index = 0; index < 4; ++index) {
        leader.host->post([&] { leader.get_process().propose(replaced_record); });
        cluster.simulation.run_for(5ms);
      }
      cluster.simulation.run_for(3s);
      ASSERT_TRUE(cluster.save_accounts(1));
      cluster.simulation.get_network().heal();
      ASSERT_TRUE(cluster.wait_for_agreement());
      ReplicaCluster::Replica& follower = cluster.get_follower();
      follower.host->kill();
      ASSERT_TRUE(cluster.save_accounts(round % 2 == 0 ? 30 : 2));
      cluster.start_replica(follower);
      ASSERT_TRUE(cluster.wait_for_agreement());
    }
    SimulatedHost& host = cluster.simulation.add_host("reader:1", Role::administrator);
    for (LogIndex index : {LogIndex{0}, LogIndex{seed}, LogIndex{3 * seed}}) {
      for (const history::StreamElement& element : read_log(cluster, host, index)) {
        ASSERT_FALSE(element.is_state);
        ASSERT_EQ(element.index, index = get_successor(index));
        ASSERT_EQ(element.bytes, records.at(index));
        ASSERT_NE(element.bytes, replaced_record);
      }
    }
  }
}

// Restarts the first replica_count replicas without an archive_directory.
void disable_archives(ReplicaCluster& cluster, int replica_count) {
  for (ReplicaCluster::Replica& replica : std::views::take(cluster.replicas, replica_count)) {
    replica.options.storage.archive_directory.clear();
    replica.host->kill();
    cluster.start_replica(replica);
  }
}

TEST(LogStreamTest, ReaderWithoutLastIndexSkipsToAStateAfterTheMissingEntryTimeout) {
  ReplicaCluster cluster(1);
  disable_archives(cluster, 2);
  ASSERT_TRUE(cluster.wait_for_agreement());
  SimulatedHost& host = cluster.simulation.add_host("reader:1", Role::administrator);
  host.start([](Environment& environment) {
    return std::make_unique<ReaderProcess>(environment, std::nullopt);
  });
  auto& elements = host.get_process<ReaderProcess>()->elements;
  const auto has_state = [&] {
    return std::ranges::any_of(elements, &history::StreamElement::is_state);
  };
  ASSERT_TRUE(cluster.simulation.run_until(has_state, 10s));

  host.pause();
  ASSERT_TRUE(cluster.save_accounts(100));
  cluster.replicas[2].host->kill();  // The only one with an archive.
  elements.clear();
  host.resume();
  ASSERT_FALSE(cluster.simulation.run_until(has_state, 59s));
  ASSERT_TRUE(cluster.simulation.run_until(has_state, 10s));
  const auto state = std::ranges::find_if(elements, &history::StreamElement::is_state);
  EXPECT_NE(Authority(parse_shard_state(state->bytes, state->index)).find_key_owner("account:99"),
            ObjectId{});
}

TEST(LogStreamTest, SkipsToAStateOnlyAfterEveryReplicaHasTrimmedTheEntry) {
  ReplicaCluster cluster(1);
  disable_archives(cluster, 2);
  ASSERT_TRUE(cluster.save_accounts(100));
  SimulatedHost& host = cluster.simulation.add_host("reader:1", Role::administrator);
  EXPECT_FALSE(read_log(cluster, host, {}).at(0).is_state);

  cluster.replicas[2].host->kill();  // The only one with an archive.
  host.start([](Environment& environment) {
    return std::make_unique<ReaderProcess>(environment, LogIndex{});
  });
  EXPECT_FALSE(cluster.simulation.run_until(
      [&] { return !host.get_process<ReaderProcess>()->elements.empty(); }, 120s));
  host.kill();

  cluster.replicas[2].options.storage.archive_directory.clear();
  cluster.start_replica(cluster.replicas[2]);
  const history::StreamElement element = read_log(cluster, host, {}).at(0);
  ASSERT_TRUE(element.is_state);
  EXPECT_NE(Authority(parse_shard_state(element.bytes, element.index)).find_key_owner("account:99"),
            ObjectId{});
}

}  // namespace
}  // namespace nimbara
