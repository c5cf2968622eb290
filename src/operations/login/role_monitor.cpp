#include "operations/login/role_monitor.h"

#include <spdlog/spdlog.h>

#include "operations/console/database.h"
#include "operations/login/background_work.h"

namespace nimbara::login {
namespace {

constexpr Duration loss_check_interval = 1s;
constexpr long console_timeout_s = 5;

// Calls `run_task` at once, and then at each multiple of `interval` on the wall clock. Instances so
// kick a player at about the same time, and not again after its next login.
template <typename Task>
void repeat_task(const std::stop_token& stop_token, Duration interval,
                 const std::string& description, Task run_task) {
  std::string last_error;
  do {
    try {
      run_task();
      if (!std::exchange(last_error, "").empty()) spdlog::info("{} succeeds again", description);
    } catch (const std::exception& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        spdlog::error("{} failed: {}", description, error.what());
    }
  } while (sleep_unless_stopped(stop_token,
                                interval - WallTime::clock::now().time_since_epoch() % interval));
}

}  // namespace

RoleMonitor::RoleMonitor(const Configuration& configuration,
                         std::filesystem::path cluster_directory, Provider& provider)
    : configuration_(configuration),
      cluster_directory_(std::move(cluster_directory)),
      provider_(provider),
      admission_thread_([this](const std::stop_token& stop_token) {
        repeat_task(stop_token, configuration_.role_check_interval,
                    "checking the roles of " + provider_.get_settings().name,
                    [&] { check_admissions(stop_token); });
      }),
      claim_thread_([this](const std::stop_token& stop_token) {
        repeat_task(stop_token, loss_check_interval,
                    "ending outdated sessions of " + provider_.get_settings().name,
                    [&] { end_outdated_sessions(stop_token); });
      }) {}

// The players are listed first, so the provider's answers are newer than each of their logins.
// Without the console, the roles are still updated for new tokens.
void RoleMonitor::check_admissions(const std::stop_token& stop_token) {
  std::exception_ptr console_error;
  std::vector<OnlinePlayer> players;
  try {
    players = list_online_players();
  } catch (const std::exception&) {
    console_error = std::current_exception();
  }
  std::vector<std::string> subjects;
  subjects.reserve(players.size());
  for (const OnlinePlayer& player : players) subjects.push_back(player.subject);
  const WallTime start_time = WallTime::clock::now();
  std::exception_ptr provider_error;
  try {
    provider_.check_roles(subjects, stop_token);
  } catch (const std::exception&) {
    provider_error = std::current_exception();
  }
  const Duration duration = WallTime::clock::now() - start_time;
  if (duration > configuration_.role_check_interval) {
    spdlog::warn("checking the roles of {} took {} s, longer than role_check_interval_s",
                 provider_.get_settings().name, duration / 1s);
  }
  // An older refusal may precede a login through another instance.
  std::erase_if(players, [&](const OnlinePlayer& player) {
    const auto known = provider_.get_role_table().find_observation(player.subject);
    return !known || known->time < start_time || provider_.get_settings().is_admitted(known->roles);
  });
  kick_players(players, "you no longer have a role that admits you", stop_token);
  if (provider_error) std::rethrow_exception(provider_error);
  if (console_error) std::rethrow_exception(console_error);
}

// The kick waits until the tokens with the lost claims have expired, since one could log in again.
void RoleMonitor::end_outdated_sessions(const std::stop_token& stop_token) {
  RoleTable& table = provider_.get_role_table();
  const std::vector<RoleLoss> losses =
      table.list_losses_before(WallTime::clock::now() - configuration_.token_lifetime - 1s);
  if (losses.empty()) return;
  std::set<std::string> subjects;
  for (const RoleLoss& loss : losses) {
    const auto known = table.find_observation(loss.subject);
    if (loss.includes_claims || !known || !provider_.get_settings().is_admitted(known->roles))
      subjects.insert(loss.subject);
  }
  std::vector<OnlinePlayer> players = list_online_players();
  std::erase_if(players, [&](const auto& player) { return !subjects.contains(player.subject); });
  const std::set<std::string> failed_subjects =
      kick_players(players, "your roles have changed; log in again", stop_token);
  for (const RoleLoss& loss : losses) {
    if (!failed_subjects.contains(loss.subject)) table.erase_loss(loss);
  }
}

std::vector<RoleMonitor::OnlinePlayer> RoleMonitor::list_online_players() const {
  const std::string prefix = provider_.get_settings().name + ':';
  const console::ApiReply reply = call_console({"players", false, nlohmann::json::object()});
  std::vector<OnlinePlayer> players;
  for (const nlohmann::json& player : reply.body.at("players")) {
    const std::string account = get_json_text(player, "account");
    if (account.starts_with(prefix))
      players.push_back({account.substr(prefix.size()), player.value("character", 1U)});
  }
  return players;
}

std::set<std::string> RoleMonitor::kick_players(const std::vector<OnlinePlayer>& players,
                                                const std::string& reason,
                                                const std::stop_token& stop_token) const {
  std::mutex mutex;
  std::set<std::string> failed_subjects;
  visit_in_parallel(players, stop_token, [&](const OnlinePlayer& player) {
    try {
      std::ignore =
          call_console({"kick",
                        true,
                        {{"account", provider_.get_settings().name + ':' + player.subject},
                         {"character", player.character_number},
                         {"reason", reason}}});
    } catch (const std::exception& error) {
      spdlog::error("a kick failed: {}", error.what());
      const std::scoped_lock lock(mutex);
      failed_subjects.insert(player.subject);
    }
  });
  return failed_subjects;
}

console::ApiReply RoleMonitor::call_console(console::ApiCall call) const {
  std::optional<console::ApiAccess> access =
      console::ApiAccess{configuration_.console_url, configuration_.console_token};
  if (configuration_.console_url.empty()) {
    access = console::load_local_access(console::get_console_directory(cluster_directory_));
    if (!access) {
      throw std::runtime_error(
          "no console runs in the cluster directory, and login.toml has no [console], so a removed "
          "role ends no session");
    }
    access->token += ".login";
  }
  call.timeout_s = console_timeout_s;
  console::ApiReply reply = console::call_api(*access, call);
  // Status 409 refuses the kick of a player who has just left.
  if (reply.status_code < 300 || reply.status_code == 409) return reply;
  throw std::runtime_error(fmt::format("the console answered `{}` with status {}: {}",
                                       call.endpoint, reply.status_code,
                                       get_json_text(reply.body, "error")));
}

}  // namespace nimbara::login
