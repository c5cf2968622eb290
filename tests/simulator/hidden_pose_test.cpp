// A character visits an event's area while its shard's feed is delayed, and the gateway's mirror
// never applies that pose. The player must still get the event or the gap flag.
#include "operations/launcher/world_division.h"
#include "protocol/content.pb.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

constexpr std::uint64_t seed_count = 4;
// Shard 0 hands off a character that is more than 16 m past its border at x = 2,048 m.
constexpr int start_x = 2'063;
constexpr int handoff_x = 2'065;
constexpr int event_x = 1'990;
constexpr const char* script_source = R"(
  nimbara.define_action('teleport_to', function(actor, values)
    nimbara.teleport(actor, {x = values.x, y = 100})
  end)
  nimbara.define_action('emit_note', function(actor)
    nimbara.emit_event('note', {}, {near = actor, radius = 20})
  end))";

proto::CreateWorld make_world() {
  WorldBuilder builder(4'096);
  builder.add_character(make_pose(2'040, 100), 0);
  proto::Content content;
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/notes.lua");
  script.set_source(script_source);
  proto::CreateWorld world = builder.get_world();
  world.mutable_definition()->set_content(content.SerializeAsString());
  define_districts(*world.mutable_definition(), 2);
  assign_first_shards(world);
  return world;
}

class DelayedFeedRun {
 public:
  // Leaves the character at event_x after the event, and at start_x in every mirror.
  explicit DelayedFeedRun(std::uint64_t seed)
      : city_(seed, world_, {.node_count = 2, .are_nodes_pinned = true}) {
    city_.cluster.run_for(6s);
    teleport_character(start_x, ShardId{0});
    city_.cluster.run_for(2s);
    for (const SimulatedHost* gateway : city_.gateways)
      city_.cluster.get_network().block(*city_.find_leader()->host, *gateway);
    teleport_character(event_x, ShardId{0});
    run_script_action("name: 'emit_note'");
  }

  void teleport_character(int x, ShardId expected_shard) {
    run_script_action(fmt::format(
        "name: 'teleport_to' arguments {{ table {{ fields {{ name: 'x' value {{ integer: {} }} }} "
        "}} }}",
        x));
    wait_until([&] { return find_character(expected_shard) != nullptr; });
  }

  void replace_leader() {
    const SimulatedCity::Replica* leader = city_.find_leader();
    leader->host->request_shutdown();
    wait_until([&] { return city_.find_leader() != nullptr && city_.find_leader() != leader; });
    city_.cluster.run_for(1s);  // The gateways subscribe to the new leader.
  }

  void expect_event_or_gap_flag() {
    city_.cluster.run_for(5ms);  // Less than a frame, but enough for the feed of shard 1.
    city_.cluster.get_network().heal();
    city_.cluster.run_for(15s);
    const SimulatedPlayer& player = player_.get_process();
    EXPECT_TRUE(player.get_game_events().size() == 1 || player.get_event_gap_count() > 0);
  }

 private:
  void wait_until(const std::function<bool()>& condition) {
    if (!city_.cluster.run_until(condition, 5s)) throw std::runtime_error("timeout after 5 s");
  }

  const Object* find_character(ShardId shard) {
    return city_.get_leader_state(shard).get_store().find(player_.character);
  }

  // Waits for the log, since the player gets no result while the feed is delayed.
  void run_script_action(const std::string& text) {
    const std::uint64_t sequence = ++action_count_;
    player_.host->post([this, action = make_action({}, "script { " + text + " }")] {
      player_.get_process().send_action(action);
    });
    wait_until([&] {
      return std::ranges::any_of(city_.list_shards(), [&](ShardId shard) {
        const Object* character = find_character(shard);
        return character != nullptr && character->data->input().last_action_sequence() == sequence;
      });
    });
  }

  proto::CreateWorld world_ = make_world();
  SimulatedCity city_;
  SimulatedCity::Player& player_ = city_.add_player(ObjectId{world_.objects(0).id()});
  std::uint64_t action_count_ = 0;
};

class HiddenPoseTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  DelayedFeedRun run_{GetParam()};
};

TEST_P(HiddenPoseTest, AnotherShardReportsANearbyPoseFirst) {
  run_.teleport_character(handoff_x, ShardId{1});
  run_.expect_event_or_gap_flag();
}

TEST_P(HiddenPoseTest, CharacterReturnsThroughAnotherShard) {
  run_.teleport_character(handoff_x, ShardId{1});
  run_.teleport_character(2'030, ShardId{0});
  run_.expect_event_or_gap_flag();
}

TEST_P(HiddenPoseTest, LeaderChangesAfterBothTeleports) {
  run_.teleport_character(start_x, ShardId{0});
  run_.replace_leader();
  run_.expect_event_or_gap_flag();
}

INSTANTIATE_TEST_SUITE_P(Simulator, HiddenPoseTest,
                         testing::Range<std::uint64_t>(1, seed_count + 1));

}  // namespace
}  // namespace nimbara
