// max_player_count and its queue, under faults.
#include "log/directory/account_characters.h"
#include "protocol/codec/districts.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/user_city.h"
#include "tests/support/environment_variables.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::size_t count_online(const std::vector<UserClient*>& clients) {
  return std::ranges::count_if(clients, &UserClient::is_online);
}

void block_reports_to_shard_0(UserCity& city) {
  for (const SimulatedCity::Replica& source : city.replicas) {
    for (const SimulatedCity::Replica& destination : city.replicas) {
      if (source.shard != ShardId{} && destination.shard == ShardId{})
        city.cluster.get_network().block_dials(*source.host, *destination.host);
    }
  }
}

TEST(LoginQueueTest, CapAndOrderHoldFor3000LoginsWhenTheLeaderAndAGatewayAreKilled) {
  constexpr std::size_t slot_count = 1'000;
  constexpr std::size_t login_count = 3'000;
  constexpr std::size_t logout_group_size = 250;
  UserCity city(1, {.limits = "max_player_count: 1000", .gateway_worker_count = 1});
  std::vector<UserClient*> clients;
  std::set<const UserClient*> preferred_clients;
  for (std::size_t index = 0; index < login_count; ++index) {
    const std::int32_t priority = index % 10 == 0 ? 1 : 0;
    clients.push_back(
        &city.start_login({.account = fmt::format("user-{}", index), .priority = priority}));
    if (priority > 0) preferred_clients.insert(clients.back());
  }
  std::vector<UserClient*> queue(login_count - slot_count);
  city.wait_until("a distinct position for each waiting client", [&] {
    std::ranges::fill(queue, nullptr);
    for (UserClient* client : clients) {
      if (!client->is_online() && !client->positions.empty())
        queue.at(client->positions.back() - 1) = client;
    }
    return count_online(clients) == slot_count && std::ranges::count(queue, nullptr) == 0;
  });
  EXPECT_TRUE(std::ranges::is_partitioned(
      queue, [&](auto* client) { return preferred_clients.contains(client); }));
  for (UserClient* client : queue) client->positions = {client->positions.back()};

  std::set<const UserClient*> leaving_clients;
  for (std::size_t admitted_count = logout_group_size; admitted_count <= queue.size();
       admitted_count += logout_group_size) {
    // A client of the previous group is online until its logout is saved.
    for (UserClient* client : clients) {
      if (leaving_clients.size() < admitted_count && client->is_online() &&
          leaving_clients.insert(client).second)
        client->host->request_shutdown();
    }
    if (admitted_count == 2 * logout_group_size) {
      city.wait_until("the first new slot", [&] { return queue[logout_group_size]->is_online(); });
      city.find_leader()->host->kill();
      city.gateways[0]->cut_power();
      continue;  // The next group logs out during the failover.
    }
    const std::span admitted(queue.data(), admitted_count);
    city.wait_until("the logins of the first positions", [&] {
      return std::ranges::count(admitted, ObjectId{}, &UserClient::character) == 0;
    });
    ASSERT_EQ(std::ranges::count(queue, ObjectId{}, &UserClient::character),
              std::ssize(queue) - std::ssize(admitted));
  }

  EXPECT_TRUE(std::ranges::all_of(queue, [](const auto* client) {
    return std::ranges::is_sorted(client->positions, std::greater());
  }));
  const UserCity::OnlinePeaks peaks = city.measure_online_peaks();
  EXPECT_EQ(peaks.player_count, slot_count);
  EXPECT_EQ(peaks.login_count, login_count);
  EXPECT_THAT(city.list_log_violations(), IsEmpty());
}

TEST(LoginQueueTest, SlotOfAClientThatHasLeftGoesToTheNextLogin) {
  UserCity city(1, {.limits = "max_player_count: 1", .shard_count = 4});
  UserClient& player = city.log_in({"ada"});
  const UserClient& absent = city.log_in({"bob"});
  const UserClient& next = city.log_in({"eve"});

  absent.host->kill();
  city.log_out(player);

  city.wait_until("the next login", [&] { return next.is_online(); });
  EXPECT_THAT(next.positions, ElementsAre(2, 1));
  EXPECT_THAT(city.drain_and_check(), IsEmpty());
}

