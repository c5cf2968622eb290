// A script can't borrow a group whose copy would delay every server on its route.
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

class LargeLoanTest : public testing::Test, protected DistrictCity {
 protected:
  LargeLoanTest() {
    set_content(script::make_content(R"(
      nimbara.define_action('credit', function(_, _, target) nimbara.mint_money(target, 1) end,
                            {allows_remote_target = true}))"));
    for (int bag_count = 0; bag_count < 256; ++bag_count) {
      const ObjectId bag = add_item(container_);
      for (int item_count = 0; item_count < 255; ++item_count) add_item(bag);
    }
    start_city();
  }

  const ObjectId container_ =
      add_object(0, [](ObjectId id) { return game::make_container(id, make_pose(9, 9)); });
  const ObjectId local_actor_ = add_character(0, make_pose(500, 500));
  const ObjectId distant_actor_ = add_character(3, make_pose(1500, 1500));
};

TEST_F(LargeLoanTest, OnlyAScriptOfAnotherDistrictIsRefused) {
  const std::string action = "script { name: 'credit' }";
  EXPECT_EQ(run_action(distant_actor_, container_, action), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(run_action(distant_actor_, local_actor_, action), proto::RESULT_OK);
  EXPECT_EQ(run_action(local_actor_, container_, action), proto::RESULT_OK);
  EXPECT_EQ(find_object(container_)->data->balance(), 1);
}

}  // namespace
}  // namespace nimbara
