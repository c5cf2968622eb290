// A forced recovery of one shard, whose survivor lacks the last records.
#include <gtest/gtest-spi.h>

#include <random>

#include "authority/repair/cut_repair.h"
#include "authority/reshard/resharding.h"
#include "authority/state/cut_verification.h"
#include "core/recovery_term.h"
#include "log_client/log_link.h"
#include "log_store/dump.h"
#include "protocol/codec/accounts.h"
#include "protocol/shard.pb.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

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
  nimbara.define_action('seize', function(actor, target) nimbara.transfer_item(target.items[1], target, actor) end)
  nimbara.define_action('hand_over', function(actor, target)
    for _, item in ipairs(actor.items) do nimbara.transfer_item(item, actor, target) end
  end)
  nimbara.define_action('fill', function(actor, count) nimbara.mint_item(actor, 'water', tonumber(count)) end)
  nimbara.define_action('pour', function(actor, target)
    for _, item in ipairs(actor.items) do
      if item.type == 'water' then return nimbara.transfer_item(item, actor, target, math.min(item.quantity, 3)) and nil end
    end
  end)
  nimbara.define_action('merge', function(actor) nimbara.merge_stacks(actor.items[1], actor.items[2]) end)
  nimbara.define_action('discard', function(actor) nimbara.delete_object(actor.items[1]) end)
  nimbara.define_action('tow', function(_, target) nimbara.teleport(target, {x = 500, y = 500}) end)
  nimbara.define_action('scrap', function(_, target) nimbara.delete_object(target) end)
  nimbara.define_action('set_weather', function() nimbara.set_world_field('weather', 'rain') end)
  nimbara.define_action('find_account', function() nimbara.find_by_key('account:ada') end)
  nimbara.define_action('list_players', function() nimbara.list_online_players() end)
  nimbara.define_action('search_border', function() nimbara.find_nearby({x = 1000, y = 500}, 10) end)
  nimbara.define_action('claim', function(actor) nimbara.claim_key(actor.items[1], 'plate') end))";

