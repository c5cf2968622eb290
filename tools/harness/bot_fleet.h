// Runs bots on real sockets, spread over several threads.
#pragma once

#include <memory>
#include <vector>

#include "operations/launcher/local_cluster.h"
#include "tools/bots/bot.h"
#include "tools/harness/bot_thread.h"
#include "tools/harness/core_plan.h"
#include "tools/harness/tcp_proxy.h"

namespace nimbara::bench {

struct FleetOptions {
  std::vector<std::size_t> player_indexes;
  std::vector<std::string> gateway_addresses;
  std::filesystem::path gateway_authority_file;  // As in net::HostOptions.
  std::string token_secret;
  bool records_history = true;
  bool is_talkative = false;
  std::vector<std::vector<int>> thread_cpus;  // As GeneratorCores::bot_thread_cpus.
  bool has_packet_loss = false;               // As in BotThread::start.
};

// Returns the options with which those players join the cluster of `directory` from `cpus`.
[[nodiscard]] FleetOptions make_fleet_options(const ClusterDirectory& directory,
                                              std::vector<std::size_t> player_indexes,
                                              const std::vector<int>& cpus);

struct FleetStatus {
  std::size_t bot_count = 0;
  std::size_t ready_count = 0;
  std::size_t online_count = 0;
  std::size_t connection_change_count = 0;

  [[nodiscard]] FleetStatus operator+(const FleetStatus& other) const {
    return {bot_count + other.bot_count, ready_count + other.ready_count,
            online_count + other.online_count,
            connection_change_count + other.connection_change_count};
  }
};

class BotFleet {
 public:
  // Starts the bots.
  BotFleet(Workload& workload, const FleetOptions& options);
  ~BotFleet();

  [[nodiscard]] FleetStatus get_status() const;
  // Returns the number of sessions that each gateway serves.
  [[nodiscard]] std::vector<std::size_t> count_sessions() const;
  // Requires a degrade_network fault in the scenario.
  [[nodiscard]] ClientLinks& get_client_links(const std::string& gateway_address) {
    return gateway_links_.at(gateway_address);
  }

  // Logs every bot out, and waits at most `timeout` for that.
  void log_out(Duration timeout);
  // Closes every connection without a logout. Rethrows an exception of a bot.
  void stop_bots();
  // Requires stop_bots. With light bots it takes seconds, since it decodes the sampled views.
  [[nodiscard]] std::vector<ClientHistory> take_histories();

 private:
  std::size_t gateway_count_;
  std::vector<std::vector<int>> thread_cpus_;
  TcpProxy downlink_proxy_;
  ClientLinksByAddress gateway_links_;
  std::vector<std::unique_ptr<Bot>> bots_;
  std::vector<BotThread> threads_;  // Last, so that they end first.
};

}  // namespace nimbara::bench
