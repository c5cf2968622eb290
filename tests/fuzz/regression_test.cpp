// The defects that the fuzzers found. Each input aborted a process or read out of bounds.
#include "protocol/backup.pb.h"
#include "protocol/client.pb.h"
#include "raft/types.h"
#include "storage/segment_format.h"
#include "tests/fuzz/targets/support.h"

namespace nimbara::fuzz {
namespace {

bool is_checkpoint_accepted(const std::string& changed_fields) {
  return get_target("checkpoint")
      .run_input({{0, get_example_state().SerializeAsString() +
                          parse_text<proto::ShardState>(changed_fields).SerializeAsString()}});
}

TEST(FuzzRegressionTest, RecoveryReportsAStoredEntryWithAnInvalidMembership) {
  Step step{to_number(storage::FrameType::entry)};
  for (const std::uint64_t field : {1, 1, int{to_number(raft::EntryType::membership)}}) {
    storage::append_integer(step.payload, field);
  }
  EXPECT_FALSE(get_target("segment").run_input({step}));
}

TEST(FuzzRegressionTest, RecoveryReportsAnInconsistentCheckpoint) {
  EXPECT_TRUE(is_checkpoint_accepted("objects { id: 20 holder: 1 }"));
  for (const char* fields :
       {"objects { id: 20 holder: 99 }", "objects { id: 20 holder: 20 }",
        "objects { id: 20 data { links: 99 } }", "definition { tick_hz: 4000000000 }",
        "last_counter: 4294967295", "sessions { id: 0 }", "world_time_us: 9223372036854775807",
        "definition { districts {} districts { shard: 12544 } }",
        "definition { shard: 2 districts {} districts { shard: 1 } }"}) {
    EXPECT_FALSE(is_checkpoint_accepted(fields)) << fields;
  }
}

TEST(FuzzRegressionTest, CheckpointLoadsAfterARecordWithTheHighestWorldTime) {
  const Step step =
      make_step<proto::Record>(0, "world_time_us: 9223372036854775807 claim_key { key: 'a' }");
  const Step next_step = make_step<proto::Record>(0, "claim_key { key: 'b' }");
  EXPECT_TRUE(get_target("record").run_input({step, next_step}));
}

TEST(FuzzRegressionTest, CheckpointKeepsAWorldFieldOfVersionZero) {
  const Step step = make_step<proto::Record>(0, "merge_world_fields { fields { name: 'a' } }");
  const Step next_step = make_step<proto::Record>(0, "reserve_world_field_version { version: 1 }");
  EXPECT_TRUE(get_target("record").run_input({step, next_step}));
}

TEST(FuzzRegressionTest, BackupWithAnEndTimeOutOfRangeIsRefused) {
  const auto is_accepted = [](const std::string& time_us) {
    return get_target("backup").run_input({make_step<proto::BackupManifest>(
        0, "format_version: 1 is_full: true shards {} end_time_us: " + time_us)});
  };
  EXPECT_TRUE(is_accepted("1"));
  EXPECT_FALSE(is_accepted("-9223372036854775807"));
  EXPECT_FALSE(is_accepted("9223372036854775807"));
}

TEST(FuzzRegressionTest, ClientRejectsAWelcomeWithoutACharacter) {
  const Target target = get_target("from_gateway");
  EXPECT_TRUE(
      target.run_input({make_step<proto::FromGateway>(0, "frame { welcome { character: 1 } }")}));
  EXPECT_FALSE(target.run_input({make_step<proto::FromGateway>(0, "frame { welcome {} }")}));
}

TEST(FuzzRegressionTest, SignedTokenWithANonAsciiByteIsRejected) {
  Input token = get_target("token").make_seeds().front();
  token.front() = {0, "\xfb\xfb\xfb\xfb"};
  EXPECT_FALSE(get_target("token").run_input(token));
}

}  // namespace
}  // namespace nimbara::fuzz
