// Postures travel with moves, and reach the near set.
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

class PostureTest : public GatewayFixture {
 protected:
  PostureTest() {
    add_gateway();
    add_gateway();
  }

  static void send_posture(const Player& player, const Posture& posture) {
    player.post_command([=](Client& client) {
      client.set_posture(to_proto(posture));
      client.send_move({}, 0);
    });
  }

  static Posture get_shown_posture(const Player& viewer, const Player& actor) {
    return from_proto(viewer.get_client().get_posture(actor.get_client().get_character()));
  }

  void teleport_player(const Player& player, double x_m) {
    get_log().edit_object(player.get_client().get_character(),
                          [=](Object& object, auto&) { object.pose = make_pose(x_m, 0); });
    cluster_.run_for(300ms);
  }

  const Posture crouch_{-1'200, 32'767, "0123456789abcdef"};
};

TEST_F(PostureTest, NearViewerGetsThePostureOfEveryStep) {
  const Player& actor = log_in("ada");
  const Player& viewer = log_in("bob", make_pose(-20, 0));
  const ObjectId id = actor.get_client().get_character();
  for (std::uint32_t sequence = 1; sequence <= 16; ++sequence) {
    const Posture posture(static_cast<int>(sequence), -7, std::string(sequence, 'a'));
    send_posture(actor, posture);
    ASSERT_TRUE(cluster_.run_until(
        [&] { return viewer.get_client().find_object(id)->last_move_sequence == sequence; }, 1s));
    EXPECT_EQ(get_shown_posture(viewer, actor), posture) << sequence;
  }
}

TEST_F(PostureTest, ApproachingViewerGetsThePostureOfACharacterAtRest) {
  const Player& actor = log_in("ada");
  const Player& viewer = log_in("bob", make_pose(60, 0));
  for (Posture previous; const Posture& posture : {crouch_, Posture{}}) {
    send_posture(actor, posture);
    cluster_.run_for(1s);
    EXPECT_EQ(get_shown_posture(viewer, actor), std::exchange(previous, posture));
    teleport_player(viewer, 20);
    EXPECT_EQ(get_shown_posture(viewer, actor), posture);
    teleport_player(viewer, 60);
  }
}

// The first frame has the postures within 30 m, and the near set of the next one reaches 31.5 m.
TEST_F(PostureTest, PostureIsSentInAnOtherwiseEmptyFrame) {
  const Player& actor = log_in("ada");
  send_posture(actor, crouch_);
  cluster_.run_for(1s);
  for (int index = 0; index < 4; ++index) {
    const Player& viewer = log_in(std::to_string(index), make_pose(31, index));
    cluster_.run_for(1s);
    teleport_player(viewer, 28);
    EXPECT_EQ(get_shown_posture(viewer, actor), crouch_) << index;
  }
}

TEST_F(PostureTest, UnchangedPostureCausesNoFrame) {
  const Player& actor = log_in("ada");
  send_posture(actor, crouch_);
  cluster_.run_for(2s);
  EXPECT_EQ(get_shown_posture(actor, actor), crouch_);
  const Instant frame_time = actor.last_frame_time;
  cluster_.run_for(1s);
  EXPECT_EQ(actor.last_frame_time, frame_time);
}

TEST_F(PostureTest, FirstFrameAfterASwitchHasThePostures) {
  const Player& actor = log_in("ada");
  const Player& viewer = log_in("bob", make_pose(20, 0));
  send_posture(actor, crouch_);
  cluster_.run_for(1s);
  get_active_gateway(viewer).pause();
  ASSERT_TRUE(cluster_.run_until(
      [&] { return viewer.count_events(ConnectionEvent::Type::switched) > 0; }, 5s));
  EXPECT_EQ(get_shown_posture(viewer, actor), crouch_);
}

TEST_F(PostureTest, ClientRefusesALongAnimationState) {
  proto::Posture posture;
  posture.set_animation_state(std::string(17, 'a'));
  EXPECT_THROW(log_in("ada").get_client().set_posture(posture), std::runtime_error);
}

}  // namespace
}  // namespace nimbara
