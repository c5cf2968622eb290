#include "operations/console/action_sender.h"

#include <gtest/gtest.h>

#include "tests/system/process/test_city.h"
#include "tests/unit/game/action_builders.h"

namespace nimbara::console {
namespace {

// The history can finish a staff command before the sender has the result of its action.
TEST(ActionSenderTest, KeepsTheSequencesAroundAFinishedCommandAfterARestart) {
  TestWorld world;
  const ObjectId actor = world.builder.add_service_character(make_pose(500, 500));
  TestCity city(world, {.replica_count = 1});
  city.start_servers();
  const TemporaryDirectory directory;
  OperationLog log(directory.get_path());
  history::Database database = open_database(directory.get_path());
  database.prepare("UPDATE service SET account = ?").run(get_account_name(actor));
  const auto insert_operation = [&](std::uint64_t sequence, const proto::Action& action) {
    return log.insert_operation({.actor = actor, .action_sequence = sequence, .action = action});
  };
  const auto send_until_result = [&](std::int64_t id) {
    const ActionSender sender(
        city.directory.load_deployment().gateway_addresses,
        [&] { return city.directory.load_credentials(Role::gateway).token_secret; }, log);
    return log.wait_for_result(id, Instant::clock::now() + wait_timeout).result;
  };
  const proto::Action deletion = game::make_action(ObjectId{999'999}, "delete_object {}");
  const std::int64_t first_id = insert_operation(1, deletion);
  ASSERT_EQ(send_until_result(insert_operation(2, {})), "MALFORMED");
  database.prepare("UPDATE operations SET result = NULL WHERE id = ?").run(first_id);

  EXPECT_EQ(send_until_result(insert_operation(3, deletion)), "UNKNOWN_TARGET");
  EXPECT_EQ(log.wait_for_result(first_id, Instant{}).result, "UNKNOWN_TARGET");
}

}  // namespace
}  // namespace nimbara::console
