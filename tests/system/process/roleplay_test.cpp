// Events and staff commands on real processes.
#include <gmock/gmock.h>

#include "tests/system/process/test_city.h"

namespace nimbara {
namespace {

proto::Action make_command() {
  proto::Action action;
  action.mutable_staff()->set_staff_name("sam");
  action.mutable_staff()->set_reason("test");
  return action;
}

TEST(RoleplayTest, AnnouncementsArriveOnceAcrossCrashesAndABanEndsASession) {
  const TestWorld world;
  TestCity city(world);
  city.start_servers();
  city.players.log_in(world.characters);
  LocalCluster& cluster = city.get_cluster();
  const ObjectId staff = world.characters[0];
  const std::vector<ProcessId> gateways = cluster.get_process_ids(Role::gateway);
  std::vector<std::string> expected_texts;
  const auto read_texts = [&](ObjectId character) {
    return city.players.read_player(character, [](const SimulatedPlayer& player) {
      std::vector<std::string> texts;
      for (const GameEvent& event : player.get_game_events()) {
        texts.push_back(event.payload.table().fields(1).value().text());
      }
      return texts;
    });
  };

  for (const ProcessId victim : {city.find_leader(), gateways.front(), gateways.back()}) {
    for (int count = 0; count < 20; ++count) {
      proto::Action action = make_command();
      expected_texts.push_back(std::to_string(expected_texts.size()));
      action.mutable_staff()->mutable_announce()->set_text(expected_texts.back());
      city.players.send_action(staff, action);
      if (count == 10) cluster.kill_process(victim);
    }
    for (const ObjectId character : world.characters) {
      wait_until("every announcement has arrived",
                 [&] { return read_texts(character).size() >= expected_texts.size(); });
    }
    cluster.start_process(victim);
    city.wait_for_replicas(3);
  }
  for (const ObjectId character : world.characters)
    EXPECT_EQ(read_texts(character), expected_texts);

  const ObjectId suspect = world.characters[1];
  proto::Action ban = make_command();
  ban.set_target(to_number(suspect));
  ban.mutable_staff()->mutable_ban()->set_expiry_wall_time_us(4'102'444'800'000'000);
  ASSERT_EQ(city.players.run_action(staff, ban), proto::RESULT_OK);
  wait_until("the banned player's session has ended",
             [&] { return city.players.read_client(suspect, std::mem_fn(&Client::is_finished)); });
  EXPECT_EQ(city.players.read_player(suspect,
                                     [](const SimulatedPlayer& player) {
                                       return player.get_last_connection_event().detail;
                                     }),
            "banned until 2100-01-01 00:00:00 UTC: test");
}

}  // namespace
}  // namespace nimbara
