#include "tools/harness/demo_bots.h"

#include "auth/token.h"
#include "operations/launcher/local_cluster.h"
#include "tools/harness/bot_fleet.h"
#include "tools/world/demo_scenario.h"

namespace nimbara::bench {
namespace {

constexpr Duration logout_timeout = 500ms;
constexpr Duration token_lifetime = 24h * 365;

FleetOptions make_fleet_options(const DemoBotOptions& options) {
  const ClusterDirectory directory(options.cluster_directory);
  FleetOptions fleet_options{.gateway_addresses = directory.load_deployment().gateway_addresses,
                             .records_history = false,
                             .is_talkative = true};
  fleet_options.issue_token = [secret =
                                   directory.load_credentials(Role::administrator).token_secret](
                                  const std::string& account, bool is_privileged) {
    return sign_token({account, WallTime::clock::now() + token_lifetime, is_privileged}, secret);
  };
  for (std::size_t index = 0; index < options.bot_count; ++index) {
    fleet_options.player_indexes.push_back(index * max_demo_bot_count / options.bot_count);
  }
  return fleet_options;
}

}  // namespace

void run_demo_bots(const DemoBotOptions& options, const std::function<void()>& wait_for_stop) {
  Workload workload(make_demo_scenario());
  BotFleet fleet(workload, make_fleet_options(options));
  workload.start_load(Instant::clock::now());
  wait_for_stop();
  fleet.log_out(logout_timeout);
}

}  // namespace nimbara::bench
