// A user's characters, its bans, and the scripts that see its logins, on one shard and on four.
#include "game/transaction/objects.h"
#include "tests/simulator/user_city.h"

namespace nimbara {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using enum SessionEndReason;

class CharactersTest : public testing::TestWithParam<std::size_t> {
 protected:
  UserCity& start_city(UserCityOptions options = {"max_character_count: 3"}) {
    options.shard_count = GetParam();
    return city_.emplace(1, options);
  }
  void TearDown() override {
    if (city_) {
      EXPECT_THAT(city_->drain_and_check(), IsEmpty());
    }
  }

 private:
  std::optional<UserCity> city_;
};

std::size_t count_slot_records(const UserCity& city) {
  return std::ranges::count_if(city.get_log().get_dump(), [](const proto::DumpEntry& entry) {
    return entry.record().has_change_player_slots();
  });
}

TEST_P(CharactersTest, WorldWithoutLimitsSavesNoSlotAndHasOneCharacterPerUser) {
  UserCity& city = start_city({""});

  const UserClient& client = city.log_in({"ada"});

  EXPECT_TRUE(client.is_online());
  EXPECT_EQ(count_slot_records(city), 0U);
  EXPECT_THAT(city.send_request("ada", "create { name: 'Kim' }").end_detail,
              HasSubstr("max_character_count, 1"));
}

TEST_P(CharactersTest, ListsCreatedCharactersUpToTheLimit) {
  UserCity& city = start_city();
  EXPECT_THAT(city.send_request("ada", "list {}").characters.characters(), IsEmpty());
  for (const std::string name : {" ", "\u00A0", "\u3000", "\u200B", "\uFEFF", "\u3164"}) {
    EXPECT_THAT(city.send_request("ada", "create { name: '" + name + "' }").end_detail,
                HasSubstr("printable"));
  }

  std::vector<const UserClient*> clients(5);
  for (const UserClient*& client : clients)
    client = &city.start_request("ada", "create { name: 'Kim' }");

  EXPECT_EQ(std::ranges::count(clients, refused,
                               [&](const auto* client) { return city.wait_for_end(*client); }),
            2);
  const ObjectId oldest = city.log_in({"ada"}).character;
  const proto::CharacterList list = city.send_request("ada", "list {}").characters;
  ASSERT_EQ(list.characters_size(), 3);
  EXPECT_EQ(ObjectId{list.characters(0).id()}, oldest);
  EXPECT_TRUE(list.characters(0).is_online());
  EXPECT_EQ(list.characters(2).number(), 3U);
  EXPECT_EQ(list.characters(2).balance(), UserCity::initial_balance);
  EXPECT_THAT(list.characters(2).public_state(), HasSubstr("Kim"));
}

TEST_P(CharactersTest, RefusesTheCharacterOfAnotherUser) {
  UserCity& city = start_city();
  city.create_character("ada");
  const ObjectId second = city.create_character("ada");

  EXPECT_EQ(city.log_in({"bob"}, second).end_reason, refused);
  EXPECT_EQ(city.delete_character("bob", second).end_reason, refused);
  EXPECT_EQ(city.log_in({"ada\0372"}).end_reason, token_rejected);
}

TEST_P(CharactersTest, LoginOfAnotherCharacterReplacesTheOnlineOne) {
  UserCity& city = start_city();
  const UserClient& login_without_slot = city.log_in({"ada"});

  const UserClient& second = city.log_in({"ada"}, city.create_character("ada"));
  EXPECT_TRUE(second.is_online());
  EXPECT_EQ(city.wait_for_end(login_without_slot), replaced);

  EXPECT_TRUE(city.log_in({"ada"}).is_online());
  EXPECT_EQ(city.wait_for_end(second), replaced);
  EXPECT_EQ(city.measure_online_peaks().character_count, 1U);
}

TEST_P(CharactersTest, ThirdLoginReplacesTheOlderOfTwoOnlineCharacters) {
  UserCity& city = start_city({"max_character_count: 3 max_online_character_count: 2"});
  const UserClient& first = city.log_in({"ada"});
  const UserClient& second = city.log_in({"ada"}, city.create_character("ada"));

  EXPECT_TRUE(city.log_in({"ada"}, city.create_character("ada")).is_online());

  EXPECT_EQ(city.wait_for_end(first), replaced);
  EXPECT_TRUE(second.is_online());
  EXPECT_EQ(city.measure_online_peaks().character_count, 2U);
}

TEST_P(CharactersTest, SessionOfAFurtherCharacterSurvivesEachGateway) {
  UserCity& city = start_city();
  const ObjectId first = city.create_character("ada");
  UserClient& client = city.log_in({"ada"}, city.create_character("ada"));

  for (SimulatedHost* gateway : city.gateways) {
    gateway->kill();
    EXPECT_EQ(city.perform_action(client, make_action(first, "remote_pay { amount: 1 }")),
              proto::RESULT_OK);
    gateway->restart();
  }

  EXPECT_EQ(city.find_character(client.character).data->balance(), UserCity::initial_balance - 3);
  EXPECT_EQ(city.measure_online_peaks().login_count, 1U);
}

TEST_P(CharactersTest, DeletedCharacterKeepsItsGoodsAndRefusesLoginsAndPayments) {
  UserCity& city = start_city({"max_character_count: 2 deletion_cooldown_s: 3600"});
  UserClient& first = city.log_in({"ada"});
  const ObjectId second = city.create_character("ada");
  EXPECT_THAT(city.delete_character("ada", first.character).end_detail, HasSubstr("online"));
  city.log_out(first);

  EXPECT_EQ(city.delete_character("ada", first.character).characters.characters_size(), 1);

  EXPECT_THAT(city.log_in({"ada"}, first.character).end_detail, HasSubstr("is deleted"));
  EXPECT_THAT(city.delete_character("ada", second).end_detail, HasSubstr("last character"));
  EXPECT_THAT(city.send_request("ada", "create { name: 'Kim' }").end_detail, HasSubstr("until"));
  UserClient& client = city.log_in({"ada"});
  ASSERT_EQ(client.character, second);
  city.perform_action(client, make_action(first.character, "remote_pay { amount: 7 }"));
  city.run_staff_command(first.character,
                         fmt::format("restore {{ recipient: {} amount: 30 }}", to_number(second)));
  EXPECT_EQ(city.find_character(first.character).data->balance(), UserCity::initial_balance - 30);
  EXPECT_EQ(city.find_character(second).data->balance(), UserCity::initial_balance + 30);
  city.run_staff_command(first.character, "undelete {}");
  EXPECT_EQ(city.log_in({"ada"}).character, first.character);
}

TEST(LastCharacterTest, DeletionWaitsUntilTheRemainingCharacterHasSavedItsUndeletion) {
  UserCity city(1, {.limits = "max_character_count: 2", .shard_count = 4});
  const ObjectId first = city.create_character("ada");
  const ObjectId second = city.create_character("ada");
  UserClient& staff = city.log_in({.account = "staff", .is_service = true});
  city.log_out(city.log_in({"ada"}, second));
  city.delete_character("ada", second);
  const auto find_shard = [&](ObjectId id) {
    const std::vector<ShardId> shards = city.list_shards();
    return *std::ranges::find_if(shards, [&](ShardId shard) {
      return city.get_leader_state(shard).get_store().contains(id);
    });
  };
  const auto is_deleted = [&](ObjectId id) {
    const Object& character = city.get_leader_state(find_shard(id)).get_store().get(id);
    return game::get_controller_state(*character.data).user().deletion_wall_time_us() != 0;
  };
  const ShardId blocked_shard = find_shard(second);
  const ShardId first_shard = find_shard(first);
  ASSERT_THAT(blocked_shard,
              testing::Not(testing::AnyOf(ShardId{}, first_shard, find_shard(staff.character))));
  ASSERT_TRUE(is_deleted(second));
  for (const SimulatedCity::Replica& source : city.replicas) {
    for (const SimulatedCity::Replica& destination : city.replicas) {
      if (source.shard == ShardId{} && destination.shard == blocked_shard)
        city.cluster.get_network().block(*source.host, *destination.host);
    }
  }
  staff.host->post([&] {
    staff.host->get_process<Client>()->send_action(
        make_action(second, "staff { staff_name: 'sam' reason: 'appeal' undelete {} }"));
  });
  city.cluster.run_for(2s);

  const UserClient& deletion =
      city.start_request("ada", fmt::format("delete_character: {}", to_number(first)));
  city.cluster.run_for(3s);

  const Object& character = city.get_leader_state(first_shard).get_store().get(first);
  EXPECT_EQ(game::get_controller_state(*character.data).user().deletion_wall_time_us(), 0);
  city.cluster.get_network().heal();
  city.wait_for_end(deletion);
  EXPECT_TRUE(is_deleted(first));
  EXPECT_FALSE(is_deleted(second));
}

TEST_P(CharactersTest, BanOfAnyCharacterCoversTheUser) {
  UserCity& city = start_city();
  const ObjectId first = city.create_character("ada");
  const UserClient& online = city.log_in({"ada"}, city.create_character("ada"));
  const ObjectId unused = city.create_character("ada");

  city.run_staff_command(unused, "ban { expiry_wall_time_us: 4000000000000000 }");

  EXPECT_EQ(city.wait_for_end(online), banned);
  for (const ObjectId character : {first, online.character, unused})
    EXPECT_EQ(city.log_in({"ada"}, character).end_reason, banned);
  EXPECT_EQ(city.delete_character("ada", first).end_reason, banned);
  EXPECT_EQ(city.measure_online_peaks().login_count, 1U);
  city.run_staff_command(online.character, "unban {}");
  for (const ObjectId character : {first, online.character, unused})
    EXPECT_TRUE(city.log_in({"ada"}, character).is_online());
}

TEST_P(CharactersTest, AllowlistCoversTheUser) {
  UserCity& city = start_city({.limits = "max_character_count: 3", .is_allowlist_required = true});
  EXPECT_EQ(city.send_request("ada", "create { name: 'Kim' }").end_reason, not_allowlisted);
  UserClient& first = city.log_in({.account = "ada", .is_privileged = true});
  city.log_out(first);
  city.run_staff_command(first.character, "allowlist { is_enabled: true }");
  const UserClient& second = city.log_in({"ada"}, city.create_character("ada"));
  const ObjectId unused = city.create_character("ada");
  ASSERT_TRUE(second.is_online());

  city.run_staff_command(first.character, "allowlist {}");

  EXPECT_EQ(city.wait_for_end(second), not_allowlisted);
  EXPECT_EQ(city.log_in({"ada"}, unused).end_reason, not_allowlisted);
  EXPECT_EQ(city.measure_online_peaks().login_count, 2U);
}

TEST_P(CharactersTest, BeforeLoginSeesClaimsAndDistantObjectsAndMayRefuse) {
  UserCity& city = start_city({"max_player_count: 2", R"(
    nimbara.before_login(function(character, claims)
      if claims.roles and claims.roles[2] == "muted" then nimbara.refuse("muted " .. claims.sub) end
      if claims.is_faulty then error("a secret") end
      if claims.sponsor then nimbara.transfer_money(nimbara.find_by_key("account:" .. claims.sponsor), character, claims.amount) end
    end))"});
  const UserClient& ada = city.log_in({"ada"});

  EXPECT_EQ(city.log_in({.account = "ada", .json = R"({"roles": ["a", "muted"]})"}).end_detail,
            "muted ada");
  EXPECT_EQ(city.log_in({.account = "eve", .json = R"({"is_faulty": true})"}).end_detail,
            "a script of the world has failed with RESULT_SCRIPT_ERROR");
  const UserClient& bob =
      city.log_in({.account = "bob", .json = R"({"sponsor": "ada", "amount": 5})"});

  ASSERT_TRUE(bob.is_online()) << "the refused login has kept its slot";
  EXPECT_TRUE(ada.is_online());
  EXPECT_EQ(city.find_character(bob.character).data->balance(), UserCity::initial_balance + 5);
  EXPECT_EQ(city.measure_online_peaks().login_count, 2U);
}

TEST_P(CharactersTest, ScriptsKickBanAndUnban) {
  UserCity& city = start_city({"", R"(
    for _, name in ipairs({"kick_character", "ban_user", "unban_user"}) do
      nimbara.define_action(name, function(_, _, target) nimbara[name](target, "by script") end, {allows_remote_target = true})
    end)"});
  UserClient& moderator = city.log_in({"sam"});
  const UserClient& player = city.log_in({"ada"});
  const auto run_script = [&](const std::string& name) {
    EXPECT_EQ(city.perform_action(moderator,
                                  make_action(player.character, "script { name: '" + name + "' }")),
              proto::RESULT_OK);
  };

  run_script("kick_character");
  EXPECT_EQ(city.wait_for_end(player), kicked);
  EXPECT_EQ(player.end_detail, "by script");
  run_script("ban_user");
  EXPECT_EQ(city.log_in({"ada"}).end_reason, banned);
  run_script("unban_user");
  EXPECT_TRUE(city.log_in({"ada"}).is_online());
}

INSTANTIATE_TEST_SUITE_P(Simulator, CharactersTest, testing::Values(1, 4),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nimbara
