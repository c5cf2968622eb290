// A shard above its size limit serves the players that enter it, and its growth stays bounded.
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr std::size_t kibibyte = 1'024;

class FullShardTest : public testing::Test, protected DistrictCity {
 protected:
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  // Adds about 250 KiB.
  ObjectId add_large_items(ObjectId holder) {
    proto::PublicState state;
    state.set_name(std::string(16'000, 'x'));
    for (int count = 0; count < 16; ++count) {
      add_object(to_number(get_object_shard(holder)), [&](ObjectId id) {
        proto::Object item = game::make_item(id, holder, 0);
        item.mutable_data()->set_public_state(state.SerializeAsString());
        return item;
      });
    }
    return holder;
  }
  void set_state_limit(std::size_t byte_count) {
    for (Replica& replica : replicas) {
      replica.options.checkpoint_interval_byte_count = 1'024 * kibibyte;
      if (replica.shard == 0) replica.options.service.growth.max_state_byte_count = byte_count;
    }
  }
  ObjectId add_offline_character(std::uint32_t shard, const Pose& pose) {
    return add_object(shard, [&](ObjectId id) { return game::make_character(id, pose, 100); });
  }
  [[nodiscard]] bool is_awake(ObjectId id) const { return find_object(id)->session != SessionId{}; }
  std::uint32_t create_account() {
    return run_action(walker_, {}, "create_object { kind: KIND_ACCOUNT }");
  }
  void delete_container() {
    proto::Action action;
    action.set_target(to_number(container_));
    action.mutable_delete_object();
    get_driver().queue_action(resident_, action);
    cluster.run_for(2s);
  }

  const ObjectId container_ = add_large_items(
      add_object(0, [](ObjectId id) { return game::make_container(id, make_pose(9, 9)); }));
  const ObjectId resident_ = add_character(0, make_pose(10, 10));
  const ObjectId walker_ = add_character(1, make_pose(1005, 500));
};

TEST_F(FullShardTest, PlayerEntersActsAndReturns) {
  set_state_limit(100 * kibibyte);
  start_city();

  get_driver().set_velocity(walker_, {-7'000, 0, 0});
  ASSERT_NO_FATAL_FAILURE(wait_until([&] { return find_shard(walker_) == 0U; }, 5s));
  EXPECT_EQ(run_action(walker_, {}, "chat { text: 'hello' }"), proto::RESULT_OK);
  get_driver().set_velocity(walker_, {7'000, 0, 0});
  wait_until([&] { return find_shard(walker_) == 1U; }, 8s);
}

TEST_F(FullShardTest, OtherShardsCreateObjectsBelowTwiceTheLimit) {
  set_state_limit(150 * kibibyte);
  start_city();
  cluster.run_for(1s);

  EXPECT_EQ(create_account(), proto::RESULT_OK);
}

TEST_F(FullShardTest, NoShardCreatesObjectsAboveTwiceTheLimit) {
  set_state_limit(100 * kibibyte);
  start_city();
  cluster.run_for(1s);
  EXPECT_EQ(create_account(), proto::RESULT_LIMIT_EXCEEDED);

  delete_container();

  EXPECT_EQ(create_account(), proto::RESULT_OK);
}

TEST_F(FullShardTest, SimultaneousLoginsStopAtTwiceTheLimit) {
  std::array<ObjectId, 8> ids{};
  for (ObjectId& id : ids) id = add_large_items(add_offline_character(0, make_pose(10, 10)));
  const auto count_awake = [&] {
    return std::ranges::count_if(ids, [&](ObjectId id) { return is_awake(id); });
  };
  set_state_limit(450 * kibibyte);
  start_city();

  for (const ObjectId id : ids) get_driver().log_in(id);
  cluster.run_for(2s);
  EXPECT_EQ(count_awake(), 3);

  delete_container();
  EXPECT_EQ(count_awake(), 4);
}

TEST_F(FullShardTest, MigrationLeavesCapacityForLogins) {
  set_content(script::parse_text<proto::Content>(R"(
    types { name: "character" kind: KIND_PLAYER_CHARACTER version: 2
            fields { name: "rank" type: TYPE_INTEGER }
            indexes { name: "by_rank" field_names: "rank" } }
    scripts { name: "main.lua"
              source: 'nimbara.define_migration("character", 2, function() end)' })"));
  std::array<ObjectId, 12> ids{};
  for (ObjectId& id : ids) id = add_large_items(add_offline_character(0, make_pose(10, 10)));
  constexpr std::size_t state_limit = 1'024 * kibibyte;
  set_state_limit(state_limit);
  std::size_t max_live_byte_count = 0;
  observe_record = [&](const Authority& authority, const proto::Record&, const ApplyResult&) {
    max_live_byte_count =
        std::max(max_live_byte_count, authority.get_live_objects().get_byte_count());
  };
  start_city();

  wait_until(
      [&] {
        return std::ranges::all_of(
            ids, [&](ObjectId id) { return find_object(id)->data->state_version() == 2; });
      },
      60s);

  EXPECT_LT(max_live_byte_count, 2 * state_limit - 250 * kibibyte);
}

TEST_F(FullShardTest, RegistrationIsRefusedAboveTwiceTheLimit) {
  set_state_limit(100 * kibibyte);
  start_city();
  cluster.run_for(1s);
  ASSERT_EQ(create_account(), proto::RESULT_LIMIT_EXCEEDED);

  proto::ToReplica request;
  request.mutable_account_request()->set_account("newcomer");
  get_driver().send_request(0, request);
  cluster.run_for(1s);

  const ObjectId new_character = find_authority(0)->find_key_owner(make_account_key("newcomer"));
  EXPECT_EQ(new_character, ObjectId{});

  request.mutable_account_request()->set_account("console:1");
  get_driver().send_request(0, request);
  delete_container();
  request.mutable_account_request()->set_account("newcomer");
  get_driver().send_request(0, request);
  cluster.run_for(1s);
  for (const char* account : {"console:1", "newcomer"})
    EXPECT_NE(find_authority(0)->find_key_owner(make_account_key(account)), ObjectId{}) << account;
}

TEST_F(FullShardTest, RepeatedActionsGrowARootByAtMostOneKibibyte) {
  proto::Content content;
  for (int index = 0; index < 30; ++index) {
    proto::Content::Channel& channel = *content.add_channels();
    channel.set_name(fmt::format("{:x>60}", index));
    channel.set_is_open(true);
  }
  set_content(content);
  set_state_limit(100 * kibibyte);
  start_city();
  cluster.run_for(1s);
  ASSERT_EQ(create_account(), proto::RESULT_LIMIT_EXCEEDED);
  const std::size_t initial_byte_count = find_object(resident_)->data->controller_state().size();

  for (const proto::Content::Channel& channel : content.channels())
    run_action(resident_, {}, fmt::format("join_channel {{ name: '{}' }}", channel.name()));

  const std::size_t byte_count = find_object(resident_)->data->controller_state().size();
  EXPECT_LE(byte_count, initial_byte_count + kibibyte);
}

TEST_F(FullShardTest, LoginWithALargeInventoryHasAnAnswer) {
  const ObjectId id = add_large_items(add_offline_character(0, make_pose(10, 10)));
  set_state_limit(100 * kibibyte);
  start_city();
  cluster.run_for(1s);
  get_driver().replies.clear();

  get_driver().log_in(id);
  cluster.run_for(5s);

  const bool has_answer = is_awake(id) || !get_driver().replies.empty();
  EXPECT_TRUE(has_answer);
}

TEST_F(FullShardTest, LargeTargetInAnotherShardGetsItsMessageOnceThereIsCapacity) {
  const ObjectId payee = add_large_items(add_offline_character(1, make_pose(1500, 500)));
  set_state_limit(100 * kibibyte);
  start_city();
  cluster.run_for(1s);

  ASSERT_EQ(run_action(walker_, payee, "remote_pay { amount: 7 }"), proto::RESULT_OK);
  cluster.run_for(2s);
  EXPECT_EQ(find_object(payee)->data->balance(), 100);

  delete_container();
  EXPECT_EQ(find_object(payee)->data->balance(), 107);
}

}  // namespace
}  // namespace nimbara
