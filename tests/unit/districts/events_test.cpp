// Events and staff commands between districts, through a real gateway and client.
#include "auth/token.h"
#include "client.h"
#include "gateway/server/gateway.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* token_secret = "a secret of the simulator, at least 32 bytes long";

class EventsTest : public testing::Test, protected DistrictCity, private ClientObserver {
 protected:
  // The speaker is in shard 1. The gateway is configured with shard 3.
  void start_client(bool is_service) {
    start_city();
    const GatewayOptions options{{find_leader(3)->options.address}, token_secret};
    SimulatedHost& gateway = cluster.add_host("gateway:1", Role::gateway);
    gateway_host_ = &gateway;
    gateway.start([options](Environment& environment) {
      return std::make_unique<Gateway>(environment, options);
    });
    const TokenClaims claims{"ada", gateway.get_wall_time() + 1h, /*is_privileged=*/false,
                             is_service};
    client_host_ = &cluster.add_host("client", Role::player);
    client_host_->start([this, claims](Environment& environment) {
      return std::make_unique<Client>(
          environment, ClientOptions{{"ws://gateway:1"}, sign_token(claims, token_secret)},
          static_cast<ClientObserver&>(*this));
    });
    wait_until([&] { return get_client().is_logged_in(); });
  }

  static std::string make_command(const std::string& command) {
    return "staff { staff_name: 'sam' reason: 'why' " + command + "}";
  }
  void run_command(ObjectId target, const std::string& command) {
    ASSERT_EQ(run_action(speaker_, target, make_command(command)), proto::RESULT_OK);
  }
  static std::string make_teleport(double x_m, double y_m) {
    return fmt::format("teleport {{ position {{ x: {} y: {} }} }}", to_quanta(x_m), to_quanta(y_m));
  }
  // The speaker chats at y = 990 m in shard 1, 15 m or less from the listener.
  void chat_and_teleport_during_outage(double listener_y_m, const std::string& teleport) {
    start_client(/*is_service=*/false);
    ASSERT_EQ(run_action(speaker_, {}, make_teleport(1900, 990)), proto::RESULT_OK);
    const ObjectId listener = get_client().get_character();
    run_command(listener, make_teleport(1900, listener_y_m));
    cluster.run_for(1s);
    gateway_host_->kill();
    ASSERT_EQ(run_action(speaker_, {}, "chat { text: 'hello' }"), proto::RESULT_OK);
    cluster.run_for(500ms);
    run_command(listener, teleport);
    cluster.run_for(500ms);
    gateway_host_->restart();
    cluster.run_for(5s);
  }
  void visit_speaker_during_outage(Duration restart_delay) {
    start_client(/*is_service=*/false);
    const ObjectId listener = get_client().get_character();
    run_command(listener, make_teleport(50, 1950));
    cluster.run_for(30s);
    gateway_host_->kill();
    run_command(listener, make_teleport(1900, 105));
    cluster.run_for(1s);
    ASSERT_EQ(run_action(speaker_, {}, "chat { text: 'hello' }"), proto::RESULT_OK);
    cluster.run_for(500ms);
    run_command(listener, make_teleport(50, 1950));
    cluster.run_for(restart_delay);
    gateway_host_->restart();
    cluster.run_for(5s);
  }
  [[nodiscard]] Client& get_client() const { return *client_host_->get_process<Client>(); }

  ObjectId speaker_ = add_character(1, make_pose(1900, 100));
  SimulatedHost* gateway_host_ = nullptr;
  SimulatedHost* client_host_ = nullptr;
  std::vector<std::string> texts_;
  int gap_count_ = 0;
  SessionEndReason end_reason_ = SessionEndReason::none;

 private:
  void handle_connection_event(const ConnectionEvent& event) override {
    end_reason_ = event.end_reason;
  }
  void handle_event_gap() override { ++gap_count_; }
  void handle_game_event(const GameEvent& event) override {
    texts_.push_back(event.payload.table().fields().rbegin()->value().text());
  }
};

TEST_F(EventsTest, FarDistrictReachesEverybodyOnceWhileLeadersOnThePathFail) {
  start_client(/*is_service=*/false);
  run_command(get_client().get_character(), make_teleport(1900, 1900));
  cluster.run_for(30s);  // The gateway drops its links to the other shards.
  std::vector<std::string> expected_texts;
  const auto announce_text = [&] {
    expected_texts.push_back(std::to_string(expected_texts.size()));
    run_command({}, "announce { text: '" + expected_texts.back() + "' }");
  };
  for (const std::uint32_t shard : {0, 3, 1, 0, 3}) {
    announce_text();
    SimulatedHost& leader = *find_leader(shard)->host;
    leader.kill();
    announce_text();
    cluster.run_for(2s);
    EXPECT_EQ(texts_, expected_texts) << "after the failure of shard " << shard;
    leader.restart();
    cluster.run_for(3s);
  }
}

