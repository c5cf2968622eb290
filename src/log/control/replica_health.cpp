#include "log/control/replica_health.h"

#include <algorithm>

#include "protocol/codec/slow_machine.h"

namespace nimbara::shard {
namespace {

// A voter counts once it answers the leader and has caught up since its start.
void add_redundancy(const proto::Status& status, HealthReport& report) {
  int voter_count = 0;
  int verified_voter_count = 0;
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    if (!replica.is_voter()) continue;
    ++voter_count;
    if (replica.is_verified()) ++verified_voter_count;
  }
  report.add_metric("log_tolerated_failures", "Further replicas that may fail without a stall",
                    verified_voter_count - (voter_count / 2 + 1));
}

void add_city_load(const proto::Status& status, HealthReport& report) {
  std::uint32_t player_count = 0;
  std::uint32_t lowest_rate_permille = 1'000;
  for (const proto::Status::Partition& partition : status.partitions()) {
    player_count += partition.player_count();
    if (!partition.has_load()) continue;
    lowest_rate_permille = std::min(lowest_rate_permille, partition.load().clock_rate_permille());
  }
  const auto node_count = std::ranges::count_if(
      status.nodes(),
      [](const proto::Status::Node& node) { return !node.is_closed() && !node.is_draining(); });
  report.add_metric("log_nodes", "Simulation nodes that accept objects", node_count);
  report.add_metric("log_partitions", "Partitions", status.partitions_size());
  report.add_metric("log_players", "Online players", player_count);
  report.add_metric("log_player_slots", "Taken player slots of the city, on shard 0",
                    status.player_slot_count());
  report.add_metric("log_queued_logins", "Logins that wait for a slot, on shard 0",
                    status.queued_login_count());
  report.add_metric("log_lowest_clock_rate", "Of any partition; 1 is full speed",
                    lowest_rate_permille / 1e3);
}

void add_growth(const proto::Status& status, HealthReport& report) {
  const proto::GrowthRestrictions& restrictions = status.restrictions();
  report.add_metric("log_state_bytes", "Size of the shard's state", status.state_byte_count());
  report.add_metric("log_message_bytes", "Size of the pending messages",
                    status.message_byte_count());
  report.add_metric("log_growth_restricted", "1 while objects or messages are refused at a limit",
                    restrictions.ByteSizeLong() != 0);
  report.add_metric("log_recovery_accounts", "Accounts that hold undeliverable goods, up to 8",
                    status.recovery_accounts_size());
}

void add_slow_machines(const proto::Status& status, HealthReport& report) {
  report.add_metric("log_slow_episodes_total", "Times that a machine became slower than its peers",
                    status.slow_episode_count());
  if (!status.is_leader()) return;
  report.add_metric("log_slow_machines", "Machines that are slower than their peers",
                    status.slow_machines_size());
  for (const proto::SlowMachine& machine : status.slow_machines()) {
    Metric& metric = report.add_metric("log_slow_machine_delay_seconds", "Delay of a slow machine",
                                       machine.delay_us() / 1e6);
    metric.labels = {
        {"role", get_role_name(machine)}, {"name", machine.name()}, {"action", machine.action()}};
  }
}

void add_backup(const proto::BackupStatus& backup, HealthReport& report) {
  report.add_metric("log_backup_age_seconds",
                    "Age of the backup in its bucket, or without one in its directory",
                    static_cast<double>(backup.age_ms()) / 1e3);
  report.add_metric("log_backup_has_bucket", "1 if the backup has a bucket",
                    backup.report().has_bucket());
  report.add_metric("log_backup_failing", "1 while the backup reports an error",
                    !backup.report().error().empty());
}

}  // namespace

HealthReport make_health_report(const proto::Status& status) {
  HealthReport report;
  report.add_metric("replica_is_leader", "1 on the shard's leader", status.is_leader());
  report.add_metric("replica_term", "Raft term", status.term());
  report.add_metric("replica_applied_index", "Last applied log index", status.applied_index());
  report.add_metric("log_rules_version", "Active version of the apply rules",
                    status.rules_version());
  report.add_metric("log_objects", "Objects of the shard", status.object_count());
  report.add_metric("log_state_changes_total", "Saved changes", status.state_change_count());
  report.add_metric("log_handoffs_total", "Planned changes of owner", status.handoff_count());
  report.add_metric("log_failovers_total", "Takeovers of disconnected or silent nodes",
                    status.failover_count());
  report.add_metric("log_rejected_batches_total", "Rejected records of open sessions",
                    status.rejected_batch_count());
  report.add_metric("log_outbox_entries", "Groups and messages on their way to other shards",
                    status.outbox_entry_count());
  add_slow_machines(status, report);
  if (status.has_backup()) add_backup(status.backup(), report);
  if (status.is_leader()) {
    report.add_metric("log_outbox_wait_seconds",
                      "Longest current wait for another shard to save an outbox entry",
                      static_cast<double>(status.outbox_wait_ms()) / 1e3);
    report.add_metric("log_is_fenced", "1 while the shard serves nothing after a forced recovery",
                      status.has_recovery_fence());
    add_redundancy(status, report);
    add_city_load(status, report);
    add_growth(status, report);
  }
  return report;
}

}  // namespace nimbara::shard
