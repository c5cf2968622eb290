// Unique keys that scripts claim for items.
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

// A ticket's balance would make it indivisible, so the outcomes are paid to its holder.
constexpr const char* source = R"(
  nimbara.define_action('issue', function(actor, key)
    nimbara.claim_key(nimbara.mint_item(actor, 'ticket'), key)
  end)
  nimbara.define_action('issue_nested', function(actor)
    nimbara.claim_key(nimbara.mint_item(nimbara.mint_item(actor, 'ticket'), 'ticket'), 'nested')
  end)
  nimbara.define_action('seize', function(actor, other)
    nimbara.transfer_item(other.items[1], other, actor)
  end)
  nimbara.on_key_claim(function(ticket, _, is_claimed)
    nimbara.mint_money(ticket.holder or ticket, is_claimed and 10 or 1)
  end))";

class KeysTest : public testing::TestWithParam<std::uint32_t>, protected DistrictCity {
 protected:
  KeysTest() {
    proto::Content content = script::make_content(source);
    proto::TypeDefinition& ticket = *content.add_types();
    ticket.set_name("ticket");
    ticket.set_kind(proto::KIND_ITEM);
    ticket.set_max_stack_size(10);
    set_content(content);
    start_city();
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  ObjectId issue_ticket(ObjectId holder, const std::string& key) {
    const proto::Action action = script::make_script_action("issue", {}, "text: '" + key + "'");
    EXPECT_EQ(run_action(holder, {}, action.ShortDebugString()), proto::RESULT_OK);
    return find_authority(find_shard(holder).value())->get_store().get_held_ids(holder).back();
  }
  std::uint32_t run_item_action(ObjectId actor, ObjectId target, const std::string& name,
                                ObjectId item) {
    return run_action(actor, target, fmt::format("{} {{ item: {} }}", name, to_number(item)));
  }
  void wait_for_balance(ObjectId id, std::int64_t balance) {
    wait_until([&] { return find_object(id)->data->balance() == balance && are_outboxes_empty(); });
  }

  ObjectId holder_ = add_character(GetParam(), make_pose(500 + 1000 * GetParam(), 500));
  ObjectId neighbour_ = add_character(GetParam(), make_pose(501 + 1000 * GetParam(), 500));
  // Has a claim in the form that release 0.2.0 saved.
  ObjectId sign_ = add_object(3, [](ObjectId id) {
    proto::Object sign = game::make_container(id, make_pose(1500, 1500));
    proto::ServerState state;
    proto::ScriptState::Trigger& trigger = *state.mutable_script()->add_triggers();
    trigger.set_type(proto::ScriptState::Trigger::TYPE_KEY_CLAIM);
    trigger.set_name("sign");
    trigger.set_subject(to_number(id));
    sign.mutable_data()->set_server_state(state.SerializeAsString());
    return sign;
  });
  ObjectId rival_ = add_character(2, make_pose(500, 1500));
};

TEST_P(KeysTest, AKeyIsUniqueInTheCityUntilItsObjectIsDeleted) {
  const ObjectId first = issue_ticket(holder_, "a");
  wait_for_balance(holder_, 110);
  issue_ticket(rival_, "a");
  wait_for_balance(rival_, 101);
  EXPECT_EQ(find_authority(0)->find_key_owner("a"), first);

  ASSERT_EQ(run_item_action(holder_, {}, "consume", first), proto::RESULT_OK);
  wait_until([&] { return are_outboxes_empty(); });

  const ObjectId second = issue_ticket(rival_, "a");
  wait_for_balance(rival_, 111);
  EXPECT_EQ(find_authority(0)->find_key_owner("a"), second);
  EXPECT_THAT(find_authority(0)->get_metadata().transfers.open_key_claims, testing::IsEmpty());
}

TEST_P(KeysTest, StacksDoNotMergeDuringOrAfterTheirClaims) {
  const ObjectId first = issue_ticket(holder_, "a");
  const ObjectId second = issue_ticket(holder_, "b");
  const std::string merge = fmt::format("merge_stacks {{ source: {} destination: {} }}",
                                        to_number(second), to_number(first));

  EXPECT_EQ(run_action(holder_, {}, merge), proto::RESULT_WRONG_KIND);
  wait_for_balance(holder_, 120);
  EXPECT_EQ(run_action(holder_, {}, merge), proto::RESULT_WRONG_KIND);
}

TEST_P(KeysTest, AClaimThatWasSavedAsATriggerGetsItsOutcome) {
  wait_for_balance(sign_, 10);
  EXPECT_EQ(find_object(sign_)->data->unique_key(), "sign");
}

INSTANTIATE_TEST_SUITE_P(Shard, KeysTest, testing::Values(0, 1));

class KeysWithoutDirectoryTest : public KeysTest {};

TEST_P(KeysWithoutDirectoryTest, AClaimFollowsItsItemToANewHolder) {
  stop_shard(0);
  const ObjectId kept = issue_ticket(holder_, "a");
  const ObjectId deleted = issue_ticket(holder_, "b");
  for (const ObjectId item : {kept, deleted}) {
    ASSERT_EQ(run_item_action(holder_, neighbour_, "give", item), proto::RESULT_OK);
  }
  ASSERT_EQ(run_item_action(neighbour_, {}, "consume", deleted), proto::RESULT_OK);

  restart_shard(0);

  wait_for_balance(neighbour_, 110);
  EXPECT_EQ(find_object(kept)->data->unique_key(), "a");
  EXPECT_EQ(find_authority(0)->find_key_owner("b"), ObjectId{});
}

TEST_P(KeysWithoutDirectoryTest, AClaimFollowsANestedItemOutOfALoan) {
  stop_shard(0);
  ASSERT_EQ(run_action(holder_, {}, "script { name: 'issue_nested' }"), proto::RESULT_OK);
  const proto::Action seizure =
      script::make_script_action("seize", {}, fmt::format("object: {}", to_number(holder_)));
  ASSERT_EQ(run_action(rival_, {}, seizure.ShortDebugString()), proto::RESULT_OK);
  const ObjectId claimant = find_authority(2)->get_store().collect_contents(rival_).at(1);

  restart_shard(0);

  wait_until([&] { return find_object(claimant)->data->unique_key() == "nested"; });
}

INSTANTIATE_TEST_SUITE_P(Shard, KeysWithoutDirectoryTest, testing::Values(1));

}  // namespace
}  // namespace nimbara
