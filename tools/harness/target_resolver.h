// Chooses the processes of a fault from the cluster's state at injection time.
#pragma once

#include <set>

#include "operations/launcher/city_status.h"
#include "operations/launcher/process_id.h"
#include "tools/bots/workload.h"

namespace nimbara::bench {

struct ObservedHandoff {
  std::uint32_t source_session = 0;
  std::uint32_t destination_session = 0;
};

struct ClusterObservation {
  proto::Status status;  // The leaders', merged; with objects if needs_objects.
  std::vector<std::string> replica_addresses;  // Equally many of each shard, in its order.
  std::size_t simulation_node_count = 0;
  std::vector<std::size_t> gateway_session_counts;
  std::set<ProcessId> faulted_processes;                          // Those with an active fault.
  std::map<std::string, std::vector<ProcessId>> earlier_targets;  // By fault name.
  std::optional<ObservedHandoff> handoff;                         // The one that fired the trigger.
};

// Returns whether the replica at `address` is a verified voter that has the saved state.
[[nodiscard]] bool is_in_sync(const proto::Status& status, const std::string& address);
[[nodiscard]] bool is_in_sync(const CityStatus& statuses, const std::string& address);
[[nodiscard]] bool needs_objects(const Fault& fault, const Scenario& scenario);
// Returns the leaders in the order of their shards.
[[nodiscard]] std::vector<ProcessId> list_log_leaders(const ClusterObservation& observation);

// Returns a change of owner, between two statuses with objects, of a player in `zone`.
[[nodiscard]] std::optional<ObservedHandoff> find_handoff(const proto::Status& before,
                                                          const proto::Status& after,
                                                          const ZoneMap& zones,
                                                          const std::string& zone);

// Returns the fault's targets, with its additional nodes and followers; none if nothing matches.
[[nodiscard]] std::vector<ProcessId> resolve_targets(const Fault& fault, const Workload& workload,
                                                     const ClusterObservation& observation,
                                                     RandomStream& random);

}  // namespace nimbara::bench
