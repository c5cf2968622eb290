// The violations and the met coverage conditions of one run.
#pragma once

#include <fmt/format.h>

#include <initializer_list>
#include <mutex>

#include "core/ids.h"
#include "tools/checker/evidence/report.h"

// Formats an identifier or a counter as its number.
#define NIMBARA_FORMAT_AS_NUMBER(Id)                                            \
  template <>                                                                   \
  struct fmt::formatter<Id> : fmt::formatter<std::uint64_t> {                   \
    auto format(Id id, fmt::format_context& context) const {                    \
      return formatter<std::uint64_t>::format(nimbara::to_number(id), context); \
    }                                                                           \
  }
NIMBARA_FORMAT_AS_NUMBER(nimbara::ObjectId);
NIMBARA_FORMAT_AS_NUMBER(nimbara::ShardId);
NIMBARA_FORMAT_AS_NUMBER(nimbara::SessionId);
NIMBARA_FORMAT_AS_NUMBER(nimbara::PartitionId);
NIMBARA_FORMAT_AS_NUMBER(nimbara::Epoch);
NIMBARA_FORMAT_AS_NUMBER(nimbara::Tick);
#undef NIMBARA_FORMAT_AS_NUMBER

namespace nimbara::bench {

// The value is the promise's number.
enum class Promise : std::uint8_t {
  majority_save = 1,
  crash_survival,
  exact_replay,
  write_fencing,
  epoch_order,
  session_continuity,
  tick_order,
  input_delay,
  time_dilation,
  overload_retention,
  group_ownership,
  atomic_handoff,
  item_conservation,
  no_duplicate,
  node_faults,
  stateless_nodes,
  complete_log,
  node_replacement,
  checkpoint_latency,
  log_throughput,
  handoff_rate,
  adaptive_partitions,
  seamless_city,
  tick_rate,
  node_reclaim,
  replica_catch_up,
};

// findings.cpp describes each condition and lists those of each promise.
enum class Coverage : std::uint8_t {
  input_while_majority_stopped,
  simulation_crash,
  gateway_crash,
  leader_crash,
  disk_wipe,
  power_loss,
  pause,
  partition,
  long_owner_pause,
  owner_partition,
  input_during_fault,
  node_restart,
  every_node_replaced,
  large_node_failure,
  reclaim,
  simultaneous_reclaims,
  early_reclaim_kill,
  leader_loss_after_wipe,
  fault_during_handoff,
  fault_during_group_handoff,
  checkpoint,
  several_checkpoints,
  failover,
  handoff,
  ownership_return,
  leader_change,
  stale_write_rejected,
  split,
  merge,
  fast_split,
  dense_crowd,
  deletion,
  item_transfer,
  coupling,
  nested_group,
  cross_owner_coupling,
  cross_owner_transaction_in_fault,
  disconnect_after_send,
  race,
  gateway_switch,
  sampled_view,
  npc_movement,
  dilation,
  dilation_floor,
  large_moving_population,
  festival_population,
  festival_node_count,
  no_forced_overload,
  count,
};

// Thread-safe.
class Findings {
 public:
  // What has been added. The totals of a run's parts add up to those of the run.
  struct Totals {
    std::vector<PromiseResult> results = std::vector<PromiseResult>(promise_count);
    std::array<bool, static_cast<std::size_t>(Coverage::count)> coverage{};
  };

  template <typename... Arguments>
  void add_violation(std::initializer_list<Promise> promises,
                     fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    add_formatted_violation(promises, format, fmt::make_format_args(arguments...));
  }
  void add_coverage(Coverage condition, bool is_met = true);
  void add_totals(const Totals& other);
  [[nodiscard]] Totals get_totals() const;

  [[nodiscard]] std::array<PromiseResult, promise_count> summarize_promises() const;

 private:
  void add_formatted_violation(std::initializer_list<Promise> promises, fmt::string_view format,
                               fmt::format_args arguments);
  [[nodiscard]] bool is_covered(Coverage condition) const;
  void add_derived_violations(std::array<PromiseResult, promise_count>& results) const;

  mutable std::mutex mutex_;
  Totals totals_;
};

}  // namespace nimbara::bench
