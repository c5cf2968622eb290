// Undeliverable goods on one shard, with a leader that fails at each stage of their recovery.
#include "protocol/content.pb.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  nimbara.define_action('send_by_escrow', function(actor)
    local escrow = nimbara.create_object('account')
    nimbara.transfer_item(actor.items[1], actor, escrow)
    nimbara.send_message(escrow, actor, 'parcel', {items = escrow.items})
    nimbara.send_message(escrow, actor, 'parcel')
    nimbara.delete_object(escrow)
  end)
  nimbara.on_message('parcel', function() nimbara.refuse() end)

  nimbara.define_action('pay_closing_account', function(actor)
    local account = nimbara.create_object('account')
    nimbara.send_message(actor, account, 'close')
    for _ = 1, 1100 do nimbara.send_message(actor, account, 'parcel', {money = 1}) end
  end)
  nimbara.on_message('close', function(account) nimbara.delete_object(account) end))";

proto::CreateWorld make_scripted_world(const WorldBuilder& builder) {
  proto::Content content;
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/escrow.lua");
  script.set_source(source);
  proto::CreateWorld world = builder.get_world();
  world.mutable_definition()->set_content(content.SerializeAsString());
  return world;
}

TEST(MessageRecoveryTest, LongQueueOfADeletedAccountReturnsToItsSender) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(10, 10), 1'100);
  ScriptedCity city(/*seed=*/1, make_scripted_world(builder), {character});
  ASSERT_EQ(city.run_action(city.players.front(),
                            make_action({}, "script { name: 'pay_closing_account' }")),
            proto::RESULT_OK);
  city.wait_until("messages for a deleted root", [&] {
    const auto& messages = city.get_store().get_messages();
    return !messages.empty() &&
           !city.get_store().contains(ObjectId{messages.rbegin()->second->target()});
  });
  city.expect_no_violations();
  EXPECT_EQ(city.get_object(character).data->balance(), 1'100);
}

TEST(MessageRecoveryTest, RefusedItemOfADeletedEscrowEndsInOneRecoveryAccount) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(10, 10), 0);
  const ObjectId item = builder.add_item(character, 1);
  const proto::CreateWorld world = make_scripted_world(builder);

  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    ScriptedCity city(seed, world, {character});
    ASSERT_EQ(
        city.run_action(city.players.front(), make_action({}, "script { name: 'send_by_escrow' }")),
        proto::RESULT_OK);
    city.cluster.run_for(20ms * (seed - 1));
    SimulatedHost& leader = *city.find_leader()->host;
    leader.kill();
    leader.restart();
    city.expect_no_violations();
    EXPECT_THAT(city.get_authority().get_metadata().recovery_accounts,
                testing::ElementsAre(city.get_object(item).holder));
  }
}

}  // namespace
}  // namespace nimbara