TEST(LoginQueueTest, ReservedSlotsAdmitOnlyTheirHoldersWithinTheCap) {
  UserCity city(1, {.limits = "max_player_count: 3 reserved_slot_count: 2", .shard_count = 4});
  UserClient& player = city.log_in({"ada"});
  const UserClient& waiting = city.log_in({.account = "bob", .priority = 5});
  UserClient& first = city.start_login({.account = "first", .has_reserved_slot = true});
  UserClient& second = city.start_login({.account = "second", .is_privileged = true});
  city.wait_until("both staff logins", [&] { return first.is_online() && second.is_online(); });
  const UserClient& third = city.log_in({.account = "third", .has_reserved_slot = true});
  EXPECT_THAT(third.positions, ElementsAre(1));

  city.find_leader()->host->kill();
  city.log_out(first);
  city.wait_until("the third staff login", [&] { return third.is_online(); });
  city.log_out(second);
  city.log_out(player);
  city.cluster.run_for(10s);
  EXPECT_FALSE(waiting.is_online());
  third.host->request_shutdown();
  city.wait_until("the player's login", [&] { return waiting.is_online(); });
  EXPECT_EQ(city.measure_online_peaks().player_count, 3U);
}

TEST(LoginQueueTest, WithoutReservedSlotsTheirClaimChangesNoOrder) {
  UserCity city(1, {.limits = "max_player_count: 1"});
  city.log_in({"ada"});
  city.log_in({"bob"});
  EXPECT_THAT(city.log_in({.account = "staff", .has_reserved_slot = true}).positions,
              ElementsAre(2));
}

TEST(LoginQueueTest, OnlineUserKeepsItsSlotForANewLoginOrAnotherCharacter) {
  UserCity city(1, {.limits = "max_player_count: 1 max_character_count: 2", .shard_count = 4});
  city.log_in({"ada"});
  const UserClient& waiting = city.log_in({.account = "bob", .priority = 5});

  EXPECT_TRUE(city.log_in({"ada"}).is_online());
  EXPECT_TRUE(city.log_in({"ada"}, city.create_character("ada")).is_online());
  EXPECT_TRUE(city.log_in({.account = "staff", .is_service = true}).is_online());

  EXPECT_FALSE(waiting.is_online());
  EXPECT_EQ(city.measure_online_peaks().player_count, 1U);
}

TEST(LoginQueueTest, NewCapCountsThePlayersThatAreOnline) {
  UserCity city(1, {.limits = "", .shard_count = 4});
  UserClient& first = city.log_in({"ada"});
  UserClient& second = city.log_in({"bob"});

  city.change_limits("max_player_count: 1");
  city.wait_until("slots for both players", [&] {
    const auto& slots = city.get_leader_state({}).get_metadata().player_slots;
    return slots.find(first.character) != nullptr && slots.find(second.character) != nullptr;
  });

  const UserClient& waiting = city.log_in({"eve"});
  city.log_out(first);
  city.cluster.run_for(3s);
  EXPECT_FALSE(waiting.is_online());
  city.log_out(second);
  city.wait_until("the queued login", [&] { return waiting.is_online(); });
  const UserClient& last = city.log_in({"ada"});
  city.change_limits("");
  city.wait_until("the login without a cap", [&] { return last.is_online(); });
}

TEST(LoginQueueTest, NewCapAdmitsNobodyUntilEveryDistrictHasCounted) {
  for (const std::size_t shard_count : {1, 4}) {
    UserCity city(1, {.limits = "", .shard_count = shard_count});
    UserClient& first = city.log_in({"ada"});
    for (const char* account : {"bob", "cid", "dan", "eve"}) city.log_in({account});
    block_reports_to_shard_0(city);

    city.change_limits("max_player_count: 5");
    const UserClient& waiting = city.log_in({"fay"});
    city.cluster.run_for(8s);
    city.cluster.get_network().heal();
    city.cluster.run_for(3s);

    EXPECT_FALSE(waiting.is_online()) << shard_count << " shards";
    city.log_out(first);
    city.wait_until("the queued login", [&] { return waiting.is_online(); });
    EXPECT_EQ(city.measure_online_peaks().player_count, 5U);
  }
}

