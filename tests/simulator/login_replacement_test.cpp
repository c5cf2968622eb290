// A login ends another session only after every check, and while its client waits.
#include "game/actions/login.h"
#include "tests/simulator/user_city.h"

namespace nimbara {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using enum SessionEndReason;

// Consecutive characters start in different districts.
constexpr std::size_t shard_count = 4;
constexpr const char* sponsor_script = R"(
  nimbara.before_login(function(character, claims)
    if claims.is_refused then nimbara.refuse("refused") end
    if claims.sponsor then nimbara.transfer_money(nimbara.find_by_key("account:" .. claims.sponsor), character, 1) end
  end))";
constexpr const char* sponsor_claims = R"({"sponsor": "sponsor"})";

ShardId find_shard(UserCity& city, ObjectId id) {
  const std::vector<ShardId> shards = city.list_shards();
  return *std::ranges::find_if(
      shards, [&](ShardId shard) { return city.get_leader_state(shard).get_store().contains(id); });
}

// Returns a new character of `account` that is in none of `shards`.
ObjectId create_character_outside(UserCity& city, const std::string& account,
                                  const std::set<ShardId>& shards) {
  for (;;) {
    const ObjectId id = city.create_character(account);
    city.log_out(city.log_in({account}, id));
    if (!shards.contains(find_shard(city, id))) return id;
  }
}

// Returns the sponsor's shard, which is not 0.
ShardId create_sponsor(UserCity& city, ShardId other_shard) {
  for (int index = 0;; ++index) {
    const std::string account = fmt::format("filler-{}", index);
    const ShardId shard = find_shard(city, create_character_outside(city, account, {}));
    if (shard == ShardId{} || shard == other_shard) continue;
    // The spawn points cycle through the districts.
    for (std::size_t count = 1; count < shard_count; ++count)
      city.create_character(fmt::format("{}-{}", account, count));
    const ShardId sponsor_shard = find_shard(city, create_character_outside(city, "sponsor", {}));
    EXPECT_EQ(sponsor_shard, shard);
    return sponsor_shard;
  }
}

void set_paused(UserCity& city, ShardId shard, bool is_paused) {
  for (const SimulatedCity::Replica& replica : city.replicas) {
    if (replica.shard == shard) is_paused ? replica.host->pause() : replica.host->resume();
  }
}

TEST(LoginReplacementTest, RefusedLoginOfAnotherCharacterEndsNoSession) {
  UserCity city(1, {"max_character_count: 2", sponsor_script, shard_count});
  const ObjectId first = city.create_character("ada");
  const ObjectId second = city.create_character("ada");
  const UserClient& running = city.log_in({"ada"}, first);

  EXPECT_EQ(city.log_in({.account = "ada", .json = R"({"is_refused": true})"}, second).end_reason,
            refused);

  city.cluster.run_for(3s);
  EXPECT_TRUE(running.is_online());
  EXPECT_THAT(city.drain_and_check(), IsEmpty());
}

TEST(LoginReplacementTest, HookOfAReplacingLoginHasItsEffectOnce) {
  UserCity city(1, {"max_character_count: 2", sponsor_script, shard_count});
  const ObjectId sponsor = city.log_in({"sponsor"}).character;
  const ObjectId first = city.create_character("ada");
  const ObjectId second = city.create_character("ada");
  const UserClient& running = city.log_in({"ada"}, first);

  EXPECT_TRUE(city.log_in({.account = "ada", .json = sponsor_claims}, second).is_online());

  EXPECT_EQ(city.wait_for_end(running), replaced);
  EXPECT_THAT(city.drain_and_check(), IsEmpty());
  EXPECT_EQ(city.find_character(second).data->balance(), UserCity::initial_balance + 1);
  EXPECT_EQ(city.find_character(sponsor).data->balance(), UserCity::initial_balance - 1);
}

