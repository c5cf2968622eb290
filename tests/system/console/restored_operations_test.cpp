#include "operations/backup/console_copy.h"
#include "operations/console/operation_log.h"
#include "storage/posix_file_system.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::console {
namespace {

using RestoredOperationsTest = AuthorityTest;

// At the cut, command 1 has ended, command 2 is in a message, and command 3 is not sent yet.
TEST_F(RestoredOperationsTest, HaveTheResultsOfTheCut) {
  apply_batch(2, {"record_result { character: 1 result { sequence: 1 } }",
                  "record_result { character: 1 result { sequence: 2 } }",
                  fmt::format("send_message {{ id: {} sender: 1 target: 5 }}", make_id(2, 1))});
  proto::ShardState cut = authority.take_snapshot().to_proto();
  ASSERT_EQ(cut.messages_size(), 1);
  cut.mutable_messages(0)->set_payload(
      parse_text<proto::MessagePayload>("staff { actor: 1 action_sequence: 2 }")
          .SerializeAsString());
  history::CityState state;
  state.get_shard({}).authority = Authority(cut);
  const TemporaryDirectory directory;
  OperationLog log(directory.get_path());
  for (const std::uint64_t sequence : {1, 2, 3}) {
    log.insert_operation(
        {.actor = ObjectId{1}, .action_sequence = sequence, .result = success_result});
  }

  storage::PosixFileSystem file_system;
  backup::ConsoleImporter(file_system, directory.get_path()).roll_back_operations(state);

  const auto has_result = [](const char* result) {
    return testing::Field(&Operation::result, result);
  };
  EXPECT_THAT(log.list_operations(4, 3, ""),
              testing::ElementsAre(has_result("ROLLED_BACK"), has_result(""), has_result("OK")));
}

}  // namespace
}  // namespace nimbara::console
