// Races logins, creations, deletions, bans and erasures under faults against a sequential model.
#include "authority/state/account_lookup.h"
#include "game/transaction/objects.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/user_model.h"
#include "tests/support/environment_variables.h"

namespace nimbara {
namespace {

using testing::IsEmpty;

class RacingUsers {
 public:
  explicit RacingUsers(UserCity& city) : city_(city) {}

  void start_operation() {
    const std::uint64_t user = draw_index(user_count);
    const std::string account = fmt::format("user-{}", user);
    std::vector<ObjectId>& characters = characters_[user];
    if (city_.find_leader() != nullptr)
      characters = read_account(city_.get_leader_state({}).get_state(), account).characters;
    const ObjectId character =
        characters.empty() ? ObjectId{} : characters[draw_index(characters.size())];
    std::erase_if(logins_, [](const UserClient* client) { return !client->host->is_running(); });
    const std::uint64_t choice = draw_index(40);
    if (choice < 6) {
      city_.start_request(account, "create { name: 'Kim' }");
    } else if (choice < 10) {
      for (const ObjectId id : characters)
        city_.start_request(account, fmt::format("delete_character: {}", to_number(id)));
    } else if (choice < 22 || character == ObjectId{}) {
      logins_.push_back(&city_.start_login({account}, choice % 3 == 0 ? ObjectId{} : character));
    } else if (choice < 25) {
      send_command(character, "ban { expiry_wall_time_us: 4000000000000000 }");
    } else if (choice < 32) {
      send_command(character, "unban {}");
    } else if (choice < 35) {
      send_command(character, "undelete {}");
    } else if (choice < 38 && user == erased_user) {
      for (const ObjectId id : characters)
        send_command(id, fmt::format("erase {{ characters: {} }}", to_number(id)));
    } else if (!logins_.empty()) {
      logins_[draw_index(logins_.size())]->host->request_shutdown();
    }
  }

  void end_logins() {
    logins_.push_back(staff_);
    for (const UserClient* client : logins_) {
      if (client->host->is_running()) client->host->request_shutdown();
    }
  }

 private:
  static constexpr std::uint64_t user_count = 4;
  static constexpr std::uint64_t erased_user = 0;

  UserClient* start_staff_login() {
    return &city_.start_login({.account = "staff", .is_service = true});
  }

  void send_command(ObjectId target, const std::string& command) {
    if (staff_->has_ended()) staff_ = start_staff_login();
    if (!staff_->is_online()) return;
    SimulatedHost& host = *staff_->host;
    host.post([&host, action = make_action(
                          target, "staff { staff_name: 'sam' reason: 'spam' " + command + "}")] {
      host.get_process<Client>()->send_action(action);
    });
  }

  std::uint64_t draw_index(std::uint64_t count) {
    return city_.cluster.get_scheduler().draw_number() % count;
  }

  UserCity& city_;
  UserClient* staff_ = &city_.wait_for_answer(*start_staff_login());
  std::map<std::uint64_t, std::vector<ObjectId>> characters_;  // By user.
  std::vector<const UserClient*> logins_;
};

std::string describe_unsettled_users(UserCity& city) {
  if (city.find_leader() == nullptr) return "shard 0 has no leader";
  const Authority& directory = city.get_leader_state({});
  const UserTable& users = directory.get_metadata().users;
  std::string description;
  for (const ObjectId user : users.list_unsettled_users()) {
    const proto::UserRow row = users.find_row(user).value_or(proto::UserRow());
    description += fmt::format("row: {}\n", row.ShortDebugString());
    for (const auto& character : row.characters()) {
      description += fmt::format(
          "character: {}\n",
          game::get_controller_state(*city.find_character(ObjectId{character.id()}).data)
              .ShortDebugString());
    }
  }
  for (const auto& [id, message] : directory.get_store().get_messages())
    description += fmt::format("message: {}\n", message->ShortDebugString());
  return description;
}

class UserRaceTest : public testing::TestWithParam<std::size_t> {};

TEST_P(UserRaceTest, AgreesWithTheSequentialModel) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_LOGIN_SEED_COUNT", 6);
  UserModelReport total;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    UserCity city(seed, {.limits = fmt::format("max_character_count: 3 "
                                               "max_online_character_count: {}",
                                               seed % 3 == 0 ? 2 : 1),
                         .script = seed % 2 == 0 ? "" : R"(
      nimbara.before_character_delete(function(character)
        if character.character_number % 3 == 0 then nimbara.refuse("kept") end
      end))",
                         .shard_count = GetParam()});
    RacingUsers users(city);
    FaultInjector faults(city);
    for (int index = 0; index < 300; ++index) {
      users.start_operation();
      if (index % 60 == 59) faults.inject_fault();
      city.cluster.run_for(city.cluster.get_scheduler().draw_duration(0ms, 120ms));
    }
    faults.heal();
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, faults.get_description()));
    city.cluster.run_for(10s);
    users.end_logins();
    for (int second = 0; second < 30 && !describe_unsettled_users(city).empty(); ++second)
      city.cluster.run_for(1s);
    ASSERT_EQ(describe_unsettled_users(city), "");

    EXPECT_THAT(city.drain_and_check(), IsEmpty());
    EXPECT_THAT(faults.get_violations(), IsEmpty());
    const UserModelReport report = check_user_model(city);
    EXPECT_THAT(report.violations, IsEmpty());
    total.confirmed_ban_count += report.confirmed_ban_count;
    total.banned_session_count += report.banned_session_count;
    total.deletion_count += report.deletion_count;
    total.undeletion_count += report.undeletion_count;
    total.erasure_count += report.erasure_count;
    total.login_count += report.login_count;
  }
  fmt::print("{} logins, {} bans, {} banned sessions, {} deletions, {} undeletions, {} erasures\n",
             total.login_count, total.confirmed_ban_count, total.banned_session_count,
             total.deletion_count, total.undeletion_count, total.erasure_count);
  EXPECT_GT(total.login_count, 15 * seed_count);
  for (const std::size_t count : {total.confirmed_ban_count, total.banned_session_count,
                                  total.deletion_count, total.erasure_count}) {
    EXPECT_GE(count, seed_count);
  }
  EXPECT_GT(total.undeletion_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Simulator, UserRaceTest, testing::Values(1, 4),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nimbara