TEST(LoginReplacementTest, ThirdLoginReplacesTheSessionThatBeganFirst) {
  UserCity city(1, {.limits = "max_character_count: 3 max_online_character_count: 2",
                    .shard_count = shard_count});
  const std::array ids{city.create_character("ada"), city.create_character("ada"),
                       city.create_character("ada")};
  city.log_in({"ada"}, ids[0]).host->kill();
  const UserClient& older = city.log_in({"ada"}, ids[1]);
  const UserClient& newer = city.log_in({"ada"}, ids[0]);

  EXPECT_TRUE(city.log_in({"ada"}, ids[2]).is_online());

  city.cluster.run_for(1s);
  EXPECT_EQ(older.end_reason, replaced);
  EXPECT_TRUE(newer.is_online());
  EXPECT_THAT(city.drain_and_check(), IsEmpty());
}

TEST(LoginReplacementTest, LoginThatIsCancelledAtAnyTimeKeepsNoSlot) {
  UserCity city(1, {.limits = "max_player_count: 1", .shard_count = shard_count});
  city.log_out(city.log_in({"ada"}));
  for (Duration delay{}; delay < 600ms; delay += 20ms) {
    const UserClient& cancelled = city.start_login({"ada"});
    cancelled.host->network_delay = {30ms, 30ms};
    city.cluster.run_for(delay);
    cancelled.host->request_shutdown();
    city.wait_for_end(cancelled);

    UserClient& next = city.start_login({"bob"});
    ASSERT_TRUE(city.cluster.run_until([&] { return next.is_online(); }, 4s)) << delay / 1ms;
    city.log_out(next);
  }
  EXPECT_THAT(city.drain_and_check(), IsEmpty());
}

// The parameter tells whether the client cancels its login, or disappears.
class AbandonedLoginTest : public testing::TestWithParam<bool> {
 protected:
  void abandon_login(ShardId paused_shard, const TokenClaims& claims, ObjectId character) {
    set_paused(city_, paused_shard, true);
    const UserClient& abandoned = city_.start_login(claims, character);
    city_.cluster.run_for(1s);
    GetParam() ? abandoned.host->request_shutdown() : abandoned.host->kill();
    city_.cluster.run_for(5s);
    set_paused(city_, paused_shard, false);
    city_.cluster.run_for(8s);
  }
  void TearDown() override { EXPECT_THAT(city_.drain_and_check(), IsEmpty()); }

  UserCity city_{1, {"max_character_count: 8", sponsor_script, shard_count}};
};

TEST_P(AbandonedLoginTest, EndsNoSessionAfterItsHookHasWaited) {
  const UserClient& running = city_.log_in({"ada"});
  const ShardId sponsor_shard = create_sponsor(city_, find_shard(city_, running.character));

  abandon_login(sponsor_shard, {.account = "ada", .json = sponsor_claims}, running.character);

  EXPECT_TRUE(running.is_online()) << running.end_detail;
  EXPECT_EQ(city_.find_character(running.character).data->balance(), UserCity::initial_balance);
}

TEST_P(AbandonedLoginTest, EndsNoSessionInAPausedDistrict) {
  const ObjectId first = create_character_outside(city_, "ada", {ShardId{}});
  const ShardId shard = find_shard(city_, first);
  const ObjectId second = create_character_outside(city_, "ada", {shard});
  const UserClient& running = city_.log_in({"ada"}, first);

  for (const ObjectId character : {first, second}) {
    abandon_login(shard, {"ada"}, character);
    ASSERT_TRUE(running.is_online()) << running.end_detail;
  }
}

INSTANTIATE_TEST_SUITE_P(Simulator, AbandonedLoginTest, testing::Bool(),
                         testing::PrintToStringParamName());

TEST(LoginReplacementTest, LoginWaitsForTheDistrictOfTheOnlineCharacterAndSaysSo) {
  UserCity city(1, {.limits = "max_character_count: 8", .shard_count = shard_count});
  const ObjectId first = create_character_outside(city, "ada", {ShardId{}});
  const ShardId shard = find_shard(city, first);
  const ObjectId second = create_character_outside(city, "ada", {shard});
  city.log_in({"ada"}, first);
  set_paused(city, shard, true);

  const UserClient& waiting = city.start_login({"ada"}, second);
  city.cluster.run_for(10s);

  EXPECT_FALSE(waiting.is_online());
  EXPECT_THAT(waiting.wait_cause, HasSubstr(fmt::format("character {} ", to_number(first))));
  set_paused(city, shard, false);
  city.wait_until("the login", [&] { return waiting.is_online(); });
  EXPECT_EQ(city.measure_online_peaks().character_count, 1U);
  EXPECT_THAT(city.drain_and_check(), IsEmpty());
}

