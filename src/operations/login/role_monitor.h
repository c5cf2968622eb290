// Checks one provider's roles periodically, and kicks the players whose sessions have rights that
// they have lost. Only the provider's answer ends a session, so its outage ends none.
#pragma once

#include <thread>

#include "operations/console/api_client.h"
#include "operations/login/provider.h"

namespace nimbara::login {

// Runs on threads of its own.
class RoleMonitor {
 public:
  // `configuration` and `provider` outlive the monitor.
  RoleMonitor(const Configuration& configuration, std::filesystem::path cluster_directory,
              Provider& provider);

 private:
  struct OnlinePlayer {
    std::string subject;
    std::uint32_t character_number = 1;
  };

  void check_admissions(const std::stop_token& stop_token);
  void end_outdated_sessions(const std::stop_token& stop_token);
  [[nodiscard]] std::vector<OnlinePlayer> list_online_players() const;
  // Returns the subjects for which a request has failed.
  std::set<std::string> kick_players(const std::vector<OnlinePlayer>& players,
                                     const std::string& reason,
                                     const std::stop_token& stop_token) const;
  [[nodiscard]] console::ApiReply call_console(console::ApiCall call) const;

  const Configuration& configuration_;
  std::filesystem::path cluster_directory_;
  Provider& provider_;
  std::jthread admission_thread_;
  std::jthread claim_thread_;
};

}  // namespace nimbara::login
