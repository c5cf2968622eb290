// Who hears whom, through two voice servers, and what failures do to that.
#include "operations/launcher/world_division.h"
#include "protocol/codec/districts.h"
#include "tests/simulator/voice_city.h"
#include "voice/server/roster.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Consecutive characters start at different voice servers.
class VoiceTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void join_channel(ObjectId character, const std::string& channel, bool is_member = true) {
    city_.run_staff_command(
        character,
        fmt::format("set_membership {{ channel: '{}' is_member: {} }}", channel, is_member));
  }

  // Ada speaks to Bob at the other server, and to Cy at her own. Returns the longer gap.
  Duration measure_gap(const std::function<void()>& inject_fault) {
    city_.start_speech(ada_);
    city_.cluster.run_for(1s);
    const Instant start_time = city_.get_time();
    inject_fault();
    city_.cluster.run_for(8s);
    return std::max(city_.get_longest_gap(bob_, ada_, start_time),
                    city_.get_longest_gap(cy_, ada_, start_time));
  }

  [[nodiscard]] Duration get_max_latency(ObjectId listener) {
    return std::ranges::max(city_.get_talker(listener).heard_frames[ada_], {},
                            &SimulatedTalker::HeardFrame::latency)
        .latency;
  }

  // Each player is 80 ms from the servers.
  void add_round_trips() {
    city_.cluster.get_network().set_round_trip(0, 1, 80ms);
    for (const ObjectId character : {ada_, bob_, cy_}) city_.get_talker_host(character).site = 1;
  }

  WorldBuilder builder_ = make_uniform_world();
  const ObjectId ada_ = builder_.add_character(make_pose(100, 100), 0);
  const ObjectId bob_ = builder_.add_character(make_pose(102, 100), 0);
  const ObjectId cy_ = builder_.add_character(make_pose(100, 110), 0);
  const ObjectId dee_ = builder_.add_character(make_pose(70, 100), 0);
  const ObjectId eve_ = builder_.add_character(make_pose(400, 400), 0);
  const ObjectId staff_ = builder_.add_character(make_pose(20, 400), 0);
  VoiceCity city_{GetParam(), builder_.get_world(), {ada_, bob_, cy_, dee_, eve_, staff_}, 2};
};

TEST_P(VoiceTest, TheModeAndThePositionsDecideWhoHears) {
  city_.start_speech(ada_, proto::VOICE_MODE_WHISPER);
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_));
  city_.start_speech(ada_, proto::VOICE_MODE_SHOUT);
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, cy_, dee_));
  city_.start_speech(ada_);
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, cy_));
  EXPECT_EQ(city_.get_talker(bob_).heard_frames[ada_].back().frame.range_mm(), 15'000U);

  // Cy walks out of range.
  city_.run_command(city_.get_player(cy_), [](SimulatedPlayer& cy) {
    cy.send_move({0, 7'000, 0});
  });
  city_.wait_until("Cy is 15 m away",
                   [&] { return city_.get_object(cy_).pose.position.y > to_quanta(115); });
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_));
  EXPECT_EQ(city_.run_action(city_.get_player(eve_), make_teleport_action(eve_, make_pose(95, 95))),
            proto::RESULT_OK);
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, eve_));
  EXPECT_LT(get_max_latency(bob_), 30ms);
}

TEST_P(VoiceTest, RadioAndCallsReachOnlyTheirMembers) {
  join_channel(dee_, "radio:police");
  city_.start_speech(ada_, proto::VOICE_MODE_WHISPER, "radio:police");
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_)) << "Ada is no member";
  join_channel(ada_, "radio:police");
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, dee_));
  EXPECT_EQ(city_.get_talker(dee_).heard_frames[ada_].back().frame.channel(), "radio:police");
  join_channel(dee_, "radio:police", false);
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_));

  for (const ObjectId character : {ada_, dee_}) join_channel(character, "gossip");
  city_.start_speech(ada_, proto::VOICE_MODE_WHISPER, "gossip");
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_)) << "it is a text channel";
  for (const ObjectId character : {ada_, bob_, eve_}) join_channel(character, "call:7");
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, eve_));
  EXPECT_THAT(city_.get_talker(ada_).client.get_state().channels(),
              ElementsAre("call:7", "radio:police"));
  join_channel(ada_, "call:7", false);
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_));
}

