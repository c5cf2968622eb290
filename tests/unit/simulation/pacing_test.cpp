// A node spreads bulk work over steps, so that no record keeps the replicas busy for long.
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

constexpr const char* source = R"(
  local function open_accounts()
    for _ = 1, 400 do nimbara.create_object('account') end
  end
  nimbara.define_action('open_accounts', open_accounts)
  nimbara.on_timer('open_accounts', open_accounts)
  nimbara.define_action('start_timers', function(actor)
    for key = 1, 10 do nimbara.set_timer(actor, 'open_accounts', 0.1, {key = tostring(key)}) end
  end)
  nimbara.define_action('ping', function() end))";

class PacingTest : public ScriptFixture {
 protected:
  // Returns the most objects that the batches of one slot have created.
  [[nodiscard]] std::size_t get_max_creation_count() const {
    std::map<std::uint64_t, std::size_t> counts;
    std::size_t max_count = 0;
    for (const FakeLeader::SavedRecord& saved : get_leader().get_saved_records()) {
      std::size_t& count = counts[saved.record.batch().header().slot()];
      for (const proto::Transaction& transaction : saved.record.batch().transactions()) {
        count += std::ranges::count_if(transaction.operations(), &proto::Operation::has_create);
      }
      max_count = std::max(max_count, count);
    }
    return max_count;
  }
  [[nodiscard]] int get_max_handoff_group_count() const {
    int max_count = 0;
    for (const FakeLeader::SavedRecord& saved : get_leader().get_saved_records()) {
      max_count = std::max(max_count, saved.record.handoff().groups_size());
    }
    return max_count;
  }
  void wait_for_dormant_accounts() {
    EXPECT_TRUE(cluster_.run_until(
        [&] { return get_store().get_dormant_table().get_object_count() == 4'000; }, 5s));
  }
};

TEST_F(PacingTest, BulkActionsOfOneActorTakeSeveralStepsAndDelayNoOtherActor) {
  const ObjectId neighbour = add_character(485, 100);
  start_with_script(source);
  for (std::uint64_t sequence = 1; sequence <= 10; ++sequence) {
    send_input(make_action_input(alice_, sequence, make_script_action("open_accounts")));
  }
  EXPECT_EQ(run_action(neighbour, make_script_action("ping")), proto::RESULT_OK);
  EXPECT_LT(get_last_action_sequence(alice_), 10U);
  wait_for_dormant_accounts();
  EXPECT_LE(get_max_creation_count(), 1'024U + 400);
  EXPECT_LE(get_max_handoff_group_count(), 512);
}

TEST_F(PacingTest, BulkTimersTakeSeveralSteps) {
  start_with_script(source);
  ASSERT_EQ(run_action(alice_, make_script_action("start_timers")), proto::RESULT_OK);
  wait_for_dormant_accounts();
  EXPECT_LE(get_max_creation_count(), 2'048U + 400);
}

TEST_F(PacingTest, LargeGroupsLeaveInSeveralSteps) {
  ObjectId container{};
  for (int count = 0; count < 3; ++count) {
    container = add_object(game::make_container({}, make_pose(400, 100)));
    proto::Object item = game::make_item({}, container, 0);
    proto::PublicState state;
    state.set_name(std::string(16'000, 'x'));
    item.mutable_data()->set_public_state(state.SerializeAsString());
    for (int item_count = 0; item_count < 150; ++item_count) add_object(item);
  }
  start_cluster();
  install_map({{west_partition, get_session("west"), 300}, {east_partition, get_session("east")}});
  ASSERT_TRUE(
      cluster_.run_until([&] { return get_object(container).partition == east_partition; }, 1s));
  EXPECT_EQ(get_max_handoff_group_count(), 3);  // Alice and two containers.
}

}  // namespace
}  // namespace nimbara::simulation
