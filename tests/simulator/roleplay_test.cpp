// Events and staff commands through the real log, nodes, gateways and client library.
#include "protocol/content.pb.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

using Player = SimulatedCity::Player;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

proto::Action make_command(ObjectId target, const std::string& command) {
  return make_action(target, "staff { staff_name: 'sam' reason: 'spam' " + command + "}");
}

std::vector<std::string> collect_texts(const Player& player) {
  std::vector<std::string> texts;
  for (const GameEvent& event : player.get_process().get_game_events()) {
    for (const proto::Field& field : event.payload.table().fields()) {
      if (field.name() == "text") texts.push_back(field.value().text());
    }
  }
  return texts;
}

// Waits until the login has succeeded or failed.
Player start_player(ScriptedCity& city, ObjectId character, bool is_service = false) {
  const ClientOptions options =
      city.make_client_options(character, /*is_privileged=*/false, is_service);
  const Player player{
      character,
      &city.cluster.add_host(fmt::format("client {}", city.replicas[0].host->draw_random_number()),
                             Role::player)};
  player.host->start([=](Environment& environment) {
    return std::make_unique<SimulatedPlayer>(environment, character, options);
  });
  city.wait_until("the end of the login", [&] {
    return player.get_process().is_active() || player.get_process().get_client().is_finished();
  });
  return player;
}

const ConnectionEvent& wait_for_end(ScriptedCity& city, const Player& player) {
  city.wait_until("the end of the session",
                  [&] { return player.get_process().get_client().is_finished(); });
  return player.get_process().get_last_connection_event();
}

void run_command(ScriptedCity& city, const Player& staff, ObjectId target,
                 const std::string& command) {
  ASSERT_EQ(city.run_action(staff, make_command(target, command)), proto::RESULT_OK);
  city.cluster.run_for(300ms);
}

SimulatedHost& find_active_gateway(ScriptedCity& city, const Player& player) {
  const std::string address = player.get_process().get_client().get_active_address();
  return *city.gateways.at(address.ends_with(city.gateways[0]->get_address()) ? 0 : 1);
}

TEST(RoleplayTest, EventsArriveOnceAndInOrderDuringFailures) {
  sweep_delays(4, [](std::uint64_t seed, Duration delay) {
    WorldBuilder builder = make_uniform_world();
    const ObjectId speaker = builder.add_character(make_pose(100, 100), 0);
    const ObjectId neighbour = builder.add_character(make_pose(100, 115), 0);
    const ObjectId member = builder.add_character(make_pose(450, 450), 0);
    const ObjectId outsider = builder.add_character(make_pose(100, 125), 0);
    ScriptedCity city(seed, builder.get_world(), {speaker, neighbour, member, outsider});
    for (const ObjectId id : {speaker, member}) {
      run_command(city, city.players[1], id, "set_membership { channel: 'ems' is_member: true }");
    }
    std::array<std::vector<std::string>, 4> expected;
    const auto send_round = [&](int round) {
      const std::string text = std::to_string(round);
      for (const std::string& action : {"chat { text: 'local " + text + "' }",
                                        "chat { channel: 'ems' text: 'ems " + text + "' }"}) {
        city.send_action(city.players[0], make_action({}, action));
      }
      city.send_action(city.players[0], make_command({}, "announce { text: '" + text + "' }"));
      for (const int index : {0, 1}) expected.at(index).push_back("local " + text);
      for (const int index : {0, 2}) expected.at(index).push_back("ems " + text);
      for (auto& texts : expected) texts.push_back(text);
    };
    for (int round = 0; round < 4; ++round) {
      SimulatedHost& gateway = find_active_gateway(city, city.players[1 + round % 2]);
      SimulatedHost& leader = *city.find_leader()->host;
      SimulatedHost& owner = *city.find_owner(speaker);
      SimulatedHost& victim =
          *std::array{&gateway, &leader, &gateway, &owner}.at((seed + round) % 4);
      send_round(round);
      city.cluster.run_for(delay);
      seed % 2 == 0 ? victim.kill() : victim.pause();
      city.cluster.run_for(2s);
      seed % 2 == 0 ? victim.restart() : victim.resume();
      city.cluster.run_for(3s);
    }
    for (std::size_t index = 0; index < expected.size(); ++index) {
      EXPECT_EQ(collect_texts(city.players[index]), expected.at(index)) << "player " << index;
    }
  });
}

class StaffTest : public testing::Test {
 protected:
  [[nodiscard]] proto::CreateWorld make_world(bool is_allowlist_required) const {
    proto::CreateWorld world = builder_.get_world();
    proto::Content content;
    content.add_instances()->set_id(3);
    content.set_is_allowlist_required(is_allowlist_required);
    world.mutable_definition()->set_content(content.SerializeAsString());
    return world;
  }

  WorldBuilder builder_ = make_uniform_world();
  ObjectId service_ = builder_.add_service_character(make_pose(10, 10));
  ObjectId witness_ = builder_.add_character(make_pose(12, 10), 0);
  ObjectId suspect_ = builder_.add_character(make_pose(480, 480), 100);
  ObjectId loot_ = builder_.add_item(suspect_, 1);
  ObjectId far_door_ = builder_.add_root(proto::KIND_DOOR, make_pose(482, 480));
};