// The lost records have the login, and higher epochs than the recovered character gets.
TEST_F(EventsTest, GatewayDropsTheStateThatAForcedRecoveryLost) {
  start_client(/*is_service=*/false);
  const auto restart_client = [&] {
    client_host_->kill();
    client_host_->restart();
    wait_until([&] { return get_client().is_logged_in(); }, 5s);
  };
  lose_records(3, [&] {
    for (int index = 0; index < 3; ++index) {
      nodes[3]->kill();
      nodes[3]->restart();
      cluster.run_for(10s);
    }
    restart_client();
  });
  EXPECT_EQ(end_reason_, SessionEndReason::expired);
  restart_client();
}

TEST_F(EventsTest, GatewayDoesNotWaitForTheIndexesThatAForcedRecoveryLost) {
  start_client(/*is_service=*/false);
  client_host_->kill();
  lose_records(3, [&] { cluster.run_for(30s); });
  client_host_->restart();
  wait_until([&] { return get_client().is_logged_in(); }, 5s);
}

TEST_F(EventsTest, OnlyASessionThatHasShownALostRecordExpires) {
  start_client(/*is_service=*/false);
  run_command(get_client().get_character(), make_teleport(1900, 105));
  cluster.run_for(15s);
  lose_records(2, [] {});
  ASSERT_TRUE(get_client().is_logged_in());
  lose_records(1, [&] {
    cluster.run_for(200ms);
    ASSERT_EQ(run_action(speaker_, {}, make_teleport(1900, 104)), proto::RESULT_OK);
  });
  EXPECT_EQ(end_reason_, SessionEndReason::expired);
}

// The listener's view does not reach the speaker's district, so its session continues.
TEST_F(EventsTest, EventBelowTheIndexOfALostEventIsDelivered) {
  start_client(/*is_service=*/false);
  run_command(get_client().get_character(), make_teleport(100, 100));
  lose_records(1, [&] {
    cluster.run_for(10s);
    run_command({}, "announce { text: 'lost' }");
  });
  get_driver().forget_results(speaker_);
  run_command({}, "announce { text: 'later' }");
  cluster.run_for(20s);
  EXPECT_THAT(texts_, testing::ElementsAre("lost", "later"));
}

TEST_F(EventsTest, FarGatewayReportsAnEventThatExpiredWhileShard0WasDown) {
  start_client(/*is_service=*/false);
  run_command(get_client().get_character(), make_teleport(1900, 1900));
  cluster.run_for(30s);
  stop_shard(0);
  run_command({}, "announce { text: 'lost' }");
  cluster.run_for(16s);
  EXPECT_EQ(gap_count_, 0);

  restart_shard(0);

  wait_until([&] { return gap_count_ > 0; });
  EXPECT_THAT(texts_, testing::IsEmpty());
}

TEST_F(EventsTest, RollingRestartOfAFarDistrictCausesNoGap) {
  start_client(/*is_service=*/false);
  run_command(get_client().get_character(), make_teleport(1900, 1900));
  cluster.run_for(30s);
  for (const std::uint32_t shard : {1, 0, 1, 0}) {
    for (const Replica& replica : replicas) {
      if (replica.shard != shard) continue;
      replica.host->kill();
      replica.host->restart();
      cluster.run_for(3s);
    }
  }
  gateway_host_->kill();
  gateway_host_->restart();
  cluster.run_for(3s);
  run_command({}, "announce { text: 'marker' }");

  wait_until([&] { return !texts_.empty(); });
  EXPECT_EQ(gap_count_, 0);
}

// The listener is in shard 3.
class ChannelEventsTest : public EventsTest {
 protected:
  ChannelEventsTest() {
    set_content(script::parse_text<proto::Content>("channels { name: 'radio' is_open: true }"));
    start_client(/*is_service=*/false);
    run_command(get_client().get_character(), make_teleport(1900, 1900));
  }