TEST(LoginReplacementTest, LoginWithASlotIsRefusedAfterItsHookHasWaited) {
  UserCity city(1, {"max_player_count: 10", sponsor_script, shard_count});
  UserClient& earlier = city.log_in({"ada"});
  city.log_out(earlier);
  set_paused(city, create_sponsor(city, find_shard(city, earlier.character)), true);

  const UserClient& client = city.start_login({.account = "ada", .json = sponsor_claims});

  ASSERT_TRUE(city.cluster.run_until([&] { return client.has_ended(); }, 25s));
  EXPECT_THAT(client.end_detail, HasSubstr("is unavailable"));
}

TEST(LoginReplacementTest, QueueKeepsItsOrderAfterAPauseOfEveryGateway) {
  UserCity city(1, {"max_player_count: 1"});
  UserClient* online = &city.log_in({"first"});
  std::deque<UserClient*> queued;
  for (int index = 0; index < 20; ++index)
    queued.push_back(&city.log_in({fmt::format("player-{}", index)}));
  for (int trial = 0; trial < 3; ++trial) {
    city.cluster.run_for(3s);
    for (SimulatedHost* gateway : city.gateways) gateway->pause();
    city.cluster.run_for(13s);
    online->host->request_shutdown();
    for (SimulatedHost* gateway : city.gateways) gateway->resume();

    city.wait_until("a login", [&] { return std::ranges::any_of(queued, &UserClient::is_online); });
    ASSERT_TRUE(queued.front()->is_online()) << "trial " << trial;
    online = queued.front();
    queued.pop_front();
  }
}

TEST(LostSessionTest, EndsAfter45SecondsDespiteAFailover) {
  UserCity city(1, {""});
  const UserClient& lost = city.log_in({"ada"});
  lost.host->kill();
  city.cluster.run_for(35s);

  city.find_leader()->host->pause();
  city.cluster.run_for(15s);

  EXPECT_TRUE(game::is_logged_out(city.find_character(lost.character)));
}

TEST(LostSessionTest, EndsAfter45SecondsOnASlowLog) {
  UserCity city(1, {""});
  const UserClient& lost = city.log_in({"ada"});
  const UserClient& connected = city.log_in({"bob"});
  for (const SimulatedCity::Replica& replica : city.replicas)
    replica.host->background_delay = {600ms, 600ms};
  city.cluster.run_for(3s);

  lost.host->kill();
  city.cluster.run_for(60s);

  EXPECT_TRUE(game::is_logged_out(city.find_character(lost.character)));
  EXPECT_TRUE(connected.is_online());
}

TEST(LostSessionTest, EndsAfter45SecondsAtLongRoundTrips) {
  UserCity city(1, {""});
  const UserClient& lost = city.log_in({"ada"});
  const UserClient& connected = city.log_in({"bob"});
  int site_count = 1;
  for (SimulatedHost* node : city.nodes) node->site = site_count++;
  for (const SimulatedCity::Replica& replica : city.replicas) replica.host->site = site_count++;
  for (int site = 1; site < site_count; ++site) {
    for (int other = site + 1; other < site_count; ++other)
      city.cluster.get_network().set_round_trip(site, other, 220ms);
  }
  city.cluster.run_for(3s);

  lost.host->kill();
  city.cluster.run_for(60s);

  EXPECT_TRUE(game::is_logged_out(city.find_character(lost.character)));
  EXPECT_TRUE(connected.is_online());
}

TEST(LostSessionTest, IsNotProlongedByRefusedLogins) {
  UserCity city(1, {"", sponsor_script});
  const UserClient& lost = city.log_in({"ada"});
  lost.host->kill();
  city.cluster.run_for(35s);

  EXPECT_EQ(city.log_in({.account = "ada", .json = R"({"is_refused": true})"}).end_reason, refused);
  city.cluster.run_for(15s);

  EXPECT_TRUE(game::is_logged_out(city.find_character(lost.character)));
}

}  // namespace
}  // namespace nimbara
