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
  nimbara.on_message('parcel', function() nimbara.refuse() end))";

TEST(MessageRecoveryTest, RefusedItemOfADeletedEscrowEndsInOneRecoveryAccount) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(10, 10), 0);
  const ObjectId item = builder.add_item(character, 1);
  proto::Content content;
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/escrow.lua");
  script.set_source(source);
  proto::CreateWorld world = builder.get_world();
  world.mutable_definition()->set_content(content.SerializeAsString());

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
