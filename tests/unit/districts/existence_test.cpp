// Whether an object exists, as scripts and the key directory see it.
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  nimbara.define_action('expect_absent', function(_, object) assert(not object.is_accessible) end)
  nimbara.define_action('burn', function(actor, item) nimbara.burn_item(item, actor) end)
  nimbara.define_action('delete', function(_, object) nimbara.delete_object(object) end)
  nimbara.define_action('create_distant', function(actor)
    actor.name = tostring(nimbara.create_object('container', {position = {x = 1500, y = 1500}}).id)
  end)
  nimbara.define_action('expect_created', function(actor)
    assert(nimbara.get_object(tonumber(actor.name)).is_accessible)
  end)
  nimbara.define_action('start_relay', function(actor, other)
    nimbara.send_message(actor, other, 'relay', {items = actor.items})
  end)
  nimbara.on_message('relay', function(holder, message)
    nimbara.send_message(holder, message.sender, 'relay', {items = message.items})
  end)

  local function claim_plate(actor)
    nimbara.claim_key(nimbara.mint_item(actor, 'ticket'), 'plate')
  end
  nimbara.define_action('claim', claim_plate)
  nimbara.define_action('claim_for', function(_, object) nimbara.claim_key(object, 'plate') end)
  nimbara.define_action('replace', function(actor, owner)
    nimbara.delete_object(owner)
    claim_plate(actor)
  end)
  nimbara.on_key_claim(function(object, _, is_claimed)
    nimbara.mint_money(object.holder or object, is_claimed and 10 or 1)
  end))";

constexpr std::int64_t granted_balance = 110;
constexpr std::int64_t refused_balance = 101;

