// The bots run on one thread per 160, each with cores of its own. A thread wakes every 0.5 ms, and
// sends every due input before it decodes the next frame. A frame's time is the kernel's timestamp
// of its arrival, so a latency ends at the client's socket. Other threads compute the TLS
// handshakes, which offer X25519 first.
//
// A bot needs up to three file descriptors. If the hard limit of one process is too low for all
// bots, the harness divides them among several processes, which share the players' positions and
// targets. A scenario with `degrade_network` or `oscillate_at_boundary` needs one process, and
// `gateway_with_most_sessions` counts only the bots of the first.
//
// With `run.light_bots`, the bots decode only what their own group needs. They keep their sockets,
// TLS, inputs, results and gateway switches, and the checker still audits each one's own character.
// The recording tenth also stores its frames, and decodes them after the run. Only the tenth then
// checks the tick order of other objects, so leave the option off in a scenario that tests
// correctness.
//
// All bots of such a run take their targets from an index of the generated world, in which the bots
// publish their positions and vehicles, so the servers can't tell the two kinds apart. Objects that
// churn creates are therefore no targets. A PositionExchange adds the bots of other machines.
//
// The setup of such a run also waits, for at most 30 s, until the bots have dialled their standby
// and advised gateways.
#include "tools/harness/bot_fleet.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <numeric>

#include "auth/token.h"
#include "tools/harness/downlink_limiter.h"
#include "tools/harness/gateway_certificate.h"

namespace nimbara::bench {
namespace {

constexpr std::size_t bots_per_sampled_observer = 10;
constexpr Duration token_lifetime = 24h * 365;

// A bot has an active and a standby connection.
void check_descriptor_limit(std::size_t bot_count) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || 2 * bot_count < limit.rlim_max) return;
  throw std::runtime_error(fmt::format(
      "{} bots need over {} file descriptors, but the hard limit is {}; raise it, or spread them "
      "with `nimbara rehearse bots --share-count`",
      bot_count, 2 * bot_count, limit.rlim_max));
}

// Draws a tenth of each cohort, rounded up. The sample does not follow from the seed, so no server
// can know it.
std::vector<bool> draw_sample(const Workload& workload,
                              const std::vector<std::size_t>& player_indexes) {
  std::vector<std::size_t> order(player_indexes.size());
  std::iota(order.begin(), order.end(), 0);
  std::shuffle(order.begin(), order.end(), std::mt19937_64(std::random_device()()));
  std::vector<bool> is_sampled(order.size());
  std::map<std::string, std::size_t> cohort_counts;
  for (const std::size_t index : order) {
    const std::string& cohort = workload.get_world().players[player_indexes[index]].cohort;
    is_sampled[index] = cohort_counts[cohort]++ % bots_per_sampled_observer == 0;
  }
  return is_sampled;
}

}  // namespace

FleetOptions make_fleet_options(const ClusterDirectory& directory,
                                std::vector<std::size_t> player_indexes,
                                const std::vector<int>& cpus) {
  const std::size_t bot_count = player_indexes.size();
  return {.player_indexes = std::move(player_indexes),
          .gateway_addresses = directory.load_deployment().gateway_addresses,
          .gateway_authority_file = find_gateway_authority_file(directory),
          .token_secret = directory.load_credentials(Role::administrator).token_secret,
          .thread_cpus = divide_generator_cpus(cpus, bot_count).bot_thread_cpus};
}

BotFleet::BotFleet(Workload& workload, const FleetOptions& options)
    : gateway_count_(options.gateway_addresses.size()),
      thread_cpus_(options.thread_cpus),
      threads_(options.thread_cpus.size()) {
  const std::size_t bot_count = options.player_indexes.size();
  check_descriptor_limit(bot_count);
  const Scenario& scenario = workload.get_scenario();
  if (has_fault_action(scenario, FaultAction::degrade_network)) {
    for (std::size_t index = 0; index < gateway_count_; ++index) {
      gateway_links_.try_emplace(options.gateway_addresses[index], scenario.seed, index);
    }
  }
  const std::vector<bool> is_sampled = draw_sample(workload, options.player_indexes);
  // A sampled bot costs more, so every thread gets equally many of either kind.
  std::array<std::size_t, 2> assigned_counts{
      0, static_cast<std::size_t>(std::ranges::count(is_sampled, false))};
  for (std::size_t index = 0; index < bot_count; ++index) {
    const std::size_t player_index = options.player_indexes[index];
    const std::string token = sign_token(
        {workload.get_world().players[player_index].account,
         WallTime::clock::now() + token_lifetime, needs_privilege(workload, player_index)},
        options.token_secret);
    BotThread& thread = threads_[assigned_counts.at(is_sampled[index] ? 1 : 0)++ % threads_.size()];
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
    threads_[index].start(options.thread_cpus[index], options.has_packet_loss);
  }
}

BotFleet::~BotFleet() = default;

FleetStatus BotFleet::get_status() const {
  FleetStatus status{bots_.size()};
  for (const auto& bot : bots_) {
    status.ready_count += bot->is_ready() ? 1 : 0;
    status.online_count += bot->get_gateway_index() ? 1 : 0;
  }
  for (const BotThread& thread : threads_) {
    status.connection_change_count += thread.get_connection_change_count();
  }
  return status;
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

void BotFleet::stop_bots() {
  for (BotThread& thread : threads_) thread.request_stop();
  for (BotThread& thread : threads_) thread.join();
}

std::vector<ClientHistory> BotFleet::take_histories() {
  std::vector<ClientHistory> histories(bots_.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> workers;
  workers.reserve(thread_cpus_.size());
  for (const std::vector<int>& cpus : thread_cpus_) {
    workers.push_back(std::async(std::launch::async, [&] {
      const ScopedAffinity affinity(cpus);
      for (std::size_t index = next_index++; index < bots_.size(); index = next_index++)
        histories[index] = std::move(*bots_[index]).take_history();
    }));
  }
  for (std::future<void>& worker : workers) worker.get();
  return histories;
}

}  // namespace nimbara::bench
