// An inventory that arrives in several frames.
#include <gmock/gmock.h>

#include "tests/checker/game_run.h"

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

}  // namespace
}  // namespace nimbara::bench
