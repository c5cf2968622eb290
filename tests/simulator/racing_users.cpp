#include "tests/simulator/racing_users.h"

#include "authority/state/account_lookup.h"
#include "game/transaction/objects.h"

namespace nimbara {
namespace {

constexpr std::uint64_t user_count = 5;
constexpr std::uint64_t erased_user = 0;  // By staff commands alone.
constexpr std::uint64_t marked_user = 4;  // As by a console, without ends_ban.
constexpr const char* steady_account = "steady";
constexpr const char* refused_claims = R"({"is_refused": true})";

std::string make_account_name(std::uint64_t user) { return fmt::format("user-{}", user); }

std::string make_erase_command(ObjectId character) {
  return fmt::format("erase {{ characters: {} }}", to_number(character));
}

}  // namespace

RacingUsers::RacingUsers(UserCity& city)
    : city_(city),
      staff_(&city.wait_for_answer(*start_staff_login())),
      steady_characters_{city.create_character(steady_account),
                         city.create_character(steady_account)},
      steady_client_(&city.log_in({steady_account}, steady_characters_[0])) {}

void RacingUsers::start_operation() {
  const std::uint64_t user = draw_index(user_count);
  const std::string account = make_account_name(user);
  std::vector<ObjectId>& characters = characters_[user];
  if (city_.find_leader() != nullptr)
    characters = read_account(city_.get_leader_state({}).get_state(), account).characters;
  const ObjectId character =
      characters.empty() ? ObjectId{} : characters[draw_index(characters.size())];
  std::erase_if(logins_, [](const UserClient* client) { return !client->host->is_running(); });
  const std::uint64_t choice = draw_index(42);
  if (choice >= 40) {
    refused_logins_.push_back(&city_.start_login(
        {.account = steady_account, .json = refused_claims}, steady_characters_[choice % 2]));
    erase_marked_characters();
    send_command(
        {}, fmt::format("allowlist {{ is_enabled: true }} account: 'listed-{}'", draw_index(16)));
  } else if (choice < 6) {
    city_.start_request(account, "create { name: 'Kim' }");
  } else if (choice < 10) {
    for (const ObjectId id : characters)
      city_.start_request(account, fmt::format("delete_character: {}", to_number(id)));
  } else if (choice < 22 || character == ObjectId{}) {
    start_login(account, choice % 3 == 0 ? ObjectId{} : character);
  } else if (choice < 25) {
    if (user == marked_user) city_.request_erasure(account, /*ends_ban=*/false);
    send_command(character, "ban { expiry_wall_time_us: 4000000000000000 }");
  } else if (choice < 32) {
    send_command(character, "unban {}");
  } else if (choice < 35) {
    send_command(character, "undelete {}");
  } else if (choice < 38 && user == erased_user) {
    for (const ObjectId id : characters) send_command(id, make_erase_command(id));
  } else if (choice < 38 && user == marked_user) {
    city_.request_erasure(account, /*ends_ban=*/false);
  } else if (!logins_.empty()) {
    logins_[draw_index(logins_.size())]->host->request_shutdown();
  }
}

// A quarter are cancelled at about the time of their save.
void RacingUsers::start_login(const std::string& account, ObjectId character) {
  const UserClient* client = logins_.emplace_back(&city_.start_login({account}, character));
  if (draw_index(4) != 0) return;
  Scheduler& scheduler = city_.cluster.get_scheduler();
  scheduler.schedule(scheduler.get_time() + scheduler.draw_duration(0ms, 150ms), [client] {
    if (client->host->is_running()) client->host->request_shutdown();
  });
}

void RacingUsers::erase_marked_characters() {
  if (city_.find_leader() == nullptr) return;
  const proto::UserRow row =
      read_account(city_.get_leader_state({}).get_state(), make_account_name(marked_user)).row;
  for (const proto::UserRow::Character& character : row.characters()) {
    const ObjectId id{character.id()};
    if (character.is_erased()) send_command(id, make_erase_command(id), marked_erasure_reason);
  }
}

std::vector<std::string> RacingUsers::finish_operations() {
  std::vector<std::string> violations;
  city_.cluster.run_for(10s);
  if (steady_client_->end_reason == SessionEndReason::replaced)
    violations.emplace_back("a refused login has replaced a session");
  for (const UserClient* client : refused_logins_) {
    if (client->end_reason != SessionEndReason::refused)
      violations.push_back(fmt::format("a login that must be refused has the end '{}'",
                                       get_reason_name(client->end_reason)));
  }
  logins_.push_back(steady_client_);
  for (const UserClient* client : logins_) {
    if (client->host->is_running()) client->host->request_shutdown();
  }
  for (int second = 0; second < 30 && !describe_unsettled_users().empty(); ++second) {
    erase_marked_characters();
    city_.cluster.run_for(1s);
  }
  if (std::string description = describe_unsettled_users(); !description.empty())
    violations.push_back(std::move(description));
  if (staff_->host->is_running()) staff_->host->request_shutdown();
  return violations;
}

UserClient* RacingUsers::start_staff_login() {
  return &city_.start_login({.account = "staff", .is_service = true});
}

void RacingUsers::send_command(ObjectId target, const std::string& command, const char* reason) {
  if (staff_->has_ended()) staff_ = start_staff_login();
  if (!staff_->is_online()) return;
  SimulatedHost& host = *staff_->host;
  host.post([&host, action = make_action(
                        target, fmt::format("staff {{ staff_name: 'sam' reason: '{}' {} }}", reason,
                                            command))] {
    host.get_process<Client>()->send_action(action);
  });
}

std::uint64_t RacingUsers::draw_index(std::uint64_t count) {
  return city_.cluster.get_scheduler().draw_number() % count;
}

std::string RacingUsers::describe_unsettled_users() {
  if (city_.find_leader() == nullptr) return "shard 0 has no leader";
  const Authority& directory = city_.get_leader_state({});
  const UserTable& users = directory.get_metadata().users;
  std::string description;
  for (const ObjectId user : users.list_unsettled_users()) {
    const proto::UserRow row = users.find_row(user).value_or(proto::UserRow());
    description += fmt::format("row: {}\n", row.ShortDebugString());
    for (const auto& character : row.characters()) {
      description += fmt::format(
          "character: {}\n",
          game::get_controller_state(*city_.find_character(ObjectId{character.id()}).data)
              .ShortDebugString());
    }
  }
  for (const auto& [id, message] : directory.get_store().get_messages())
    description += fmt::format("message: {}\n", message->ShortDebugString());
  return description;
}

}  // namespace nimbara