class ExistenceTest : public testing::Test, protected DistrictCity {
 protected:
  ExistenceTest() {
    proto::Content content = script::make_content(source);
    proto::TypeDefinition& ticket = *content.add_types();
    ticket.set_name("ticket");
    ticket.set_kind(proto::KIND_ITEM);
    set_content(content);
    start_city();
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  void queue_script(ObjectId actor, const std::string& name, ObjectId argument) {
    get_driver().queue_action(actor, script::make_script_action(
                                         name, {}, fmt::format("object: {}", to_number(argument))));
  }
  std::uint32_t run_script(ObjectId actor, const std::string& name, ObjectId argument) {
    queue_script(actor, name, argument);
    wait_until([&] { return get_driver().is_idle(); }, 25s);
    return get_driver().get_results(actor).at(get_driver().get_results(actor).size() - 1);
  }
  void give_plate(ObjectId owner) {
    ASSERT_EQ(run_script(holder_, "claim_for", owner), proto::RESULT_OK);
    cluster.run_for(1s);
    ASSERT_EQ(find_object(owner)->data->unique_key(), "plate");
  }
  std::int64_t await_outcome(ObjectId actor) {
    wait_until([&] { return find_object(actor)->data->balance() != 100; });
    return find_object(actor)->data->balance();
  }

  const ObjectId reader_ = add_character(2, make_pose(500, 1500));
  const ObjectId holder_ = add_character(1, make_pose(1500, 500));
  const ObjectId neighbour_ = add_character(1, make_pose(1500, 500));
  const ObjectId stranger_ = add_character(3, make_pose(1500, 1500));
  const ObjectId item_ = add_item(holder_);
  const ObjectId crate_ =
      add_object(1, [](ObjectId id) { return game::make_container(id, make_pose(1500, 500)); });
  const ObjectId unknown_id_ = make_object_id(ShardId{1}, SessionId{}, 999);
};

TEST_F(ExistenceTest, ObjectThatTheUnsavedBatchCreatesInAnotherDistrictExists) {
  get_driver().action_window = 2;
  queue_script(reader_, "create_distant", reader_);

  EXPECT_EQ(run_script(reader_, "expect_created", reader_), proto::RESULT_OK);
}

TEST_F(ExistenceTest, ItemOfAnUnreadRootOrInAMessageIsUnreachable) {
  EXPECT_EQ(run_script(neighbour_, "expect_absent", item_), proto::RESULT_OK);
  EXPECT_EQ(run_script(reader_, "expect_absent", item_), proto::RESULT_OK);

  ASSERT_EQ(run_script(holder_, "start_relay", stranger_), proto::RESULT_OK);

  EXPECT_EQ(run_script(reader_, "expect_absent", item_), proto::RESULT_OK);
}

TEST_F(ExistenceTest, ItemThatKeepsChangingItsShardKeepsItsKey) {
  give_plate(item_);
  find_leader(3)->host->network_delay = {1ms, 30ms};
  ASSERT_EQ(run_script(holder_, "start_relay", stranger_), proto::RESULT_OK);

  ASSERT_EQ(run_script(reader_, "claim", reader_), proto::RESULT_OK);
  EXPECT_EQ(await_outcome(reader_), refused_balance);
}

TEST_F(ExistenceTest, AbsenceNeedsNoUnrelatedShardAfterALeaderChange) {
  ASSERT_EQ(run_script(holder_, "delete", crate_), proto::RESULT_OK);
  ASSERT_EQ(run_script(holder_, "burn", item_), proto::RESULT_OK);
  cluster.run_for(1s);
  stop_shard(1);
  restart_shard(1);

  stop_shard(3);

  for (const ObjectId id : {crate_, item_, unknown_id_})
    EXPECT_EQ(run_script(reader_, "expect_absent", id), proto::RESULT_OK);
}

TEST_F(ExistenceTest, HandlerClaimsTheKeyThatItHasFreed) {
  give_plate(crate_);

  ASSERT_EQ(run_script(neighbour_, "replace", crate_), proto::RESULT_OK);

  EXPECT_EQ(await_outcome(neighbour_), granted_balance);
}

TEST_F(ExistenceTest, HandlerClaimsTheKeyOfABorrowedRootThatItHasDeleted) {
  give_plate(crate_);

  ASSERT_EQ(run_script(reader_, "replace", crate_), proto::RESULT_OK);

  EXPECT_EQ(await_outcome(reader_), granted_balance);
}

TEST_F(ExistenceTest, ClaimDoesNotOvertakeADeletionInAnotherShard) {
  give_plate(crate_);
  stop_shard(0);
  ASSERT_EQ(run_script(holder_, "delete", crate_), proto::RESULT_OK);
  ASSERT_EQ(run_script(reader_, "claim", reader_), proto::RESULT_OK);
  stop_shard(1);
  restart_shard(0);
  cluster.run_for(10s);
  stop_shard(0);

  restart_shard(0);
  restart_shard(1);

  EXPECT_EQ(await_outcome(reader_), granted_balance);
}

TEST_F(ExistenceTest, OwnerInAStoppedShardKeepsItsKey) {
  give_plate(crate_);
  stop_shard(1);
  ASSERT_EQ(run_script(reader_, "claim", reader_), proto::RESULT_OK);
  cluster.run_for(30s);

  restart_shard(1);

  EXPECT_EQ(await_outcome(reader_), refused_balance);
}

TEST_F(ExistenceTest, ClaimFreesAKeyThatIsReservedForAnAbsentObject) {
  SimulatedHost& administrator = cluster.add_host("administrator", Role::administrator);
  administrator.start([this](Environment& environment) {
    return std::make_unique<InputDriver>(environment, *find_authority(0)->get_metadata().definition,
                                         nullptr);
  });
  cluster.run_for(1s);
  proto::ToReplica request;
  proto::ClaimKey& reservation = *request.mutable_proposal()->mutable_record()->mutable_claim_key();
  reservation.set_key("plate");
  reservation.set_object(to_number(unknown_id_));
  administrator.post([&] { administrator.get_process<InputDriver>()->send_request(0, request); });
  wait_until([&] { return find_authority(0)->find_key_owner("plate") == unknown_id_; });

  ASSERT_EQ(run_script(reader_, "claim", reader_), proto::RESULT_OK);

  EXPECT_EQ(await_outcome(reader_), granted_balance);
}

}  // namespace
}  // namespace nimbara
