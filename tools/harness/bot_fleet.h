// Runs bots on real sockets, spread over several threads.
#pragma once

#include <memory>
#include <vector>

#include "tools/bots/bot.h"
#include "tools/harness/bot_thread.h"
#include "tools/harness/core_plan.h"
#include "tools/harness/tcp_proxy.h"

namespace nimbara::bench {

// Returns a signed token for `account`.
using TokenIssuer = std::function<std::string(const std::string& account, bool is_privileged)>;

struct FleetOptions {
  std::vector<std::size_t> player_indexes;
  std::vector<std::string> gateway_addresses;
  std::filesystem::path gateway_authority_file;  // As in net::HostOptions.
  TokenIssuer issue_token;
  bool records_history = true;
  bool is_talkative = false;
  std::vector<int> cpus = get_available_cpus();  // See divide_generator_cpus.
};

class BotFleet {
 public:
  // Starts the bots.
  BotFleet(Workload& workload, const FleetOptions& options);
  ~BotFleet();

  [[nodiscard]] std::size_t get_bot_count() const { return bots_.size(); }
  [[nodiscard]] std::size_t count_ready_bots() const;
  [[nodiscard]] std::size_t count_connection_changes() const;
  // Returns the number of sessions that each gateway serves.
  [[nodiscard]] std::vector<std::size_t> count_sessions() const;
  // Requires a degrade_network fault in the scenario.
  [[nodiscard]] ClientLinks& get_client_links(const std::string& gateway_address) {
    return gateway_links_.at(gateway_address);
  }

  // Logs every bot out, and waits at most `timeout` for that.
  void log_out(Duration timeout);
  // Closes every connection without a logout. Rethrows an exception of a bot.
  [[nodiscard]] std::vector<ClientHistory> stop_and_take_histories();

 private:
  std::size_t gateway_count_;
  TcpProxy downlink_proxy_;
  ClientLinksByAddress gateway_links_;
  std::vector<std::unique_ptr<Bot>> bots_;
  GeneratorCores cores_;
  std::vector<BotThread> threads_;  // Last, so that they end first.
};

}  // namespace nimbara::bench
