// The cases in which a tile update, a near row and a record outside a tile must agree.
#include <random>

#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

class LayeredViewTest : public GatewayFixture {
 protected:
  LayeredViewTest() { add_gateway(); }

  void set_pose(ObjectId id, const Pose& pose) {
    get_log().edit_object(id, [=](Object& object, proto::ObjectData&) { object.pose = pose; });
  }

  void set_state(ObjectId id, const std::string& name, std::uint32_t damage) {
    proto::PublicState state;
    state.set_name(name);
    state.set_damage(damage);
    get_log().edit_object(id, [=](Object&, proto::ObjectData& data) {
      data.set_public_state(state.SerializeAsString());
    });
  }

  void clear_links(ObjectId id) {
    get_log().edit_object(id, [](Object&, proto::ObjectData& data) { data.clear_links(); });
  }

  Player& log_in_light_client(const std::string& account) {
    get_log().add_account(account, make_pose(0, 0));
    Player& player = start_player({.token = make_token(account), .decodes_only_own_group = true});
    wait_for_login(player);
    return player;
  }
};

TEST_F(LayeredViewTest, ChangedFieldCostsTheSameBesideALargeOne) {
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(5, 0));
  const Client& client = log_in("ada").get_client();
  const auto count_bytes = [&](const std::string& name) {
    set_state(prop, name, 1);
    cluster_.run_for(1s);
    const std::uint64_t initial_byte_count = client.get_received_byte_count();
    for (std::uint32_t damage = 2; damage < 12; ++damage) {
      set_state(prop, name, damage);
      cluster_.run_for(100ms);
      EXPECT_EQ(client.find_object(prop)->details->public_state.damage(), damage);
      EXPECT_EQ(client.find_object(prop)->details->public_state.name(), name);
    }
    return client.get_received_byte_count() - initial_byte_count;
  };
  const std::uint64_t small_state_byte_count = count_bytes("");
  EXPECT_LT(count_bytes(std::string(4'000, 'n')), small_state_byte_count + 100);
}

TEST_F(LayeredViewTest, NearObjectEntersAndLeavesInTheNextFrameAtEveryPhase) {
  const Client& client = log_in("ada").get_client();
  for (int phase = 0; phase < 8; ++phase) {
    const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(-5, 0));
    cluster_.run_for(fake_slot_duration + 2ms);
    EXPECT_NE(client.find_object(prop), nullptr) << phase;
    get_log().delete_object(prop);
    cluster_.run_for(fake_slot_duration + 2ms);
    EXPECT_EQ(client.find_object(prop), nullptr) << phase;
    cluster_.run_for(fake_slot_duration);
  }
}

TEST_F(LayeredViewTest, ObjectEntersWithItsPresentStateWhenTheViewerApproaches) {
  for (int index = 0; index < 30; ++index) {
    get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(315 + 2 * index, 10, 0, 1));
  }
  const Player& player = log_in("ada");
  const Client& client = player.get_client();
  player.post_command([](Client& sender) { sender.send_move({20'000, 0, 0}, 0); });
  for (std::size_t count = 1; count <= 30; count = client.get_view().size()) {
    ASSERT_TRUE(cluster_.run_until([&] { return client.get_view().size() > count; }, 2s));
    EXPECT_EQ(client.get_view().back().tick, client.get_private_state().tick);
  }
}

// The gateway keeps the deleted prop, because the viewer's new cells are still unanswered.
TEST_F(LayeredViewTest, OutdatedCopyOutOfRangeDoesNotEnterWithAViewpoint) {
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(120, 0));
  Player& player = log_in("ada");
  const ObjectId traveller = log_in("bob").get_client().get_character();
  log_host_.network_delay = {250ms, 250ms};
  cluster_.run_for(1s);
  set_pose(traveller, make_pose(2'000, 0));
  cluster_.run_for(200ms);
  get_log().delete_object(prop);
  set_pose(player.get_client().get_character(), make_pose(60, 0));
  cluster_.run_for(2s);
  EXPECT_EQ(player.get_client().get_private_state().pose.position, make_pose(60, 0).position);
  EXPECT_TRUE(player.updates[prop].empty());
}

TEST_F(LayeredViewTest, OutdatedCopyGetsNoNearRowAtAnyPhase) {
  Player& player = log_in("ada");
  const ObjectId traveller = log_in("bob").get_client().get_character();
  log_host_.network_delay = {250ms, 250ms};
  for (int phase = 0; phase < 8; ++phase) {
    const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(5, 0));
    cluster_.run_for(2s + phase * 50ms);
    const std::size_t update_count = player.updates[prop].size();
    ASSERT_GT(update_count, 0);
    set_pose(traveller, make_pose(phase % 2 == 0 ? 2'000 : -2'000, 500 * phase - 2'000));
    cluster_.run_for(200ms);
    set_pose(prop, make_pose(6, 0));
    while (get_log().get_object(prop).pose.position != make_pose(6, 0).position)
      cluster_.run_for(1ms);
    get_log().delete_object(prop);
    get_log().broadcast_update({});
    // The gateway reads the move and the removal before the round of their slot.
    cluster_.run_for(245ms);
    get_active_gateway(player).pause();
    cluster_.run_for(10ms);
    get_active_gateway(player).resume();
    cluster_.run_for(2s);
    EXPECT_EQ(player.updates[prop].size(), update_count) << "phase " << phase;
    EXPECT_EQ(player.get_client().find_object(prop), nullptr);
  }
}

TEST_F(LayeredViewTest, LastObjectOfADispersedCrowdStaysInView) {
  std::vector<ObjectId> ids(300);
  for (ObjectId& id : ids) id = get_log().add_object(proto::KIND_PROP, make_pose(5, 5, 1));
  Player& player = log_in("ada");
  for (const ObjectId id : std::span(ids).first(ids.size() - 1)) get_log().delete_object(id);
  cluster_.run_for(1s);
  EXPECT_EQ(player.get_client().get_view().size(), 2U);
  EXPECT_EQ(player.removal_counts[ids.back()], 0);
  EXPECT_GE(player.updates[ids.back()].size(), 20U);
}

// The parameter is the phase of the viewer's tile updates.
class UncouplingTest : public LayeredViewTest, public testing::WithParamInterface<int> {
 protected:
  // Uncouples `chain`, which is coupled in order, and moves its members but the first by 50 m.
  void expect_whole_groups(Player& viewer, const std::vector<ObjectId>& chain) {
    for (std::size_t index = 1; index < chain.size(); ++index)
      get_log().link_objects(chain[index - 1], chain[index]);
    cluster_.run_for(1s + GetParam() * fake_slot_duration);
    const auto has_links = [&](ObjectId id) {
      return !viewer.get_client().find_object(id)->details->links.empty();
    };
    ASSERT_TRUE(std::ranges::all_of(chain, has_links));
    viewer.on_frame = [&] {
      for (const ObjectId id : chain) EXPECT_EQ(has_links(id), has_links(chain.front()));
    };
    for (const ObjectId id : chain) clear_links(id);
    for (const ObjectId id : std::span(chain).subspan(1)) set_pose(id, make_pose(55, 0));
    cluster_.run_for(1s);
    viewer.on_frame = {};
    EXPECT_FALSE(has_links(chain.front()));
  }

  ObjectId add_prop() { return get_log().add_object(proto::KIND_PROP, make_pose(5, 0)); }
};
INSTANTIATE_TEST_SUITE_P(Phases, UncouplingTest, testing::Range(0, 4));

TEST_P(UncouplingTest, NearObjectComesWithItsFormerGroup) {
  expect_whole_groups(log_in("ada"), {add_prop(), add_prop(), add_prop()});
}

// The gateway has neither object when they uncouple.
TEST_P(UncouplingTest, ReturningMemberComesWithTheRemovalOfItsFormerPartner) {
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(200, 0));
  const ObjectId trailer = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(200, 0));
  get_log().link_objects(vehicle, trailer);
  const Client& client = log_in("ada").get_client();
  cluster_.run_for(1s + GetParam() * fake_slot_duration);
  for (const ObjectId id : {vehicle, trailer}) set_pose(id, make_pose(3'000, 0));
  cluster_.run_for(fake_slot_duration);
  for (const ObjectId id : {vehicle, trailer}) clear_links(id);
  set_pose(trailer, make_pose(5, 0));
  cluster_.run_for(fake_slot_duration + 2ms);
  ASSERT_NE(client.find_object(trailer), nullptr);
  EXPECT_THAT(client.find_object(trailer)->details->links, testing::IsEmpty());
  EXPECT_EQ(client.find_object(vehicle), nullptr);
}

TEST_P(UncouplingTest, OwnCharacterComesWithItsFormerGroup) {
  Player& viewer = log_in("ada");
  expect_whole_groups(viewer, {viewer.get_client().get_character(), add_prop(), add_prop()});
}

// Objects and viewers turn, teleport, couple and change, around a corner of four tiles.
class RandomViewTest : public LayeredViewTest, public testing::WithParamInterface<int> {
 protected:
  Pose draw_pose() {
    const auto draw = [&](double limit) {
      return std::uniform_real_distribution(-limit, limit)(random_);
    };
    const double range_m = std::array{10.0, 40.0, 130.0, 400.0}[random_() % 4];
    const std::array values{draw(range_m), draw(range_m), draw(15), draw(15)};
    return make_pose(values[0], values[1], values[2], values[3]);
  }

  ObjectId add_random_object() {
    const proto::Kind kind = random_() % 2 == 0 ? proto::KIND_PROP : proto::KIND_PLAYER_VEHICLE;
    return get_log().add_object(kind, draw_pose());
  }

  // Changes objects that no earlier call of this step has changed.
  void change_random_object(std::set<ObjectId>& changed_ids) {
    ObjectId& id = ids_[random_() % ids_.size()];
    const Object object = get_log().get_object(id);
    const bool is_linked = !object.data->links().empty();
    const ObjectId partner =
        is_linked ? ObjectId{object.data->links(0)} : ids_[random_() % ids_.size()];
    if (!changed_ids.insert(id).second || !changed_ids.insert(partner).second) return;
    const std::uint32_t choice = random_() % 6;
    if (choice == 0) set_pose(id, draw_pose());
    if (choice == 1) set_pose(id, {.position = object.pose.position});
    if (choice == 2) set_state(id, std::string(random_() % 3'000, 'n'), 1);
    if (choice == 3 && is_linked) {
      for (const ObjectId member : {id, partner}) clear_links(member);
    } else if (choice == 3 && get_log().get_object(partner).data->links().empty()) {
      get_log().link_objects(id, partner);
    }
    if (is_linked || object.data->kind() == proto::KIND_PLAYER_CHARACTER) return;
    if (choice == 4) get_log().delete_object(std::exchange(id, add_random_object()));
    if (choice == 5) {
      get_log().edit_object(
          id, [](Object& edited, proto::ObjectData&) { edited.last_move_sequence += 1U << 31U; });
    }
  }

  void record_versions() {
    for (const auto& [id, object] : get_log().get_objects()) {
      versions_[id].emplace(object.tick, object);
    }
  }

  // Each state is a saved one, and no linked object lacks a version up to its tick.
  void check_states(const Client& client) const {
    for (const ViewObject& object : client.get_view()) {
      SCOPED_TRACE(to_number(object.id));
      const Object& saved = versions_.at(object.id).at(object.tick);
      ASSERT_LE(to_meters(get_distance(object.position, saved.pose.position)), 0.03);
      ASSERT_LE(to_meters(get_distance(object.velocity, saved.pose.velocity)), 0.007);
      ASSERT_EQ(object.last_move_sequence, saved.last_move_sequence);
      ASSERT_EQ(object.details->serialized_public_state, saved.data->public_state());
      ASSERT_EQ(std::ssize(object.details->links), saved.data->links_size());
      for (const ObjectId link : object.details->links) {
        const ViewObject* other = client.find_object(link);
        if (other == nullptr) continue;
        ASSERT_THAT(other->details->links, testing::Contains(object.id));
        ASSERT_GE(other->tick, std::prev(versions_.at(link).upper_bound(object.tick))->first);
      }
    }
  }

  // For a world that stands still.
  void check_completeness(const Client& client, bool is_light) const {
    const Object& viewer = get_log().get_object(client.get_character());
    std::size_t shown_count = 0;
    for (const auto& [id, object] : get_log().get_objects()) {
      const double radius_m = (object.layers & proto::LAYER_COARSE) != 0 ? 300 : 100;
      const double distance_m = to_meters(get_distance(object.pose.position, viewer.pose.position));
      const bool is_own =
          id == viewer.id || std::ranges::count(viewer.data->links(), to_number(id)) > 0;
      if (const ViewObject* shown = client.find_object(id)) {
        ++shown_count;
        EXPECT_EQ(shown->tick, object.tick) << to_number(id);
        EXPECT_TRUE(is_own || distance_m < radius_m + 11) << to_number(id);
      } else {
        EXPECT_TRUE(!is_own && (is_light || distance_m > radius_m + 3)) << to_number(id);
      }
    }
    EXPECT_EQ(client.get_view().size(), shown_count);
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
  std::vector<ObjectId> ids_;
  std::map<ObjectId, std::map<Tick, Object>> versions_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomViewTest, testing::Range(0, 12));

TEST_P(RandomViewTest, EveryClientShowsSavedStatesAndConverges) {
  for (int index = 0; index < 60; ++index) ids_.push_back(add_random_object());
  get_log().on_step = [this](Tick /*tick*/) { record_versions(); };
  record_versions();
  const Player& light_player = log_in_light_client("light");
  const Player& slow_player = log_in("slow");
  for (int index = 0; index < 6; ++index) log_in(std::to_string(index), draw_pose());
  for (const Player& player : players_) ids_.push_back(player.get_client().get_character());

  for (int step = 0; step < 400 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (step % 100 == 10) {
      cluster_.get_network().block(get_active_gateway(slow_player), *slow_player.host);
    }
    if (step % 100 == 80) cluster_.get_network().heal();
    std::set<ObjectId> changed_ids;
    for (int count = 0; count < 12; ++count) change_random_object(changed_ids);
    record_versions();
    cluster_.run_for(fake_slot_duration);
    for (const Player& player : players_) check_states(player.get_client());
  }

  for (const ObjectId id : ids_) set_pose(id, {.position = get_log().get_object(id).pose.position});
  cluster_.run_for(1s);
  EXPECT_GT(slow_player.longest_frame_gap, 3s);
  for (Player& player : players_) {
    EXPECT_EQ(player.get_end_reason(), SessionEndReason::none) << player.events.back().detail;
    EXPECT_EQ(player.removal_counts[player.get_client().get_character()], 0);
    check_completeness(player.get_client(), &player == &light_player);
  }
}

}  // namespace
}  // namespace nimbara