// Sends one message to a replica, like the leader of another shard.
class ShardMessageSender final : public Process {
 public:
  ShardMessageSender(Environment& environment, const std::string& address,
                     const proto::ShardMessage& message)
      : environment_(environment) {
    envelope_.set_shard_message(message.SerializeAsString());
    std::ignore = environment.dial(address);
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& /*peer*/) override {
    environment_.send(connection, make_peer_hello());
    environment_.send(connection, envelope_.SerializeAsString());
  }
  void handle_message(ConnectionId /*connection*/, std::string_view /*bytes*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}
  Instant poll() override { return Instant::max(); }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

 private:
  Environment& environment_;
  proto::ToReplica envelope_;
};

class ForcedRecoveryTest : public testing::Test, protected DistrictCity {
 protected:
  ForcedRecoveryTest() {
    proto::Content content = script::make_content(source);
    *content.add_world_fields() =
        script::parse_text<proto::FieldDefinition>("name: 'weather' type: TYPE_TEXT");
    set_content(content);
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
  bool is_fenced(std::uint32_t shard) {
    return find_authority(shard)->get_metadata().transfers.is_fenced;
  }
  RepairedCut repair_shards() {
    std::vector<AuthoritySnapshot> snapshots(shard_count);
    for (std::uint32_t shard = 0; shard < shard_count; ++shard)
      snapshots[shard] = find_authority(shard)->take_snapshot();
    return repair_cut(snapshots);
  }
  // As `nimbara restore --from-replicas`, which also reads the stored records.
  void repair_city_from_logs() {
    std::vector<AuthoritySnapshot> snapshots;
    std::vector<TransferLog> logs(shard_count);
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      const auto observer = std::bind_front(&TransferLog::add_record, &logs[shard]);
      snapshots.push_back(replay_stored_log(*find_leader(shard)->disk, {"/data"}, observer)
                              .authority.take_snapshot());
    }
    RepairedCut cut = repair_cut(snapshots, [&] { return logs; });
    EXPECT_THAT(cut.gaps, testing::Not(testing::IsEmpty()));
    losses_ = cut.losses;
    restore_shards(std::move(cut.states));
    cluster.run_for(2s);
  }
  // Runs the action `name` once `shard` has records that its forced recovery then loses.
  void expect_read_gap(std::uint32_t shard, ObjectId actor, const std::string& name) {
    lose_records(shard, [&] {
      cluster.run_for(200ms);
      run_script(actor, name);
    });
    EXPECT_TRUE(is_fenced(shard));
    EXPECT_THAT(repair_shards().gaps, testing::Contains(HasSubstr("has read")));
  }
  // Expects that `shard` stays fenced for expected_gap, and restarts the city from a repaired cut.
  void repair_city(std::uint32_t shard, const std::string& expected_gap) {
    cluster.run_for(2s);
    EXPECT_TRUE(is_fenced(shard));
    EXPECT_EQ(count_open_sessions(shard), 0U);
    RepairedCut cut = repair_shards();
    EXPECT_THAT(cut.gaps, testing::Contains(HasSubstr(expected_gap)));
    losses_ = cut.losses;
    restore_shards(std::move(cut.states));
  }
  ObjectId register_account(const std::string& account) {
    proto::ToReplica request;
    request.mutable_account_request()->set_account(account);
    get_driver().send_request(0, request);
    cluster.run_for(1s);
    return find_authority(0)->find_key_owner(make_account_key(account));
  }
  void start_loan(ObjectId borrower, ObjectId lender, const std::string& action = "credit") {
    get_driver().queue_action(
        borrower,
        script::make_script_action(action, {}, fmt::format("object: {}", to_number(lender))));
    wait_until([&] { return find_object(lender)->is_lent(); });
  }
  void claim_plate(ObjectId holder, ObjectId item) {
    run_script(holder, "claim");
    wait_until([&] { return find_object(item)->data->key_claims().empty(); });
  }

  proto::ObserveShard get_position(std::uint32_t shard) {
    return get_served_position(find_authority(shard)->get_metadata());
  }
  // Returns whether late_east_ gives 10 to early_east_ for a transfer at `position`.
  bool try_return(const proto::ObserveShard& position) {
    const std::int64_t balance = find_object(early_east_)->data->balance();
    EXPECT_EQ(run_action(late_west_, late_east_,
                         fmt::format("staff {{ staff_name: 'sam' reason: 'theft' restore {{ "
                                     "recipient: {} amount: 10 transfer_position {{ {} }} }} }}",
                                     to_number(early_east_), position.ShortDebugString())),
              proto::RESULT_OK);
    cluster.run_for(1s);
    return find_object(early_east_)->data->balance() != balance;
  }
  void expect_item_in_recovery_account(ObjectId item) {
    ASSERT_THAT(list_shards(item), testing::SizeIs(1));
    EXPECT_THAT(find_authority(list_shards(item)[0])->get_metadata().recovery_accounts,
                ElementsAre(find_object(item)->holder));
    EXPECT_THAT(losses_, testing::Contains(HasSubstr(fmt::format("item {} (", to_number(item)))));
  }
  // Returns the units of all items, after the recovery accounts have got theirs.
  std::int64_t count_units() {
    wait_until([&] { return are_outboxes_empty(); });
    std::int64_t count = 0;
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      const proto::ShardState state = find_authority(shard)->take_snapshot().to_proto();
      for (const proto::Object& object : state.objects()) count += object.data().quantity();
    }
    return count;
  }
  // Returns the surplus of `goods` that the last repair has reported.
  [[nodiscard]] std::int64_t find_surplus(const std::string& goods) const {
    constexpr std::string_view prefix = "the city has ";
    for (const std::string& line : losses_) {
      if (line.starts_with(prefix) && line.find(goods + " more than") != std::string::npos)
        return std::stoll(line.substr(prefix.size()));
    }
    return 0;
  }

  std::vector<std::string> losses_;  // The losses that the last repair has reported.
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
  ObjectId east_container_ =
      add_object(1, [](ObjectId id) { return game::make_container(id, make_pose(1'500, 500)); });
};

TEST_F(ForcedRecoveryTest, ShardResumesAfterALocalLoss) {
  expect_payment_to_arrive(late_east_, late_west_);
  lose_records(1, [&] { expect_payment_to_arrive(early_east_, late_east_); });
  EXPECT_EQ(find_object(early_east_)->data->balance(), 100);
  expect_payment_to_arrive(late_east_, late_west_);
  expect_payment_to_arrive(late_west_, late_east_);
  EXPECT_EQ(count_inventory().balance, 400);
}

TEST_F(ForcedRecoveryTest, ShardIsFencedUntilEveryShardHasAnswered) {
  lose_records(1, [&] { stop_shard(2); });
  send_goods("remit", late_west_, late_east_);
  stop_shard(1);
  for (Replica& replica : replicas) replica.options.is_recovery_forced = false;
  restart_shard(1);
  cluster.run_for(10s);
  EXPECT_EQ(count_open_sessions(1), 0U);
  EXPECT_EQ(find_authority(1)->get_metadata().transfers.get_last_imported_sequence({}), 0U);

  restart_shard(2);

  wait_until([&] { return find_object(late_east_)->data->balance() == 110; });
}

TEST_F(ForcedRecoveryTest, ImportFromBeforeTheRecoveryIsDropped) {
  lose_records(1, [] {});
  int sender_count = 0;
  const auto try_import = [&](std::uint32_t recovery_count) {
    proto::ShardMessage message;
    message.set_source_shard(1);
    message.set_recovery_count(recovery_count);
    proto::ForwardedMessage& notice = *message.mutable_import_entries()->add_messages();
    notice.set_sequence(1);
    notice.set_deleted_object(999);
    cluster.add_host(fmt::format("sender-{}:1", ++sender_count), Role::replica)
        .start([message, address = find_leader(0)->options.address](Environment& environment) {
          return std::make_unique<ShardMessageSender>(environment, address, message);
        });
    cluster.run_for(1s);
    return find_authority(0)->get_metadata().transfers.get_last_imported_sequence(ShardId{1}) == 1;
  };
  EXPECT_FALSE(try_import(0));
  find_leader(0)->host->kill();
  cluster.run_for(3s);
  EXPECT_FALSE(try_import(0));
  EXPECT_TRUE(try_import(1));
}

TEST_F(ForcedRecoveryTest, OtherShardsServeBesideAFencedOne) {
  lose_records(1, [&] { travel_to_shard(early_east_, 0); });
  const Term term = find_leader(0)->host->get_process<ReplicaProcess>()->get_raft_status().term;
  cluster.run_for(30s);
  travel_to_shard(late_west_, 2);
  EXPECT_TRUE(is_fenced(1));
  EXPECT_EQ(find_leader(0)->host->get_process<ReplicaProcess>()->get_raft_status().term, term);
}

TEST_F(ForcedRecoveryTest, LostExportIsNotServedWhileItsDestinationIsDown) {
  lose_records(1, [&] {
    travel_to_shard(early_east_, 0);
    cluster.run_for(1s);
    stop_shard(0);
  });
  cluster.run_for(10s);
  EXPECT_EQ(count_open_sessions(1), 0U);
  restart_shard(0);

  repair_city(1, "shard 1 lacks the departure of groups that shard 0 has imported (count: 1)");

  EXPECT_THAT(list_shards(early_east_), ElementsAre(0));
  EXPECT_THAT(list_shards(item_), ElementsAre(0));
  EXPECT_THAT(find_authority(1)->get_metadata().recovery_accounts, testing::IsEmpty());
  expect_payment_to_arrive(late_east_, early_east_);
  travel_to_shard(early_east_, 1);
}

TEST_F(ForcedRecoveryTest, LostMessageLeavesOnlyTheRecipientsItem) {
  lose_records(1, [&] { send_goods("post", early_east_, late_west_); });
  repair_city(1, "the sending of messages");
  EXPECT_THAT(list_shards(item_), ElementsAre(0));
  travel_to_shard(late_west_, 1);
  EXPECT_EQ(find_object(item_)->holder, late_west_);
}

TEST_F(ForcedRecoveryTest, JointRecoveryFencesOnlyTheShardWithAGap) {
  lose_records(1, [&] {
    send_goods("post", early_east_, late_west_);
    lose_records(0, [&] { stop_shard(2); });
  });
  ASSERT_TRUE(is_fenced(0));
  restart_shard(2);
  wait_until([&] { return !is_fenced(0); });
  repair_city(1, "the sending of messages");
  EXPECT_THAT(list_shards(item_), ElementsAre(0));
}

TEST_F(ForcedRecoveryTest, SecondRecoveryKeepsTheFence) {
  lose_records(1, [&] { expect_payment_to_arrive(late_west_, early_east_); });
  for (Replica& replica : replicas) replica.options.is_recovery_forced = false;
  lose_records(1, [] {});
  repair_city(1, "shard 1 lacks the import of messages that shard 0 has released (count: 1)");
  expect_payment_to_arrive(late_west_, late_east_);
}

TEST_F(ForcedRecoveryTest, LostImportReturnsPaymentsAndFreesTheAccount) {
  get_driver().log_in(early_west_);
  lose_records(1, [&] { travel_to_shard(early_west_, 1); });
  repair_city(1, "the import of groups");
  EXPECT_THAT(losses_, ElementsAre(HasSubstr("with the key 'account:ada' is in no shard")));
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
  repair_city(1, "the import of groups");
  EXPECT_THAT(losses_, testing::Contains(HasSubstr("with the key 'account:ada' is in no shard")));
  EXPECT_THAT(find_authority(0)->get_store().get_messages(), testing::IsEmpty());
  EXPECT_NE(find_object(register_account("ada")), nullptr);
}

TEST_F(ForcedRecoveryTest, FencedDirectoryRegistersNoAccount) {
  lose_records(0, [&] { stop_shard(1); });
  EXPECT_EQ(register_account("bob"), ObjectId{});
  restart_shard(1);
  wait_until([&] { return !is_fenced(0); });
  cluster.run_for(1s);
  EXPECT_NE(register_account("bob"), ObjectId{});
}

TEST_F(ForcedRecoveryTest, RootIsFoundAfterALostTransit) {
  lose_records(1, [&] {
    travel_to_shard(late_west_, 1);
    travel_to_shard(late_west_, 3);
  });
  repair_city(1, "the import of groups");
  expect_payment_to_arrive(late_east_, late_west_);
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
  repair_city(0, "the departure of groups");
  ASSERT_EQ(register_account("bob"), character);
  get_driver().log_in(character);
  get_driver().forget_results(character);
  expect_payment_to_arrive(late_west_, character);

  travel_to_shard(character, 0);

  EXPECT_EQ(register_account("bob"), character);
  const Authority reloaded(find_authority(0)->take_snapshot().to_packed_proto());
  EXPECT_EQ(reloaded.find_key_owner(make_account_key("bob")), character);
}

TEST_F(ForcedRecoveryTest, LostGrantIsNotRepeated) {
  lose_records(0, [&] { claim_plate(early_east_, item_); });
  repair_city(0, "that shard 1 has read for a key claim");
  claim_plate(late_west_, west_item_);
  EXPECT_EQ(find_object(west_item_)->data->unique_key(), "");
  EXPECT_EQ(find_authority(0)->find_key_owner("plate"), item_);
}

// The survivor has the claim's first notice, and its second is never sent, so the sequences agree.
TEST_F(ForcedRecoveryTest, LostDecisionOfAKeyClaimIsAGap) {
  claim_plate(late_west_, west_item_);
  travel_to_shard(late_west_, 2);
  cluster.run_for(1s);
  stop_shard(2);
  run_script(early_east_, "claim");
  lose_records(0, [&] {
    restart_shard(2);
    wait_until([&] {
      return find_authority(1)->get_metadata().transfers.get_sequences({}).observed_index() != 0;
    });
    nodes[1]->kill();
  });
  EXPECT_TRUE(is_fenced(0));
  EXPECT_THAT(repair_shards().gaps,
              ElementsAre(HasSubstr("that shard 1 has read for a key claim")));
}

TEST_F(ForcedRecoveryTest, QueryOfALostRecordIsAGap) {
  expect_read_gap(1, late_west_, "list_players");
}

TEST_F(ForcedRecoveryTest, KeyLookupOfALostRecordIsAGap) {
  expect_read_gap(0, late_east_, "find_account");
}

TEST_F(ForcedRecoveryTest, SearchAcrossABorderIsAGap) {
  expect_read_gap(1, late_west_, "search_border");
}

TEST_F(ForcedRecoveryTest, LostAssignmentOfAWorldFieldIsAGap) {
  expect_read_gap(1, late_east_, "set_weather");
}

TEST_F(ForcedRecoveryTest, ReadsOfSurvivingRecordsAndALostReservationAreNoGap) {
  for (const char* name : {"list_players", "search_border"}) run_script(late_west_, name);
  lose_records(1, [&] { run_script(late_west_, "set_weather"); });
  EXPECT_FALSE(is_fenced(1));
  for (const char* name : {"list_players", "search_border"}) run_script(late_west_, name);
  EXPECT_THAT(rejections, testing::IsEmpty());
}

TEST_F(ForcedRecoveryTest, RepairCompletesLostImportsAndDebitsLostSendings) {
  get_driver().log_in(early_west_);
  lose_records(1, [&] {
    send_goods("post", late_west_, late_east_);
    expect_payment_to_arrive(late_west_, late_east_);
    for (int count = 0; count < 2; ++count) expect_payment_to_arrive(early_east_, early_west_);
    travel_to_shard(early_west_, 1);
  });

  repair_city_from_logs();

  EXPECT_EQ(find_object(west_item_)->holder, late_east_);
  EXPECT_EQ(find_object(late_west_)->data->balance(), 90);
  EXPECT_EQ(find_object(late_east_)->data->balance(), 110);
  EXPECT_EQ(find_object(early_east_)->data->balance(), 80);
  ASSERT_THAT(list_shards(early_west_), ElementsAre(1));
  EXPECT_EQ(find_object(early_west_)->data->balance(), 120);
}

TEST_F(ForcedRecoveryTest, RepairDeliversNoMessageThatLostRecordsHaveReturned) {
  lose_records(1, [&] { send_goods("remit", late_west_, item_); });

  repair_city_from_logs();

  EXPECT_EQ(find_object(late_west_)->data->balance(), 100);
  EXPECT_EQ(count_inventory().balance, 400);
}

TEST_F(ForcedRecoveryTest, RepairDebitsOnlyThePaymentsAfterTheSendersLastDeparture) {
  lose_records(1, [&] {
    expect_payment_to_arrive(early_east_, late_west_);
    travel_to_shard(early_east_, 0);
    travel_to_shard(early_east_, 1);
    expect_payment_to_arrive(early_east_, late_west_);
  });

  repair_city_from_logs();

  EXPECT_EQ(find_object(early_east_)->data->balance(), 80);
  EXPECT_EQ(count_inventory().balance, 400);
}

TEST_F(ForcedRecoveryTest, RepairDeliversOnlyThePaymentsAfterTheTargetsLastDeparture) {
  lose_records(1, [&] {
    expect_payment_to_arrive(late_west_, early_east_);
    travel_to_shard(early_east_, 0);
    travel_to_shard(early_east_, 1);
    expect_payment_to_arrive(late_west_, early_east_);
  });

  repair_city_from_logs();

  EXPECT_EQ(find_object(early_east_)->data->balance(), 120);
  EXPECT_EQ(count_inventory().balance, 400);
}

TEST_F(ForcedRecoveryTest, RepairDebitsMoneyThatTheSenderHasYetToGet) {
  lose_records(1, [&] {
    for (int count = 0; count < 2; ++count) expect_payment_to_arrive(late_west_, early_east_);
    for (int count = 0; count < 12; ++count) expect_payment_to_arrive(early_east_, late_west_);
  });

  repair_city_from_logs();

  EXPECT_EQ(find_object(early_east_)->data->balance(), 0);
  EXPECT_EQ(count_inventory().balance, 400);
}

TEST_F(ForcedRecoveryTest, RepairGivesALenderTheOutcomesOfItsLostLoans) {
  lose_records(1, [&] {
    for (const char* action : {"credit", "seize", "credit"}) {
      send_goods(action, late_west_, early_east_);
      wait_until([&] { return !find_object(early_east_)->is_lent(); });
    }
    send_goods("hand_over", late_west_, early_east_);
    wait_until([&] { return !find_object(early_east_)->is_lent(); });
  });

  repair_city_from_logs();

  EXPECT_EQ(find_object(early_east_)->data->balance(), 102);
  EXPECT_FALSE(find_object(early_east_)->is_lent());
  EXPECT_EQ(find_object(item_)->holder, early_east_);
  EXPECT_EQ(find_object(west_item_)->holder, early_east_);
}

TEST_F(ForcedRecoveryTest, RepairRecoversAnItemThatLostRecordsTookFromALoan) {
  lose_records(1, [&] {
    send_goods("seize", late_east_, late_west_);
    wait_until([&] { return !find_object(late_west_)->is_lent(); });
  });

  repair_city_from_logs();

  expect_item_in_recovery_account(west_item_);
}

TEST_F(ForcedRecoveryTest, RepairRecoversAnItemThatAVisitorHasLeftInLostRecords) {
  lose_records(1, [&] {
    travel_to_shard(late_west_, 1);
    send_goods("hand_over", late_west_, late_east_);
    travel_to_shard(late_west_, 0);
  });

  repair_city_from_logs();

  expect_item_in_recovery_account(west_item_);
}

TEST_F(ForcedRecoveryTest, RepairRevivesNoItemThatHasLeftTheShardAgain) {
  lose_records(1, [&] {
    travel_to_shard(late_west_, 1);
    travel_to_shard(late_west_, 0);
    run_script(late_west_, "discard");
  });

  repair_city_from_logs();

  EXPECT_FALSE(count_inventory().copy_counts.contains(to_number(west_item_)));
}

TEST_F(ForcedRecoveryTest, RepairRevivesNoObjectThatAnotherShardHasDeleted) {
  lose_records(1, [&] {
    travel_to_shard(early_east_, 0);
    run_script(early_east_, "discard");
    run_script(late_east_, "tow", fmt::format("object: {}", to_number(east_container_)));
    wait_until([&] { return list_shards(east_container_) == std::vector{0U}; });
    run_script(late_west_, "scrap", fmt::format("object: {}", to_number(east_container_)));
  });

  repair_city_from_logs();

  EXPECT_THAT(list_shards(item_), testing::IsEmpty());
  EXPECT_THAT(list_shards(east_container_), testing::IsEmpty());
}

TEST_F(ForcedRecoveryTest, RepairDeliversAPaymentThatFollowedItsTargetsDeparture) {
  lose_records(1, [&] {
    expect_payment_to_arrive(late_west_, early_east_);
    // The second payment is delayed once shard 0 has chosen its route.
    observe_record = [&](const Authority&, const proto::Record&, const ApplyResult& result) {
      if (!result.forwarded_messages.empty()) block_shard_dials(0, 1);
    };
    send_goods("remit", late_west_, early_east_);
    cluster.run_for(200ms);
    observe_record = nullptr;
    travel_to_shard(early_east_, 3);
    stop_shard(3);
    cluster.get_network().heal();
    wait_until([&] {
      return find_authority(1)->get_metadata().transfers.get_last_imported_sequence({}) == 2;
    });
  });
  restart_shard(3);
  cluster.run_for(3s);

  repair_city_from_logs();

  EXPECT_EQ(find_object(early_east_)->data->balance(), 120);
  EXPECT_EQ(count_inventory().balance, 400);
}

// The edit of the state stands for a handler of an edit that shard 1 had yet to copy.
TEST_F(ForcedRecoveryTest, PlayerAwaitsNoLostEditAfterARepair) {
  lose_records(0, [&] { travel_to_shard(late_west_, 1); });
  ASSERT_TRUE(is_fenced(0));
  std::vector<AuthoritySnapshot> snapshots;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    proto::ShardState state = find_authority(shard)->take_snapshot().to_proto();
    for (proto::Object& object : *state.mutable_objects()) {
      if (shard != 1 || ObjectId{object.id()} != late_west_) continue;
      proto::ServerState server_state = game::get_server_state(object.data());
      server_state.mutable_script()->set_definition_version(state.definition().version() + 1);
      object.mutable_data()->set_server_state(server_state.SerializeAsString());
    }
    snapshots.push_back(Authority(state).take_snapshot());
  }

  restore_shards(repair_cut(snapshots).states);

  claim_plate(late_west_, west_item_);
  EXPECT_EQ(find_object(west_item_)->data->unique_key(), "plate");
}

TEST_F(ForcedRecoveryTest, ReturnAppliesOnlyIfItsTransferHasSurvived) {
  expect_payment_to_arrive(early_east_, late_east_);
  const proto::ObserveShard surviving_position = get_position(1);
  proto::ObserveShard lost_position;
  lose_records(1, [&] {
    expect_payment_to_arrive(early_east_, late_east_);
    lost_position = get_position(1);
  });

  EXPECT_FALSE(try_return(lost_position));
  EXPECT_TRUE(try_return(surviving_position));
  EXPECT_TRUE(try_return(get_position(1)));
}

TEST_F(ForcedRecoveryTest, ReturnOfALostTransferOfAnotherShardIsRefused) {
  proto::ObserveShard lost_position;
  lose_records(2, [&] {
    cluster.run_for(200ms);
    lost_position = get_position(2);
  });

  EXPECT_FALSE(try_return(lost_position));
  EXPECT_TRUE(try_return(get_position(2)));
}

TEST_F(ForcedRecoveryTest, RepairRecoversNoStackThatLostRecordsHaveMerged) {
  get_driver().log_in(early_west_);
  run_script(early_west_, "fill", "text: '4'");
  run_script(late_east_, "fill", "text: '5'");
  const std::int64_t expected_count = count_units();
  lose_records(1, [&] {
    send_goods("post", early_west_, late_east_);
    wait_until([&] { return find_authority(1)->get_store().get_held_ids(late_east_).size() == 2; });
    run_script(late_east_, "merge");
    travel_to_shard(late_east_, 0);
  });

  repair_city_from_logs();

  EXPECT_EQ(count_units(), expected_count);
}

TEST_F(ForcedRecoveryTest, RepairRecoversTheUnmergedPartOfAStackOfADroppedHolder) {
  for (const char* count : {"text: '4'", "text: '7'"}) run_script(late_east_, "fill", count);
  ASSERT_THAT(find_authority(1)->get_store().get_held_ids(late_east_), testing::SizeIs(2));
  const std::int64_t expected_count = count_units();
  lose_records(1, [&] {
    run_script(late_east_, "merge");
    send_goods("pour", late_east_, early_east_);
    travel_to_shard(late_east_, 0);
  });

  repair_city_from_logs();

  EXPECT_EQ(count_units(), expected_count);
}

TEST_F(ForcedRecoveryTest, NewStackDisplacesNoRecoveredOne) {
  get_driver().log_in(early_west_);
  run_script(early_west_, "fill", "text: '3'");
  const std::int64_t expected_count = count_units() + 3;
  lose_records(1, [&] {
    travel_to_shard(early_west_, 1);
    send_goods("pour", early_west_, late_east_);
    run_script(early_west_, "fill", "text: '3'");
    travel_to_shard(early_west_, 0);
  });

  repair_city_from_logs();

  EXPECT_EQ(count_units(), expected_count);
}

TEST_F(ForcedRecoveryTest, RepairRecoversWhatALeavingPlayerHasGivenInLostRecords) {
  run_script(late_east_, "fill", "text: '8'");
  const std::int64_t expected_count = count_units();
  lose_records(1, [&] {
    expect_payment_to_arrive(late_east_, early_east_);
    send_goods("pour", late_east_, early_east_);
    travel_to_shard(late_east_, 0);
  });

  repair_city_from_logs();

  EXPECT_EQ(count_units(), expected_count);
  EXPECT_EQ(count_inventory().balance, 400);
  const std::vector<ObjectId>& accounts = find_authority(0)->get_metadata().recovery_accounts;
  ASSERT_THAT(accounts, testing::SizeIs(1));
  EXPECT_EQ(find_object(accounts[0])->data->balance(), 10);
}

class RandomRepairTest : public ForcedRecoveryTest, public testing::WithParamInterface<int> {};

TEST_P(RandomRepairTest, LosesNoGoodsAndReportsEachSurplus) {
  const std::array characters{early_west_, late_west_, early_east_, late_east_};
  const std::array actions{"remit", "post",      "pour",   "pour",
                           "merge", "hand_over", "travel", "travel"};
  get_driver().log_in(early_west_);
  for (const ObjectId character : characters) run_script(character, "fill", "text: '7'");
  const std::int64_t initial_count = count_units();
  std::mt19937 random(GetParam());
  lose_records(1, [&] {
    expect_payment_to_arrive(early_east_, late_west_);
    for (int count = 0; count < 12; ++count) {
      const std::size_t index = random() % characters.size();
      const ObjectId target = characters[(index + 1 + random() % 3) % characters.size()];
      const std::string action = actions[random() % actions.size()];
      const std::string argument = action == "travel"
                                       ? fmt::format("text: '{}'", random() % 3)
                                       : fmt::format("object: {}", to_number(target));
      std::ignore = run_action(characters[index], {},
                               script::make_script_action(action, {}, argument).ShortDebugString());
      cluster.run_for(300ms);
    }
  });

  repair_city_from_logs();

  SCOPED_TRACE(testing::PrintToString(losses_));
  EXPECT_EQ(count_units(), initial_count + find_surplus("units of 'water'"));
  EXPECT_EQ(count_inventory().balance, 400 + find_surplus("money"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRepairTest, testing::Range(1, 9));

// Expected to fail: no surviving log tells whether late_east_ was paid or has minted the money.
TEST_F(ForcedRecoveryTest, KnownDefectRepairDuplicatesALostLocalPaymentThatCrossedAGap) {
  lose_records(1, [&] {
    expect_payment_to_arrive(early_east_, late_east_);
    travel_to_shard(late_east_, 0);
  });
  repair_city_from_logs();
  EXPECT_EQ(find_surplus("money"), 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_inventory().balance, 400), "410");
}

TEST_F(ForcedRecoveryTest, SequencesThatRelease040SkippedAreNoGap) {
  std::vector<proto::ShardState> states(shard_count);
  for (std::uint32_t shard = 0; shard < shard_count; ++shard)
    states[shard] = find_authority(shard)->take_snapshot().to_proto();
  proto::ShardSequences& sequences = *states[0].add_shard_sequences();
  sequences.set_shard(1);
  sequences.set_last_forwarded(std::uint64_t{1} << 32U);
  sequences.set_last_sealed_group(std::uint64_t{1} << 32U);
  restore_shards(std::move(states));

  lose_records(1, [] {});

  ASSERT_FALSE(is_fenced(1));
  expect_payment_to_arrive(late_west_, late_east_);
  travel_to_shard(late_west_, 1);
}

TEST_F(ForcedRecoveryTest, TermExceedsThatOfAMissedRecovery) {
  Replica& survivor = *std::ranges::find_if(replicas, [&](const Replica& replica) {
    return replica.shard == 1 && &replica != find_leader(1);
  });
  const auto recover_shard = [&](const Replica& kept_replica) {
    for (Replica& replica : replicas) {
      if (replica.shard != 1) continue;
      replica.host->kill();
      replica.options.join_addresses = get_addresses(1);
      replica.options.is_recovery_forced = &replica != &kept_replica;
      if (&replica != &kept_replica) replica.disk = std::make_unique<storage::MemoryFileSystem>();
    }
    restart_shard(1);
    wait_until([&] { return find_leader(1) != nullptr; });
    cluster.run_for(3s);
    return find_leader(1)->host->get_process<ReplicaProcess>()->get_raft_status().term;
  };
  survivor.host->kill();
  auto old_disk = std::move(survivor.disk);
  const Term missed_term = recover_shard(*find_leader(1));
  survivor.host->kill();
  survivor.disk = std::move(old_disk);

  EXPECT_TRUE(has_recovery_between(to_number(missed_term), to_number(recover_shard(survivor))));
}

TEST_F(ForcedRecoveryTest, LostImportOfALoanUnlocksItsLender) {
  lose_records(1, [&] {
    start_loan(late_east_, late_west_);
    nodes[1]->kill();
  });
  repair_city(1, "the import of messages");
  EXPECT_THAT(losses_, ElementsAre(HasSubstr("it is unlocked without its items")));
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

// The recovered shard has the loan again.
TEST_F(ForcedRecoveryTest, RepeatedReturnOfALoanChangesNothing) {
  start_loan(late_east_, late_west_);
  for (SimulatedHost* node : nodes) node->kill();
  lose_records(1, [&] {
    for (SimulatedHost* node : nodes) node->restart();
    wait_until([&] { return find_object(late_west_)->data->balance() == 101; });
    send_goods("post", late_west_, early_west_);
    send_goods("remit", late_west_, early_west_);
  });
  repair_city(1, "the sending of messages");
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

// Both loans have the same borrower and the same lent state, but only the first has west_item_.
TEST_F(ForcedRecoveryTest, RepeatedLoanDoesNotPassForALaterOne) {
  start_loan(late_east_, late_west_, "seize");
  for (SimulatedHost* node : nodes) node->kill();
  lose_records(1, [&] {
    for (SimulatedHost* node : nodes) node->restart();
    wait_until([&] { return get_driver().is_idle() && are_outboxes_empty(); });
    travel_to_shard(late_east_, 3);
    start_loan(late_east_, late_west_);
    nodes[3]->kill();
  });
  cluster.run_for(5s);
  EXPECT_TRUE(find_object(late_west_)->is_lent());
  repair_city(1, "the sending of messages");
  wait_until([&] { return are_outboxes_empty(); });
  EXPECT_THAT(list_shards(west_item_), ElementsAre(3));
  EXPECT_FALSE(find_object(late_west_)->is_lent());
}

TEST_F(ForcedRecoveryTest, ItemThatOnlyADroppedRootHasGoesToARecoveryAccount) {
  lose_records(1, [&] {
    send_goods("post", early_east_, late_east_);
    travel_to_shard(early_east_, 0);
  });
  repair_city(1, "the departure of groups");
  EXPECT_THAT(list_shards(early_east_), ElementsAre(0));
  ASSERT_THAT(list_shards(item_), ElementsAre(0));
  EXPECT_THAT(find_authority(0)->get_metadata().recovery_accounts,
              ElementsAre(find_object(item_)->holder));
}

TEST_F(ForcedRecoveryTest, RepairReportsTheBalancesOfBothCopies) {
  lose_records(1, [&] {
    send_goods("remit", late_east_, early_east_);
    travel_to_shard(late_east_, 0);
  });
  repair_city(1, "the departure of groups");
  EXPECT_THAT(losses_,
              ElementsAre(HasSubstr("(balance 100, quantity 0); the other has balance 90")));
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
  repair_city(1, "the sending of messages");
  wait_until([&] { return are_outboxes_empty(); });
  EXPECT_EQ(find_object(item_)->holder, early_west_);
}

TEST_F(ForcedRecoveryTest, ClaimThatTheDirectoryLostIsDecided) {
  lose_records(0, [&] {
    get_driver().queue_action(early_east_, script::make_script_action("claim"));
    wait_until([&] { return !find_object(item_)->data->key_claims().empty(); });
    nodes[1]->kill();
  });
  repair_city(0, "the import of messages");
  EXPECT_EQ(find_object(item_)->data->key_claims_size(), 0);
  EXPECT_EQ(find_object(item_)->data->unique_key(), "plate");
}

// Two cities differ only in whether a lost record has paid or minted 10 money.
class AmbiguousLossTest : public testing::Test {
 protected:
  class City : DistrictCity {
   public:
    // Returns the true total, and each shard's surviving transactions and imported objects.
    std::pair<std::int64_t, std::vector<std::string>> lose_credit(const std::string& action) {
      set_content(script::make_content(std::string(source) + R"(
        nimbara.define_action('earn', function(actor) nimbara.mint_money(actor, 10) end)
        nimbara.define_action('take', function(actor, payer) nimbara.transfer_money(payer, actor, 10) end))"));
      const ObjectId payer = add_character(1, make_pose(1'500, 500));
      const ObjectId payee = add_character(1, make_pose(1'500, 500));
      start_city();
      cluster.run_for(2s);
      std::int64_t total = 0;
      lose_records(1, [&] {
        get_driver().queue_action(
            payee,
            script::make_script_action(action, {}, fmt::format("object: {}", to_number(payer))));
        get_driver().queue_action(payee, script::make_script_action("travel", {}, "text: '0'"));
        cluster.run_for(2s);
        total = count_inventory().balance;
      });
      std::vector<std::string> records(shard_count);
      for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
        const auto add_record = [&](const auto&, const proto::Record& record, const auto&) {
          for (const auto& transaction : record.session_record().batch().transactions())
            records[shard] += transaction.action() + transaction.handler() + "\n";
          for (const proto::SealedGroup& group : record.import_entries().groups()) {
            for (const proto::Object& object : group.objects())
              records[shard] += object.data().ShortDebugString() + "\n";
          }
        };
        std::ignore = replay_stored_log(*find_leader(shard)->disk, {"/data"}, add_record);
      }
      return {total, records};
    }
  };
};

TEST_F(AmbiguousLossTest, LostPaymentAndLostMintLeaveEqualLogs) {
  const auto [paid_total, paid_logs] = City().lose_credit("take");
  const auto [minted_total, minted_logs] = City().lose_credit("earn");

  EXPECT_EQ(paid_total, 200);
  EXPECT_EQ(minted_total, 210);
  EXPECT_THAT(paid_logs.front(), HasSubstr("balance: 110"));
  EXPECT_EQ(paid_logs, minted_logs);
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

// Without nodes, the link is still pending in the restored state.
TEST_F(LostLinkTest, PendingLinkIsCompletedAfterARestoreToOneShard) {
  const std::array ids{make_object_id(ShardId{0}, {}, 1), make_object_id(ShardId{1}, {}, 1)};
  for (const std::uint32_t shard : {0, 1}) {
    const auto make_root = [&](ObjectId id) {
      proto::Object container = game::make_container(id, make_pose(998 + 4 * shard, 500));
      proto::ServerState state;
      state.add_pending_links(to_number(ids[1 - shard]));
      container.mutable_data()->set_server_state(state.SerializeAsString());
      return container;
    };
    ASSERT_EQ(add_object(shard, make_root), ids[shard]);
  }
  start_shards();
  cluster.run_for(2s);
  std::vector<const Authority*> shards;
  while (shards.size() < shard_count) shards.push_back(find_authority(shards.size()));
  restore_shards(reshard_city(shards, 1));

  add_node(0, std::nullopt);
  cluster.run_for(2s);

  EXPECT_THAT(find_object(ids[0])->data->links(), testing::ElementsAre(to_number(ids[1])));
}

}  // namespace
}  // namespace nimbara
