// An inventory that arrives in several frames.
#include <gmock/gmock.h>

#include "tests/unit/checker/game_run.h"

namespace nimbara::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;

class LargeInventoryTest : public testing::Test {
 protected:
  LargeInventoryTest() {
    run_.run_action(actor_id, {}, "dismount {}");
    growth_ = run_.get_last_batch().add_transactions()->add_operations()->mutable_update();
    growth_->set_object(10);
    proto::PublicState state;
    state.set_name(std::string(800'000, 'x'));
    growth_->set_public_state(state.SerializeAsString());
    first_part_ = &run_.get_client(actor_id).private_updates.back();
    first_part_->items.pop_back();
    first_part_->is_incomplete = true;
    run_.run_action(actor_id, {}, "dismount {}");
  }

  void expect_violation(const std::string& text) const {
    EXPECT_THAT(run_.list_safety_violations(), Contains(HasSubstr(text)));
  }

  GameRun run_;
  proto::Operation::Update* growth_ = nullptr;
  PrivateUpdate* first_part_ = nullptr;
};

TEST_F(LargeInventoryTest, AcceptsMissingItemOnlyWithTheFlag) {
  EXPECT_THAT(run_.list_safety_violations(), testing::IsEmpty());
  first_part_->is_incomplete = false;
  expect_violation("is not the saved");
}

TEST_F(LargeInventoryTest, DetectsUnsavedItemInAPart) {
  first_part_->items.push_back(ObjectId{12});
  expect_violation("is not the saved");
}

TEST_F(LargeInventoryTest, DetectsTheFlagOnASmallInventory) {
  growth_->clear_public_state();
  expect_violation("fits in one frame");
}

TEST_F(LargeInventoryTest, DetectsTheFlagAfterTheDrain) {
  run_.get_client(actor_id).private_updates.back().is_incomplete = true;
  expect_violation("after the drain");
}

// The indexes span several blocks of the std::deque that has the updates.
TEST(LentInventoryTest, AcceptsTheFlagOnlyInTheFirstUpdateOfALogin) {
  GameRun run;
  run.run_action(actor_id, {}, "dismount {}");
  auto& lend = *run.get_last_batch().add_transactions()->add_operations()->mutable_lend();
  lend.set_id(to_number(make_object_id(ShardId{}, SessionId{2}, 1)));
  lend.set_root(to_number(actor_id));
  lend.set_borrower(to_number(distant_id));
  ClientHistory& client = run.get_client(actor_id);
  const PrivateUpdate complete = client.private_updates.back();
  const PrivateUpdate incomplete{
      complete.time + 2ms, complete.balance, {}, complete.tick, /*is_incomplete=*/true};
  const auto has_violation = Contains(HasSubstr("fits in one frame"));

  for (std::size_t index = 1; index < 50; ++index) {
    SCOPED_TRACE(index);
    client.private_updates.assign(index, complete);
    client.private_updates.push_back(incomplete);
    client.connection_events = {{ConnectionEventType::login_scheduled, complete.time - 1ms}};
    EXPECT_THAT(run.list_safety_violations(), has_violation);
    client.connection_events.push_back({ConnectionEventType::login_scheduled, complete.time + 1ms});
    EXPECT_THAT(run.list_safety_violations(), testing::Not(has_violation));
  }
}

}  // namespace
}  // namespace nimbara::bench