TEST(LoginQueueTest, NextLeaderRepeatsAnIncompleteCount) {
  for (const bool had_earlier_cap : {false, true}) {
    UserCity city(1, {.limits = "", .shard_count = 4});
    UserClient& first = city.log_in({"ada"});
    if (had_earlier_cap) {
      city.change_limits("max_player_count: 5");
      city.cluster.run_for(3s);
      city.change_limits("");
      city.cluster.run_for(1s);
    }
    for (const char* account : {"bob", "cid", "dan", "eve"}) city.log_in({account});
    block_reports_to_shard_0(city);

    city.change_limits("max_player_count: 5");
    city.cluster.run_for(1s);
    SimulatedHost& former_leader = *city.find_leader()->host;
    former_leader.kill();
    const UserClient& waiting = city.log_in({"fay"});
    former_leader.restart();
    city.cluster.run_for(8s);
    city.cluster.get_network().heal();
    city.cluster.run_for(6s);

    EXPECT_FALSE(waiting.is_online()) << "had_earlier_cap: " << had_earlier_cap;
    city.log_out(first);
    city.wait_until("the queued login", [&] { return waiting.is_online(); });
    EXPECT_EQ(city.measure_online_peaks().player_count, 5U);
    EXPECT_THAT(city.drain_and_check(), IsEmpty());
  }
}

TEST(LoginQueueTest, NextLeaderNeedsNoDistrictAfterACompleteCount) {
  for (const bool has_later_edit : {false, true}) {
    UserCity city(1, {.limits = "", .shard_count = 4});
    UserClient& first = city.log_in({"ada"});
    city.change_limits("max_player_count: 2");
    city.cluster.run_for(3s);
    city.log_out(first);
    const ShardId stopped_shard{get_object_shard(first.character) == ShardId{3} ? 2U : 3U};
    for (const SimulatedCity::Replica& replica : city.replicas) {
      if (replica.shard == stopped_shard) replica.host->kill();
    }
    if (has_later_edit) city.change_limits("max_player_count: 3");
    city.cluster.run_for(1s);

    city.find_leader()->host->kill();
    const UserClient& client = city.start_login({"ada"});
    city.cluster.run_for(4s);

    EXPECT_TRUE(client.is_online()) << "has_later_edit: " << has_later_edit;
    EXPECT_THAT(client.positions, IsEmpty());
  }
}

TEST(LoginQueueTest, NewCapWithFreeSlotsDelaysALoginOnlyBriefly) {
  UserCity city(1, {.limits = "", .shard_count = 4});
  city.log_in({"ada"});

  city.change_limits("max_player_count: 2");
  const UserClient& client = city.start_login({"bob"});
  city.cluster.run_for(1500ms);

  EXPECT_TRUE(client.is_online());
}

// The leader drops delayed requests only after a gateway's silence of over 1 s.
TEST(LoginQueueTest, AbandonedLoginRegistersNothingAfterAShortStall) {
  UserCity city(1, {""});
  city.log_in({"bob"});
  const auto is_registered = [&] {
    return !shard::list_characters(city.get_leader_state({}), "ada").empty();
  };
  for (SimulatedHost* gateway : city.gateways)
    city.cluster.get_network().block(*gateway, *city.find_leader()->host);
  const UserClient& client = city.start_login({"ada"});
  city.cluster.run_for(100ms);
  client.host->kill();
  city.cluster.run_for(100ms);
  ASSERT_FALSE(is_registered());

  city.cluster.get_network().heal();
  city.cluster.run_for(1s);

  EXPECT_FALSE(is_registered());
}

TEST(LoginQueueTest, ClientRenewsATokenThatHasExpiredInTheQueue) {
  UserCity city(1, {"max_player_count: 1"});
  UserClient& player = city.log_in({"ada"});
  int call_count = 0;
  ClientOptions options = city.make_client_options(TokenClaims{"bob"});
  options.token.clear();
  options.get_token = [&]() -> std::optional<std::string> {
    if (++call_count % 2 == 1) return std::nullopt;
    return city.make_client_options({"bob", city.gateways[0]->get_wall_time() + 3s}).token;
  };
  const UserClient& waiting = city.wait_for_answer(city.start_client(options));
  const UserClient& later = city.log_in({"eve"});
  city.cluster.run_for(4s);

  for (SimulatedHost* gateway : city.gateways) {
    gateway->kill();
    gateway->restart();
  }
  city.log_out(player);

  city.wait_until("the queued login", [&] { return waiting.is_online() || waiting.has_ended(); });
  EXPECT_TRUE(waiting.is_online());
  EXPECT_FALSE(later.is_online());
  EXPECT_EQ(call_count, 4);
}

