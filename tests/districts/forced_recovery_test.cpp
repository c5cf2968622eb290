// A forced recovery of one shard, whose survivor lacks the last records.
#include "protocol/accounts.h"
#include "tests/districts/district_city.h"
#include "tests/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  nimbara.define_action('travel', function(actor, shard)
    nimbara.teleport(actor, {x = 500 + 1000 * (tonumber(shard) % 2), y = 500 + 1000 * (tonumber(shard) // 2)})
  end)
  nimbara.define_action('remit', function(actor, recipient)
    nimbara.send_message(actor, recipient, 'coin', {money = 10})
  end)
  nimbara.define_action('post', function(actor, recipient)
    nimbara.send_message(actor, recipient, 'parcel', {items = actor.items})
  end)
  nimbara.define_action('credit', function(_, target) nimbara.mint_money(target, 1) end)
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
  void expect_item_in_recovery_account(ObjectId item, std::uint32_t shard) {
    ASSERT_THAT(list_shards(item), testing::ElementsAre(shard));
    const Authority reloaded(find_authority(shard)->take_snapshot().to_packed_proto());
    EXPECT_THAT(reloaded.get_metadata().recovery_accounts,
                testing::ElementsAre(reloaded.get_store().get(item).holder));
  }
  ObjectId register_account(const std::string& account) {
    proto::ToReplica request;
    request.mutable_account_request()->set_account(account);
    get_driver().send_request(0, request);
    cluster.run_for(1s);
    return find_authority(0)->find_key_owner(make_account_key(account));
  }
  void start_loan(ObjectId borrower, ObjectId lender) {
    get_driver().queue_action(
        borrower,
        script::make_script_action("credit", {}, fmt::format("object: {}", to_number(lender))));
    wait_until([&] { return find_object(lender)->is_lent(); });
  }
  void claim_plate(ObjectId holder, ObjectId item) {
    run_script(holder, "claim");
    wait_until([&] { return find_object(item)->data->key_claims().empty(); });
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
  ObjectId west_item_ = add_item(late_west_);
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
  EXPECT_THAT(find_authority(1)->get_metadata().recovery_accounts, testing::IsEmpty());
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

TEST_F(ForcedRecoveryTest, LostImportOfALentCharacterFreesTheAccount) {
  get_driver().log_in(early_west_);
  lose_records(1, [&] {
    travel_to_shard(early_west_, 1);
    start_loan(late_west_, early_west_);
    nodes[0]->kill();
    wait_until([&] { return !find_authority(0)->get_store().get_messages().empty(); });
  });
  nodes[0]->restart();
  cluster.run_for(20s);
  EXPECT_THAT(find_authority(0)->get_store().get_messages(), testing::IsEmpty());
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

TEST_F(ForcedRecoveryTest, AccountKeepsTheCharacterOfALostRegistration) {
  ObjectId character{};
  lose_records(0, [&] {
    character = register_account("bob");
    get_driver().log_in(character);
    travel_to_shard(character, 1);
  });
  ASSERT_EQ(register_account("bob"), character);
  expect_payment_to_arrive(late_west_, character);

  travel_to_shard(character, 0);

  EXPECT_EQ(register_account("bob"), character);
  const Authority reloaded(find_authority(0)->take_snapshot().to_packed_proto());
  EXPECT_EQ(reloaded.find_key_owner(make_account_key("bob")), character);
}

TEST_F(ForcedRecoveryTest, LostGrantIsNotRepeatedWhileItsOwnersShardIsDown) {
  lose_records(0, [&] {
    claim_plate(early_east_, item_);
    cluster.run_for(1s);
    stop_shard(1);
  });
  run_script(late_west_, "claim");
  stop_shard(0);
  restart_shard(0);
  cluster.run_for(5s);
  EXPECT_EQ(register_account("bob"), ObjectId{});

  restart_shard(1);

  wait_until([&] { return find_object(west_item_)->data->key_claims().empty(); });
  EXPECT_EQ(find_object(west_item_)->data->unique_key(), "");
  EXPECT_EQ(find_authority(0)->find_key_owner("plate"), item_);
  EXPECT_NE(register_account("bob"), ObjectId{});
}

TEST_F(ForcedRecoveryTest, LostImportOfALoanUnlocksItsLender) {
  lose_records(1, [&] {
    start_loan(late_east_, late_west_);
    nodes[1]->kill();
  });
  nodes[1]->restart();
  wait_until([&] { return !find_object(late_west_)->is_lent(); }, 15s);
  expect_payment_to_arrive(late_west_, early_east_);
}

TEST_F(ForcedRecoveryTest, LoanInAStoppedShardStaysAfterARecovery) {
  lose_records(0, [] {});
  start_loan(late_east_, late_west_);
  nodes[1]->kill();
  cluster.run_for(200ms);
  stop_shard(1);
  cluster.run_for(20s);
  EXPECT_TRUE(find_object(late_west_)->is_lent());
  restart_shard(1);
  nodes[1]->restart();
  wait_until([&] { return find_object(west_item_) != nullptr; });
}

// The recovered shard has the loan again, and returns it a second time.
TEST_F(ForcedRecoveryTest, RepeatedReturnOfALoanChangesNothing) {
  start_loan(late_east_, late_west_);
  for (SimulatedHost* node : nodes) node->kill();
  lose_records(1, [&] {
    for (SimulatedHost* node : nodes) node->restart();
    wait_until([&] { return find_object(late_west_)->data->balance() == 101; });
    send_goods("post", late_west_, early_west_);
    send_goods("remit", late_west_, early_west_);
  });
  cluster.run_for(5s);
  EXPECT_EQ(find_object(west_item_)->holder, early_west_);
  EXPECT_LT(find_object(late_west_)->data->balance(), 100);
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

TEST_F(ForcedRecoveryTest, LostMessageLeavesOnlyTheRecipientsItem) {
  lose_records(1, [&] { send_goods("post", early_east_, late_west_); });
  EXPECT_THAT(list_shards(item_), testing::ElementsAre(0));
}

// The right sum is 200.
TEST_F(ForcedRecoveryTest, KnownDefectLostMessageDuplicatesItsMoney) {
  lose_records(1, [&] { expect_payment_to_arrive(early_east_, late_west_); });
  EXPECT_EQ(find_object(early_east_)->data->balance() + find_object(late_west_)->data->balance(),
            210);
}

// Only one shard should have the item.
TEST_F(ForcedRecoveryTest, KnownDefectItemThatChangesBeforeTheReconciliationExistsTwice) {
  lose_records(1, [&] {
    send_goods("post", early_east_, late_west_);
    cluster.run_for(1s);
    stop_shard(0);
  });
  cluster.run_for(10s);
  get_driver().forget_results(early_east_);
  send_goods("post", early_east_, late_east_);
  restart_shard(0);
  cluster.run_for(5s);
  EXPECT_THAT(list_shards(item_), testing::ElementsAre(0, 1));
}

// Gateways use the copy with the higher epoch.
TEST_F(ForcedRecoveryTest, DuplicatedRootWithTheHigherEpochKeepsItsItem) {
  get_driver().log_in(early_west_);
  lose_records(1, [&] {
    travel_to_shard(early_east_, 0);
    send_goods("post", early_east_, early_west_);
    send_goods("post", early_west_, early_east_);
    cluster.run_for(1s);
    stop_shard(0);
  });
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    nodes[1]->kill();
    nodes[1]->restart();
    cluster.run_for(5s);
  }
  restart_shard(0);
  cluster.run_for(5s);
  ASSERT_THAT(list_shards(early_east_), testing::Contains(1));
  EXPECT_THAT(list_shards(item_), testing::Contains(1));
}

TEST_F(ForcedRecoveryTest, ItemThatADiscardedRootSentInALostRecordIsRecovered) {
  lose_records(1, [&] {
    send_goods("post", early_east_, late_east_);
    travel_to_shard(early_east_, 0);
  });
  EXPECT_THAT(list_shards(early_east_), testing::ElementsAre(0));
  expect_item_in_recovery_account(item_, 1);
}

TEST_F(ForcedRecoveryTest, ItemThatADiscardedRootReceivedAfterTheLossIsRecovered) {
  lose_records(1, [&] {
    travel_to_shard(late_east_, 0);
    cluster.run_for(1s);
    stop_shard(0);
  });
  cluster.run_for(10s);
  send_goods("post", early_east_, late_east_);
  restart_shard(0);
  cluster.run_for(5s);
  expect_item_in_recovery_account(item_, 1);
}

// The right sum is 200.
TEST_F(ForcedRecoveryTest, KnownDefectDiscardedRootLosesMoneyThatOnlyItHas) {
  lose_records(1, [&] {
    send_goods("remit", early_east_, late_east_);
    travel_to_shard(early_east_, 0);
  });
  EXPECT_EQ(find_object(early_east_)->data->balance() + find_object(late_east_)->data->balance(),
            190);
}

TEST_F(ForcedRecoveryTest, RepeatedMessageLeavesItsItemWithTheLaterHolder) {
  stop_shard(0);
  send_goods("post", early_east_, late_west_);
  lose_records(1, [&] {
    restart_shard(0);
    wait_until([&] { return find_leader(0) != nullptr; });
    wait_until([&] { return find_authority(0)->get_store().contains(item_); });
    send_goods("post", late_west_, early_west_);
  });
  wait_until([&] { return are_outboxes_empty(); });
  EXPECT_EQ(find_object(item_)->holder, early_west_);
}

TEST_F(ForcedRecoveryTest, ClaimThatTheDirectoryLostIsDecided) {
  lose_records(0, [&] {
    get_driver().queue_action(early_east_, script::make_script_action("claim"));
    wait_until([&] { return !find_object(item_)->data->key_claims().empty(); });
    nodes[1]->kill();
  });
  nodes[1]->restart();
  cluster.run_for(10s);
  EXPECT_EQ(find_object(item_)->data->key_claims_size(), 0);
  EXPECT_EQ(find_object(item_)->data->unique_key(), "plate");
}

class LostLinkTest : public testing::Test, protected DistrictCity {};

// The state after the cancellation of a loan that had the container's half of the link.
TEST_F(LostLinkTest, PendingLinkOfOnlyOneRootIsRemoved) {
  const ObjectId container =
      add_object(1, [](ObjectId id) { return game::make_container(id, make_pose(1'005, 500)); });
  const ObjectId player = add_object(0, [&](ObjectId id) {
    proto::Object character = game::make_character(id, make_pose(999, 500), 100);
    character.set_layers(proto::LAYER_FINE | proto::LAYER_COARSE);
    proto::ServerState state;
    state.add_pending_links(to_number(container));
    character.mutable_data()->set_server_state(state.SerializeAsString());
    return character;
  });
  start_city();
  get_driver().log_in(player);
  EXPECT_EQ(run_action(player, {}, "chat { text: 'hello' }"), proto::RESULT_OK);
  EXPECT_THAT(find_object(player)->data->links(), testing::IsEmpty());
}

}  // namespace
}  // namespace nimbara
