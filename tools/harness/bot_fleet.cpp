#include "tools/harness/bot_fleet.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include "tools/harness/downlink_limiter.h"

namespace nimbara::bench {
namespace {

constexpr std::size_t bots_per_sampled_observer = 10;

// A bot has an active and a standby connection.
void check_descriptor_limit(std::size_t bot_count) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || 2 * bot_count < limit.rlim_max) return;
  throw std::runtime_error(fmt::format(
      "{} bots need over {} file descriptors, but the hard limit is {}; raise it, or spread them "
      "with `nimbara rehearse bots --share-count`",
      bot_count, 2 * bot_count, limit.rlim_max));
}

// The sample does not follow from the seed, so no server can know it.
std::vector<bool> draw_sample(std::size_t bot_count) {
  std::vector<bool> is_sampled(bot_count);
  for (std::size_t index = 0; index < bot_count; index += bots_per_sampled_observer) {
    is_sampled[index] = true;
  }
  std::shuffle(is_sampled.begin(), is_sampled.end(), std::mt19937_64(std::random_device()()));
  return is_sampled;
}

}  // namespace

BotFleet::BotFleet(Workload& workload, const FleetOptions& options)
    : gateway_count_(options.gateway_addresses.size()),
      cores_(divide_generator_cpus(options.cpus, options.player_indexes.size())),
      threads_(cores_.bot_thread_cpus.size()) {
  const std::size_t bot_count = options.player_indexes.size();
  check_descriptor_limit(bot_count);
  const Scenario& scenario = workload.get_scenario();
  if (has_fault_action(scenario, FaultAction::degrade_network)) {
    for (std::size_t index = 0; index < gateway_count_; ++index) {
      gateway_links_.try_emplace(options.gateway_addresses[index], scenario.seed, index);
    }
  }
  const std::vector<bool> is_sampled = draw_sample(bot_count);
  for (std::size_t index = 0; index < bot_count; ++index) {
    const std::size_t player_index = options.player_indexes[index];
    const std::string token =
        options.issue_token(workload.get_world().players[player_index].account,
                            needs_privilege(workload, player_index));
    BotThread& thread = threads_[index % threads_.size()];
    net::Host& host =
        thread.add_host({.gateway_authority_file = options.gateway_authority_file,
                         .dial_overrides = add_downlink_routes(
                             downlink_proxy_, workload, player_index, options.gateway_addresses)});
    bots_.push_back(std::make_unique<Bot>(
        host, workload, player_index,
        BotOptions{options.gateway_addresses, token, options.records_history, is_sampled[index],
                   options.is_talkative, gateway_links_.empty() ? nullptr : &gateway_links_,
                   [&thread] { thread.run_due_timers(); }}));
    thread.add_bot(host, *bots_.back());
  }
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    threads_[index].start(cores_.bot_thread_cpus[index]);
  }
}

BotFleet::~BotFleet() = default;

std::size_t BotFleet::count_ready_bots() const {
  return std::ranges::count_if(bots_, &Bot::is_ready);
}

std::size_t BotFleet::count_connection_changes() const {
  std::size_t count = 0;
  for (const BotThread& thread : threads_) count += thread.get_connection_change_count();
  return count;
}

std::vector<std::size_t> BotFleet::count_sessions() const {
  std::vector<std::size_t> counts(gateway_count_);
  for (const auto& bot : bots_) {
    if (const std::optional<std::size_t> index = bot->get_gateway_index()) ++counts[*index];
  }
  return counts;
}

void BotFleet::log_out(Duration timeout) {
  const Instant deadline = Instant::clock::now() + timeout;
  for (BotThread& thread : threads_) thread.request_shutdown();
  for (const BotThread& thread : threads_) thread.wait_until(deadline);
}

std::vector<ClientHistory> BotFleet::stop_and_take_histories() {
  for (BotThread& thread : threads_) thread.request_stop();
  for (BotThread& thread : threads_) thread.join();
  std::vector<ClientHistory> histories;
  histories.reserve(bots_.size());
  for (const auto& bot : bots_) histories.push_back(std::move(*bot).take_history());
  return histories;
}

}  // namespace nimbara::bench
