// Runs bots against the real roles on a simulated network, and collects what they recorded.
#pragma once

#include <gmock/gmock.h>

#include "auth/token.h"
#include "gateway/server/gateway.h"
#include "log/replica/replica_process.h"
#include "log_store/bootstrap.h"
#include "log_store/dump.h"
#include "simulation/node/simulation_node.h"
#include "simulator/memory_file_system.h"
#include "simulator/simulated_cluster.h"
#include "tests/system/bench/test_scenario.h"
#include "tools/bots/bot.h"
#include "tools/checker/driver/checker.h"

namespace nimbara::bench {

inline constexpr const char* replica_address = "replica:1";
inline constexpr const char* token_secret = "0123456789abcdef0123456789abcdef";

struct CompletedAction {
  ActionInput input;
  proto::Action action;
  std::uint32_t code = 0;
};

class BotTest : public testing::Test {
 protected:
  void run_scenario(Scenario scenario) {
    start_scenario(std::move(scenario));
    finish_scenario();
  }

  void start_scenario(Scenario scenario) {
    workload_ = std::make_unique<Workload>(std::move(scenario));
    start_servers();
    for (std::size_t index = 0; index < workload_->get_world().players.size(); ++index) {
      bot_hosts_.push_back(start_bot(index));
    }
    const auto is_ready = [](SimulatedHost* host) { return host->get_process<Bot>()->is_ready(); };
    ASSERT_TRUE(cluster_.run_until([&] { return std::ranges::all_of(bot_hosts_, is_ready); }, 30s));
    workload_->start_load(cluster_.get_scheduler().get_time() + 200ms);
    const RunSettings& run = workload_->get_scenario().run;
    end_time_ = cluster_.get_scheduler().get_time() + from_seconds(run.duration_s + run.drain_s);
  }

  void finish_scenario() {
    cluster_.run_for(end_time_ - cluster_.get_scheduler().get_time());
    for (SimulatedHost* host : bot_hosts_) {
      collect_history(std::move(*host->get_process<Bot>()).take_history());
    }
  }

  Report finish_and_check() {
    finish_scenario();
    History history{workload_->make_harness_record(), histories_};
    history.harness.clock_samples = {
        {gateway_host_->get_time(),
         to_microseconds(gateway_host_->get_wall_time().time_since_epoch())}};
    std::vector<proto::DumpEntry> entries;
    read_dump(disk_, {"/data"}, [&](const proto::DumpEntry& entry) { entries.push_back(entry); });
    return check_run(workload_->get_scenario(), history, {make_dump_stream(std::move(entries))});
  }

  [[nodiscard]] std::ptrdiff_t count_successes(proto::Action::TypeCase type) const {
    return std::ranges::count_if(actions_, [type](const CompletedAction& entry) {
      return entry.action.type_case() == type && entry.code == proto::RESULT_OK;
    });
  }

  [[nodiscard]] std::ptrdiff_t count_events(ConnectionEventType type) const {
    std::ptrdiff_t count = 0;
    for (const ClientHistory& history : histories_) {
      count += std::ranges::count(history.connection_events, type, &ConnectionEvent::type);
    }
    return count;
  }

  // Returns one count per repetition of a burst.
  [[nodiscard]] std::vector<int> count_burst_inputs(bool requires_success) const {
    std::vector<int> counts;
    for (const CompletedAction& entry : actions_) {
      const std::size_t number = entry.input.burst_number;
      if (number == 0) continue;
      counts.resize(std::max(counts.size(), number));
      if (!requires_success || entry.code == proto::RESULT_OK) ++counts[number - 1];
    }
    return counts;
  }

  std::unique_ptr<Workload> workload_;
  std::vector<ClientHistory> histories_;
  std::vector<CompletedAction> actions_;
  std::set<std::size_t> sampled_indexes_;
  std::vector<SimulatedHost*> bot_hosts_;
  SimulatedHost* gateway_host_ = nullptr;
  SimulatedHost* replica_host_ = nullptr;
  ReplicaOptions replica_options_{.address = replica_address, .join_addresses = {replica_address}};
  storage::MemoryFileSystem disk_;
  SimulatedCluster cluster_{1};

 private:
  void start_servers() {
    const InitialReplica replica{&disk_, "/data", replica_address};
    bootstrap_shard({&replica, 1}, workload_->get_world().world, {},
                    [this] { return cluster_.get_scheduler().draw_number(); });
    replica_options_.storage.data_directory = "/data";
    replica_host_ = &cluster_.add_host(replica_address, Role::replica);
    replica_host_->start([this](Environment& environment) {
      return std::make_unique<ReplicaProcess>(environment, disk_, replica_options_);
    });
    for (const char* name : {"node:1", "node:2"}) {
      cluster_.add_host(name, Role::simulation).start([name](Environment& environment) {
        return std::make_unique<SimulationNode>(environment,
                                                SimulationNodeOptions{{replica_address}, name});
      });
    }
    gateway_host_ = &cluster_.add_host("gateway:1", Role::gateway);
    gateway_host_->start([](Environment& environment) {
      return std::make_unique<Gateway>(environment,
                                       GatewayOptions{{replica_address}, token_secret});
    });
    cluster_.run_for(3s);
  }

  SimulatedHost* start_bot(std::size_t index) {
    const std::string& account = workload_->get_world().players[index].account;
    SimulatedHost& host = cluster_.add_host(account, Role::player);
    const std::string token = sign_token(
        {account, host.get_wall_time() + 1h, needs_privilege(*workload_, index)}, token_secret);
    host.start([this, index, token](Environment& environment) {
      return std::make_unique<Bot>(environment, *workload_, index,
                                   BotOptions{.gateway_addresses = {"ws://gateway:1"},
                                              .token = token,
                                              .is_sampled = sampled_indexes_.contains(index)});
    });
    cluster_.run_for(1ms);
    return &host;
  }

  void collect_history(ClientHistory history) {
    for (const ActionInput& input : history.actions) {
      const auto result =
          std::ranges::find(history.results, input.sequence, &ReceivedResult::sequence);
      if (result == history.results.end()) continue;
      actions_.push_back({.input = input, .code = result->code});
      ASSERT_TRUE(actions_.back().action.ParseFromString(input.action));
    }
    histories_.push_back(std::move(history));
  }

  Instant end_time_;
};

}  // namespace nimbara::bench