TEST_P(VoiceTest, AMuteABanAndALogoutEndVoice) {
  for (const ObjectId character : {ada_, bob_}) city_.start_speech(character);
  city_.run_staff_command(ada_, "mute { is_enabled: true }");
  EXPECT_THAT(city_.measure_listeners(ada_), IsEmpty());
  EXPECT_TRUE(city_.get_talker(ada_).client.get_state().is_muted());
  EXPECT_THAT(city_.measure_listeners(bob_), ElementsAre(ada_, cy_));
  city_.run_staff_command(ada_, "mute { is_enabled: false }");
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, cy_));

  city_.run_staff_command(ada_, "ban { expiry_wall_time_us: 7000000000000000 }");
  EXPECT_THAT(city_.measure_listeners(ada_), IsEmpty());
  EXPECT_THAT(city_.measure_listeners(bob_), ElementsAre(cy_));
  city_.run_command(city_.get_player(cy_), &SimulatedPlayer::log_out);
  city_.wait_until("the logout", [&] { return city_.get_object(cy_).layers == 0; });
  EXPECT_THAT(city_.measure_listeners(bob_), IsEmpty());

  // The connection of the former login gains nothing from the next one.
  city_.run_command(city_.get_player(cy_), &SimulatedPlayer::log_in);
  city_.wait_until("the login", [&] { return city_.get_player(cy_).get_process().is_active(); });
  EXPECT_THAT(city_.measure_listeners(bob_), IsEmpty());
}

TEST_P(VoiceTest, AWrongNonceNeitherHearsNorSpeaks) {
  const std::uint64_t nonce = city_.get_player(cy_).get_process().get_client().get_login_nonce();
  auto& talker =
      *city_.add_talker({{"ws://voice-0:1"}, cy_, nonce ^ 1U}).get_process<SimulatedTalker>();
  talker.speech.emplace();
  city_.start_speech(ada_);
  city_.wait_until("the refusal", [&] { return !talker.client.get_failure().empty(); });
  EXPECT_THAT(talker.client.get_failure(), HasSubstr("knows no such login"));
  EXPECT_THAT(talker.heard_frames, IsEmpty());
  EXPECT_THAT(city_.get_talker(ada_).heard_frames, IsEmpty());
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, cy_));
}

TEST_P(VoiceTest, TheLossOfTheLeaderANodeOrAGatewayCausesNoGap) {
  EXPECT_LE(measure_gap([&] { city_.find_owner(ada_)->kill(); }), 45ms);
  EXPECT_LE(measure_gap([&] { city_.gateways.front()->kill(); }), 45ms);
  SimulatedHost& leader = *city_.find_leader()->host;
  EXPECT_LE(measure_gap([&] { leader.kill(); }), 45ms);
  leader.restart();
  city_.wait_until(
      "healthy replicas", [&] { return city_.are_replicas_healthy({}); }, 30s);
  EXPECT_LE(measure_gap([&] { city_.find_leader()->host->pause(); }), 45ms);
  city_.run_staff_command(ada_, "mute { is_enabled: true }");
  EXPECT_THAT(city_.measure_listeners(ada_), IsEmpty());
}

TEST_P(VoiceTest, PlayersLeaveAKilledVoiceServer) {
  add_round_trips();
  EXPECT_LE(measure_gap([&] { city_.servers[0]->kill(); }), 500ms);
  city_.servers[0]->restart();
  city_.cluster.run_for(2s);
  EXPECT_LE(measure_gap([&] { city_.servers[1]->kill(); }), 500ms);
}

TEST_P(VoiceTest, PlayersLeaveAPausedVoiceServerWhichThenRelaysNoStaleAudio) {
  add_round_trips();
  EXPECT_LE(measure_gap([&] { city_.servers[0]->pause(); }), 1200ms);
  city_.servers[0]->resume();
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, cy_));
  EXPECT_LT(get_max_latency(bob_), 150ms);
}

