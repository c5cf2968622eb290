#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using ApiTest = RuntimeFixture;

TEST_F(ApiTest, FieldsHaveTypesDefaultsAndSections) {
  EXPECT_EQ(describe_run(R"(
    assert(alice.fields.job == 'none' and alice.fields.count == 0 and alice.fields.partner == nil)
    alice.fields.job, alice.fields.partner, alice.fields.count = 'cook', bob, 6 / 2
    assert(math.type(alice.fields.count) == 'integer'))"),
            "RESULT_OK");
  const proto::ObjectData data = *store_.get(alice).data;
  EXPECT_THAT(game::get_public_state(data).ShortDebugString(), HasSubstr("cook"));
  EXPECT_THAT(game::get_controller_state(data).ShortDebugString(), HasSubstr("partner"));
  EXPECT_EQ(game::get_server_state(data).ShortDebugString(),
            R"(fields { name: "count" value { integer: 3 } })");
  EXPECT_EQ(describe_run("alice.fields.job = nil"), "RESULT_OK");
  EXPECT_EQ(game::get_public_state(*store_.get(alice).data).fields_size(), 0);

  EXPECT_THAT(describe_run("alice.fields.count = '3'"),
              HasSubstr("field 'count' needs an integer, not this string"));
  EXPECT_THAT(describe_run("alice.fields.cuont = 3"),
              HasSubstr("type 'character' has no field 'cuont'"));
  EXPECT_THAT(describe_run("alice.balance = 3"), HasSubstr("no writable property 'balance'"));
}

TEST_F(ApiTest, MigrationsRunOnceInOrderBeforeTheFirstRead) {
  ASSERT_EQ(describe_run("alice.fields.count = 4 alice.fields.job = 'cook'"), "RESULT_OK");
  proto::Content content = make_content(R"(
    nimbara.define_migration('character', 3, function(fields) fields.level = fields.level .. '!' end)
    nimbara.define_migration('character', 2, function(fields) fields.level = tostring(fields.count or 0) end)
    nimbara.define_action('read', function(actor) return actor.fields.level .. actor.fields.job end))");
  proto::TypeDefinition& type = *content.mutable_types(0);
  type.set_version(3);
  *type.mutable_fields(0) = parse_text<proto::FieldDefinition>("name: 'level' type: TYPE_TEXT");
  load_content(content);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(format_detail(perform_action(make_script_action("read")).result),
              R"(text: "4!cook")");
  }
  EXPECT_EQ(record_.operations_size(), 0);
  EXPECT_EQ(store_.get(alice).data->state_version(), 3U);
  EXPECT_FALSE(game::collect_saved_fields(*store_.get(alice).data).contains("count"));
}

TEST_F(ApiTest, OnlyMintingAndBurningChangeTotals) {
  EXPECT_EQ(describe_run(R"(
    local water = nimbara.mint_item(alice, 'water', 8)
    water.fields.notes[1] = 'cold'
    local half = nimbara.split_stack(water, 4)
    assert(half.fields.notes[1] == 'cold')
    local given = nimbara.transfer_item(half, alice, bob, 1)
    assert(given.holder == bob and nimbara.find_item(bob, 'water') == given)
    local digest = nimbara.digest_item(given, bob)
    assert(nimbara.digest_item(given, bob) == digest)
    given.price = given.price + 1
    assert(nimbara.digest_item(given, bob) ~= digest)
    given.price = given.price - 1
    nimbara.merge_stacks(half, water)
    assert(not half.is_accessible and water.quantity == 7)
    nimbara.burn_item(water, alice, 2)
    assert(not pcall(nimbara.transfer_item, water, bob, shop))
    assert(not pcall(nimbara.transfer_item, water, alice, bob, 6))
    assert(not pcall(nimbara.send_message, alice, bob, 'gift', {items = {water, water}}))
    assert(water.quantity == 5)
    nimbara.burn_money(alice, 30)
    nimbara.send_message(alice, bob, 'gift', {money = 20, items = {water}})
    assert(alice.balance == 50 and not water.is_accessible))"),
            "RESULT_OK");
  EXPECT_EQ(store_.get_messages().begin()->second->amount(), 20);
  EXPECT_THAT(describe_run("nimbara.create_object('water')"), HasSubstr("mint_item"));
}