  void set_membership(bool is_member) {
    run_command(get_client().get_character(),
                fmt::format("set_membership {{ channel: 'radio' is_member: {} }}", is_member));
  }
  void wait_for_membership(bool is_member) {
    wait_until([&] {
      const Object* listener = find_object(get_client().get_character());
      return listener != nullptr &&
             (listener->data->controller_state().find("radio") != std::string::npos) == is_member;
    });
  }
  void send_chat(const std::string& text) {
    ASSERT_EQ(run_action(speaker_, {}, "chat { channel: 'radio' text: '" + text + "' }"),
              proto::RESULT_OK);
  }
};

TEST_F(ChannelEventsTest, StaffCommandTakesEffectInEveryDistrictOnceItIsSaved) {
  ASSERT_EQ(run_action(speaker_, {}, "join_channel { name: 'radio' }"), proto::RESULT_OK);
  send_chat("before the join");
  set_membership(true);
  wait_for_membership(true);
  send_chat("member");
  set_membership(false);
  wait_for_membership(false);
  send_chat("after the removal");
  cluster.run_for(1s);

  EXPECT_THAT(texts_, testing::ElementsAre("member"));
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(ChannelEventsTest, ChatBelowTheIndexOfALostBarrierIsDelivered) {
  ASSERT_EQ(run_action(speaker_, {}, "join_channel { name: 'radio' }"), proto::RESULT_OK);
  run_command(get_client().get_character(), make_teleport(100, 100));
  lose_records(1, [&] {
    cluster.run_for(10s);
    proto::Action action;
    action.mutable_join_channel()->set_name("radio");
    client_host_->post([&] { get_client().send_action(action); });
    wait_for_membership(true);
  });
  send_chat("after the recovery");

  wait_until([&] { return !texts_.empty(); });
}

TEST_F(ChannelEventsTest, JoinWaitsAtMost3SecondsForAStoppedDistrict) {
  stop_shard(2);
  for (const auto& [action, max_delay] :
       {std::pair("join_channel", 3'300ms), {"leave_channel", 200ms}, {"join_channel", 200ms}}) {
    const Instant start_time = cluster.get_scheduler().get_time();
    ASSERT_EQ(run_action(speaker_, {}, fmt::format("{} {{ name: 'radio' }}", action)),
              proto::RESULT_OK);
    EXPECT_LT(cluster.get_scheduler().get_time() - start_time, max_delay) << action;
  }
  set_membership(true);
  wait_for_membership(true);
  send_chat("member");

  wait_until([&] { return !texts_.empty(); });
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(EventsTest, ResumedSessionGetsExactlyTheChatThatWasNearItInEachDistrict) {
  const ObjectId far_speaker = add_character(3, make_pose(1900, 1050));
  start_client(/*is_service=*/false);
  ASSERT_EQ(run_action(speaker_, {}, make_teleport(1900, 950)), proto::RESULT_OK);
  const ObjectId listener = get_client().get_character();
  run_command(listener, make_teleport(1900, 955));
  cluster.run_for(1s);
  const auto send_chat = [&](ObjectId speaker, const std::string& text) {
    cluster.run_for(100ms);
    ASSERT_EQ(run_action(speaker, {}, "chat { text: '" + text + "' }"), proto::RESULT_OK);
    cluster.run_for(100ms);
  };

  gateway_host_->kill();
  send_chat(speaker_, "before the departure");
  send_chat(far_speaker, "before the arrival");
  run_command(listener, make_teleport(1900, 1055));
  send_chat(speaker_, "after the departure");
  send_chat(far_speaker, "after the arrival");
  cluster.run_for(1s);
  gateway_host_->restart();
  cluster.run_for(5s);

  EXPECT_THAT(texts_, testing::UnorderedElementsAre("before the departure", "after the arrival"));
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(EventsTest, ResumedSessionGetsTheChatOfTheDistrictThatItHasLeft) {
  chat_and_teleport_during_outage(980, make_teleport(50, 1950));
  EXPECT_THAT(texts_, testing::ElementsAre("hello"));
}

TEST_F(EventsTest, ResumedSessionGetsTheChatOfItsFormerDistrictsNeighbour) {
  chat_and_teleport_during_outage(1005, make_teleport(50, 50));
  EXPECT_THAT(texts_, testing::ElementsAre("hello"));
}

TEST_F(EventsTest, ResumedSessionGetsANeighboursChatFromBeforeATeleportWithinItsDistrict) {
  chat_and_teleport_during_outage(1005, make_teleport(1900, 1990));
  EXPECT_THAT(texts_, testing::ElementsAre("hello"));
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(EventsTest, ResumedSessionGetsTheChatOfADistrictThatItVisitedDuringTheOutage) {
  visit_speaker_during_outage(500ms);
  EXPECT_THAT(texts_, testing::ElementsAre("hello"));
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(EventsTest, ResumedSessionGetsAGapIfTheChatOfAVisitedDistrictHasExpired) {
  visit_speaker_during_outage(16s);
  EXPECT_THAT(texts_, testing::IsEmpty());
  EXPECT_GT(gap_count_, 0);
}

TEST_F(EventsTest, TrailOfManyCrossingsDelaysEventsOnlyByItsRoundTrips) {
  start_client(/*is_service=*/false);
  ASSERT_EQ(run_action(speaker_, {}, make_teleport(1900, 950)), proto::RESULT_OK);
  const ObjectId listener = get_client().get_character();
  run_command(listener, make_teleport(1900, 955));
  cluster.run_for(1s);

  gateway_host_->kill();
  ASSERT_EQ(run_action(speaker_, {}, "chat { text: 'nearby' }"), proto::RESULT_OK);
  run_command({}, "announce { text: 'everybody' }");
  cluster.run_for(100ms);
  for (int index = 0; index < 15; ++index) {
    run_command(listener, make_teleport(1900, 1900));
    wait_until([&] { return find_shard(listener) == 3U; });
    run_command(listener, make_teleport(1800, 955));
    wait_until([&] { return find_shard(listener) == 1U; });
  }
  gateway_host_->restart();
  wait_until([&] {
    const ViewObject* object = get_client().find_object(listener);
    return object != nullptr && object->position.x < to_quanta(1801);
  });
  cluster.run_for(300ms);

  EXPECT_THAT(texts_, testing::ElementsAre("nearby", "everybody"));
  EXPECT_EQ(gap_count_, 0);
}

// The chat is saved after the teleport, but has a lower world time.
TEST_F(EventsTest, ListenerGetsNoChatFromAfterItsDepartureWhenBothWorldClocksStopped) {
  const ObjectId staff_member = add_character(3, make_pose(1900, 1050));
  start_client(/*is_service=*/false);
  ASSERT_EQ(run_action(speaker_, {}, make_teleport(1900, 995)), proto::RESULT_OK);
  const ObjectId listener = get_client().get_character();
  run_command(listener, make_teleport(1900, 1005));
  cluster.run_for(1s);

  for (const std::uint32_t shard : {0, 1, 2}) stop_shard(shard);
  cluster.run_for(3s);
  ASSERT_EQ(run_action(staff_member, listener, make_command(make_teleport(1900, 1100))),
            proto::RESULT_OK);
  cluster.run_for(100ms);
  gateway_host_->kill();
  stop_shard(3);
  restart_shard(1);
  cluster.run_for(1s);
  ASSERT_EQ(run_action(speaker_, {}, "chat { text: 'after the departure' }"), proto::RESULT_OK);
  cluster.run_for(1s);
  ASSERT_EQ(gap_count_, 0);
  restart_shard(3);
  gateway_host_->restart();
  cluster.run_for(8s);

  EXPECT_THAT(texts_, testing::IsEmpty());
  EXPECT_GT(gap_count_, 0);
}

// The speaker is in shard 1, and the listener across the border in shard 3.
class DivergedClocksTest : public EventsTest {
 protected:
  void start_listener(double y_m) {
    start_client(/*is_service=*/false);
    ASSERT_EQ(run_action(speaker_, {}, make_teleport(1900, 995)), proto::RESULT_OK);
    teleport_listener(y_m);
    cluster.run_for(1s);
  }
  void teleport_listener(double y_m) {
    ASSERT_EQ(run_action(staff_member_, get_client().get_character(),
                         make_command(make_teleport(1900, y_m))),
              proto::RESULT_OK);
    cluster.run_for(100ms);
  }
  void isolate_shard(std::uint32_t shard) {
    for (const Replica& replica : replicas) {
      for (const Replica& peer : replicas) {
        if ((replica.shard == shard) != (peer.shard == shard))
          cluster.get_network().block(*replica.host, *peer.host);
      }
    }
  }
  void arrive_after_chat_while_clock_is_behind() {
    start_listener(1100);
    gateway_host_->kill();
    stop_shard(3);
    cluster.run_for(4s);
    ASSERT_EQ(run_action(speaker_, {}, "chat { text: 'before the arrival' }"), proto::RESULT_OK);
    isolate_shard(3);
    restart_shard(3);
    cluster.run_for(1s);
    teleport_listener(1005);
  }
  void expect_gap_after_gateway_restart() {
    ASSERT_EQ(gap_count_, 0);
    gateway_host_->restart();
    cluster.run_for(8s);
    EXPECT_THAT(texts_, testing::IsEmpty());
    EXPECT_GT(gap_count_, 0);
  }

  ObjectId staff_member_ = add_character(3, make_pose(1900, 1050));
};

TEST_F(DivergedClocksTest, ListenerWhoseShardSavesNoRecordsGetsNoChatFromAfterItsDeparture) {
  start_listener(1005);
  for (const std::uint32_t shard : {0, 1, 2}) stop_shard(shard);
  cluster.run_for(3s);
  teleport_listener(1100);
  gateway_host_->kill();
  nodes.at(3)->kill();
  isolate_shard(1);
  restart_shard(1);
  cluster.run_for(1s);
  ASSERT_EQ(run_action(speaker_, {}, "chat { text: 'after the departure' }"), proto::RESULT_OK);
  cluster.run_for(3s);
  expect_gap_after_gateway_restart();
}

TEST_F(DivergedClocksTest, ListenerWhoseShardClockCaughtUpGetsNoChatFromBeforeItsArrival) {
  arrive_after_chat_while_clock_is_behind();
  cluster.get_network().heal();
  cluster.run_for(1s);
  expect_gap_after_gateway_restart();
}

TEST_F(DivergedClocksTest, ClockJumpAfterTheLatestRecordInvalidatesTheTrail) {
  arrive_after_chat_while_clock_is_behind();
  nodes.at(3)->kill();
  cluster.run_for(2s);
  cluster.get_network().heal();
  cluster.run_for(1s);
  expect_gap_after_gateway_restart();
}

TEST_F(EventsTest, ScriptReachesAnAreaInAFarDistrict) {
  set_content(script::make_content(R"(nimbara.define_action('alarm', function()
    nimbara.emit_event('alarm', {text = 'fire'}, {near = {x = 1900, y = 1900}})
  end))"));
  start_client(/*is_service=*/false);
  run_command(get_client().get_character(), make_teleport(1900, 1900));
  cluster.run_for(30s);

  ASSERT_EQ(run_action(speaker_, {}, "script { name: 'alarm' }"), proto::RESULT_OK);
  cluster.run_for(1s);

  EXPECT_THAT(texts_, testing::ElementsAre("fire"));
}

TEST_F(EventsTest, LocalChatCrossesABorderAndABanReachesAnotherDistrict) {
  start_client(/*is_service=*/false);
  const ObjectId listener = get_client().get_character();
  run_command(listener, make_teleport(1900, 1005));
  ASSERT_EQ(run_action(speaker_, {}, make_teleport(1900, 995)), proto::RESULT_OK);
  cluster.run_for(1s);
  ASSERT_EQ(run_action(speaker_, {}, "chat { text: 'hello' }"), proto::RESULT_OK);
  cluster.run_for(1s);
  EXPECT_EQ(find_shard(speaker_), 1U);
  EXPECT_EQ(find_shard(listener), 3U);
  EXPECT_THAT(texts_, testing::ElementsAre("hello"));
  run_command(listener, "ban { expiry_wall_time_us: 4102444800000000 }");
  wait_until([&] { return end_reason_ == SessionEndReason::banned; });
}

TEST_F(EventsTest, SpectatorFollowsItsTargetFromDistrictToDistrict) {
  start_client(/*is_service=*/true);
  proto::Action action;
  action.set_target(to_number(speaker_));
  action.mutable_staff()->set_staff_name("sam");
  action.mutable_staff()->set_reason("why");
  action.mutable_staff()->mutable_spectate();
  client_host_->post([&] { get_client().send_action(action); });
  wait_until([&] { return get_client().find_object(speaker_) != nullptr; });
  ASSERT_EQ(run_action(speaker_, {}, make_teleport(100, 1900)), proto::RESULT_OK);
  wait_until([&] {
    const ViewObject* speaker = get_client().find_object(speaker_);
    return find_shard(speaker_) == 2U && speaker != nullptr && speaker->position.x < to_quanta(101);
  });
  ASSERT_EQ(run_action(speaker_, {}, "chat { text: 'hello' }"), proto::RESULT_OK);
  wait_until([&] { return !texts_.empty(); });
}

}  // namespace
}  // namespace nimbara
