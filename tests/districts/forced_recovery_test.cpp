// A forced recovery of one shard, whose survivor lacks the last records.
#include <gtest/gtest-spi.h>

#include "protocol/accounts.h"
#include "tests/districts/district_city.h"
#include "tests/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  nimbara.define_action('travel', function(actor, shard)
    nimbara.teleport(actor, {x = 500 + 1000 * tonumber(shard), y = 500})
  end)
  nimbara.define_action('remit', function(actor, recipient)
    nimbara.send_message(actor, recipient, 'coin', {money = 10})
  end)
  nimbara.define_action('post', function(actor, recipient)
    nimbara.send_message(actor, recipient, 'parcel', {items = actor.items})
  end)
  nimbara.define_action('claim', function(actor) nimbara.claim_key(actor.items[1], 'plate') end))";

class ForcedRecoveryTest : public testing::Test, protected DistrictCity {
 protected:
  ForcedRecoveryTest() {
    set_content(script::make_content(source));
    start_city();
    cluster.run_for(2s);
  }

  void run_script(ObjectId actor, const std::string& name, const std::string& argument = "") {
    const proto::Action action = script::make_script_action(name, {}, argument);
    EXPECT_EQ(run_action(actor, {}, action.ShortDebugString()), proto::RESULT_OK);
  }
  void travel_to_shard(ObjectId character, std::uint32_t shard) {
    run_script(character, "travel", fmt::format("text: '{}'", shard));
    wait_until([&] { return list_shards(character) == std::vector{shard}; });
  }
  void send_goods(const std::string& action, ObjectId sender, ObjectId recipient) {
    run_script(sender, action, fmt::format("object: {}", to_number(recipient)));
  }
  void expect_payment_to_arrive(ObjectId payer, ObjectId payee) {
    const std::int64_t expected_balance = find_object(payee)->data->balance() + 10;
    send_goods("remit", payer, payee);
    wait_until([&] { return are_outboxes_empty(); });
    EXPECT_EQ(find_object(payee)->data->balance(), expected_balance);
  }
  std::vector<std::uint32_t> list_shards(ObjectId id) {
    std::vector<std::uint32_t> shards;
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      if (find_authority(shard)->get_store().contains(id)) shards.push_back(shard);
    }
    return shards;
  }
  ObjectId register_account(const std::string& account) {
    proto::ToReplica request;
    request.mutable_account_request()->set_account(account);
    get_driver().send_request(0, request);
    cluster.run_for(1s);
    return find_authority(0)->find_key_owner(make_account_key(account));
  }

  ObjectId early_west_ = add_object(0, [](ObjectId id) {
    proto::Object character = game::make_character(id, make_pose(500, 500), 100);
    character.mutable_data()->set_unique_key(make_account_key("ada"));
    return character;
  });
  ObjectId late_west_ = add_character(0, make_pose(500, 500));
  ObjectId early_east_ = add_character(1, make_pose(1'500, 500));
  ObjectId late_east_ = add_character(1, make_pose(1'500, 500));
  ObjectId item_ = add_item(early_east_);
};

TEST_F(ForcedRecoveryTest, TravellerArrivesAfterALostExport) {
  lose_records(1, [&] { travel_to_shard(early_east_, 0); });
  travel_to_shard(late_east_, 0);
  EXPECT_THAT(
      find_authority(0)->get_metadata().transfers.sequences.at(ShardId{1}).later_imported_groups(),
      testing::IsEmpty());
}

TEST_F(ForcedRecoveryTest, LostExportLeavesOnlyTheExportedCopy) {
  lose_records(1, [&] { travel_to_shard(early_east_, 0); });
  EXPECT_THAT(list_shards(early_east_), testing::ElementsAre(0));
  EXPECT_THAT(list_shards(item_), testing::ElementsAre(0));
  expect_payment_to_arrive(late_east_, early_east_);
  travel_to_shard(early_east_, 1);
}

TEST_F(ForcedRecoveryTest, TravellerArrivesWithAnItemThatALostMessageDuplicated) {
  lose_records(1, [&] { send_goods("post", early_east_, late_west_); });
  travel_to_shard(late_west_, 1);
  EXPECT_THAT(list_shards(item_), testing::ElementsAre(1));
  EXPECT_EQ(find_object(item_)->holder, late_west_);
  travel_to_shard(late_east_, 0);
}

TEST_F(ForcedRecoveryTest, PaymentArrivesAfterTheSourceLostAMessage) {
  lose_records(1, [&] { expect_payment_to_arrive(early_east_, late_west_); });
  expect_payment_to_arrive(late_east_, late_west_);
}

TEST_F(ForcedRecoveryTest, PaymentArrivesAfterTheDestinationLostAMessage) {
  lose_records(1, [&] { expect_payment_to_arrive(late_west_, early_east_); });
  expect_payment_to_arrive(late_west_, late_east_);
}

TEST_F(ForcedRecoveryTest, LostImportReturnsPaymentsAndFreesTheAccount) {
  get_driver().log_in(early_west_);
  lose_records(1, [&] { travel_to_shard(early_west_, 1); });
  send_goods("remit", late_east_, early_west_);
  wait_until([&] { return are_outboxes_empty(); });
  EXPECT_EQ(find_object(late_east_)->data->balance(), 100);
  EXPECT_NE(find_object(register_account("ada")), nullptr);
}

TEST_F(ForcedRecoveryTest, DelayedImportAfterARecoveryKeepsTheAccount) {
  get_driver().log_in(early_west_);
  lose_records(1, [] {});
  stop_shard(1);
  get_driver().queue_action(early_west_, script::make_script_action("travel", {}, "text: '1'"));
  proto::ToReplica request;
  request.mutable_locate_request()->set_object(to_number(early_west_));
  for (int index = 0; index < 100; ++index) {
    if (index == 50) restart_shard(1);
    get_driver().send_request(0, request);
    cluster.run_for(200ms);
  }
  EXPECT_THAT(list_shards(early_west_), testing::SizeIs(1));
  EXPECT_EQ(register_account("ada"), early_west_);
}

TEST_F(ForcedRecoveryTest, CharacterOfALostRegistrationDoesNotRetakeTheAccount) {
  ObjectId lost_character{};
  lose_records(0, [&] {
    lost_character = register_account("bob");
    get_driver().log_in(lost_character);
    travel_to_shard(lost_character, 1);
  });
  const ObjectId later_character = register_account("bob");
  ASSERT_NE(later_character, lost_character);

  travel_to_shard(lost_character, 0);

  EXPECT_EQ(register_account("bob"), later_character);
  const Authority reloaded(find_authority(0)->take_snapshot().to_packed_proto());
  EXPECT_EQ(reloaded.find_key_owner(make_account_key("bob")), later_character);
}

TEST_F(ForcedRecoveryTest, LostIdsAreNotIssuedAgain) {
  ObjectId lost_character{};
  SessionId lost_session{};
  lose_records(0, [&] {
    lost_character = register_account("lost");
    nodes[0]->kill();
    nodes[0]->restart();
    cluster.run_for(1s);
    lost_session = find_authority(0)->get_metadata().last_session;
    nodes[0]->kill();
  });
  nodes[0]->restart();
  EXPECT_GT(register_account("later"), lost_character);
  EXPECT_GT(find_authority(0)->get_metadata().last_session, lost_session);
}

// Expected to fail: a known issue of README.md.
TEST_F(ForcedRecoveryTest, KnownDefectLostMessageDuplicatesItsItem) {
  lose_records(1, [&] { send_goods("post", early_east_, late_west_); });
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_shards(item_), testing::SizeIs(1)), "item_");
}

// Expected to fail: a known issue of README.md.
TEST_F(ForcedRecoveryTest, KnownDefectClaimThatTheDirectoryLostNeverEnds) {
  lose_records(0, [&] {
    get_driver().queue_action(early_east_, script::make_script_action("claim"));
    wait_until([&] { return !find_object(item_)->data->key_claims().empty(); });
    nodes[1]->kill();
  });
  nodes[1]->restart();
  cluster.run_for(10s);
  const int claim_count = find_object(item_)->data->key_claims_size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(claim_count, 0), "claim_count");
}

}  // namespace
}  // namespace nimbara
