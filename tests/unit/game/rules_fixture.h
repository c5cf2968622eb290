// One partition with one object of each kind, all within the interaction radius.
#pragma once

#include <gtest/gtest.h>

#include "game/actions/actions.h"
#include "tests/unit/game/action_builders.h"

namespace nimbara::game {

inline constexpr ObjectId alice{1};
inline constexpr ObjectId bob{2};
inline constexpr ObjectId carol{3};
inline constexpr ObjectId car{4};  // Two seats.
inline constexpr ObjectId truck{5};
inline constexpr ObjectId door{6};
inline constexpr ObjectId shop{7};
inline constexpr ObjectId chest{8};
inline constexpr ObjectId pedestrian{9};
inline constexpr ObjectId alice_item{10};  // Price 30.
inline constexpr ObjectId bob_item{11};
inline constexpr ObjectId shop_item{12};  // Price 60.
inline constexpr ObjectId chest_item{13};
inline constexpr ObjectId absent_id{999};

class RulesFixture : public testing::Test {
 protected:
  RulesFixture() {
    for (const ObjectId id : {alice, bob, carol}) {
      proto::Object character = make_character(id, make_pose(100, 100), 100);
      character.set_layers(online_character_layers);
      add_object(character);
    }
    add_object(make_player_vehicle(car, make_pose(103, 100), 2));
    add_object(make_player_vehicle(truck, make_pose(106, 100)));
    add_object(make_door(door, make_pose(100, 102)));
    add_object(make_shop(shop, make_pose(100, 104), 10));
    add_object(make_container(chest, make_pose(100, 106)));
    add_object(make_npc(proto::KIND_NPC_PEDESTRIAN, pedestrian, make_pose(99, 99), {}));
    add_object(make_item(alice_item, alice, 30));
    add_object(make_item(bob_item, bob, 5));
    add_object(make_item(shop_item, shop, 60));
    add_object(make_item(chest_item, chest, 5));
  }

  void add_object(proto::Object object) {
    if (object.holder() == 0) {
      object.set_session(to_number(writer_.session));
      object.set_partition(to_number(writer_.partition));
    }
    store_.put(from_proto(object));
  }

  [[nodiscard]] Transaction begin_transaction(ObjectId actor) {
    return {store_, writer_, definition_, content_, to_microseconds(world_time_), actor};
  }

  proto::ResultCode run_parsed(ObjectId actor, const ParsedAction& parsed) {
    Transaction transaction = begin_transaction(actor);
    transaction.get_record().set_action_sequence(++last_sequence_);
    const proto::ActionResult result = run_action(transaction, parsed);
    if (result.code() != proto::RESULT_OK) {
      EXPECT_TRUE(transaction.get_record().operations().empty());
    }
    writer_.last_counter = transaction.get_editor().get_last_counter();
    events_.MergeFrom(transaction.get_record().events());
    created_id_ = ObjectId{result.object()};
    return static_cast<proto::ResultCode>(result.code());
  }

  proto::ResultCode run_as(ObjectId actor, const proto::Action& action) {
    return run_parsed(actor,
                      parse_action(actor, action.SerializeAsString(), /*is_privileged=*/true));
  }

  proto::ResultCode run_as(ObjectId actor, ObjectId target, const std::string& text) {
    return run_as(actor, make_action(target, text));
  }

  [[nodiscard]] ObjectId get_holder(ObjectId item) const { return store_.get(item).holder; }
  [[nodiscard]] std::int64_t get_balance(ObjectId id) const {
    return store_.get(id).data->balance();
  }
  [[nodiscard]] std::vector<ObjectId> get_group(ObjectId id) const {
    return store_.collect_group(store_.get(id));
  }

  proto::WorldDefinition definition_ = make_definition();
  Content content_;
  ObjectStore store_;
  Writer writer_{ShardId{}, SessionId{2}, PartitionId{1}, 0};
  Duration world_time_{};
  std::uint64_t last_sequence_ = 0;
  ObjectId created_id_{};
  google::protobuf::RepeatedPtrField<proto::Event> events_;
};

}  // namespace nimbara::game