TEST_F(ApiTest, BindsTheBuiltInRules) {
  EXPECT_EQ(describe_run(R"(
    local sign = nimbara.create_object('sign', {position = {x = 1, y = 2}, name = 'Exit', fields = {text = 'left'}})
    assert(sign.kind == 'prop' and sign.name == 'Exit' and sign.fields.text == 'left')
    nimbara.delete_object(sign)
    assert(not sign.is_accessible and nimbara.create_object('bank').position == nil)
    nimbara.couple(bob, alice)
    nimbara.teleport(alice, {x = 5, y = 6, heading = 90, instance = 'cellar'})
    assert(bob.parent == alice and bob.position.instance == 7 and bob.position.heading == 90)
    assert(nimbara.get_distance(alice, shop) == math.huge and nimbara.get_distance({x = 0, y = 0}, {x = 3, y = 4}) == 5)
    nimbara.uncouple(bob)
    nimbara.change_health(bob, -30, alice)
    nimbara.set_channel_membership(bob, 'police', true)
    assert(bob.parent == nil and bob.health == 70 and bob.channels[1] == 'police')
    door.lock_name, door.is_locked = 'vault', true
    assert(door.is_locked and not nimbara.has_key(alice, 'vault'))
    alice.items[1].lock_name = 'vault'
    assert(nimbara.has_key(alice, 'vault') and nimbara.find_by_key('shop') == shop and nimbara.get_time() == 1000)
    nimbara.set_route(nimbara.get_object(9), 1.5, {{x = 10, y = 10}})
    nimbara.emit_event('alarm', {level = 2}, {near = shop, radius = 50}))"),
            "RESULT_OK");
  EXPECT_EQ(game::get_server_state(*store_.get(game::pedestrian).data).route().speed_mm_per_s(),
            1500U);
  EXPECT_EQ(record_.events().rbegin()->area().radius(), to_quanta(50));
}

TEST_F(ApiTest, ChangesOnlyTheGivenVoiceSettings) {
  EXPECT_EQ(describe_run(R"(
    nimbara.set_voice(bob, {is_muted = true, talk_range = 7.5})
    nimbara.set_voice(bob, {whisper_range = 0})
    assert(bob.is_muted and not alice.is_muted)
    assert(not pcall(nimbara.set_voice, bob, {shout_range = 201}))
    assert(not pcall(nimbara.set_voice, bob, {is_muted = 0}))
    assert(not pcall(nimbara.set_voice, bob, {is_muted_by_staff = false}))
    assert(not pcall(nimbara.set_voice, shop, {is_muted = true})))"),
            "RESULT_OK");
  EXPECT_EQ(game::get_controller_state(*store_.get(game::bob).data).voice().ShortDebugString(),
            "is_muted: true whisper_range_mm: 0 talk_range_mm: 7500");
}

TEST_F(ApiTest, NearbyObjectsMergeOwnStateAndGhosts) {
  ghosts_.put(from_proto(game::make_door(ObjectId{500}, game::make_pose(100, 101))));
  ghosts_.put(from_proto(game::make_door(ObjectId{501}, game::make_pose(100, 120))));
  ghosts_.put(from_proto(game::make_door(game::door, game::make_pose(100, 100))));
  const std::string listing = R"(
    local words = {}
    for _, near in ipairs(nimbara.find_nearby(alice, 5, {kind = 'door'})) do
      words[#words + 1] = near.object.id .. '@' .. near.distance
    end
    return table.concat(words, ' '))";
  EXPECT_EQ(format_detail(run_lua(listing).result), R"(text: "500@1.0 6@2.0")");
  EXPECT_EQ(format_detail(run_lua("nimbara.delete_object(door)" + listing).result),
            R"(text: "500@1.0")");
}

}  // namespace
}  // namespace nimbara::script