TEST_P(VoiceTest, AStalledLinkDropsAudioInsteadOfQueueingIt) {
  city_.start_speech(ada_);
  SimulatedNetwork& network = city_.cluster.get_network();
  for (const SimulatedHost* source : {&city_.get_talker_host(ada_), city_.servers[0]}) {
    network.block(*source, *city_.servers[source == city_.servers[0] ? 1 : 0]);
    city_.cluster.run_for(source == city_.servers[0] ? 3s : 550ms);
    network.heal();
    EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, cy_));
  }
  EXPECT_LT(get_max_latency(bob_), 450ms);

  const Instant pause_time = city_.get_time();
  city_.get_talker_host(bob_).pause();
  city_.cluster.run_for(5s);
  city_.get_talker_host(bob_).resume();
  EXPECT_THAT(city_.measure_listeners(ada_), ElementsAre(bob_, cy_));
  EXPECT_LE(std::ranges::count_if(city_.get_talker(bob_).heard_frames[ada_],
                                  [&](const auto& heard) {
                                    return heard.time > pause_time && heard.latency > 450ms;
                                  }),
            31);
}

TEST_P(VoiceTest, AServerThatLacksTheLogGivesUpItsPlayers) {
  city_.start_speech(ada_);
  for (const auto& replica : city_.replicas)
    city_.cluster.get_network().block_dials(*city_.servers[0], *replica.host);
  city_.run_staff_command(ada_, "mute { is_enabled: true }");
  city_.cluster.run_for(voice::roster_lifetime - stated_voice_lag + 50ms);
  EXPECT_THAT(city_.measure_listeners(ada_), IsEmpty());
  city_.start_speech(bob_);
  EXPECT_THAT(city_.measure_listeners(bob_), ElementsAre(ada_, cy_));
}

INSTANTIATE_TEST_SUITE_P(Seeds, VoiceTest, testing::Values(1, 2));

TEST(VoiceDistrictTest, VoiceSpansDistrictsAndSurvivesACrossing) {
  constexpr std::size_t shard_count = 4;
  WorldBuilder builder(1'024);
  const ObjectId ada = builder.add_character(make_pose(507, 100), 0);
  const ObjectId bob = builder.add_character(make_pose(517, 100), 0);
  const ObjectId cy = builder.add_character(make_pose(1'000, 1'000), 0);
  const ObjectId staff = builder.add_character(make_pose(20, 20), 0);
  proto::CreateWorld world = builder.get_world();
  define_districts(*world.mutable_definition(), shard_count);
  assign_first_shards(world);
  VoiceCity city(1, world, {ada, bob, cy, staff}, 2,
                 {.node_count = shard_count, .are_nodes_pinned = true});
  const auto has_object = [&](ObjectId id, const Pose& pose) {
    return city.get_leader_state(find_district(world.definition(), pose.position))
        .get_store()
        .contains(id);
  };
  ASSERT_FALSE(has_object(ada, make_pose(517, 100)));
  ASSERT_TRUE(has_object(bob, make_pose(517, 100)));

  for (const ObjectId character : {ada, cy})
    city.run_staff_command(character, "set_membership { channel: 'call:1' is_member: true }");
  for (const ObjectId character : {ada, cy}) city.start_speech(character);
  EXPECT_THAT(city.measure_listeners(ada), ElementsAre(bob, cy));

  const Instant start_time = city.get_time();
  const Pose destination = make_pose(100, 900);
  city.send_action(city.get_player(ada), make_teleport_action(ada, destination));
  // For longer than a scan interval, no shard has her.
  city.wait_until("the seal", [&] { return !has_object(ada, make_pose(507, 100)); });
  SimulatedHost& importer =
      *city.find_leader(find_district(world.definition(), destination.position))->host;
  importer.pause();
  city.cluster.run_for(150ms);
  ASSERT_FALSE(has_object(ada, destination));
  importer.resume();
  city.wait_until("the crossing", [&] { return has_object(ada, destination); });
  EXPECT_THAT(city.measure_listeners(ada), ElementsAre(cy));
  EXPECT_LE(city.get_longest_gap(cy, ada, start_time), 45ms);
  EXPECT_LE(city.get_longest_gap(ada, cy, start_time), 45ms);
}

}  // namespace
}  // namespace nimbara