TEST(LoginQueueTest, RejectionOfARenewedTokenEndsTheLogin) {
  UserCity city(1, {""});
  int call_count = 0;
  ClientOptions options = city.make_client_options(TokenClaims{"ada"});
  options.token = "malformed";
  options.get_token = [&] { return std::to_string(++call_count); };

  EXPECT_EQ(city.wait_for_end(city.start_client(options)), SessionEndReason::token_rejected);
  EXPECT_EQ(call_count, 1);
}

// Users log in, switch, create and delete characters, log out and vanish, at random.
class RandomUsers {
 public:
  static constexpr std::uint64_t user_count = 7;

  explicit RandomUsers(UserCity& city) : city_(city) {}

  void start_operation() {
    const std::uint64_t user = draw_index(user_count);
    const std::string account = fmt::format("user-{}", user);
    std::vector<ObjectId> characters{ObjectId{}};
    for (const UserClient* creation : creations_[user])
      characters.push_back(ObjectId{creation->characters.created_character()});
    const ObjectId character = characters[draw_index(characters.size())];
    std::erase_if(logins_, [](const UserClient* client) { return !client->host->is_running(); });
    const std::uint64_t choice = draw_index(20);
    if (choice < 4) {
      creations_[user].push_back(&city_.start_request(account, "create { name: 'Kim' }"));
    } else if (choice < 5) {
      city_.start_request(account, fmt::format("delete_character: {}", to_number(character)));
    } else if (choice < 14 || logins_.empty()) {
      logins_.push_back(&city_.start_login(
          {.account = account, .priority = static_cast<std::int32_t>(user % 2)}, character));
    } else {
      SimulatedHost& host = *logins_[draw_index(logins_.size())]->host;
      choice < 19 ? host.request_shutdown() : host.kill();
    }
  }

  void end_logins() {
    for (const UserClient* client : logins_) {
      if (client->host->is_running()) client->host->request_shutdown();
    }
  }

 private:
  std::uint64_t draw_index(std::uint64_t count) {
    return city_.cluster.get_scheduler().draw_number() % count;
  }

  UserCity& city_;
  std::map<std::uint64_t, std::vector<const UserClient*>> creations_;  // By user.
  std::vector<const UserClient*> logins_;
};

class RandomLoginsTest : public testing::TestWithParam<std::size_t> {};

TEST_P(RandomLoginsTest, ExceedNoLimitAndLeakNoSlot) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_LOGIN_SEED_COUNT", 6);
  std::size_t login_count = 0;
  std::size_t full_city_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const std::size_t max_player_count = seed % 3 == 0 ? 0 : 4;
    const std::size_t max_character_count = seed % 4 == 0 ? 2 : 1;
    UserCity city(seed,
                  {.limits = fmt::format(
                       "max_player_count: {} max_character_count: 3 max_online_character_count: {}",
                       max_player_count, max_character_count),
                   .shard_count = GetParam()});
    RandomUsers users(city);
    FaultInjector faults(city);
    for (int index = 0; index < 300; ++index) {
      users.start_operation();
      if (index % 50 == 49) faults.inject_fault();
      city.cluster.run_for(city.cluster.get_scheduler().draw_duration(0ms, 150ms));
    }
    faults.heal();
    users.end_logins();
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, faults.get_description()));

    // The input timeout logs out the characters of the clients that have vanished.
    const auto has_slots = [&] {
      if (city.find_leader() == nullptr) return true;
      // The entry with id 0 is no slot, and holds the counted definition version.
      return std::ranges::any_of(
          city.get_leader_state({}).get_metadata().player_slots.collect_sorted_ids(),
          [](ObjectId id) { return id != ObjectId{}; });
    };
    for (int second = 0; second < 120 && has_slots(); ++second) city.cluster.run_for(1s);
    EXPECT_FALSE(has_slots());
    EXPECT_THAT(city.drain_and_check(), IsEmpty());
    EXPECT_THAT(faults.get_violations(), IsEmpty());
    const UserCity::OnlinePeaks peaks = city.measure_online_peaks();
    EXPECT_LE(peaks.character_count, max_character_count);
    EXPECT_LE(peaks.player_count, max_player_count == 0 ? SIZE_MAX : max_player_count);
    login_count += peaks.login_count;
    if (peaks.player_count == max_player_count) ++full_city_count;
  }
  fmt::print("{} logins; {} runs reached max_player_count\n", login_count, full_city_count);
  EXPECT_GT(login_count, 15 * seed_count);
  EXPECT_GE(full_city_count, seed_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Simulator, RandomLoginsTest, testing::Values(1, 4),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nimbara
