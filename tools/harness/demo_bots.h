// Bots that populate the demo city of `nimbara up`.
#pragma once

#include <filesystem>
#include <functional>

namespace nimbara::bench {

struct DemoBotOptions {
  std::filesystem::path cluster_directory;
  std::size_t bot_count = 100;  // From 1 to max_demo_bot_count.
};

// Plays bot_count players from all cohorts of make_demo_scenario until `wait_for_stop` returns, and
// then logs them out. The bots redial until the gateways are up, and record no history.
void run_demo_bots(const DemoBotOptions& options, const std::function<void()>& wait_for_stop);

}  // namespace nimbara::bench