TEST_F(StaffTest, ServiceCharacterIsInvisibleAndSpectates) {
  ScriptedCity city(1, make_world(false), {witness_, suspect_});
  const Player service = start_player(city, service_, /*is_service=*/true);
  const Client& client = service.get_process().get_client();
  city.cluster.run_for(55s);  // Longer than the input timeout.
  EXPECT_EQ(city.players[0].get_process().get_client().find_object(service_), nullptr);
  EXPECT_EQ(client.find_object(far_door_), nullptr);

  run_command(city, service, suspect_, "spectate {}");
  EXPECT_NE(client.find_object(suspect_), nullptr);
  EXPECT_NE(client.find_object(far_door_), nullptr);
  EXPECT_THAT(client.get_private_state().inventory, IsEmpty());
  ASSERT_EQ(city.run_action(city.players[1], make_action({}, "chat { text: 'psst' }")),
            proto::RESULT_OK);
  run_command(city, service, suspect_, "teleport { instance: 3 }");
  EXPECT_THAT(collect_texts(service), ElementsAre("psst"));
  EXPECT_NE(client.find_object(suspect_), nullptr);
  EXPECT_EQ(client.find_object(far_door_), nullptr);
  run_command(city, service, suspect_, "kick {}");
  run_command(city, service, {}, "spectate {}");
  EXPECT_NE(client.find_object(witness_), nullptr);
}

TEST_F(StaffTest, ServiceAndPlayerTokensDoNotShareAnAccount) {
  ScriptedCity city(1, make_world(false), {witness_});
  const Player service = start_player(city, service_, /*is_service=*/true);
  for (const Player& player :
       {start_player(city, service_), start_player(city, witness_, /*is_service=*/true)}) {
    EXPECT_EQ(wait_for_end(city, player).end_reason, SessionEndReason::token_rejected);
  }
  EXPECT_TRUE(service.get_process().is_active());
  EXPECT_TRUE(city.players[0].get_process().is_active());
}

TEST_F(StaffTest, KickedPlayerMayReturnAndBannedOneOnlyAfterTheBan) {
  ScriptedCity city(1, make_world(false), {suspect_});
  const Player service = start_player(city, service_, /*is_service=*/true);
  run_command(city, service, suspect_, "kick {}");
  EXPECT_EQ(wait_for_end(city, city.players[0]).end_reason, SessionEndReason::kicked);
  EXPECT_EQ(wait_for_end(city, city.players[0]).detail, "spam");

  const Player second = start_player(city, suspect_);
  ASSERT_TRUE(second.get_process().is_active());
  city.cluster.run_for(2s);
  // The client learns of the ban when it resumes its session on the other gateway.
  second.host->pause();
  SimulatedHost& gateway = find_active_gateway(city, second);
  gateway.kill();
  const WallTime expiry_time = service.host->get_wall_time() + 10s;
  run_command(city, service, suspect_,
              fmt::format("ban {{ expiry_wall_time_us: {} }}",
                          to_microseconds(expiry_time.time_since_epoch())));
  second.host->resume();
  gateway.restart();
  EXPECT_EQ(wait_for_end(city, second).end_reason, SessionEndReason::banned);
  EXPECT_THAT(wait_for_end(city, start_player(city, suspect_)).detail, HasSubstr("UTC: spam"));
  city.cluster.run_for(10s);
  EXPECT_TRUE(start_player(city, suspect_).get_process().is_active());
}

TEST_F(StaffTest, AllowlistAdmitsAnAccountOnlyWhileItHasTheFlag) {
  ScriptedCity city(1, make_world(true), {});
  const Player service = start_player(city, service_, /*is_service=*/true);
  EXPECT_EQ(wait_for_end(city, start_player(city, suspect_)).end_reason,
            SessionEndReason::not_allowlisted);
  EXPECT_EQ(city.get_object(suspect_).data->input().login_epoch(), 0U);
  run_command(city, service, suspect_, "allowlist { is_enabled: true }");
  const Player player = start_player(city, suspect_);
  EXPECT_TRUE(player.get_process().is_active());
  run_command(city, service, suspect_, "allowlist {}");
  EXPECT_EQ(wait_for_end(city, player).end_reason, SessionEndReason::not_allowlisted);
}

TEST_F(StaffTest, RestoreBetweenOfflineCharactersHappensOnceDuringACrash) {
  sweep_delays(3, [&](std::uint64_t seed, Duration delay) {
    ScriptedCity city(seed, make_world(false), {});
    const Player service = start_player(city, service_, /*is_service=*/true);
    SimulatedHost& victim =
        seed % 3 == 0 ? *city.find_leader()->host : *city.nodes.at(seed % 3 - 1);
    city.send_action(
        service,
        make_command(suspect_, fmt::format("restore {{ recipient: {} item: {} amount: 30 }}",
                                           to_number(witness_), to_number(loot_))));
    city.cluster.run_for(delay);
    victim.kill();
    city.cluster.run_for(5s);
    EXPECT_EQ(city.get_object(loot_).holder, witness_);
    EXPECT_EQ(city.get_object(witness_).data->balance(), 30);
    EXPECT_EQ(city.get_object(suspect_).data->balance(), 70);
    std::vector<std::string> names;
    for (const proto::DumpEntry& entry : city.get_log().get_dump()) {
      if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
      for (const auto& transaction : entry.record().session_record().batch().transactions()) {
        for (const proto::Event& event : transaction.events()) names.push_back(event.name());
      }
    }
    EXPECT_THAT(names, ElementsAre("staff_action", "staff_outcome"));
  });
}

}  // namespace
}  // namespace nimbara
