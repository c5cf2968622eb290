// Follows a cluster through its leaders' statuses, and waits for the steps of a run's setup.
#pragma once

#include <functional>

#include "operations/launcher/city_status.h"
#include "tools/harness/bot_fleet.h"

namespace nimbara::bench {

// The lead time of Workload::start_load.
inline constexpr Duration load_start_delay = 300ms;

[[nodiscard]] ClockSample sample_clocks();

class ClusterMonitor {
 public:
  // Starts the setup timeout. Each setup wait calls `check_setup`, which may throw to end it.
  ClusterMonitor(
      Workload& workload, const ShardAddresses& shard_addresses,
      const net::Credentials& administrator_credentials, std::function<void()> check_setup = [] {});

  // Both throw std::runtime_error after setup_timeout_s or a signal.
  void wait_for_nodes();
  void wait_for_bots(const std::function<FleetStatus()>& get_fleet_status);

  // Returns the status of the leader of `shard`, without objects, if it answers in time.
  [[nodiscard]] std::optional<proto::Status> fetch_shard_status(ShardId shard);
  void print_load_progress(const FleetStatus& fleet);
  // Publishes the positions of NPCs if a movement phase that needs them starts in `window_s`.
  void prepare_phases(Range window_s);
  // Sets record.final_reads and record.unread_shards.
  void record_final_reads(HarnessRecord& record);

 private:
  // Returns the number of shards whose leader did not answer. If none did, status_ is unchanged.
  std::size_t refresh_status();
  // `get_obstacle` returns what the setup still waits for, or an empty string.
  void wait_during_setup(const std::function<std::string()>& get_obstacle);

  Workload& workload_;
  std::function<void()> check_setup_;
  CityStatusClient status_client_;
  Instant setup_deadline_;
  proto::Status status_;  // Merged.
};

}  // namespace nimbara::bench
