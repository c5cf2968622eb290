#include <random>

#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

constexpr int character_count = 12;
constexpr int item_count = 20;

// A crowd on a border that keeps moving, with leader changes and repeated inputs.
class RandomWorkloadTest : public testing::WithParamInterface<std::uint64_t>, public NodeFixture {
 protected:
  RandomWorkloadTest() : NodeFixture(GetParam()), random_(GetParam()) {
    for (int index = 0; index < character_count; ++index) {
      characters_.push_back(add_character(497 + 0.5 * index, 100));
    }
    shop_ = add_object(game::make_shop({}, make_pose(499, 101), 100));
    vehicles_ = {add_object(game::make_player_vehicle({}, make_pose(498, 99))),
                 add_object(game::make_player_vehicle({}, make_pose(501, 99))),
                 add_object(game::make_player_vehicle({}, make_pose(502, 99)))};
    for (int index = 0; index < item_count; ++index) {
      items_.push_back(add_object(game::make_item({}, choose_id(characters_), 3)));
      add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(490, 100),
                                game::make_wander_route(16'000)));
    }
  }

  int draw_below(int count) { return static_cast<int>(random_() % count); }
  ObjectId choose_id(const std::vector<ObjectId>& ids) { return ids[random_() % ids.size()]; }

  ObjectId choose_held_item(ObjectId holder) {
    const std::span<const ObjectId> held_ids = get_store().get_held_ids(holder);
    return held_ids.empty() ? items_.front() : held_ids[random_() % held_ids.size()];
  }

  proto::Action draw_action(ObjectId actor) {
    const ObjectId other = choose_id(characters_);
    const ObjectId vehicle = choose_id(vehicles_);
    const ObjectId item = choose_held_item(actor);
    const std::vector<proto::Action> actions{
        make_item_action(other, "give", item),
        make_item_action(other, "remote_give", item),
        make_item_action(shop_, "sell", item),
        make_item_action(shop_, "buy", choose_held_item(shop_)),
        make_item_action(vehicle, "store", item),
        make_item_action(vehicle, "take", choose_held_item(vehicle)),
        make_action(other, "remote_pay { amount: 2 }"),
        make_action(other, "grapple {}"),
        make_action({}, "release {}"),
        make_action(vehicle, "mount {}"),
        make_action({}, "dismount {}"),
        game::make_attach_action(vehicle, choose_id(vehicles_)),
        make_action(vehicle, "detach_object {}"),
        game::make_teleport_action({}, make_pose(497 + draw_below(7), 100))};
    return actions[random_() % actions.size()];
  }

  void resend_unsaved_actions() {
    for (const auto& [actor, actions] : sent_actions_) {
      for (std::size_t index = get_last_action_sequence(actor); index < actions.size(); ++index) {
        send_input(make_action_input(actor, index + 1, actions[index]));
      }
    }
  }

  // Replaces the partitions with new ones, so that every object is handed off.
  void move_borders() {
    const std::uint32_t last_id =
        get_leader().get_authority().get_metadata().map.last_partition_id();
    install_map({{PartitionId{last_id + 1}, get_session("east"), 470.0 + draw_below(30)},
                 {PartitionId{last_id + 2}, get_session("west"), 500.5},
                 {PartitionId{last_id + 3}, get_session("east")}});
  }

  void run_round(int round) {
    const ObjectId actor = choose_id(characters_);
    std::vector<proto::Action>& actions = sent_actions_[actor];
    actions.push_back(draw_action(actor));
    send_input(make_action_input(actor, actions.size(), actions.back()));
    send_move(choose_id(characters_), {draw_below(2001) - 1000, draw_below(2001) - 1000, 0});
    if (round % 20 == 0) resend_unsaved_actions();
    if (round % 50 == 0) get_leader().commit_delay = 1ms * (1 + draw_below(40));
    if (round % 170 == 0) move_borders();
    cluster_.run_for(100us * draw_below(200));
    if (round % 110 == 0) {
      run_on_leader([](FakeLeader& leader) { leader.change_term(30ms); });
    }
  }

  std::mt19937_64 random_;
  std::vector<ObjectId> characters_;
  std::vector<ObjectId> vehicles_;
  std::vector<ObjectId> items_;
  ObjectId shop_{};
  std::map<ObjectId, std::vector<proto::Action>> sent_actions_;
};

TEST_P(RandomWorkloadTest, EveryActionGetsOneResultAndNothingIsLost) {
  start_cluster();
  for (int round = 1; round <= 1000; ++round) run_round(round);
  for (int attempt = 0; attempt < 10; ++attempt) {
    resend_unsaved_actions();
    cluster_.run_for(500ms);
  }

  std::int64_t total_cash = get_object(shop_).data->balance();
  for (const ObjectId id : characters_) {
    EXPECT_EQ(get_last_action_sequence(id), sent_actions_[id].size());
    total_cash += get_object(id).data->balance();
  }
  EXPECT_EQ(total_cash, 100 * (character_count + 1));
  for (const ObjectId item : items_) EXPECT_NE(get_store().find(item), nullptr);
  int success_count = 0;
  for (const FakeLeader::SavedRecord& saved : get_leader().get_saved_records()) {
    for (const proto::Transaction& transaction : saved.record.batch().transactions()) {
      if (transaction.action_sequence() != 0 && transaction.result() == 0) ++success_count;
    }
  }
  EXPECT_GT(success_count, 250);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomWorkloadTest, testing::Range<std::uint64_t>(1, 13));

}  // namespace
}  // namespace nimbara::simulation
