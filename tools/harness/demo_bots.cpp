#include "tools/harness/demo_bots.h"

#include "tools/harness/bot_fleet.h"
#include "tools/world/demo_scenario.h"

namespace nimbara::bench {
namespace {

constexpr Duration logout_timeout = 500ms;

FleetOptions make_demo_options(const DemoBotOptions& options) {
  std::vector<std::size_t> player_indexes(options.bot_count);
  for (std::size_t index = 0; index < options.bot_count; ++index) {
    player_indexes[index] = index * max_demo_bot_count / options.bot_count;
  }
  FleetOptions fleet_options = make_fleet_options(ClusterDirectory(options.cluster_directory),
                                                  std::move(player_indexes), get_available_cpus());
  fleet_options.gateway_authority_file
      .clear();  // Like players, they trust the system's authorities.
  fleet_options.records_history = false;
  fleet_options.is_talkative = true;
  return fleet_options;
}

}  // namespace

void run_demo_bots(const DemoBotOptions& options, const std::function<void()>& wait_for_stop) {
  Workload workload(make_demo_scenario());
  BotFleet fleet(workload, make_demo_options(options));
  workload.start_load(Instant::clock::now());
  wait_for_stop();
  fleet.log_out(logout_timeout);
}

}  // namespace nimbara::bench
