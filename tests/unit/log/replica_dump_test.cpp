#include <gmock/gmock.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "log_store/dump_json.h"
#include "tests/unit/authority/authority_fixture.h"
#include "tests/unit/log/replica_cluster.h"

namespace nimbara {
namespace {

using Replica = ReplicaCluster::Replica;

// Checks that each entry follows its predecessor, and that each checkpoint equals the replay or
// ends a gap. Returns the number of gaps.
std::size_t check_entries(const std::vector<proto::DumpEntry>& entries, const Replica& replica) {
  Authority authority;
  std::size_t gap_count = 0;
  const auto serialize_state = [](const Authority& state) {
    return state.take_snapshot().to_proto().SerializeAsString();
  };
  for (const proto::DumpEntry& entry : entries) {
    const std::uint64_t last_index = to_number(authority.get_metadata().index);
    if (!entry.has_checkpoint()) {
      EXPECT_EQ(entry.index(), last_index + 1);
      EXPECT_EQ(authority.apply(LogIndex{entry.index()}, entry.record()).verdict,
                entry.has_record() ? entry.verdict() : proto::VERDICT_MALFORMED);
    } else if (entry.index() > last_index) {
      ++gap_count;
      authority = Authority(entry.checkpoint());
    } else {
      EXPECT_EQ(entry.checkpoint().SerializeAsString(), serialize_state(authority));
    }
  }
  EXPECT_EQ(serialize_state(authority), serialize_state(replica.get_process().get_authority()));
  return gap_count;
}

TEST(DumpTest, ArchiveGivesWholeHistoryAndTrimmingGivesOneGap) {
  ReplicaCluster cluster(1);
  ASSERT_TRUE(cluster.save_accounts(200) && cluster.wait_for_agreement());
  Replica& replica = cluster.replicas[0];
  const std::uint64_t mutation_count = replica.disk->get_mutation_count();

  const auto entries = replica.read_entries();
  EXPECT_TRUE(entries.front().record().has_create_world());
  EXPECT_GT(std::ranges::count_if(entries, &proto::DumpEntry::has_checkpoint), 5);
  EXPECT_EQ(check_entries(entries, replica), 0U);

  replica.options.storage.archive_directory.clear();
  EXPECT_EQ(check_entries(replica.read_entries(), replica), 1U);
  EXPECT_EQ(replica.disk->get_mutation_count(), mutation_count);
}

TEST(DumpTest, SnapshotInstallGivesGapWithoutUncommittedEntries) {
  ReplicaCluster cluster(2);
  ASSERT_TRUE(cluster.save_accounts(5) && cluster.wait_for_agreement());
  Replica& old_leader = *cluster.wait_for_leader();
  cluster.simulation.get_network().isolate(*old_leader.host);
  const std::string uncommitted_record =
      parse_text<proto::Record>("wake { object: 77 }").SerializeAsString();
  old_leader.host->post([&] { old_leader.get_process().propose(uncommitted_record); });
  cluster.simulation.run_for(30s);
  ASSERT_TRUE(old_leader.read_entries().back().record().has_wake());
  ASSERT_TRUE(cluster.save_accounts(200));
  cluster.simulation.get_network().heal();
  ASSERT_TRUE(cluster.save_accounts(5) && cluster.wait_for_agreement());

  const auto entries = old_leader.read_entries();

  EXPECT_EQ(check_entries(entries, old_leader), 1U);
  EXPECT_TRUE(entries.front().record().has_create_world());
  EXPECT_TRUE(
      std::ranges::none_of(entries, [](const auto& entry) { return entry.record().has_wake(); }));
}

TEST(DumpTest, BothFormatsHaveEveryEntry) {
  ReplicaCluster cluster(3);
  ASSERT_TRUE(cluster.save_accounts(30) && cluster.wait_for_agreement());
  const Replica& replica = cluster.replicas[0];
  std::stringstream binary;
  std::stringstream json_lines;
  write_dump(*replica.disk, {"/data", "/archive"}, DumpFormat::binary, binary);
  write_dump(*replica.disk, {"/data", "/archive"}, DumpFormat::json_lines, json_lines);

  google::protobuf::io::IstreamInputStream stream(&binary);
  std::string line;
  for (const proto::DumpEntry& expected_entry : replica.read_entries()) {
    proto::DumpEntry entry;
    ASSERT_TRUE(google::protobuf::util::ParseDelimitedFromZeroCopyStream(&entry, &stream, nullptr));
    EXPECT_EQ(entry.SerializeAsString(), expected_entry.SerializeAsString());
    ASSERT_TRUE(std::getline(json_lines, line));
    EXPECT_EQ(nlohmann::json::parse(line)["index"], std::to_string(expected_entry.index()));
  }
  EXPECT_FALSE(std::getline(json_lines, line));
}

TEST(DumpTest, GrantsAreResolved) {
  ReplicaCluster cluster(4);
  Replica& leader = *cluster.wait_for_leader();
  for (const char* text : {"open_session { nonce: 1 }",
                           R"(takeover { session: 1 map { version: 1 last_partition_id: 1
        partitions { id: 1 session: 2 area { min_x: -2147483648 max_x: 2147483647
                                             min_y: -2147483648 max_y: 2147483647 } } } })"}) {
    leader.host->post([&leader, text] {
      leader.get_process().propose(parse_text<proto::Record>(text).SerializeAsString());
    });
  }
  ASSERT_TRUE(cluster.save_accounts(1) && cluster.wait_for_agreement());

  const auto entries = leader.read_entries();
  const auto takeover = std::ranges::find_if(
      entries, [](const auto& entry) { return entry.record().has_takeover(); });

  ASSERT_NE(takeover, entries.end());
  ASSERT_EQ(takeover->grants_size(), 1);
  EXPECT_EQ(takeover->grants(0).ShortDebugString(), "object: 1 session: 2 partition: 1 epoch: 2");
}

TEST(DumpTest, JsonDecodesRowsAndMarksRejection) {
  auto entry = parse_text<proto::DumpEntry>("index: 9 verdict: VERDICT_STALE_EPOCH");
  const std::vector<MovementRow> rows{{ObjectId{5}, Epoch{2}, {1, -2, 0}, 300, 1}};
  auto& batch = *entry.mutable_record()->mutable_session_record()->mutable_batch();
  batch.add_slices()->set_rows(encode_movement(rows));

  const auto json = nlohmann::json::parse(format_dump_entry(entry));

  EXPECT_EQ(json["is_rejected"], true);
  EXPECT_EQ(json["record"]["session_record"]["batch"]["slices"][0]["rows"],
            nlohmann::json::parse(R"([{"object": "5", "epoch": "2", "heading": 300,
      "velocity_change": {"x": 1, "y": -2, "z": 0}, "move_sequence_increase": "1"}])"));
}

TEST(DumpTest, MissingDirectoryIsAnError) {
  storage::MemoryFileSystem file_system;
  std::ostringstream output;
  EXPECT_THAT([&] { write_dump(file_system, {"/missing"}, DumpFormat::binary, output); },
              testing::ThrowsMessage<std::runtime_error>("/missing holds no replica"));
}

}  // namespace
}  // namespace nimbara
