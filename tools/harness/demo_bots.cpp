#include "tools/harness/demo_bots.h"

#include <fmt/core.h>

#include "tools/harness/bot_fleet.h"

namespace nimbara::bench {
namespace {

constexpr Duration logout_timeout = 500ms;

FleetOptions make_fleet_options(const DemoBotOptions& options) {
  if (options.bot_count > max_demo_bot_count) {
    throw std::runtime_error(
        fmt::format("bot_count {} exceeds the limit of {}", options.bot_count, max_demo_bot_count));
  }
  FleetOptions fleet_options{.gateway_addresses = options.gateway_addresses,
                             .issue_token = options.issue_token,
                             .records_history = false,
                             .is_talkative = true};
  for (std::size_t index = 0; index < options.bot_count; ++index) {
    fleet_options.player_indexes.push_back(index * max_demo_bot_count / options.bot_count);
  }
  return fleet_options;
}

}  // namespace

struct DemoBots::State {
  explicit State(const FleetOptions& options) : fleet(workload, options) {}

  Workload workload{make_demo_scenario()};
  BotFleet fleet;
};

DemoBots::DemoBots(const DemoBotOptions& options)
    : state_(std::make_unique<State>(make_fleet_options(options))) {
  state_->workload.start_load(Instant::clock::now());
}

DemoBots::~DemoBots() { state_->fleet.log_out(logout_timeout); }

}  // namespace nimbara::bench
